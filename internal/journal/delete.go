package journal

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
)

// Delete removes rehearsals, and all that only they needed. Command.Run is what the operator named.
type Delete struct {
	Runs []string `json:"runs"`
	// Chunks are the inventory chunks that no population in Kept needs. The ledger reads no
	// manifest, so it refuses with ErrStale if a run that stays has any other population.
	Chunks []string `json:"chunks,omitempty"`
	Kept   []string `json:"kept,omitempty"`
}

// A Deletion is the note that a Delete leaves.
type Deletion struct {
	// Name is the run or sweep that the operator named, and Runs all that went with it.
	Name      string    `json:"name"`
	Runs      []string  `json:"runs"`
	Actor     string    `json:"actor"`
	DeletedAt time.Time `json:"deleted_at"`
	Note      string    `json:"note"`
	RequestID string    `json:"request_id,omitempty"`
	// Version is that of the journal just afterwards, and Epoch the highest of the runs'.
	Version uint64 `json:"version"`
	Epoch   uint64 `json:"epoch"`
}

// run is how the deletion of a run appears to those who follow the journal.
func (d Deletion) run(name string) Run { return Run{Name: name, Deleted: true, Version: d.Version} }

func (d Deletion) notFound(name string) error {
	return fault.NotFoundf("%s was deleted by %s on %s", name, d.Actor, display.Time(d.DeletedAt)).
		WithFix("list the runs with `rollcall runs`")
}

func (d Deletion) key() string { return fmt.Sprintf("%s%016x", deletionPrefix, d.Version) }

// delete returns the hashes of the blobs that nothing needs any more.
func (l *Ledger) delete(c Command) (unused []string, err error) {
	note := Deletion{
		Name: c.Run, Runs: c.Delete.Runs, Actor: c.Actor, DeletedAt: c.At, Note: c.Note, RequestID: c.RequestID,
	}
	staying, leaving := maps.Clone(l.runs), map[string]*runRecord{}
	for _, name := range note.Runs {
		b := l.runs[name]
		switch {
		case b == nil, name != c.Run && !b.Background:
			// Since the request was made, it has gone or somebody has adopted it.
			return nil, ErrStale
		case b.SeedOf != "" && !slices.Contains(note.Runs, b.SeedOf):
			return nil, b.refuseAsTwin()
		case b.Actual:
			return nil, fault.Refusedf("run %s is the record of an actual rollover, which is never deleted", name)
		}
		leaving[name], note.Epoch = b, max(note.Epoch, b.Epoch)
		delete(staying, name)
	}
	kept, freed := needsOf(staying), needsOf(leaving)
	if c.Format > 2 { // Earlier commands dropped the fingerprints of forecasts.
		kept.addForecasts(staying)
	}
	for population := range kept.populations {
		if len(c.Delete.Chunks) > 0 && !slices.Contains(c.Delete.Kept, population) {
			return nil, ErrStale
		}
	}

	l.version++
	note.Version = l.version
	l.runs = staying
	l.deletions = append(l.deletions, note)
	l.dirty[note.key()] = true
	l.remember(c, c.Run)
	for name := range leaving {
		l.dirty[runPrefix+name] = true
	}
	sweepOut(l.attachments, kept.attachments, attachmentPrefix, l.dirty)
	sweepOut(l.results, kept.results, resultPrefix, l.dirty)
	unused = slices.Concat(c.Delete.Chunks, slices.Sorted(maps.Keys(freed.plans)),
		slices.Sorted(maps.Keys(freed.populations)))
	return slices.DeleteFunc(unused, func(hash string) bool { return kept.plans[hash] || kept.populations[hash] }), nil
}

// needs holds the hashes and keys that some runs refer to, in their superseded entries too.
type needs struct{ plans, populations, attachments, results map[string]bool }

func needsOf(records map[string]*runRecord) needs {
	n := needs{map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}}
	for _, b := range records {
		for _, entry := range b.Entries {
			n.plans[entry.Plan], n.populations[entry.Population] = true, true
			if entry.Seal != nil {
				n.attachments[entry.Seal.Report], n.attachments[entry.Seal.SharesHash] = true, true
			}
		}
		for _, s := range b.Seeds {
			for _, phase := range s.Phases {
				if phase.Forecast != nil {
					n.attachments[phase.Forecast.Report] = true
				}
			}
		}
		for _, study := range b.Studies {
			n.attachments[study.Document] = true
		}
		for _, phase := range b.Phases {
			if phase.Seal != nil {
				n.attachments[phase.Seal.Report], n.attachments[phase.Seal.SharesHash] = true, true
				n.results[phase.Key] = true
			}
		}
	}
	return n
}

func (n needs) addForecasts(records map[string]*runRecord) {
	for _, b := range records {
		for _, phase := range b.Phases {
			if phase.Forecast != nil {
				n.results[phase.Key] = true
			}
		}
	}
}

func sweepOut[V any](records map[string]V, kept map[string]bool, prefix string, dirty map[string]bool) {
	for key := range records {
		if !kept[key] {
			delete(records, key)
			dirty[prefix+key] = true
		}
	}
}

// lastDeletion finds the latest deletion of a run or sweep.
func (l *Ledger) lastDeletion(name string) (Deletion, bool) {
	for _, d := range slices.Backward(l.deletions) {
		if d.Name == name || slices.Contains(d.Runs, name) {
			return d, true
		}
	}
	return Deletion{}, false
}

// firstEpoch fences off whoever led an earlier run of the same name.
func (l *Ledger) firstEpoch(name string) uint64 {
	if d, ok := l.lastDeletion(name); ok {
		return d.Epoch + 1
	}
	return 0
}

// deletedSince lists the runs that were deleted after a version.
func (l *Ledger) deletedSince(after uint64) (runs []Run) {
	for _, d := range slices.Backward(l.deletions) {
		if after == 0 || d.Version <= after {
			break
		}
		for _, name := range d.Runs {
			runs = append(runs, d.run(name))
		}
	}
	return runs
}

// Deletions returns the notes of all deletions, oldest first. The caller must not change them.
func (l *Ledger) Deletions() []Deletion {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.Clip(l.deletions)
}

// Populations returns every population that the named runs have ever had, and those of all the others.
func (l *Ledger) Populations(names []string) (theirs, others []string) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	named, rest := map[string]*runRecord{}, maps.Clone(l.runs)
	for _, name := range names {
		if b := rest[name]; b != nil {
			named[name] = b
			delete(rest, name)
		}
	}
	return slices.Sorted(maps.Keys(needsOf(named).populations)), slices.Sorted(maps.Keys(needsOf(rest).populations))
}
