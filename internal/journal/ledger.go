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
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// A Ledger is the journal's state machine. One goroutine applies commands while any may read.
//
// Each command is checked in full before anything changes, so a refused one leaves no trace.
// Whoever tells an operator of a refusal withdraws the Attempt first: only the ledger
// knows what has become of a write's other copies, so only it may say that nothing was saved.
//
// Runs and reports live in its records on the disk. A command works on a copy of each run that it
// touches, which stays in memory until the next checkpoint. No decision depends on what is cached.
// If a record cannot be read, the command has no outcome, and the ledger fails from then on.
type Ledger struct {
	mu sync.RWMutex
	contents
}

// contents is all that a checkpoint restores.
type contents struct {
	// version counts the changes to runs and the answers to requests, from 1.
	version uint64
	// records is the stored state. What the other fields hold gets there with a checkpoint.
	records *disk.Section
	// runs has a summary of every run, as of the end of the last command.
	runs map[string]*Summary
	// active holds the runs that commands have touched since the last checkpoint.
	active map[string]*runRecord
	// cache holds other runs that somebody has read.
	cache *memo.Memo[runVersion, Run]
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
	// isRestored is set in a journal that was made from a backup.
	isRestored bool
	// dirty holds the keys of the records that changed since the last checkpoint.
	dirty map[string]bool
}

// NewLedger returns a ledger without runs, which keeps its records in memory until Restore gives it others.
func NewLedger() *Ledger {
	return &Ledger{contents: contents{
		version:     1,
		format:      1,
		records:     disk.NewSection(disk.NewMemory(), ""),
		runs:        map[string]*Summary{},
		active:      map[string]*runRecord{},
		cache:       memo.NewShared[runVersion](cachedRuns, weigh),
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
		panic(newerLog("the journal's log", command.Format))
	}
	err = cmp.Or(err, command.checkLimits())
	if err != nil {
		return Outcome{Err: err}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	outcome := l.answer(command)
	for name, b := range l.active {
		if s := l.runs[name]; s == nil || s.version != b.Version {
			l.runs[name] = b.summary()
		}
	}
	if err := l.failure(); err != nil {
		return Outcome{Err: err}
	}
	return outcome
}

// answer gives a command its outcome, or the one that its request id was given before.
func (l *Ledger) answer(command Command) Outcome {
	if l.format < formatDatedReceipts && command.Format >= formatDatedReceipts {
		l.dateReceipts()
	}
	l.format = max(l.format, command.Format)
	if outcome, ok := l.recall(command); ok {
		return outcome
	}
	before := l.version
	outcome := l.decide(command)
	if command.Format >= formatDatedReceipts {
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
	if c.Restored {
		l.isRestored = l.isRestored || c.Format >= formatGaps
		l.voidApprovalsUnless(func(Entry) bool { return false }, c)
		return Outcome{}
	}
	if c.Recover {
		l.noteRecovery(c)
		return Outcome{}
	}
	if outcome, ok := l.overtaken(c); ok {
		return outcome
	}
	var unused []string
	err := cmp.Or(l.checkSameRun(c), l.checkPlanner(c))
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
	l.followForecast(c)
	if c.Format >= formatDatedReceipts {
		l.remember(c, c.Run) // Also if it changed nothing, since a late copy might.
	}
	l.answered(c)
	return Outcome{Run: l.stateSince(c.Run, 0), unused: unused}
}

func (l *Ledger) apply(c Command) error {
	b := l.run(c.Run)
	exists := b != nil
	switch {
	case c.Withdraw:
		l.remember(c, withdrawn)
		l.answered(c)
		return ErrWithdrawn
	case exists && c.Cancel:
		l.cancel(b, c)
		l.takeUp(c.CancelAlso)
		for _, name := range c.CancelAlso {
			if other := l.active[name]; other != nil && other.Background {
				l.cancel(other, c)
			}
		}
		return nil
	case exists && (b.Alarm != "" && !c.endsAlarmOf(b) || b.refuses(c)):
		return b.Stopped()
	case c.Deletions != nil && *c.Deletions != len(l.deletions):
		return ErrStale
	case exists && b.SeedOf != "" && (c.asksForReports() || c.Observe != nil || c.Watched != nil):
		return refuseTwin(b.Name, b.SeedOf)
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
	case c.Watched != nil:
		return l.watched(b, c)
	case c.Approve != nil:
		return l.approve(b, c)
	case c.Claim != nil:
		return l.claim(b, c)
	case c.Sealing != nil:
		return l.seal(b, c)
	case c.Alarm != nil:
		return l.alarm(b, c)
	case c.KeepStudy != nil:
		return l.keepStudy(b, c)
	case c.Found != nil:
		return l.sealFound(b, c)
	case c.Halt != nil:
		return l.halt(b, c)
	}
	return errors.New("the command has no action")
}

// run returns the record of a run for a command to work on, or nil.
func (l *Ledger) run(name string) *runRecord {
	b := l.peek(name)
	if b != nil {
		l.active[name] = b
		l.noteGap(b)
	}
	return b
}

// takeUp makes those of many runs active that exist, and reads them on all cores.
func (l *Ledger) takeUp(names []string) {
	found := make([]*runRecord, len(names))
	parallel.For(len(names), func(i int) { found[i] = l.peek(names[i]) })
	for i, b := range found {
		if b != nil {
			l.active[names[i]] = b
		}
	}
}

// changed records that a command has changed a run.
func (l *Ledger) changed(b *runRecord, c Command) {
	b.noteObjections(c, Found{Review: c.Shown.After})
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
