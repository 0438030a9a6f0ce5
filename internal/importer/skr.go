package importer

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// ceremonyXML is a key signing request (KSR) or its signed key response (SKR). Both have the element KSR outermost.
type ceremonyXML struct {
	Domain  string `xml:"domain,attr"`
	Request *struct{}
	Bundles []dnskey.Element[bundleXML] `xml:"Response>ResponseBundle"`
}

type bundleXML struct {
	Inception, Expiration xmlTime
	Keys                  []dnskey.Element[keyXML]       `xml:"Key"`
	Signatures            []dnskey.Element[signatureXML] `xml:"Signature"`
}

type keyXML struct {
	Flags               uint16
	Protocol, Algorithm uint8
	PublicKey           dnskey.Packed
}

type signatureXML struct {
	Algorithm, Labels                       uint8
	OriginalTTL                             uint32
	SignatureInception, SignatureExpiration xmlTime
	KeyTag                                  uint16
	SignatureData                           dnskey.Packed
}

// xmlTime is in seconds since the Unix epoch.
type xmlTime int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *xmlTime) UnmarshalText(text []byte) error {
	date, err := input.ParseDate(string(text))
	*t = xmlTime(date.Unix())
	return err
}

// A bundle is one key set whose signatures have been verified. Its times are in seconds since the Unix epoch.
type bundle struct {
	file                  string
	line                  int
	inception, expiration int64
	ttl                   int64
	// members is sorted by public key.
	members []member
}

type member struct {
	key   dnskey.Key
	flags uint16
	signs bool
}

// maxBundleRecords bounds the work of verifying one bundle.
const maxBundleRecords = 64

// readBundles returns the bundles of all the files as one unbroken sequence.
func readBundles(files []source) (bundles []bundle, err error) {
	for _, file := range files {
		more, err := parseBundles(file)
		if err != nil {
			return nil, err
		}
		bundles = append(bundles, more...)
	}
	slices.SortStableFunc(bundles, func(a, b bundle) int { return cmp.Compare(a.inception, b.inception) })
	bundles = slices.CompactFunc(bundles, func(a, b bundle) bool {
		return a.inception == b.inception && a.expiration == b.expiration &&
			a.ttl == b.ttl && slices.Equal(a.members, b.members)
	})
	for i, next := range bundles[1:] {
		switch last := bundles[i]; {
		case next.inception == last.inception:
			return nil, fault.BadInputf("%s has a different key set for %s", last.file, unixDate(next.inception)).
				At(next.file, next.line).WithFix("a ceremony signs alternatives: import only one of them")
		case next.inception > last.expiration:
			return nil,
				fault.BadInputf("nothing is signed from %s to %s", unixDate(last.expiration), unixDate(next.inception)).
					At(next.file, next.line).WithFix("add the response that follows %s", last.file)
		}
	}
	return bundles, nil
}

func parseCeremony(file source) (*ceremonyXML, error) {
	document := &ceremonyXML{}
	if err := dnskey.DecodeXML(file.path, file.data, document); err != nil {
		return nil, err
	}
	switch {
	case len(document.Bundles) == 0 && document.Request != nil:
		return nil,
			fault.BadInputf("this is a key signing request (KSR), which holds no key-signing keys").At(file.path, 0).
				WithFix("give the ceremony's signed response (SKR)")
	case len(document.Bundles) == 0:
		return nil, fault.BadInputf("the response holds no bundles").At(file.path, 0).
			WithFix("check that the file is whole")
	case document.Domain != ".":
		return nil, fault.From(dnskey.NotRoot(document.Domain)).At(file.path, 0)
	}
	return document, nil
}

func parseBundles(file source) (bundles []bundle, _ error) {
	document, err := parseCeremony(file)
	if err != nil {
		return nil, err
	}
	for _, element := range document.Bundles {
		b := bundle{file: file.path, line: element.Line}
		if err := b.verify(element.Value); err != nil {
			return nil, err
		}
		bundles = append(bundles, b)
	}
	return bundles, nil
}

