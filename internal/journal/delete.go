package journal

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
)

// Delete removes rehearsals, and all that only they needed. Command.Run is what the operator named.
type Delete struct {
	Runs []string `json:"runs"`
	// Sweep is set if they are those of one sweep. Any that another sweep has too stays, and only leaves this one.
	Sweep string `json:"sweep,omitempty"`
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
	// Sweeps are those that it left without a run.
	Sweeps []string `json:"sweeps,omitempty"`
	// Remains has an item for each of the Runs, if they were deleted in log format 4 or later.
	Remains []Remains `json:"remains,omitempty"`
	// Version is that of the journal just afterwards, and Epoch the highest of the runs'.
	Version uint64 `json:"version"`
	Epoch   uint64 `json:"epoch"`
}

// Remains is what a Deletion keeps of a run, for the answer to a write that was saved before it.
type Remains struct {
	Seed      uint64 `json:"seed"`
	Resolvers int64  `json:"resolvers"`
	Users     int64  `json:"users"`
	// CreatedAt tells it from a namesake in another journal. It is zero before formatDatedRemains.
	CreatedAt time.Time `json:"created_at,omitzero"`
}

// news is how the deletion of a run appears to those who follow the journal.
func (d Deletion) news(name string) Run { return Run{Name: name, Deleted: true, Version: d.Version} }

// run returns all that is left of a run.
func (d Deletion) run(name string) Run {
	run := d.news(name)
	if i := slices.Index(d.Runs, name); i >= 0 && i < len(d.Remains) {
		run.Seed = d.Remains[i].Seed
		run.Resolvers, run.Users = d.Remains[i].Resolvers, d.Remains[i].Users
	}
	return run
}

func (d Deletion) notFound(name string) error {
	return fault.NotFoundf("%s was deleted by %s on %s", name, d.Actor, display.Time(d.DeletedAt)).
		WithFix("list the runs with `rollcall runs`")
}

func (d Deletion) key() string { return fmt.Sprintf("%s%016x", deletionPrefix, d.Version) }

// Deletes implements replica.Deleting.
func (*Ledger) Deletes(encoded []byte) bool {
	var c Command
	return json.Unmarshal(encoded, &c) == nil && c.Delete != nil
}

// delete returns the hashes of the blobs that nothing needs any more.
func (l *Ledger) delete(c Command) (unused []string, err error) {
	note := Deletion{
		Name: c.Run, Runs: c.Delete.Runs, Actor: c.Actor, DeletedAt: c.At, Note: c.Note, RequestID: c.RequestID,
	}
	leaving, staying := l.split(note.Runs)
	for _, name := range note.Runs {
		s := leaving[name]
		switch {
		case s == nil, name != c.Run && !s.Background, c.Delete.Sweep != "" && len(s.Sweeps) > 1:
			// Since the request was made, it has gone, or somebody or another sweep has adopted it.
			return nil, ErrStale
		case s.SeedOf != "" && !slices.Contains(note.Runs, s.SeedOf) &&
			(c.Format < formatFollowingTwins || l.ownerOf(l.peek(name)) != nil):
			return nil, refuseTwin(name, s.SeedOf)
		case s.actual:
			return nil, fault.Refusedf("run %s is the record of an actual rollover, which is never deleted", name)
		}
		note.Epoch = max(note.Epoch, s.epoch)
		if remains := s.remains; c.Format >= formatNamesakes {
			if c.Format < formatDatedRemains {
				remains.CreatedAt = time.Time{}
			}
			note.Remains = append(note.Remains, remains)
		}
	}
	if c.Format >= formatNamesakes {
		note.Sweeps = slices.DeleteFunc(sweepsOf(leaving), among(sweepsOf(staying)))
	}
	for _, s := range staying {
		if c.Delete.Sweep != "" && s.InSweep() && slices.Equal(s.Sweeps, []string{c.Delete.Sweep}) {
			return nil, ErrStale // It has just joined, or its other sweep has just been deleted.
		}
	}
	kept, freed := needsOf(staying), needsOf(leaving)
	for population := range kept.populations {
		if len(c.Delete.Chunks) > 0 && !slices.Contains(c.Delete.Kept, population) {
			return nil, ErrStale
		}
	}

	if sweep := c.Delete.Sweep; sweep != "" && l.leaveSweep(c, staying) {
		note.Sweeps = append(note.Sweeps, sweep)
	}
	l.version++
	note.Version = l.version
	l.runs = staying
	l.deletions = append(l.deletions, note)
	l.dirty[note.key()] = true
	l.remember(c, c.Run)
	for name := range leaving {
		delete(l.active, name)
		l.dirty[runPrefix+name] = true
	}
	l.sweepOut(kept, c.Format)
	unused = slices.Concat(c.Delete.Chunks, slices.Sorted(maps.Keys(freed.plain)),
		slices.Sorted(maps.Keys(freed.populations)))
	return slices.DeleteFunc(unused, func(hash string) bool { return kept.plain[hash] || kept.populations[hash] }), nil
}

