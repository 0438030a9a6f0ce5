package dnskey

import (
	"bytes"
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
	// maxRecords is several whole root zones. A file's size does not bound it, because of $GENERATE.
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

// parseRecords reads zone file syntax, and passes over zone-signing keys and other types of record.
func parseRecords(file string, data []byte) (entries []Entry, err error) {
	data = []byte(pasted.Replace(string(data)))
	source := bytes.NewReader(data)
	parser := dns.NewZoneParser(source, ".", "")
	parser.SetDefaultTTL(0)
	records := 0
	for record, more := parser.Next(); more; record, more = parser.Next() {
		entry, ok, err := fromRecord(record)
		if records++; records > maxRecords || (ok && len(entries) == maxEntries) {
			err = fault.BadInputf("the file is over the limit of %d records or %d keys", maxRecords, maxEntries).
				WithFix("keep only the root's own DNSKEY or DS records")
		}
		if err != nil {
			// The parser takes bytes one at a time, so it stands at the end of this record.
			return nil, fault.From(err).At(file, lineAt(data, len(data)-source.Len()-1))
		}
		if ok {
			entries = append(entries, entry)
		}
	}
	if err := parser.Err(); err != nil {
		return nil, syntaxError(file, err)
	}
	return entries, nil
}

func fromRecord(record dns.RR) (entry Entry, ok bool, err error) {
	switch record := record.(type) {
	case *dns.DNSKEY:
		if record.Flags&KSK != KSK {
			return entry, false, nil
		}
		if record.Hdr.Name != "." {
			return entry, false, NotRoot(record.Hdr.Name)
		}
		entry.Key, err = FromDNSKEY(record)
		entry.Revoked = record.Flags&dns.REVOKE != 0
		return entry, true, err
	case *dns.DS:
		// A whole root zone also has the DS records of its delegations.
		if record.Hdr.Name == "." {
			entry.Key, err = FromDS(record)
			return entry, true, err
		}
	}
	return entry, false, nil
}

// NotRoot reports a file for another zone.
func NotRoot(zone string) *fault.Error {
	return fault.BadInputf("this is for the zone %s", input.Quote(zone)).WithFix(`give a file for the root, "."`)
}

func lineAt(data []byte, offset int) int {
	return 1 + bytes.Count(data[:max(offset, 0)], []byte("\n"))
}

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
		WithFix(`write records like ". IN DNSKEY 257 3 8 AwEA..." or ". IN DS 20326 8 2 E06D...", and start comments with ";"`)
}
