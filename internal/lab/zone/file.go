package zone

import (
	"fmt"
	"slices"

	"github.com/miekg/dns"
)

// File returns the whole signed zone at a moment of the plan, for a real server to load.
func (z *Zone) File(at int64) (text []byte, _ error) {
	for _, name := range z.names {
		types := z.data[rrsetID{name, dns.TypeNSEC}][0].(*dns.NSEC).TypeBitMap
		others := slices.DeleteFunc(slices.Clone(types), func(rrtype uint16) bool { return rrtype == dns.TypeSOA })
		for _, rrtype := range append([]uint16{dns.TypeSOA}, others...) {
			s, err := z.rrset(rrsetID{name, rrtype}, at)
			if err != nil {
				return nil, err
			}
			for _, record := range slices.Concat(s.records, s.signatures) {
				text = fmt.Appendln(text, record)
			}
		}
	}
	return text, nil
}
