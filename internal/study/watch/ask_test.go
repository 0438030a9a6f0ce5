package watch

import (
	"testing"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/must"
)

func TestOnlyAnAuthoritativeAnswerIsBelieved(t *testing.T) {
	for header, believed := range map[dns.MsgHdr]bool{
		{Response: true, Authoritative: true}:      true,
		{Response: true, Truncated: true}:          true, // A rate limiter's, which only sends the question to TCP.
		{Response: true, RecursionAvailable: true}: false,
		{Authoritative: true}:                      false,
		{Truncated: true}:                          false,
		{}:                                         false,
	} {
		message := new(dns.Msg).SetQuestion(".", dns.TypeDNSKEY)
		message.MsgHdr = header
		if _, err := parseReply(must.Have(message.Pack())); (err == nil) != believed {
			t.Errorf("%+v: got %v", header, err)
		}
	}
}