// verify fills in b with only what the signatures cover.
func (b *bundle) verify(x bundleXML) error {
	if len(x.Signatures) == 0 || len(x.Keys)+len(x.Signatures) > maxBundleRecords {
		return b.damaged(b.line, "the bundle has %d keys and %d signatures", len(x.Keys), len(x.Signatures))
	}
	var records []*dns.DNSKEY
	var rrset []dns.RR
	for _, k := range x.Keys {
		key, err := dnskey.FromDNSKEY(&dns.DNSKEY{Algorithm: k.Value.Algorithm, PublicKey: string(k.Value.PublicKey)})
		if err != nil {
			return fault.From(err).At(b.file, k.Line)
		}
		if !slices.Contains([]uint16{dnskey.ZSK, dnskey.KSK, dnskey.Revoked}, k.Value.Flags) {
			return b.damaged(k.Line, "a plan has no place for a key with the flags %d", k.Value.Flags)
		}
		record := key.Record(k.Value.Flags)
		record.Protocol = k.Value.Protocol
		records, rrset = append(records, record), append(rrset, record)
		b.members = append(b.members, member{key: key, flags: k.Value.Flags})
	}
	b.inception = int64(x.Inception)
	b.expiration = int64(x.Expiration)
	b.ttl = int64(x.Signatures[0].Value.OriginalTTL)
	for _, s := range x.Signatures {
		sig := s.Value.record()
		if sig.Algorithm == dns.ED448 {
			return fault.BadInputf("the signature by key %d uses Ed448, which cannot be verified", sig.KeyTag).
				At(b.file, s.Line).WithFix("import the keys from a zone file, and write the steps yourself")
		}
		signer := slices.IndexFunc(records, func(key *dns.DNSKEY) bool { return sig.Verify(key, rrset) == nil })
		if signer < 0 {
			return b.damaged(s.Line, "the signature by key %d for %s does not verify",
				sig.KeyTag, unixDate(b.inception))
		}
		if s.Value.SignatureInception != x.Inception || s.Value.SignatureExpiration != x.Expiration {
			return b.damaged(s.Line, "the signature's dates are not those of its bundle")
		}
		if int64(s.Value.OriginalTTL) != b.ttl {
			return b.damaged(s.Line, "the bundle's signatures differ in their TTL")
		}
		b.members[signer].signs = true
	}
	if !slices.ContainsFunc(b.members, func(m member) bool { return m.flags == dnskey.KSK && m.signs }) {
		return fault.BadInputf("no key-signing key signs the key set for %s, so every validator would fail",
			unixDate(b.inception)).At(b.file, b.line).WithFix("do not publish it: have the bundle signed again")
	}
	if slices.ContainsFunc(b.members, func(m member) bool { return m.flags == dnskey.Revoked && !m.signs }) {
		return b.damaged(b.line, "a revoked key does not sign its revocation")
	}
	slices.SortFunc(b.members, func(a, b member) int { return strings.Compare(a.key.PublicKey, b.key.PublicKey) })
	return nil
}

func (b *bundle) damaged(line int, format string, args ...any) error {
	return fault.BadInputf(format, args...).At(b.file, line).
		WithFix("the file is damaged or edited, so get it again from the ceremony's record")
}

func (s signatureXML) record() *dns.RRSIG {
	return &dns.RRSIG{
		Hdr:         dns.RR_Header{Name: ".", Rrtype: dns.TypeRRSIG, Class: dns.ClassINET},
		TypeCovered: dns.TypeDNSKEY, Algorithm: s.Algorithm, Labels: s.Labels, OrigTtl: s.OriginalTTL,
		Inception: uint32(s.SignatureInception), Expiration: uint32(s.SignatureExpiration),
		KeyTag: s.KeyTag, SignerName: ".", Signature: string(s.SignatureData),
	}
}

func unixDate(seconds int64) string { return input.FormatDate(time.Unix(seconds, 0)) }
