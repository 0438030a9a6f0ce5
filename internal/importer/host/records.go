package host

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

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

func (r *resolverDraft) checkSpelling(records, file string) {
	if wrong, known := misspellings[r.Software]; known && wrong.pattern.MatchString(records) {
		note(&r.anchorDoubts, "%s has an anchor with %s, which the program does not read", file, wrong.what)
	}
}

// anyConfiguration finds the comments and the quoted text of every program.
var anyConfiguration = syntax{comments: []string{"#", "//", "--"}, blockComments: true, quotes: `"'`, marks: "{}();"}

// isOddSpace reports whether a character looks like a space, but is none to the programs.
func isOddSpace(c rune) bool { return c > unicode.MaxASCII && unicode.IsSpace(c) }

func (f *folder) noteOddWords(file source, x syntax) {
	if !strings.ContainsFunc(file.written, isOddSpace) {
		return
	}
	words, err := x.tokens(file.written)
	if err != nil { // Its comments cannot be told from the rest.
		words = []token{{text: file.written, line: 1}}
	}
	if f.oddWords == nil {
		f.oddWords = map[string][]token{}
	}
	f.oddWords[file.name] = slices.DeleteFunc(words, func(t token) bool {
		return !strings.ContainsFunc(t.text, isOddSpace)
	})
}

// checkSpaces holds a configuration that spells out an anchor to what its program reads, as an anchor file is held.
// The quoted text of another setting may have any space.
func (r *resolverDraft) checkSpaces(record, file string) {
	for _, t := range r.folder.oddWords[file] {
		if !t.quoted || sharesEnd(record, t.text) {
			note(&r.anchorDoubts, "%s has an anchor, and on line %d a no-break space or the like, "+
				"which the program misreads if the host's own file has it", file, t.line)
			return
		}
	}
}

// sharesEnd reports whether some text has the last word of a record, which is of its key or digest.
func sharesEnd(record, text string) bool {
	record = strings.TrimSpace(record)
	return strings.Contains(text, record[strings.LastIndexAny(record, " \t\n")+1:])
}

// checkAnchorFile doubts what would not be anchors to the program. It writes its own state without any oddity,
// so there one came with the copying.
func (r *resolverDraft) checkAnchorFile(file source) {
	switch {
	case strings.TrimSpace(file.text) == "":
		note(&r.anchorDoubts, "%s is empty, as a full disk or a failed copy leaves it", file.name)
	case dnskey.IsXML([]byte(file.text)):
		note(&r.anchorDoubts, "%s is XML, which the program does not read", file.name)
	case file.oddity != "" && stateFormatOf(file.text) == nil:
		note(&r.anchorDoubts, "%s", file.misread())
	}
}

func (s source) misread() string {
	return s.name + " has " + s.oddity + ", which the program misreads if the host's own file has it"
}

func isOfAnotherZone(record zoneRecord) bool { return record.owner != "." && record.owner != "@" }

func isNoRootKey(record zoneRecord) bool {
	return isOfAnotherZone(record) || !mentionsKeyRecords(strings.Join(record.words, " "))
}
