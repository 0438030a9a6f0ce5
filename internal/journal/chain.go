package journal

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"halvard.example/rollcall/internal/base/fault"
)

// link returns the entry's hash: the SHA-256 of the run's name, the previous
// entry's hash and the entry's JSON with an empty hash, each on one line.
func (e Entry) link(run, previous string) string {
	e.Hash = ""
	return Hash(append([]byte(run+"\n"+previous+"\n"), mustEncode(e)...))
}

// Verify recomputes the hash chain, and so detects an entry that was edited, removed or moved.
// Only a head known from elsewhere shows that the whole chain was not written anew: see Holds.
func (h History) Verify() error {
	if len(h.Entries) == 0 {
		return fault.Refusedf("the journal of run %q has no entries", h.Run)
	}
	previous := ""
	for i, entry := range h.Entries {
		if entry.Seq != i+1 {
			return fault.Refusedf("entry %d of run %q is missing or out of order: entry %d stands in its place",
				i+1, h.Run, entry.Seq)
		}
		if entry.Hash != entry.link(h.Run, previous) {
			return fault.Refusedf("entry %d of run %q does not match its hash", entry.Seq, h.Run)
		}
		previous = entry.Hash
	}
	if previous != h.Head {
		return fault.Refusedf("entry %d of run %q is not its head: later entries are missing, or the head was changed",
			len(h.Entries), h.Run)
	}
	last := lastSafePoint(h.Entries)
	if (last == nil) != (h.LastSafePoint == nil) || last != nil && *last != *h.LastSafePoint {
		return fault.Refusedf("the last safe point of run %q is not the one in its entries", h.Run)
	}
	return nil
}

// Holds reports whether the history passes through a head that was noted earlier.
func (h History) Holds(head string) bool {
	return slices.ContainsFunc(h.Entries, func(e Entry) bool { return e.Hash == head })
}

// ReadHistory reads a history that was exported as JSON, and verifies it.
// The file may have been indented anew or had its members sorted.
func ReadHistory(exported []byte) (History, error) {
	var history History
	err := json.Unmarshal(exported, &history)
	switch {
	case history.Format > Format:
		return history, newerFormat("the export", history.Format, Format)
	case err != nil:
		return history, fault.BadInputf("this is not an exported journal: %w", err)
	case history.Format != Format:
		return history, fault.BadInputf("this is not an exported journal").
			WithFix("make one with `rollcall journal RUN --export FILE`")
	}
	if err := history.Verify(); err != nil {
		return history, err
	}
	if err := checkMembers(exported, history); err != nil {
		return history, fault.Refusedf("the export of run %q was edited: %w", history.Run, err)
	}
	return history, nil
}

// checkMembers demands that a document says just what was decoded from it. The hashes cover
// only that, so another reader must not be shown more, such as the first of two members of one name.
func checkMembers(document []byte, decoded History) error {
	got, want := jsontext.Value(slices.Clone(document)), jsontext.Value(mustEncode(decoded))
	wholeNumbers := jsontext.CanonicalizeRawInts(false) // A seed has more digits than a float.
	if err := cmp.Or(got.Canonicalize(wholeNumbers), want.Canonicalize(wholeNumbers)); err != nil {
		return err
	}
	if !bytes.Equal(got, want) {
		return errors.New("it has members that were added, removed or respelled")
	}
	return nil
}

// ErrLostReport is in the error for a report that a run names, but that is not held unchanged.
var ErrLostReport = errors.New("is missing or damaged")

// Verify checks every run's hash chain, and that each report it names is held unchanged.
// It gives ErrLostReport only if nothing else is wrong.
func (l *Ledger) Verify() (lost error) {
	for _, run := range l.Summaries() {
		history, err := l.History(run.Name)
		if err := cmp.Or(err, history.Verify()); err != nil {
			return err
		}
		err = cmp.Or(l.verifySealed(history), l.verifyUnchained(run.Name))
		if err != nil && !errors.Is(err, ErrLostReport) {
			return err
		}
		lost = cmp.Or(lost, err)
	}
	return lost
}

func (l *Ledger) verifySealed(history History) error {
	for _, entry := range history.Entries {
		if entry.Seal == nil {
			continue
		}
		sealed, err := l.Attachment(entry.Seal.Report)
		if fault.KindOf(err) == fault.Unavailable {
			return err
		}
		if err != nil || Hash(sealed) != entry.Seal.Report {
			return fault.Refusedf("the report that entry %d of run %q seals %w", entry.Seq, history.Run, ErrLostReport)
		}
	}
	return nil
}

// verifyUnchained checks the reports that a run names outside its entries: other seeds' forecasts, and studies.
func (l *Ledger) verifyUnchained(name string) error {
	l.mu.RLock()
	hashes, err := l.peek(name).unchained(), l.failure()
	l.mu.RUnlock()
	if err != nil {
		return err
	}
	for _, hash := range hashes {
		if kept, err := l.Attachment(hash); fault.KindOf(err) == fault.Unavailable {
			return err
		} else if err != nil || Hash(kept) != hash {
			return fault.Refusedf("the report %s of run %q %w", hash, name, ErrLostReport)
		}
	}
	return nil
}
