package host

import (
	"regexp"
	"strings"

	"halvard.example/rollcall/dnskey"
)

// misspellings are the forms of a record that are read here, but not by a program.
var misspellings = map[string]struct {
	pattern *regexp.Regexp
	what    string
}{
	"unbound":  {regexp.MustCompile(`(?im)^[^\s;]*[ \t]+IN[ \t]+\d`), "a class before its TTL"},
	"powerdns": {regexp.MustCompile(`(?im)^[^;\n]*\s(DS\s+\d+|DNSKEY\s+\d+\s+\d+)\s+[a-z]`), "an algorithm by name"},
}

func (r *reading) checkSpelling(records, file string) {
	if wrong, known := misspellings[r.Software]; known && wrong.pattern.MatchString(records) {
		note(&r.anchorDoubts, "%s has an anchor with %s, which the program does not read", file, wrong.what)
	}
}

// checkAnchorFile doubts what would not be anchors to the program. It writes its own state without any oddity,
// so there one came with the copying.
func (r *reading) checkAnchorFile(file source) {
	switch {
	case strings.TrimSpace(file.text) == "":
		note(&r.anchorDoubts, "%s is empty, as a full disk or a failed copy leaves it", file.name)
	case dnskey.IsXML([]byte(file.text)):
		note(&r.anchorDoubts, "%s is XML, which the program does not read", file.name)
	case file.oddity != "" && stateFormatOf(file.text) == nil:
		note(&r.anchorDoubts, "%s has %s, which the program misreads if the host's own file has it",
			file.name, file.oddity)
	}
}

func isOfAnotherZone(record zoneRecord) bool { return record.owner != "." && record.owner != "@" }

func isNoRootKey(record zoneRecord) bool {
	return isOfAnotherZone(record) || !mentionsKeyRecords(strings.Join(record.words, " "))
}
