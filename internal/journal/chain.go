package journal

import (
	"slices"

	"halvard.example/rollcall/internal/fault"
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
	if h.Format > Format {
		return newerFormat("the export", h.Format)
	}
	if len(h.Entries) == 0 {
		return fault.Refusedf("the journal of run %q has no entries", h.Run)
	}
	previous := ""
	for i, entry := range h.Entries {
		if entry.Seq != i+1 {
			return fault.Refusedf("entry %d of run %q is missing or out of order: entry %d stands in its place", i+1, h.Run, entry.Seq)
		}
		if entry.Hash != entry.link(h.Run, previous) {
			return fault.Refusedf("entry %d of run %q does not match its hash", entry.Seq, h.Run)
		}
		previous = entry.Hash
	}
	if previous != h.Head {
		return fault.Refusedf("entry %d of run %q is not its head: later entries are missing, or the head was changed", len(h.Entries), h.Run)
	}
	if last := lastSafePoint(h.Entries); (last == nil) != (h.LastSafePoint == nil) || last != nil && *last != *h.LastSafePoint {
		return fault.Refusedf("the last safe point of run %q is not the one in its entries", h.Run)
	}
	return nil
}

// Holds reports whether the history passes through a head that was noted earlier.
func (h History) Holds(head string) bool {
	return slices.ContainsFunc(h.Entries, func(e Entry) bool { return e.Hash == head })
}
