package check

import (
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/dnskey"
)

var (
	overBuffer = rule{"response-size", Warning, "DNS Flag Day 2020"}
	fragments  = rule{"fragmentation", Warning, "RFC 9715"}
	smallKey   = rule{"key-size", Error, "RFC 5702 section 2.2"}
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

func (c *checker) sizes() {
	for _, p := range periods(c.timeline, func(at int64) int { return c.timeline.Sets[c.timeline.SetAt(at)].Bytes }) {
		c.Responses = append(c.Responses, Response{From: c.plan.Time(p.From), To: c.plan.Time(p.To), Bytes: p.value})
		if p.value > CommonBuffer {
			c.report(overBuffer, p.From, "%s the response has %d bytes, over %d",
				c.during(p.Span), p.value, CommonBuffer)
		}
		if p.value > recommendedUDP {
			c.report(fragments, p.From,
				"%s the response has %d bytes. Above %d, UDP may be fragmented, and many networks drop fragments",
				c.during(p.Span), p.value, recommendedUDP)
		}
	}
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
