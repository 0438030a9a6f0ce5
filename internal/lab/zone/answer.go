package zone

import (
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halvard.example/rollcall/keyset"
)

// largestQuery is the buffer that the root offers.
const largestQuery = 4096

// Answer replies to a query as a site does with the zone of a moment of the plan.
// A reply that overflows the client's UDP buffer or the site's MaxReply comes back empty and truncated.
func (z *Zone) Answer(query *dns.Msg, site *keyset.Site, at int64, over keyset.Transport) *dns.Msg {
	r := reply{zone: z, at: at, Msg: new(dns.Msg).SetReply(query)}
	r.Compress = true
	buffer := dns.MinMsgSize
	if edns := query.IsEdns0(); edns != nil {
		r.withSignatures = edns.Do()
		buffer = min(max(buffer, int(edns.UDPSize())), site.MaxReply)
		r.SetEdns0(largestQuery, edns.Do())
		if site.Cookies {
			r.answerCookie(edns)
		}
	}
	if query.Opcode != dns.OpcodeQuery || len(query.Question) != 1 || query.Question[0].Qclass != dns.ClassINET {
		r.Rcode = dns.RcodeRefused
		return r.Msg
	}
	r.Authoritative = true
	r.lookUp(rrsetID{dns.CanonicalName(query.Question[0].Name), query.Question[0].Qtype})
	if over == keyset.UDP && r.size() > buffer {
		r.Truncated = true
		r.Answer, r.Ns = nil, nil
		r.Extra = slices.DeleteFunc(r.Extra, func(rr dns.RR) bool { return rr.Header().Rrtype != dns.TypeOPT })
	}
	return r.Msg
}

// reply is a message being filled.
type reply struct {
	*dns.Msg
	zone           *Zone
	at             int64
	withSignatures bool
}

// answerCookie gives a client's cookie back with the server's (RFC 7873 section 5.2), in as many bytes as
// the model allows for. The server's cookie guards nothing here, so it is a constant.
func (r reply) answerCookie(query *dns.OPT) {
	const optionHeader, clientDigits = 4, 16
	for _, option := range query.Option {
		if client, ok := option.(*dns.EDNS0_COOKIE); ok && len(client.Cookie) >= clientDigits {
			server := strings.Repeat("c", 2*(keyset.CookieBytes-optionHeader)-clientDigits)
			r.IsEdns0().Option = []dns.EDNS0{
				&dns.EDNS0_COOKIE{Code: dns.EDNS0COOKIE, Cookie: client.Cookie[:clientDigits] + server},
			}
		}
	}
}

// size is exact, whereas Msg.Len counts base64 padding as data.
func (r reply) size() int {
	wire, _ := r.Pack()
	return len(wire)
}

func (r reply) lookUp(id rrsetID) {
	r.include(&r.Answer, id)
	switch {
	case len(r.Answer) == 0:
		r.deny(id.name)
	case id.rrtype == dns.TypeNS:
		// The addresses go without signatures, as the real root's do.
		for _, server := range r.zone.data[id] {
			name := server.(*dns.NS).Ns
			r.Extra = slices.Concat(r.Extra, r.zone.data[rrsetID{name, dns.TypeA}],
				r.zone.data[rrsetID{name, dns.TypeAAAA}])
		}
	}
}

func (r reply) include(section *[]dns.RR, id rrsetID) {
	s, err := r.zone.rrset(id, r.at)
	if err != nil {
		r.Rcode = dns.RcodeServerFailure
	}
	*section = append(*section, s.records...)
	if r.withSignatures {
		*section = append(*section, s.signatures...)
	}
}

// deny proves that a name, or the type asked of it, does not exist.
func (r reply) deny(name string) {
	index, exists := slices.BinarySearchFunc(r.zone.names, name, compareNames)
	if !exists {
		r.Rcode = dns.RcodeNameError
		index--
	}
	r.include(&r.Ns, rrsetID{".", dns.TypeSOA})
	if !r.withSignatures {
		return
	}
	r.include(&r.Ns, rrsetID{r.zone.names[index], dns.TypeNSEC})
	if !exists && index > 0 {
		// The apex's record rules out a wildcard.
		r.include(&r.Ns, rrsetID{".", dns.TypeNSEC})
	}
}
