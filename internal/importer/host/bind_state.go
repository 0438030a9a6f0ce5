package host

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/rfc5011"
)

const bindJournalMark = ";BIND LOG V9"

// holdDown turns the end of a timer, which BIND and Knot store, into the first sighting.
const holdDown = time.Duration(rfc5011.HoldDown) * time.Second

// defaultView is BIND's name for the one view of a configuration that has none.
const defaultView = "_default"

// findBINDState looks for the state of each view, whose file lies in a directory that may be relative or empty.
// The output of rndc comes first: it is never behind the journal, as the files can be.
func (r *resolverDraft) findBINDState(views []string, directory string) {
	var status []*State
	found := ""
	for _, name := range r.folder.matching("managed-keys*", "*status*", "rndc*.txt", "rndc*.out") {
		if file, err := r.folder.read(name); err == nil && bindStatus.matches(file.text) {
			status, found = append(status, readBINDStatus(r, file)...), name
		}
	}
	var without []string
	for _, view := range views {
		states := slices.DeleteFunc(slices.Clone(status), func(s *State) bool {
			return cmp.Or(s.view, defaultView) != view
		})
		if len(states) == 0 {
			for _, file := range r.bindStateFiles(view, directory) {
				states, found = append(states, readBINDState(r, file)...), file.name
			}
		}
		if len(states) == 0 {
			without = append(without, view)
		}
		r.useStates(states)
	}
	switch {
	case r.State != nil && len(without) > 0:
		r.doubtf("no state came for its view %s, although each view has its own", input.Quote(without[0]))
	case r.State == nil && found != "":
		r.doubtf("%s has no key for the root, although the configuration tracks one", found)
	}
}

// bindStateFiles opens the files that a view would keep its state in. Some names of views are hashed.
func (r *resolverDraft) bindStateFiles(view, directory string) (files []source) {
	sum := sha256.Sum256([]byte(view))
	hash := hex.EncodeToString(sum[:])
	usual := []string{view + ".mkeys", hash + ".mkeys", hash[:16] + ".mkeys"}
	if view == defaultView {
		usual = append(usual, "managed-keys.bind")
	}
	for _, name := range r.folder.matching("managed-keys.bind", "*.mkeys") {
		if !slices.Contains(usual, path.Base(name)) {
			continue
		}
		opened, _ := r.locate(path.Join(directory, path.Base(name)))
		if opened != name && inPlace(name) && directory+r.directory != "" {
			continue
		}
		if file, ok := r.open(name); ok {
			files = append(files, file)
		}
	}
	return files
}

// The managed-keys zone has an SOA record with the root for both its names.
var bindState = stateFormat{
	software: "bind",
	matches: func(text string) bool {
		_, afterSOA, _ := strings.Cut(text, "SOA")
		return strings.Contains(text, "KEYDATA") || strings.HasPrefix(strings.TrimLeft(afterSOA, " \t"), ". . ")
	},
	read: readBINDState,
}

// A zoneRecord is the words of one record, and the comments in and after it.
type zoneRecord struct {
	owner    string
	words    []string
	comments []string
	line     int
}

var brackets = strings.NewReplacer("(", " ", ")", " ")

// zoneRecords splits a zone file. The DNS library would drop the comments, and does not know KEYDATA.
func zoneRecords(text string) (records []zoneRecord) {
	owner, depth := ".", 0
	for i, line := range strings.Split(text, "\n") {
		data, comment, _ := strings.Cut(line, ";")
		words := strings.Fields(brackets.Replace(data))
		if depth == 0 && len(words) > 0 && words[0][0] != '$' {
			if data[0] > ' ' && words[0] != "KEYDATA" {
				owner = words[0]
			}
			records = append(records, zoneRecord{owner: owner, line: i + 1})
		}
		if last := len(records) - 1; last >= 0 && !strings.HasPrefix(data, "$") {
			records[last].words = append(records[last].words, words...)
			records[last].comments = append(records[last].comments, comment)
		}
		depth += strings.Count(data, "(") - strings.Count(data, ")")
	}
	return records
}

