package importer

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/fault"
)

var (
	// The managed-keys zone has an SOA record with the root for both its names.
	bindStateMark = regexp.MustCompile(`\sKEYDATA\s|\sSOA\s+\.\s+\.\s`)
	// bindRecord matches one record: its owner, which may be left out, the rest, and the comments that follow.
	bindRecord = regexp.MustCompile(`(?m)^([^\s;$]*)[ \t]+([^\s;(][^;(\n]*(?:\([^)]*\))?)((?:\s*;.*)*)`)

	bindBlock   = regexp.MustCompile(`\b(trust-anchors|managed-keys|trusted-keys)\s*\{([^}]*)(\}?)`)
	bindComment = regexp.MustCompile(`"[^"]*"|(?s:/\*.*?\*/)|//.*|#.*`)
)

// keyData is BIND's record of one managed key.
type keyData struct {
	refresh, trustedFrom, removed time.Time
	dnskey, comments              string
	line                          int
}

// parseBINDState reads a managed-keys.bind or *.mkeys file.
func parseBINDState(text string) (*anchorFile, error) {
	records, err := rootKeyData(text)
	if err != nil {
		return nil, err
	}
	file := &anchorFile{software: "bind", updates: "automatic", stored: true, blank: len(records) == 0}
	for _, record := range records {
		file.saved = record.refresh
		// Only the comment says whether the timer had run out. Without one, all but the oldest key stay pending.
		older := slices.ContainsFunc(records, func(other keyData) bool { return other.trustedFrom.Before(record.trustedFrom) })
		var since time.Time
		if strings.Contains(record.comments, "trust pending") || older && !strings.Contains(record.comments, "trusted since") {
			since = record.trustedFrom.Add(-holdDown)
		}
		if record.removed.Unix() != 0 {
			continue
		}
		if err := file.addRecords(". DNSKEY "+record.dnskey, since); err != nil {
			return nil, atLine(err, record.line)
		}
	}
	return file, nil
}

func rootKeyData(text string) (records []keyData, err error) {
	owner := "."
	for _, match := range bindRecord.FindAllStringSubmatchIndex(text, -1) {
		if name := text[match[2]:match[3]]; name != "" {
			owner = name
		}
		words := strings.Fields(strings.NewReplacer("(", " ", ")", " ").Replace(text[match[4]:match[5]]))
		at := slices.Index(words, "KEYDATA")
		if at < 0 || owner != "." && owner != "@" {
			continue
		}
		record := keyData{comments: text[match[6]:match[7]], line: lineOf(text, match[0])}
		words = words[at+1:]
		if len(words) >= 6 && words[3] == "0" {
			continue // BIND's placeholder for a key that it has not fetched yet
		}
		broken := len(words) < 7
		for i, field := range []*time.Time{&record.refresh, &record.trustedFrom, &record.removed} {
			if !broken {
				*field, err = time.Parse("20060102150405", words[i])
				broken = err != nil
			}
		}
		if broken {
			return nil, fault.BadInputf("the KEYDATA record lacks one of its three times or its key").At("", record.line).
				WithFix("run `rndc managed-keys sync` and copy the whole file again")
		}
		record.dnskey = strings.Join(words[3:], " ")
		records = append(records, record)
	}
	return records, nil
}

// parseBINDConfiguration reads the trust-anchors, managed-keys and trusted-keys statements of bind.keys or named.conf.
func parseBINDConfiguration(text string) (*anchorFile, error) {
	text = bindComment.ReplaceAllStringFunc(text, func(match string) string {
		if match[0] == '"' {
			return match
		}
		return strings.Repeat("\n", strings.Count(match, "\n"))
	})
	file := &anchorFile{software: "bind", updates: "automatic", blank: true}
	for _, block := range bindBlock.FindAllStringSubmatchIndex(text, -1) {
		if block[6] == block[7] {
			return nil, fault.BadInputf("the statement has no closing brace").At("", lineOf(text, block[0])).
				WithFix("copy the whole file again")
		}
		offset := block[4]
		for entry := range strings.SplitAfterSeq(text[block[4]:block[5]], ";") {
			if err := file.addBINDEntry(entry); err != nil {
				return nil, atLine(err, lineOf(text, offset+len(entry)-len(strings.TrimLeft(entry, " \t\r\n"))))
			}
			offset += len(entry)
		}
	}
	return file, nil
}

// addBINDEntry reads `. initial-key 257 3 8 "AwEA..."` and its relatives. A trusted-keys entry has no second word.
func (f *anchorFile) addBINDEntry(entry string) error {
	words := strings.Fields(strings.NewReplacer(`"`, " ", ";", " ").Replace(entry))
	if len(words) < 2 || words[0] != "." {
		return nil
	}
	f.blank = false
	form, rdata := "static-key", words[1:]
	if strings.Contains(words[1], "-") {
		form, rdata = words[1], words[2:]
	}
	if !strings.HasPrefix(form, "initial-") {
		f.updates = "manual"
	}
	recordType := "DNSKEY"
	if strings.HasSuffix(form, "-ds") {
		recordType = "DS"
	}
	return f.addRecords(". "+recordType+" "+strings.Join(rdata, " "), time.Time{})
}
