package check

import (
	"time"

	"halvard.example/rollcall/keyset"
)

var (
	overBuffer = rule{"response-size", Warning, "DNS Flag Day 2020"}
	fragments  = rule{"fragmentation", Warning, "RFC 9715"}
)

// CommonBuffer is the largest UDP response that most resolvers accept.
const CommonBuffer = 1232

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
		if p.value > keyset.UnfragmentedBytes {
			c.report(fragments, p.From,
				"%s the response has %d bytes. UDP fragments above %d, and many networks drop fragments",
				c.during(p.Span), p.value, keyset.UnfragmentedBytes)
		}
	}
}
