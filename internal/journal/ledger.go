package journal

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// A Ledger is the journal's state machine. One goroutine applies commands while any may read.
//
// Each command is checked in full before anything changes, so a refused one leaves no trace.
// Whoever tells an operator of a refusal withdraws the Attempt first: only the ledger
// knows what has become of a write's other copies, so only it may say that nothing was saved.
type Ledger struct {
	mu sync.RWMutex
	contents
}

// contents is all that a checkpoint restores.
type contents struct {
	// version counts the changes to runs and the answers to requests, from 1.
	version uint64
	runs    map[string]*runRecord
	// attachments holds packed reports and small shares by hash. Runs share them.
	attachments map[string][]byte
	// results holds a fingerprint of the first report sealed under each key, in any run.
	results map[string]string
	// receipts holds what has become of each request, by its id.
	receipts map[string]receipt
	// answers holds what has become of each write, by its Attempt's Intent.
	answers map[string]answer
	// forgotten stands in for the receipts and answers that have grown old.
	forgotten forgotten
	// deletions is in order of time.
	deletions []Deletion
	// revocations is by key.
	revocations map[string]Revocation
	// format is that of the newest kind of command applied so far.
	format int
	// dirty holds the keys of the records that changed since the last checkpoint.
	dirty map[string]bool
}

// NewLedger returns a ledger without runs.
func NewLedger() *Ledger {
	return &Ledger{contents: contents{
		version:     1,
		format:      1,
		runs:        map[string]*runRecord{},
		attachments: map[string][]byte{},
		results:     map[string]string{},
		receipts:    map[string]receipt{},
		revocations: map[string]Revocation{},
		answers:     map[string]answer{},
		dirty:       map[string]bool{},
	}}
}

