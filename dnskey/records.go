package dnskey

import (
	"errors"
	"regexp"
	"strconv"
	"strings"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

const (
	// maxEntries is far more keys than any trust anchor file holds.
	maxEntries = 256
	// maxRecords is several whole root zones.
	maxRecords = 200_000
)

// ParseRData reads a key-signing key from the data of a record, the way RData
// writes it. The record's type is "DNSKEY" or "DS".
func ParseRData(recordType, rdata string) (Key, error) {
	record, err := dns.NewRR(". " + recordType + " " + strings.Join(strings.Fields(rdata), " "))
	if err == nil {
		if entry, ok, err := fromRecord(record); ok || err != nil {
			return entry.Key, err
		}
	}
	return Key{}, fault.BadInputf("this is not the %s record of a key-signing key", recordType).
		WithFix("give what follows the word %s: three numbers, then the key or digest", recordType)
}

// pasted undoes what mail and web pages do to the white space of a record.
var pasted = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u00a0", " ")

// namedAlgorithm matches a DNSKEY record up to an algorithm's mnemonic, which RFC 4034 section 2.2
// allows and miekg/dns does not.
var namedAlgorithm = regexp.MustCompile(`DNSKEY[ \t(]+[0-9]+[ \t]+3[ \t]+([A-Za-z][A-Za-z0-9-]+)`)

func numberAlgorithm(record string) string {
	name := namedAlgorithm.FindStringSubmatch(record)[1]
	number, err := ParseAlgorithm(name)
	if err != nil {
		return record
	}
	return strings.TrimSuffix(record, name) + strconv.Itoa(int(number))
}

// scanRecords reads zone file syntax, and passes over zone-signing keys and other types of record.
func scanRecords(file string, data []byte) (contents Contents, err error) {
	text := namedAlgorithm.ReplaceAllStringFunc(pasted.Replace(string(data)), numberAlgorithm)
	// A few bytes of it make 65,000 records, and none of them a key for the root.
	if before, _, found := strings.Cut(strings.ToUpper(text), "$GENERATE"); found {
		return Contents{},
			fault.BadInputf("$GENERATE has no place in a file of keys").At(file, 1+strings.Count(before, "\n")).
				WithFix("keep only the root's own DNSKEY or DS records")
	}
	if at := colourCode.FindStringIndex(text); at != nil {
		return Contents{}, fault.BadInputf("the line holds a terminal's colour code").
			At(file, 1+strings.Count(text[:at[0]], "\n")).WithFix("copy the file itself, or save it without colours")
	}
	source := strings.NewReader(text)
	// The parser takes bytes one at a time, so it stands at the end of the record that it returned.
	here := func(err error) error {
		return fault.From(err).At(file, 1+strings.Count(text[:max(len(text)-source.Len()-1, 0)], "\n"))
	}
	parser := dns.NewZoneParser(source, ".", "")
	parser.SetDefaultTTL(0)
	records := 0
	for record, more := parser.Next(); more; record, more = parser.Next() {
		records++
		if records > maxRecords || len(contents.Entries)+len(contents.Unsupported) > maxEntries {
			return Contents{},
				here(fault.BadInputf("the file is over the limit of %d records or %d keys", maxRecords, maxEntries).
					WithFix("keep only the root's own DNSKEY or DS records"))
		}
		// A whole root zone also has the DS records of its delegations.
		if header := record.Header(); header.Name != "." {
			if header.Rrtype == dns.TypeDNSKEY && contents.otherZone == nil {
				contents.otherZone = here(fault.From(NotRoot(header.Name)))
			}
			continue
		}
		if record.Header().Class != dns.ClassINET { // That is another tree, with a root of its own.
			continue
		}
		switch entry, ok, err := fromRecord(record); {
		case errors.Is(err, errUnsupported):
			contents.Unsupported = append(contents.Unsupported, here(err))
		case err != nil:
			return Contents{}, here(err)
		case ok:
			contents.Entries = append(contents.Entries, entry)
		}
	}
	if err := parser.Err(); err != nil {
		return Contents{}, syntaxError(file, err)
	}
	return contents, nil
}

func fromRecord(record dns.RR) (entry Entry, ok bool, err error) {
	switch record := record.(type) {
	case *dns.DNSKEY:
		if record.Flags&KSK != KSK {
			return entry, false, nil
		}
		entry.Key, err = FromDNSKEY(record)
		entry.Revoked = record.Flags&dns.REVOKE != 0
		return entry, true, err
	case *dns.DS:
		entry.Key, err = FromDS(record)
		return entry, true, err
	}
	return entry, false, nil
}

// NotRoot reports a file for another zone.
func NotRoot(zone string) error {
	return fault.BadInputf("this is for the zone %s", input.Quote(zone)).WithFix(`give a file for the root, "."`)
}

// colourCode matches one outside a comment. The parser would take it for another zone's name, and drop the key.
var colourCode = regexp.MustCompile(`(?m)^[^;\n]*\x1b`)

// zoneError splits an error of miekg/dns, whose fields are private.
var zoneError = regexp.MustCompile(`^dns: ([^:]*): .* at line: ([0-9]+):[0-9]+$`)

// syntaxError leaves out the offending text, in case the file is a secret of an unknown format.
func syntaxError(file string, err error) error {
	cause, line := "bad syntax", 0
	if parts := zoneError.FindStringSubmatch(err.Error()); parts != nil {
		cause = parts[1]
		line, _ = strconv.Atoi(parts[2])
	}
	return fault.BadInputf("not a DNS record (%s)", cause).At(file, line).
		WithFix(`write records like ". IN DNSKEY 257 3 8 AwEA..." or ". IN DS 20326 8 2 E06D...", ` +
			`and start comments with ";"`)
}
