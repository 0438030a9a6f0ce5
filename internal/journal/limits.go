package journal

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// Limits on what the journal takes.
const (
	// MaxNameBytes bounds the name of a run, and a request's id.
	MaxNameBytes = 200
	// MaxNoteBytes bounds a note or a reason.
	MaxNoteBytes = 4000
	// MaxBlobBytes bounds a plan, a manifest, or an inventory chunk.
	MaxBlobBytes = 15 << 20
	// MaxSharesBytes bounds the shares that are kept beside a seal.
	MaxSharesBytes = 32 << 10
	// maxFindingBytes has room for a lag on each day of the longest plan.
	maxFindingBytes = 512 << 10
)

// CheckName reports why a run cannot have this name.
func CheckName(name string) error { return checkName(name, "run") }

// CheckSweep reports why a sweep cannot have this name. The empty one stands for no sweep.
func CheckSweep(name string) error {
	if name == "" {
		return nil
	}
	return checkName(name, "sweep")
}

func checkName(name, of string) error {
	first, _ := utf8.DecodeRuneInString(name)
	awkward := func(r rune) bool { return !unicode.IsPrint(r) || r == '/' || r == '\\' || r == utf8.RuneError }
	if len(name) > MaxNameBytes || !unicode.In(first, unicode.Letter, unicode.Digit) ||
		strings.ContainsFunc(name, awkward) {
		return fault.BadInputf("%s cannot name a %s", input.Quote(name), of).
			WithFix("start with a letter or digit, and use at most %d bytes of printable text without slashes",
				MaxNameBytes)
	}
	return nil
}

// CheckNote reports why the journal would not keep this note.
func CheckNote(note string) error { return checkLength("note", note, MaxNoteBytes) }

// checkNewLimits has the limits that only a command's sender checks, since older logs may hold commands beyond them.
func (c Command) checkNewLimits() error {
	err := cmp.Or(c.checkLimits(), checkLength("actor's name", c.Actor, MaxNoteBytes))
	if r := c.ShutOut; r != nil {
		err = cmp.Or(err, checkLength("member's name", r.Member+r.Role, MaxNoteBytes))
		for _, key := range r.Keys {
			err = cmp.Or(err, checkLength("key", key, MaxNoteBytes))
		}
	}
	return err
}

func (c Command) checkLimits() error {
	err := cmp.Or(CheckNote(c.Note), checkLength("request id", c.RequestID, MaxNameBytes))
	if c.Step != nil {
		err = cmp.Or(err, checkLength("reason", c.Step.Reason, MaxNoteBytes))
	}
	if c.Amend != nil {
		err = cmp.Or(err, checkLength("reason", c.Amend.Reason, MaxNoteBytes))
	}
	if c.Watched != nil {
		looks, _ := json.Marshal(c.Watched) // If that fails, so does Encode.
		err = cmp.Or(err, checkLength("finding", string(looks), maxFindingBytes))
	}
	if c.Approve != nil {
		err = cmp.Or(err, checkLength("reason", c.Approve.Reason, MaxNoteBytes))
	}
	if c.Observe != nil {
		found := c.Observe.Signals
		keys := strings.Join(slices.Concat(found.Keys, found.Lagging, found.Inconclusive), " ")
		err = cmp.Or(err, checkLength("list of keys", keys, MaxNoteBytes))
		tags, _ := json.Marshal(c.Observe.Tags)
		err = cmp.Or(err, checkLength("list of tags", string(tags), MaxNoteBytes))
		parts, _ := json.Marshal(found.Parts) // If that fails, so does Encode.
		err = cmp.Or(err, checkLength("finding", string(parts), maxFindingBytes))
	}
	return err
}

func checkLength(what, text string, limit int) error {
	if len(text) > limit {
		return fault.BadInputf("the %s has %d bytes, and the limit is %d", what, len(text), limit).WithFix("shorten it")
	}
	return nil
}
