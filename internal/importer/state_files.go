package importer

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
)

var (
	unboundMark    = regexp.MustCompile(`(?m)^\s*(; autotrust trust anchor file|;;id:)|;;state=`)
	unboundState   = regexp.MustCompile(`;;state=([0-9]+)`)
	unboundChanged = regexp.MustCompile(`;;lastchange=([0-9]{1,11})\b`)
	unboundQueried = regexp.MustCompile(`;;last_queried: *([0-9]{1,11})\b`)

	// Knot writes a key's state and the end of its timer after the record, and comments out an untrusted key.
	knotState = regexp.MustCompile(`;\s*(Start|AddPend|Valid|Missing|Revoked|Removed):([0-9]{0,11})`)

	dnsmasqAnchor = regexp.MustCompile(`(?m)^[ \t]*trust-anchor[ \t]*=([^#\n]*)`)
)

// parseAnchorFile tells the programs' files apart by their content.
func parseAnchorFile(text string) (*anchorFile, error) {
	switch {
	case unboundMark.MatchString(text):
		return parseUnbound(text)
	case knotState.MatchString(text):
		return parseKnot(text)
	case dnsmasqAnchor.MatchString(text):
		return parseDnsmasq(text)
	case bindStateMark.MatchString(text):
		return parseBINDState(text)
	case bindBlock.MatchString(text):
		return parseBINDConfiguration(text)
	}
	file := &anchorFile{}
	return file, file.addRecords(text, time.Time{})
}

// addRecords adds the key-signing keys among DNSKEY and DS records.
func (f *anchorFile) addRecords(text string, pendingSince time.Time) error {
	entries, err := dnskey.Parse("", []byte(text))
	for _, entry := range entries {
		if !entry.Revoked {
			f.keys = append(f.keys, heldKey{entry.Key, pendingSince})
		}
	}
	return err
}

// atLine moves an error about one record to that record's line.
func atLine(err error, line int) error { return fault.From(err).At("", line) }

func lineOf(text string, offset int) int { return 1 + strings.Count(text[:offset], "\n") }

// unixTime reads the first group of a match, which is all digits.
func unixTime(match []string) time.Time {
	if match == nil {
		return time.Time{}
	}
	seconds, _ := strconv.ParseInt(match[1], 10, 64)
	return time.Unix(seconds, 0)
}

func parseUnbound(text string) (*anchorFile, error) {
	const addPending, valid, missing = "1", "2", "3"
	file := &anchorFile{
		software: "unbound", updates: "automatic", stored: true, saved: unixTime(unboundQueried.FindStringSubmatch(text)),
	}
	file.blank = !strings.Contains(text, ";;REVOKED")
	for i, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == ';' || slices.Contains(strings.Fields(line), "RRSIG") {
			continue
		}
		file.blank = false
		state, since := unboundState.FindStringSubmatch(line), unixTime(unboundChanged.FindStringSubmatch(line))
		var err error
		switch {
		case state == nil && strings.Contains(line, "DNSKEY"), state != nil && since.IsZero():
			// Taking a cut-off line for a trusted key would hide a hold-down.
			err = fault.BadInputf("the key's state or timer is missing").WithFix("copy the file again, with whole lines")
		case state == nil || state[1] == valid || state[1] == missing:
			err = file.addRecords(line, time.Time{})
		case state[1] == addPending:
			err = file.addRecords(line, since)
		}
		if err != nil {
			return nil, atLine(err, i+1)
		}
	}
	return file, nil
}

func parseKnot(text string) (*anchorFile, error) {
	file := &anchorFile{software: "knot", updates: "automatic", stored: true}
	for i, line := range strings.Split(text, "\n") {
		record, commented := strings.CutPrefix(strings.TrimSpace(line), ";")
		record = strings.TrimSpace(record)
		var err error
		switch state := knotState.FindStringSubmatch(record); {
		case record == "" || commented && (state == nil || state[1] != "AddPend"):
		case state == nil || state[1] == "Valid" || state[1] == "Missing":
			err = file.addRecords(record, time.Time{})
		case state[1] == "AddPend" && state[2] == "":
			err = fault.BadInputf("the pending key has no timer").WithFix("copy the file again, with whole lines")
		case state[1] == "AddPend":
			err = file.addRecords(record, unixTime(state[1:]).Add(-holdDown))
		}
		if err != nil {
			return nil, atLine(err, i+1)
		}
	}
	return file, nil
}

// parseDnsmasq reads trust-anchor=DOMAIN,[CLASS,]TAG,ALGORITHM,DIGEST-TYPE,DIGEST.
func parseDnsmasq(text string) (*anchorFile, error) {
	file := &anchorFile{software: "dnsmasq", updates: "package", blank: true}
	for _, match := range dnsmasqAnchor.FindAllStringSubmatchIndex(text, -1) {
		words := strings.Fields(strings.NewReplacer(",", " ", `"`, "").Replace(text[match[2]:match[3]]))
		words = slices.DeleteFunc(words, func(word string) bool { return strings.EqualFold(word, "IN") })
		if len(words) < 2 || words[0] != "." {
			continue
		}
		file.blank = false
		if err := file.addRecords(". DS "+strings.Join(words[1:], " "), time.Time{}); err != nil {
			return nil, atLine(err, lineOf(text, match[0]))
		}
	}
	return file, nil
}
