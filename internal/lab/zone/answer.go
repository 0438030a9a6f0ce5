package zone

import (
	"slices"

	"github.com/miekg/dns"

	"halvard.example/rollcall/keyset"
)

// largestDatagram is the most that the root sends over UDP, whatever buffer a client offers.
const largestDatagram = 4096

// Answer replies to a query as the root does at a moment of the plan.
// A reply that overflows the client's UDP buffer comes back empty and truncated.
func (z *Zone) Answer(query *dns.Msg, at int64, over keyset.Transport) *dns.Msg {
	r := reply{zone: z, at: at, Msg: new(dns.Msg).SetReply(query)}
	r.Compress = true
	buffer := dns.MinMsgSize
	if edns := query.IsEdns0(); edns != nil {
		r.withSignatures = edns.Do()
		buffer = min(max(buffer, int(edns.UDPSize())), largestDatagram)
		r.SetEdns0(largestDatagram, edns.Do())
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