// Apply carries out an encoded Command and returns an Outcome.
//
// It panics on a command in a newer format. Passing over one that
// other replicas carry out would fork the journal.
func (l *Ledger) Apply(encoded []byte) any {
	var command Command
	err := json.Unmarshal(encoded, &command)
	if command.Format > CommandFormat {
		panic(newerFormat("the journal's log", command.Format, CommandFormat))
	}
	err = cmp.Or(err, command.checkLimits())
	if err != nil {
		return Outcome{Err: err}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.format < 3 && command.Format >= 3 {
		l.dateReceipts()
	}
	l.format = max(l.format, command.Format)
	if outcome, ok := l.recall(command); ok {
		return outcome
	}
	before := l.version
	outcome := l.decide(command)
	if command.Format > 2 {
		if _, kept := l.receipts[command.RequestID]; kept && l.version == before {
			l.version++ // Receipts age by version, so no more of them than that may be given.
		}
		l.forget()
	}
	return outcome
}

// decide gives its outcome to a command whose request id is new.
func (l *Ledger) decide(c Command) Outcome {
	if err := l.checkKey(c); err != nil {
		return Outcome{Err: err}
	}
	if c.ShutOut != nil {
		return Outcome{Err: l.shutOut(c)}
	}
	if outcome, ok := l.overtaken(c); ok {
		return outcome
	}
	var unused []string
	err := l.checkSameRun(c)
	switch {
	case err != nil:
	case c.Delete != nil:
		unused, err = l.delete(c)
	default:
		err = l.apply(c)
	}
	if err != nil {
		return Outcome{Err: err}
	}
	l.wake(c)
	l.followSeeds(c)
	if c.Format > 2 {
		l.remember(c, c.Run) // Also if it changed nothing, since a late copy might.
	}
	l.answered(c)
	return Outcome{Run: l.stateSince(c.Run, 0), unused: unused}
}

func (l *Ledger) apply(c Command) error {
	b, exists := l.runs[c.Run]
	switch {
	case c.Withdraw:
		l.remember(c, withdrawn)
		l.answered(c)
		return ErrWithdrawn
	case exists && c.Cancel:
		l.cancel(b, c)
		for _, name := range c.CancelAlso {
			if other := l.runs[name]; other != nil && other.Background {
				l.cancel(other, c)
			}
		}
		return nil
	case exists && (b.Alarm != "" || b.Halted != "" && c.fromCoordinator()):
		return b.Stopped()
	case c.Deletions != nil && *c.Deletions != len(l.deletions):
		return ErrStale
	case exists && b.SeedOf != "" && (c.asksForReports() || c.Observe != nil):
		return b.refuseAsTwin()
	case c.Register != nil:
		return l.register(c)
	case c.Branch != nil:
		return l.branch(c)
	case !exists:
		return l.noSuchRun(c.Run)
	case c.Step != nil:
		return l.step(b, c)
	case c.Amend != nil:
		return l.amend(b, c)
	case c.Observe != nil:
		return l.observe(b, c)
	case c.Claim != nil:
		return l.claim(b, c)
	case c.Sealing != nil:
		return l.seal(b, c)
	case c.Alarm != nil:
		return l.alarm(b, c)
	case c.KeepStudy != nil:
		return l.keepStudy(b, c)
	case c.Halt != nil:
		return l.halt(b, c)
	}
	return errors.New("the command has no action")
}

// changed records that a command has changed a run.
func (l *Ledger) changed(b *runRecord, c Command) {
	l.version++
	b.Version = l.version
	l.remember(c, b.Name)
	l.dirty[runPrefix+b.Name] = true
}

func (l *Ledger) noSuchRun(name string) error {
	if deletion, ok := l.lastDeletion(name); ok {
		return deletion.notFound(name)
	}
	// A sweep's runs would bury the ones that people named.
	named := slices.DeleteFunc(slices.Sorted(maps.Keys(l.runs)), func(run string) bool {
		return l.runs[run].Background
	})
	err := input.Unknown("run", name, named)
	err.Kind = fault.NotFound
	if err.Fix == "" {
		err.Fix = "list the runs with `rollcall runs`"
	}
	return err
}

func newerFormat(what string, format, known int) error {
	return fault.BadInputf("%s has format %d, and this release reads only format %d", what, format, known).
		WithFix("use a newer release of Rollcall")
}

// Run returns a run's state.
func (l *Ledger) Run(name string) (Run, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	b, ok := l.runs[name]
	if !ok {
		return Run{}, l.noSuchRun(name)
	}
	return b.state(), nil
}

// Runs returns every run, oldest first.
func (l *Ledger) Runs() []Run {
	l.mu.RLock()
	defer l.mu.RUnlock()
	runs := make([]Run, 0, len(l.runs))
	for _, b := range slices.SortedFunc(maps.Values(l.runs), func(a, b *runRecord) int {
		return cmp.Compare(a.Created, b.Created)
	}) {
		runs = append(runs, b.state())
	}
	return runs
}

// Changes returns the runs that changed after a version, or the pending runs if that is zero.
func (l *Ledger) Changes(after uint64) Changes {
	l.mu.RLock()
	defer l.mu.RUnlock()
	changes := Changes{Version: max(l.version, after), Runs: l.deletedSince(after)}
	for _, b := range l.runs {
		if b.Version > after && (after > 0 || b.Pending()) {
			changes.Runs = append(changes.Runs, b.state())
		}
	}
	slices.SortStableFunc(changes.Runs, func(a, b Run) int { return cmp.Compare(a.Version, b.Version) })
	return changes
}

// History returns a run's entries.
func (l *Ledger) History(name string) (History, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	b, ok := l.runs[name]
	if !ok {
		return History{}, l.noSuchRun(name)
	}
	return History{
		Format: Format, Run: name, Entries: slices.Clone(b.Entries), LastSafePoint: lastSafePoint(b.Entries),
		Head: b.Head,
	}, nil
}

// Attachment returns a sealed report's JSON, or shares that were kept, by hash.
func (l *Ledger) Attachment(hash string) ([]byte, error) {
	l.mu.RLock()
	packed, ok := l.attachments[hash]
	l.mu.RUnlock()
	if !ok {
		return nil, noSuchBlob(hash)
	}
	return unpack(packed)
}

// ErrNoBlob is in the error for a hash that the journal does not know.
var ErrNoBlob = errors.New("the journal holds nothing with the hash")

func noSuchBlob(hash string) error { return fault.NotFoundf("%w %.64q", ErrNoBlob, hash) }
