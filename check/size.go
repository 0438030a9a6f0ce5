package check

import (
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/keyset"
)

var (
	overBuffer     = rule{"response-size", Warning, "DNS Flag Day 2020"}
	fragments      = rule{"fragmentation", Warning, "RFC 9715"}
	overWithCookie = rule{"cookie-size", Warning, "RFC 9018 section 4"}
	largeDenial    = rule{"denial-size", Warning, "RFC 4035 section 3.1.3.2"}
	hugeDenial     = rule{"message-size", Error, "RFC 1035 section 4.2.2"}
	smallKey       = rule{"key-size", Error, "RFC 5702 section 2.2"}
)

// CommonBuffer is the largest UDP response that most resolvers accept.
const CommonBuffer = 1232

// recommendedUDP is the largest UDP response that RFC 9715 recommends, which leaves room for tunnels.
const recommendedUDP = 1400

// Response is a period in which the answer to a DNSKEY query keeps one size.
type Response struct {
	From  time.Time `json:"from"`
	To    time.Time `json:"to"`
	Bytes int       `json:"bytes"`
}

func (c *checker) setSizes() []period[int] {
	return periods(c.timeline, func(at int64) int { return c.timeline.Sets[c.timeline.SetAt(at)].Bytes })
}

func (c *checker) sizes() {
	for _, p := range c.setSizes() {
		c.Responses = append(c.Responses, Response{From: c.plan.Time(p.From), To: c.plan.Time(p.To), Bytes: p.value})
		switch bytes, limit := c.tightest(p.value, p.Span); {
		case bytes <= limit:
		case bytes == p.value:
			c.report(overBuffer, p.From, "%s the response has %d bytes, over %d", c.during(p.Span), bytes, limit)
		default:
			c.report(overWithCookie, p.From, "%s the response has up to %d bytes with a DNS cookie, over %d. "+
				"BIND sends cookies, and then needs TCP", c.during(p.Span), bytes, limit)
		}
		if p.value > recommendedUDP {
			c.report(fragments, p.From,
				"%s the response has %d bytes. Above %d, UDP may be fragmented, and many networks drop fragments",
				c.during(p.Span), p.value, recommendedUDP)
		}
	}
}

// denials checks the reply for a name that does not exist, which has three signatures by each zone-signing key.
func (c *checker) denials() {
	for _, p := range periods(c.timeline, c.timeline.DenialBytes) {
		if p.value > keyset.MaxReplyBytes {
			c.report(hugeDenial, p.From, "%s the reply for a name that does not exist has about %d bytes, "+
				"which no DNS message holds. Let fewer zone-signing keys sign at once", c.during(p.Span), p.value)
			continue
		}
		bytes, limit := c.tightest(p.value, p.Span)
		if bytes <= limit {
			continue
		}
		var cookie string
		if bytes > p.value {
			cookie = " with a DNS cookie"
		}
		c.report(largeDenial, p.From, "%s the reply for a name that does not exist has about %d bytes%s, over %d. "+
			"Resolvers without TCP give SERVFAIL for such names, and the others ask again over TCP, "+
			"which adds to the sites' load. Use a smaller zone-signing key",
			c.during(p.Span), bytes, cookie, limit)
	}
}

// tightest returns the size at which a reply is truncated on its way from some site to a resolver with the common
// buffer, and the limit that it is over. A cookie counts only where the reply fits without one.
// For a reply that always fits, the size is not over the limit.
func (c *checker) tightest(reply int, span keyset.Span) (bytes, limit int) {
	plain, withCookie := CommonBuffer, dns.MaxMsgSize
	var sites []keyset.Site
	for _, layout := range c.timeline.Layouts {
		if layout.From < span.To && span.From < layout.To {
			sites = append(sites, layout.Sites...)
		}
	}
	for _, site := range sites {
		plain = min(plain, site.MaxReply)
		if site.Cookies {
			withCookie = min(withCookie, site.MaxReply, CommonBuffer)
		}
	}
	if reply > plain {
		return reply, plain
	}
	return reply + keyset.CookieBytes, withCookie
}

// keySizes checks the one algorithm that forbids sizes which the other RSA algorithms allow.
func (c *checker) keySizes() {
	judge := func(name string, key dnskey.Key, at int64) {
		const leastBits = 1024
		if key.Algorithm == dns.RSASHA512 && key.Bits < leastBits {
			c.report(smallKey, max(at, 0), "%s has %d bits, and an RSASHA512 key needs at least %d",
				name, key.Bits, leastBits)
		}
	}
	for k, key := range c.timeline.Keys {
		judge(key.Name, key.Key, c.firstPublished(k))
	}
	for _, key := range c.timeline.ZoneKeys {
		judge(key.Name, key.Key, key.Published.From)
	}
}
