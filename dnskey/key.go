package dnskey

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math/big"
	"strings"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/fault"
)

// The flags of a DNSKEY record in each of its roles.
const (
	ZSK     uint16 = dns.ZONE
	KSK     uint16 = dns.ZONE | dns.SEP
	Revoked uint16 = dns.ZONE | dns.SEP | dns.REVOKE
)

// Key is what is known about a key: always its algorithm and size, and for a
// real key either the public key or its digest.
type Key struct {
	Algorithm uint8
	Bits      int
	// Sizes is zero if they follow from the algorithm.
	Sizes Sizes `json:",omitzero"`
	// PublicKey is in base64.
	PublicKey string
	Digest    Digest
}

// Digest is the part of a DS record that identifies a key.
type Digest struct {
	Tag  uint16
	Type uint8
	// Hex is in upper case.
	Hex string
}

// New returns a key of which only the shape matters. Zero bits means the algorithm's usual size.
func New(number uint8, bits int) (Key, error) {
	a, err := lookUp(number)
	switch {
	case err != nil:
		return Key{}, err
	case a.isRSA() && bits == 0:
		bits = defaultRSABits
	case a.isRSA() && (bits < minRSABits || bits > maxRSABits):
		return Key{}, fault.BadInputf("an RSA key cannot have %d bits", bits).
			WithFix("give a size from %d to %d", minRSABits, maxRSABits)
	case a.isRSA():
	case a.bits == 0 && bits != 0:
		return Key{}, fault.BadInputf("%s keys have only one size", a.name).WithFix("leave out bits")
	case bits == 0 || (bits <= a.bits && bits >= a.bits-8): // Edwards curves also go by their field sizes, 255 and 448
		bits = a.bits
	default:
		return Key{}, fault.BadInputf("%s keys have %d bits, not %d", a.name, a.bits, bits).WithFix("leave out bits")
	}
	return Key{Algorithm: number, Bits: bits}, nil
}

// FromDNSKEY returns the real key in a DNSKEY record, whatever its flags.
func FromDNSKEY(record *dns.DNSKEY) (Key, error) {
	a, err := lookUp(record.Algorithm)
	if err != nil {
		return Key{}, err
	}
	raw, err := base64.StdEncoding.DecodeString(record.PublicKey)
	bits, whole := a.bits, len(raw) == a.keyLen
	if a.isRSA() {
		bits = modulusBits(raw)
		whole = bits >= minRSABits && bits <= maxRSABits
	}
	if err != nil || !whole {
		return Key{}, fault.BadInputf("this is not a whole %s public key in base64", a.name).
			WithFix("copy the record again")
	}
	return Key{Algorithm: a.number, Bits: bits, PublicKey: base64.StdEncoding.EncodeToString(raw)}, nil
}

// modulusBits measures an RSA key in the form of RFC 3110 section 2, or returns 0.
func modulusBits(raw []byte) int {
	if len(raw) < 3 {
		return 0
	}
	modulusAt := 1 + int(raw[0])
	if raw[0] == 0 {
		modulusAt = 3 + int(raw[1])<<8 + int(raw[2])
	}
	return new(big.Int).SetBytes(raw[min(modulusAt, len(raw)):]).BitLen()
}

var digestLens = map[uint8]int{dns.SHA1: 20, dns.SHA256: 32, dns.SHA384: 48}

// FromDS returns the real key that a DS record stands for. A digest does not give the size, so it gets the usual one.
func FromDS(record *dns.DS) (Key, error) {
	key, err := New(record.Algorithm, 0)
	if err != nil {
		return Key{}, err
	}
	want, known := digestLens[record.DigestType]
	if !known {
		return Key{}, fault.BadInputf("digest type %d is %w", record.DigestType, errUnsupported).
			WithFix("use type 1, 2 or 4")
	}
	if raw, err := hex.DecodeString(record.Digest); err != nil || len(raw) != want {
		return Key{}, fault.BadInputf("the digest is not %d hexadecimal digits", 2*want).
			WithFix("copy the record again")
	}
	key.Digest = Digest{Tag: record.KeyTag, Type: record.DigestType, Hex: strings.ToUpper(record.Digest)}
	return key, nil
}

// Real reports whether the key stands for an actual key rather than only a shape.
func (k Key) Real() bool { return k.PublicKey != "" || k.Digest.Hex != "" }

// IsRSA reports whether the key's algorithm is one whose size varies.
func (k Key) IsRSA() bool {
	a, _ := lookUp(k.Algorithm)
	return a.isRSA()
}

// Record returns the key as a DNSKEY record of the root. Without a public key
// it holds filler of the right length.
func (k Key) Record(flags uint16) *dns.DNSKEY {
	record := &dns.DNSKEY{
		Hdr:   dns.RR_Header{Name: ".", Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET},
		Flags: flags, Protocol: 3, Algorithm: k.Algorithm, PublicKey: k.PublicKey,
	}
	if k.PublicKey == "" {
		record.PublicKey = base64.StdEncoding.EncodeToString(make([]byte, k.publicKeyLen()))
	}
	return record
}

func (k Key) publicKeyLen() int {
	const exponentLen = 4 // 65537 after its length byte
	if a, _ := lookUp(k.Algorithm); !a.isRSA() {
		return cmp.Or(a.keyLen, k.Sizes.Key)
	}
	return exponentLen + k.SignatureLen()
}

// SignatureLen is the length in bytes of a signature by this key.
func (k Key) SignatureLen() int {
	if a, _ := lookUp(k.Algorithm); !a.isRSA() {
		return cmp.Or(a.signatureLen, k.Sizes.Signature)
	}
	return (k.Bits + 7) / 8
}

// Tag is the key tag of a real key-signing key, without the revoke bit.
func (k Key) Tag() uint16 {
	if k.PublicKey == "" {
		return k.Digest.Tag
	}
	return k.Record(KSK).KeyTag()
}

// RevokedTags returns the tags that a real key may have once revoked. A digest
// leaves two, because it does not show whether the bit carries in the checksum.
func (k Key) RevokedTags() []uint16 {
	if k.PublicKey == "" {
		return []uint16{k.Digest.Tag + dns.REVOKE, k.Digest.Tag + dns.REVOKE + 1}
	}
	return []uint16{k.Record(Revoked).KeyTag()}
}

// Name is the name that imports give a key with this tag, unless a plan has one for it.
func Name(tag uint16) string { return fmt.Sprintf("K%d", tag) }

// Same reports whether k and other are one real key, each given whole or as a digest.
func (k Key) Same(other Key) bool {
	switch {
	case !k.Real() || !other.Real() || k.Algorithm != other.Algorithm:
		return false
	case k.PublicKey != "" && other.PublicKey != "":
		return k.PublicKey == other.PublicKey
	case k.PublicKey != "":
		return other.Same(k)
	case other.PublicKey != "":
		ds := other.Record(KSK).ToDS(k.Digest.Type)
		return ds != nil && ds.KeyTag == k.Digest.Tag && strings.EqualFold(ds.Digest, k.Digest.Hex)
	}
	// Digests of different types cannot be compared, which leaves the tag.
	return k.Digest == other.Digest || (k.Digest.Type != other.Digest.Type && k.Digest.Tag == other.Digest.Tag)
}

// RData writes a real key-signing key as the data of its DNSKEY or DS record.
func (k Key) RData() string {
	if k.PublicKey == "" {
		return fmt.Sprintf("%d %d %d %s", k.Digest.Tag, k.Algorithm, k.Digest.Type, k.Digest.Hex)
	}
	return fmt.Sprintf("%d 3 %d %s", KSK, k.Algorithm, k.PublicKey)
}
