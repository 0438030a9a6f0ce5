package keyset

import (
	"encoding/base64"
	"fmt"

	"github.com/miekg/dns"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// Keyring supplies the key material for a response. The names are those of Key and ZoneKey.
type Keyring interface {
	// PublicKey returns, in base64, the key to publish for the one that the plan describes.
	PublicKey(name string, planned dnskey.Key) (string, error)
	// Sign completes sig, whose other fields are set.
	Sign(name string, planned dnskey.Key, sig *dns.RRSIG, rrset []dns.RR) error
}

// Response returns the root's answer to a DNSKEY query with the DO bit.
func (t *Timeline) Response(set KeySet, ring Keyring) (*dns.Msg, error) {
	members := t.members(set)
	records := make([]*dns.DNSKEY, len(members))
	rrset := make([]dns.RR, len(members))
	for i, m := range members {
		public, err := ring.PublicKey(m.name, m.key)
		if err != nil {
			return nil, fmt.Errorf("key %s: %w", m.name, err)
		}
		records[i] = dnskey.Key{Algorithm: m.key.Algorithm, PublicKey: public}.Record(m.flags)
		records[i].Hdr.Ttl = uint32(set.TTL)
		rrset[i] = records[i]
	}
	msg := &dns.Msg{
		MsgHdr:   dns.MsgHdr{Response: true, Authoritative: true},
		Question: []dns.Question{{Name: ".", Qtype: dns.TypeDNSKEY, Qclass: dns.ClassINET}},
		Answer:   rrset,
	}
	for i, m := range members {
		if !m.signs {
			continue
		}
		sig := t.signature(set, records[i])
		signed := rrset
		if set.BadSigners != 0 {
			signed = rrset[1:] // a sound signature, but of another set
		}
		if err := ring.Sign(m.name, m.key, sig, signed); err != nil {
			return nil, fmt.Errorf("signing with %s: %w", m.name, err)
		}
		msg.Answer = append(msg.Answer, sig)
	}
	return msg.SetEdns0(dns.DefaultMsgSize, true), nil
}

// member is one key as it appears in a set.
type member struct {
	name  string
	key   dnskey.Key
	flags uint16
	signs bool
}

func (t *Timeline) members(set KeySet) (members []member) {
	for _, key := range t.PublishedZoneKeys(set.From) {
		members = append(members,
			member{name: key.Name, key: key.Key, flags: dnskey.ZSK, signs: key.signsSetAt(set.From)})
	}
	for i, key := range t.Keys {
		switch bit := Keys(1) << i; {
		case set.Revoked&bit != 0:
			members = append(members, member{name: key.Name, key: key.Key, flags: dnskey.Revoked, signs: true})
		case set.Published&bit != 0:
			signs := (set.Signers|set.BadSigners)&bit != 0
			members = append(members, member{name: key.Name, key: key.Key, flags: dnskey.KSK, signs: signs})
		}
	}
	return members
}

func (t *Timeline) signature(set KeySet, signer *dns.DNSKEY) *dns.RRSIG {
	return &dns.RRSIG{
		Hdr:         dns.RR_Header{Name: ".", Rrtype: dns.TypeRRSIG, Class: dns.ClassINET, Ttl: signer.Hdr.Ttl},
		TypeCovered: dns.TypeDNSKEY,
		Algorithm:   signer.Algorithm,
		OrigTtl:     signer.Hdr.Ttl,
		// These wrap around, as RFC 4034 section 3.1.5 intends.
		Inception:  uint32(t.Start.Unix() + set.Inception),
		Expiration: uint32(t.Start.Unix() + set.Expiration),
		KeyTag:     signer.KeyTag(),
		SignerName: ".",
	}
}

// size packs the response to measure it.
func (t *Timeline) size(set KeySet) (int, error) {
	msg, err := t.Response(set, filler{})
	if err != nil {
		return 0, err
	}
	wire, err := msg.Pack()
	if err != nil {
		return 0, fmt.Errorf("packing the key set: %w", err)
	}
	if len(wire) > dns.MaxMsgSize {
		when := input.Time{Seconds: t.Start.Unix() + set.From, Absolute: true}
		return 0, fault.BadInputf("at %s the key set needs %d bytes, more than a DNS message holds", when, len(wire)).
			WithFix("publish fewer keys at once")
	}
	return len(wire), nil
}

// filler is a Keyring of keys and signatures that have only the right length.
type filler struct{}

func (filler) PublicKey(_ string, planned dnskey.Key) (string, error) {
	return planned.Record(dnskey.KSK).PublicKey, nil
}

func (filler) Sign(_ string, planned dnskey.Key, sig *dns.RRSIG, _ []dns.RR) error {
	sig.Signature = base64.StdEncoding.EncodeToString(make([]byte, planned.SignatureLen()))
	return nil
}