// readBINDState reads a managed-keys.bind or *.mkeys file.
func readBINDState(r *resolverDraft, file source) []*State {
	var states []*State
	state := &State{}
	for _, record := range zoneRecords(file.text) {
		at := slices.Index(record.words, "KEYDATA")
		words := record.words[at+1:]
		if at < 0 || record.owner != "." && record.owner != "@" || len(words) >= 6 && words[3] == "0" {
			continue // The last is BIND's placeholder for a key that it has not fetched yet.
		}
		var refresh, trustedFrom, removed time.Time
		whole := len(words) >= 7
		for i, field := range []*time.Time{&refresh, &trustedFrom, &removed} {
			if whole {
				var err error
				*field, err = time.Parse("20060102150405", words[i])
				whole = err == nil
			}
		}
		if !whole {
			r.check(fault.BadInputf("the KEYDATA record lacks one of its three times or its key").
				WithFix("run `rndc managed-keys sync` and copy the whole file again"), file.name, record.line)
			continue
		}
		state.NextProbe, states = refresh, []*State{state}
		// BIND probes when a hold-down ends, so a timer that has not run out is no earlier than the next probe.
		comments := strings.Join(record.comments, " ")
		pending := strings.Contains(comments, "trust pending") ||
			!strings.Contains(comments, "trusted since") && !trustedFrom.Before(refresh)
		if removed.Unix() == 0 {
			r.hold(state, ". DNSKEY "+strings.Join(words[3:], " "), file.name, record.line,
				heldByBIND(dnskey.Key{}, trustedFrom, pending))
		}
	}
	r.checkBINDJournal(file)
	return states
}

func heldByBIND(key dnskey.Key, trustedFrom time.Time, pending bool) HeldKey {
	if pending {
		return HeldKey{Key: key, Since: trustedFrom.Add(-holdDown), Pending: true}
	}
	return HeldKey{Key: key, Since: trustedFrom, Unconfirmed: true}
}

// checkBINDJournal doubts a state whose journal came too, and ends with a later serial.
func (r *resolverDraft) checkBINDJournal(state source) {
	name := state.name + ".jnl"
	if !r.folder.has(name) {
		return
	}
	var header struct {
		Mark             [16]byte
		_, _, LastSerial uint32
	}
	file, err := r.folder.openFile(name, math.MaxInt64)
	if err == nil {
		defer file.Close()
		err = binary.Read(file, binary.BigEndian, &header)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) { // It holds no change.
		return
	}
	if err == nil && bytes.HasPrefix(header.Mark[:], []byte(bindJournalMark)) {
		for _, record := range zoneRecords(state.text) {
			if at := slices.Index(record.words, "SOA"); at >= 0 && at+3 < len(record.words) {
				serial, err := strconv.ParseUint(record.words[at+3], 10, 32)
				if err == nil && int32(uint32(serial)-header.LastSerial) >= 0 {
					return
				}
			}
		}
	}
	note(&r.anchorDoubts, "%s may be newer than the state (run `rndc managed-keys sync`, and copy both again)", name)
}

var bindStatus = stateFormat{
	software: "bind",
	matches: func(text string) bool {
		return strings.Contains(text, "next scheduled event:") ||
			strings.Contains(text, "keyid:") && strings.Contains(text, "next refresh:")
	},
	read: readBINDStatus,
}

// readBINDStatus reads what `rndc managed-keys status` prints.
func readBINDStatus(r *resolverDraft, file source) (states []*State) {
	var (
		state      *State
		key        dnskey.Key
		view, zone string
		keyLine    int // of a key whose standing has not been given yet
		notWhole   = func(line int) {
			r.check(fault.BadInputf("the key's tag, state or timer is missing").WithFix("copy the whole output again"),
				file.name, line)
		}
	)
	for i, line := range strings.Split(file.text, "\n") {
		label, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		value = strings.TrimSpace(value)
		date, dateErr := time.Parse(time.RFC1123, value)
		switch {
		case label == "view":
			state, zone = nil, ""
			view = value
		case label == "name":
			zone = value
		case zone != ".":
		case label == "keyid" && value == "0": // It is the placeholder for a key that has not been fetched yet.
		case label == "keyid":
			tag, err := strconv.ParseUint(value, 10, 16)
			if err != nil || keyLine != 0 {
				notWhole(i + 1)
			}
			key, keyLine = (dnskey.Key{Digest: dnskey.Digest{Tag: uint16(tag)}}), i+1
			if state == nil {
				state = &State{view: view}
				states = append(states, state)
			}
		case keyLine == 0 || state == nil:
		case label == "algorithm":
			key.Algorithm, _ = dnskey.ParseAlgorithm(value) // An unknown one matches no key.
		case label == "next refresh":
			state.NextProbe = date
		case label == "no trust", label == "trust revoked", label == "flags" && strings.Contains(value, "REVOKE"):
			keyLine = 0
		case (label == "trusted since" || label == "trust pending") && dateErr == nil:
			state.Keys, keyLine = append(state.Keys, heldByBIND(key, date, label == "trust pending")), 0
		}
	}
	if keyLine != 0 {
		notWhole(keyLine)
	}
	return states
}