// leaveSweep takes the runs that stay out of a deleted sweep, and reports whether it had any.
func (l *Ledger) leaveSweep(c Command, staying map[string]*Summary) (had bool) {
	isDeleted := func(sweep string) bool { return sweep == c.Delete.Sweep }
	for _, name := range slices.Sorted(maps.Keys(staying)) {
		if s := staying[name]; !s.InSweep() || !slices.ContainsFunc(s.Sweeps, isDeleted) {
			continue
		}
		if b := l.run(name); b != nil {
			b.Sweeps, had = slices.DeleteFunc(slices.Clone(b.Sweeps), isDeleted), true
			l.tellSweep(b, c.Delete.Sweep)
			if !b.wantedBySweep() {
				l.stopComputing(b, c)
			}
			l.changed(b, c)
		}
	}
	return had
}

// sweepsOf lists, in order, the sweeps that some runs are part of.
func sweepsOf(runs map[string]*Summary) (sweeps []string) {
	for _, s := range runs {
		if s.InSweep() {
			sweeps = append(sweeps, s.Sweeps...)
		}
	}
	slices.Sort(sweeps)
	return slices.Compact(sweeps)
}

func among(sorted []string) func(string) bool {
	return func(name string) bool {
		_, found := slices.BinarySearch(sorted, name)
		return found
	}
}

// sweepOut drops the attachments and results that no run needs.
func (l *Ledger) sweepOut(kept needs, format int) {
	for _, key := range slices.Concat(l.records.Keys(attachmentPrefix), l.records.Keys(resultPrefix)) {
		phaseKey, isResult := strings.CutPrefix(key, resultPrefix)
		// Earlier commands dropped the fingerprints of forecasts.
		forecast := isResult && format >= formatCheckedDecisions && kept.has(forecastPrefix+phaseKey)
		if !kept.has(key) && !forecast {
			l.records.Put(key, nil)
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
			runs = append(runs, d.news(name))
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
	named, rest := l.split(names)
	l.mu.RUnlock()
	return slices.Sorted(maps.Keys(needsOf(named).populations)), slices.Sorted(maps.Keys(needsOf(rest).populations))
}

// formatFormerKeys keeps the keys of superseded phases for a deletion.
const formatFormerKeys = 8

// noteFormerKeys takes the phases that the run had before its inputs changed. A real rollover is never deleted.
func (b *runRecord) noteFormerKeys(c Command, before []Phase) {
	if c.Format < formatFormerKeys || b.Actual {
		return
	}
	for i, phase := range before {
		if i >= len(b.Phases) || b.Phases[i].Key != phase.Key {
			b.FormerKeys = append(b.FormerKeys, phase.Key)
		}
	}
}

// keysOf returns those of a run's phases, superseded or not.
func (l *Ledger) keysOf(name string) (keys []string) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	b := l.peek(name)
	if b == nil {
		return nil
	}
	for _, phase := range b.Phases {
		keys = append(keys, phase.Key)
	}
	return append(keys, b.FormerKeys...)
}

// OwnKeys returns the keys that some runs have or had, and that no other run can use.
func (l *Ledger) OwnKeys(runs []*Summary) []string {
	var names, keys []string
	for _, run := range runs {
		names, keys = append(names, run.Name), append(keys, l.keysOf(run.Name)...)
	}
	l.mu.RLock()
	_, rest := l.split(names)
	l.mu.RUnlock()
	others := needsOf(rest)
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return others.has(phasePrefix + key) })
}
