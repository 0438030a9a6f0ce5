package dnskey

import (
	"fmt"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/fault"
)

// The first example key of RFC 8080 section 6.1. Its tag is 3613.
const public = "l02Woi0iS8Aa25FQkUd9RMzZHJpBoRQwAQEX1SxZJA4="

var digest = Key{Algorithm: dns.ED25519, PublicKey: public}.Record(KSK).ToDS(dns.SHA256).Digest

func anchorXML(digest, more string) string {
	return fmt.Sprintf(`<?xml version="1.0" encoding="UTF-8"?>
<TrustAnchor><Zone>.</Zone>
<KeyDigest id="k" validFrom="2020-01-01T00:00:00+00:00" validUntil="2030-01-01T00:00:00+00:00">
<KeyTag>3613</KeyTag><Algorithm>15</Algorithm><DigestType>2</DigestType><Digest>
  %s
</Digest>%s</KeyDigest></TrustAnchor>`, digest, more)
}

const wholeKeyXML = "<PublicKey>" + public + "</PublicKey><Flags>257</Flags>"

func TestEveryFormGivesTheSameKey(t *testing.T) {
	want := Key{Algorithm: dns.ED25519, PublicKey: public}
	for text, whole := range map[string]bool{
		"; comment\r\n. 172800 IN DNSKEY 257 3 15 " + public + "\r\n":               true,
		". dnskey 385 3 15 (\n" + public[:20] + "\n" + public[20:] + " ) ; revoked": true,
		". IN DS 3613 15 2 " + digest + "\ncom. IN DS 1 8 2 " + digest:              false,
		". IN DS 3613 15 2 " + digest + "\n. IN DNSKEY 257 3 15 " + public:          true,
		". IN DNSKEY 256 3 15 " + public + "\n. IN DS 3613 15 2 " + digest:          false,
		anchorXML(digest, ""):          false,
		anchorXML(digest, wholeKeyXML): true,
	} {
		entries, err := Parse("f", []byte(text))
		if err != nil || len(entries) != 1 {
			t.Fatalf("%q: got %v, %v", text, entries, err)
		}
		e := entries[0]
		if !e.Same(want) || e.Tag() != 3613 || (e.PublicKey != "") != whole || e.Revoked != strings.Contains(text, "revoked") {
			t.Errorf("%q: got %+v", text, e)
		}
	}
}

func TestFilesThatWillNotDo(t *testing.T) {
	for text, want := range map[string]string{
		anchorXML(strings.Repeat("00", 32), wholeKeyXML):           "f:3: the digest of key 3613 does not match",
		anchorXML(digest, wholeKeyXML)[:150]:                       "f:3: cannot read this XML",
		anchorXML(digest[2:], ""):                                  "not 64 hexadecimal digits",
		"\n\n. IN DNSKEY 257 3 15 " + public[4:] + "\n":            "f:3: this is not a whole ED25519 public key",
		"example.com. IN DNSKEY 257 3 15 " + public:                `for the zone "example.com."`,
		". IN DNSKEY 257 3 3 " + public:                            "algorithm 3 is not supported",
		". IN DNSKEY 256 3 15 " + public:                           "no key-signing key",
		"\n. IN DS 3613 15 two " + digest:                          "f:2: not a DNS record",
		strings.Repeat("$GENERATE 1-65000 a$ A 192.0.2.1\n", 1000): "over the limit",
		"$INCLUDE /etc/hostname":                                   "not a DNS record",
		"Private-key-format: v1.2\nPrivateKey: " + public[4:]:      "private key",
	} {
		if _, err := Parse("f", []byte(text)); fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestEd448HasTheLengthsOfRFC8080(t *testing.T) {
	key, err := New(dns.ED448, 448)
	const header, fixedRData = 11, 4
	if got := dns.Len(key.Record(KSK)) - header - fixedRData; err != nil || got != 57 || key.SignatureLen() != 114 {
		t.Errorf("key %d bytes, signature %d, %v", got, key.SignatureLen(), err)
	}
}
