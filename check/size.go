package check

import (
	"slices"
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

func (c *checker) setSize(at int64) int { return c.timeline.Sets[c.timeline.SetAt(at)].Bytes }

func (c *checker) sizes() {
	for _, p := range periods(c.timeline, c.setSize) {
		c.Responses = append(c.Responses, Response{From: c.plan.Time(p.From), To: c.plan.Time(p.To), Bytes: p.value})
	}
	for _, p := range c.truncations(c.setSize) {
		if t := p.value; t.cookie == 0 {
			c.reportDuring(overBuffer, p.Span, "%s the response has %d bytes, over %d", t.bytes, t.limit)
		} else {
			c.reportDuring(overWithCookie, p.Span, "%s the response has up to %d bytes with a DNS cookie, over %d. "+
				"BIND sends cookies, and then needs TCP", t.bytes+t.cookie, t.limit)
		}
	}
	for _, p := range periods(c.timeline, c.setSize) {
		if p.value > recommendedUDP {
			c.reportDuring(fragments, p.Span,
				"%s the response has %d bytes. Above %d, UDP may be fragmented, and many networks drop fragments",
				p.value, recommendedUDP)
		}
	}
}

// denials checks the reply for a name that does not exist, which has three signatures by each zone-signing key.
func (c *checker) denials() {
	for _, p := range c.truncations(c.timeline.DenialBytes) {
		t := p.value
		if t.bytes > keyset.MaxReplyBytes {
			c.reportDuring(hugeDenial, p.Span, "%s the reply for a name that does not exist has about %d bytes, "+
				"which no DNS message holds. Let fewer zone-signing keys sign at once", t.bytes)
			continue
		}
		var cookie string
		if t.cookie > 0 {
			cookie = " with a DNS cookie"
		}
		c.reportDuring(largeDenial, p.Span, "%s the reply for a name that does not exist has about %d bytes%s, "+
			"over %d. Resolvers without TCP give SERVFAIL for such names, and the others ask again over TCP, "+
			"which adds to the sites' load. Use a smaller zone-signing key", t.bytes+t.cookie, cookie, t.limit)
	}
}

// A truncation is a reply that is over a limit on its way from some site to a resolver with the common buffer.
// A cookie counts only where the reply fits without one.
type truncation struct{ bytes, cookie, limit int }

// truncations returns the periods that have one, by the settings that the sites have then.
func (c *checker) truncations(size func(at int64) int) []period[truncation] {
	all := periods(c.timeline, func(at int64) truncation {
		reply := size(at)
		plain, withCookie := CommonBuffer, dns.MaxMsgSize
		for _, site := range c.timeline.LayoutAt(at).Sites {
			plain = min(plain, site.MaxReply)
			if site.Cookies {
				withCookie = min(withCookie, site.MaxReply, CommonBuffer)
			}
		}
		switch {
		case reply > plain:
			return truncation{reply, 0, plain}
		case reply+keyset.CookieBytes > withCookie:
			return truncation{reply, keyset.CookieBytes, withCookie}
		}
		return truncation{}
	})
	return slices.DeleteFunc(all, func(p period[truncation]) bool { return p.value == truncation{} })
}

// keySizes checks the one algorithm that forbids sizes which the other RSA algorithms allow.
func (c *checker) keySizes() {
	judge := func(name string, key dnskey.Key, published keyset.Span) {
		const leastBits = 1024
		const rule = "%s has %d bits, and an RSASHA512 key needs at least %d"
		switch {
		case key.Algorithm != dns.RSASHA512 || key.Bits >= leastBits:
		case published == keyset.Span{}:
			c.report(smallKey, 0, "The spare key "+rule, name, key.Bits, leastBits)
		default:
			c.reportDuring(smallKey, published, "%s the key "+rule, name, key.Bits, leastBits)
		}
	}
	for k, key := range c.timeline.Keys {
		isPublished := func(at int64) bool { return c.timeline.Sets[c.timeline.SetAt(at)].Published&(1<<k) != 0 }
		all := periods(c.timeline, isPublished)
		for _, p := range all {
			if p.value {
				judge(key.Name, key.Key, p.Span)
			}
		}
		if len(all) == 1 && !all[0].value {
			judge(key.Name, key.Key, keyset.Span{})
		}
	}
	for _, key := range c.timeline.ZoneKeys {
		judge(key.Name, key.Key, key.Published)
	}
}
