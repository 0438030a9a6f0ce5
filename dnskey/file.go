package dnskey

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// Entry is one real key-signing key found in a file.
type Entry struct {
	Key
	Revoked bool
	// ValidFrom and ValidUntil are zero unless an RFC 9718 file gives them.
	// For a key that is listed more than once they are the earliest and the latest.
	ValidFrom, ValidUntil time.Time

	periods []period
}

// period is the dates of one KeyDigest. A zero time sets no bound.
type period struct{ from, until time.Time }

// ValidAt reports whether the key has no dates, or is within those of any of its listings (RFC 9718 section 4.1.1).
func (e Entry) ValidAt(at time.Time) bool {
	return len(e.periods) == 0 || slices.ContainsFunc(e.periods, func(p period) bool {
		return !at.Before(p.from) && (p.until.IsZero() || at.Before(p.until))
	})
}

func (e *Entry) addPeriod(p period) {
	first := len(e.periods) == 0
	if first || p.from.Before(e.ValidFrom) {
		e.ValidFrom = p.from
	}
	if first || p.until.IsZero() || !e.ValidUntil.IsZero() && p.until.After(e.ValidUntil) {
		e.ValidUntil = p.until
	}
	e.periods = append(slices.Clip(e.periods), p)
}

// Contents is what a file of keys holds.
type Contents struct {
	// Entries has the root's key-signing keys, in order and each once.
	Entries []Entry
	// Listed has them as the file does, which may give several digests of one key.
	Listed []Entry
	// Unsupported says why each other key of the root cannot be used. Validators
	// pass over an algorithm or digest type that they do not know (RFC 6840 section 5.2).
	Unsupported []error

	otherZone error
}

// Usable returns the entries or, if there are none, the reason.
func (c Contents) Usable(file string) ([]Entry, error) {
	if len(c.Entries) > 0 {
		return c.Entries, nil
	}
	var empty error = fault.BadInputf("the file holds no key-signing key").At(file, 0).
		WithFix("give DNSKEY records with flags 257, DS records, or an RFC 9718 root-anchors.xml")
	return nil, cmp.Or(cmp.Or(c.Unsupported...), c.otherZone, empty)
}

// Read reads a file with Parse.
func Read(path string) ([]Entry, error) {
	data, err := input.ReadFile(path, input.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse returns the entries that Scan finds. It returns at least one, or an error.
func Parse(file string, data []byte) ([]Entry, error) {
	contents, err := Scan(file, data)
	if err != nil {
		return nil, err
	}
	return contents.Usable(file)
}

// Scan reads a file of DNSKEY and DS records or of RFC 9718 XML, which need not hold any key.
func Scan(file string, data []byte) (Contents, error) {
	if err := RefusePrivate(file, data); err != nil {
		return Contents{}, err
	}
	scan := scanRecords
	if IsXML(data) {
		scan = scanTrustAnchor
	}
	contents, err := scan(file, data)
	contents.Listed, contents.Entries = contents.Entries, Distinct(contents.Entries)
	return contents, err
}

// Distinct merges the entries for one key, and prefers the whole key to its digest.
func Distinct(entries []Entry) (merged []Entry) {
	for _, entry := range entries {
		i := slices.IndexFunc(merged, func(e Entry) bool { return e.Same(entry.Key) })
		if i < 0 {
			merged = append(merged, entry)
			continue
		}
		// Of two digests, that which every validator must know says more (RFC 4509).
		if entry.PublicKey != "" || merged[i].PublicKey == "" && entry.Digest.Type == dns.SHA256 {
			merged[i].Key = entry.Key
		}
		for _, p := range entry.periods {
			merged[i].addPeriod(p)
		}
		merged[i].Revoked = merged[i].Revoked || entry.Revoked
	}
	return merged
}

// privateMarks are the headers of BIND's private key files and of PEM.
var privateMarks = []string{"private-key-format:", "privatekey:", "privateexponent:", "private key-----"}

// RefusePrivate returns an error if data holds a private key. The error quotes none of it.
func RefusePrivate(file string, data []byte) error {
	lower := bytes.ToLower(data)
	if !slices.ContainsFunc(privateMarks, func(mark string) bool { return bytes.Contains(lower, []byte(mark)) }) {
		return nil
	}
	return fault.BadInputf("the file holds a private key, which Rollcall never needs or stores").At(file, 0).
		WithFix("give the public key instead, usually the file that ends in .key")
}

// IsXML reports whether data begins like an XML document.
func IsXML(data []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(data), []byte("<")) }
