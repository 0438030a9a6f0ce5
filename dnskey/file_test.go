package dnskey

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
		if !e.Same(want) || e.Tag() != 3613 || (e.PublicKey != "") != whole ||
			e.Revoked != strings.Contains(text, "revoked") {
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
		strings.Repeat("$GENERATE 1-65000 a$ A 192.0.2.1\n", 1000): "f:1: $GENERATE has no place",
		strings.Repeat(". DS 3613 15 2 "+digest+"\n", 300):         "over the limit",
		"$INCLUDE /etc/hostname":                                   "not a DNS record",
		"Private-key-format: v1.2\nPrivateKey: " + public[4:]:      "private key",
	} {
		_, err := Parse("f", []byte(text))
		if fault.KindOf(err) != fault.BadInput || !strings.Contains(err.Error(), want) {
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

func TestEachListingOfAKeyHasItsOwnDates(t *testing.T) {
	listing := func(from, until string) string {
		return fmt.Sprintf(`<KeyDigest validFrom="%s" validUntil="%s"><KeyTag>3613</KeyTag><Algorithm>15</Algorithm>
			<DigestType>2</DigestType><Digest>%s</Digest></KeyDigest>`, from, until, digest)
	}
	early, late := listing("2020-01-01", "2022-01-01"), listing("2024-01-01", "")
	for _, listings := range []string{early + late, late + early} {
		entries, err := Parse("f", []byte("<TrustAnchor><Zone>.</Zone>"+listings+"</TrustAnchor>"))
		if err != nil || len(entries) != 1 || entries[0].ValidFrom.Year() != 2020 || !entries[0].ValidUntil.IsZero() {
			t.Fatalf("got %v, %v", entries, err)
		}
		for year, want := range map[int]bool{2019: false, 2021: true, 2023: false, 2040: true} {
			if got := entries[0].ValidAt(time.Date(year, 6, 1, 0, 0, 0, 0, time.UTC)); got != want {
				t.Errorf("valid in %d: %v", year, got)
			}
		}
	}
}

func TestRevokedKeyInXML(t *testing.T) {
	ds := Key{Algorithm: dns.ED25519, PublicKey: public}.Record(Revoked).ToDS(dns.SHA256)
	text := strings.NewReplacer("3613", fmt.Sprint(ds.KeyTag), ">257<", ">385<").
		Replace(anchorXML(ds.Digest, wholeKeyXML))
	if entries, err := Parse("f", []byte(text)); err != nil || !entries[0].Revoked || entries[0].Tag() != 3613 {
		t.Errorf("got %v, %v", entries, err)
	}
}

func TestKeysThatCannotBeUsedLeaveTheOthers(t *testing.T) {
	future :=
		"<KeyDigest><KeyTag>1</KeyTag><Algorithm>23</Algorithm><DigestType>2</DigestType></KeyDigest></TrustAnchor>"
	for _, text := range []string{
		strings.Replace(anchorXML(digest, ""), "</TrustAnchor>", future, 1),
		". DS 1 15 6 AB\nexample. DNSKEY 257 3 15 " + public + "\n. DNSKEY 257 3 ED25519 " + public,
	} {
		if got, err := Scan("f", []byte(text)); err != nil || len(got.Entries) != 1 || len(got.Unsupported) != 1 {
			t.Errorf("%q: got %+v, %v", text, got, err)
		}
	}
}
