package journal

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// A runVersion names one state of a run, so what is cached under it cannot go stale.
type runVersion struct {
	name    string
	version uint64
}

// cachedRuns is enough to list the runs of a few large sweeps.
const cachedRuns = 8192

// failure says that the ledger could not read its records. Nothing that it has found since may be believed.
func (l *Ledger) failure() error {
	if err := l.records.Err(); err != nil {
		return fault.Unavailablef("the journal cannot be read: %w", err)
	}
	return nil
}

// load reads the record of a run that must exist. It returns nil if it cannot.
func (l *Ledger) load(name string) *runRecord {
	b := new(runRecord)
	encoded, err := unpack(l.records.Get(runPrefix + name))
	err = cmp.Or(err, json.Unmarshal(encoded, b))
	if err != nil {
		l.records.Fail(fmt.Errorf("%w: run %s: %w", disk.ErrDamaged, name, err))
		return nil
	}
	return b
}

// peek returns a run's record for reading only, or nil.
func (l *Ledger) peek(name string) *runRecord {
	if b := l.active[name]; b != nil || l.runs[name] == nil {
		return b
	}
	return l.load(name)
}

// stateOf returns the state of a run that exists.
func (l *Ledger) stateOf(name string) Run {
	if b := l.active[name]; b != nil {
		return b.state()
	}
	run, err := l.cache.Get(runVersion{name, l.runs[name].version}, func() (Run, error) {
		if b := l.peek(name); b != nil {
			return b.state(), l.failure()
		}
		return Run{}, l.failure()
	})
	if err != nil {
		return Run{}
	}
	run.Phases = slices.Clone(run.Phases)
	return run
}

// readAhead reads many runs one by one, so that no command has to wait for them all. It leaves out those that fail.
func (l *Ledger) readAhead(summaries []*Summary) []Run {
	runs := make([]Run, len(summaries))
	parallel.For(len(runs), func(i int) { runs[i], _ = l.Run(summaries[i].Name) })
	return slices.DeleteFunc(runs, func(run Run) bool { return run.Name == "" })
}

// weigh estimates the memory of a run's state.
func weigh(run Run) int {
	const runBytes, phaseBytes = 1 << 10, 512
	return runBytes + phaseBytes*len(run.Phases)*(1+len(run.Seeds)) + memo.AsJSON(run.Amendments)
}

// Run returns a run's state.
func (l *Ledger) Run(name string) (Run, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.runs[name] == nil {
		return Run{}, cmp.Or(l.failure(), l.noSuchRun(name))
	}
	return l.stateOf(name), l.failure()
}

// Runs returns every run as of one moment, oldest first.
func (l *Ledger) Runs() ([]Run, error) {
	known := map[runVersion]Run{}
	for _, run := range l.readAhead(l.Summaries()) {
		known[runVersion{run.Name, run.Version}] = run
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	runs := make([]Run, 0, len(l.runs))
	for _, s := range l.oldestFirst() {
		run, ok := known[runVersion{s.Name, s.version}]
		if !ok {
			run = l.stateOf(s.Name)
		}
		runs = append(runs, run)
	}
	return runs, l.failure()
}

// Changes returns the runs that changed after a version, or the pending runs if that is zero or of an earlier Era.
func (l *Ledger) Changes(after uint64) (Changes, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if Era(after) < Era(l.version) {
		after = 0
	}
	changes := Changes{Version: max(l.version, after), Runs: l.deletedSince(after)}
	for _, s := range l.runs {
		if s.version > after && (after > 0 || s.unfinished) {
			changes.Runs = append(changes.Runs, l.stateOf(s.Name))
		}
	}
	slices.SortStableFunc(changes.Runs, func(a, b Run) int { return cmp.Compare(a.Version, b.Version) })
	return changes, l.failure()
}

// view returns what read makes of a run's record, which it must neither change nor keep.
func view[T any](l *Ledger, name string, read func(*runRecord) T) (none T, _ error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	b := l.peek(name)
	if b == nil {
		return none, cmp.Or(l.failure(), l.noSuchRun(name))
	}
	return read(b), l.failure()
}

// History returns a run's entries.
func (l *Ledger) History(name string) (History, error) {
	return view(l, name, func(b *runRecord) History {
		return History{Format, name, slices.Clone(b.Entries), lastSafePoint(b.Entries), b.Head}
	})
}

// Attachment returns a sealed report's JSON, or shares that were kept, by hash.
func (l *Ledger) Attachment(hash string) ([]byte, error) {
	l.mu.RLock()
	packed, err := l.records.Get(attachmentPrefix+hash), l.failure()
	l.mu.RUnlock()
	if err != nil || packed == nil {
		return nil, cmp.Or(err, noSuchBlob(hash))
	}
	return unpack(packed)
}

// ErrNoBlob is in the error for a hash that the journal does not know.
var ErrNoBlob = errors.New("the journal holds nothing with the hash")

func noSuchBlob(hash string) error { return fault.NotFoundf("%w %.64q", ErrNoBlob, hash) }
