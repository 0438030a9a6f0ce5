package keyset

import (
	"github.com/miekg/dns"
)

// unsignedDenial is the size of the public root's NXDOMAIN without its RRSIGs, for a name of 15 letters:
// the header (12), the question (21), the SOA (75), the apex's NSEC (26), the covering NSEC (30) and the OPT (11).
const unsignedDenial = 175

// MaxReplyBytes is the most that a DNS message holds beside a cookie (RFC 1035 section 4.2.2).
const MaxReplyBytes = dns.MaxMsgSize - CookieBytes

// DenialBytes returns the size of the reply for a name that does not exist, from the zone that leaves the signer at
// a moment. Each signing key signs the SOA and both NSEC records (RFC 4035 sections 2.2 and 3.1.3.2).
func (t *Timeline) DenialBytes(at int64) int {
	atApex := dns.Len(&dns.RRSIG{Hdr: dns.RR_Header{Name: "."}, SignerName: "."})
	elsewhere := atApex + 1 // The owner is a pointer of two bytes.
	bytes := unsignedDenial
	for _, key := range t.SigningZoneKeys(at) {
		bytes += 2*atApex + elsewhere + 3*key.SignatureLen()
	}
	return bytes
}
