package dnskey

import (
	"bytes"
	"regexp"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// Entry is one real key-signing key found in a file.
type Entry struct {
	Key
	Revoked bool
	// ValidFrom and ValidUntil are zero unless an RFC 9718 file gives them.
	ValidFrom, ValidUntil time.Time
}

// Read reads a file with Parse.
func Read(path string) ([]Entry, error) {
	data, err := input.ReadFile(path, input.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse returns the key-signing keys in a file of DNSKEY and DS records or of
// RFC 9718 XML, in order and each once. It returns at least one, or an error.
func Parse(file string, data []byte) ([]Entry, error) {
	if err := RefusePrivate(file, data); err != nil {
		return nil, err
	}
	parse := parseRecords
	if IsXML(data) {
		parse = parseTrustAnchor
	}
	entries, err := parse(file, data)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, fault.BadInputf("the file holds no key-signing key").At(file, 0).
			WithFix("give DNSKEY records with flags 257, DS records, or an RFC 9718 root-anchors.xml")
	}
	return Distinct(entries), nil
}

// Distinct merges the entries for one key, and prefers the whole key to its digest.
func Distinct(entries []Entry) (merged []Entry) {
	for _, entry := range entries {
		i := slices.IndexFunc(merged, func(e Entry) bool { return e.Same(entry.Key) })
		if i < 0 {
			merged = append(merged, entry)
			continue
		}
		if entry.PublicKey != "" {
			merged[i].Key = entry.Key
		}
		if !entry.ValidFrom.IsZero() {
			merged[i].ValidFrom, merged[i].ValidUntil = entry.ValidFrom, entry.ValidUntil
		}
		merged[i].Revoked = merged[i].Revoked || entry.Revoked
	}
	return merged
}

// privateMarks are the headers of BIND's private key files and of PEM.
var privateMarks = regexp.MustCompile(`(?i)private-key-format:|privatekey:|privateexponent:|BEGIN [A-Z ]*PRIVATE KEY`)

// RefusePrivate returns an error if data holds a private key. The error quotes none of it.
func RefusePrivate(file string, data []byte) error {
	if !privateMarks.Match(data) {
		return nil
	}
	return fault.BadInputf("the file holds a private key, which Rollcall never needs or stores").At(file, 0).
		WithFix("give the public key instead, usually the file that ends in .key")
}

// IsXML reports whether data begins like an XML document.
func IsXML(data []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(data), []byte("<")) }
