package journal

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"
)

// Try decides an operator's command on a copy of its run, and so saves nothing.
// It returns the run as the command would leave it, and the entries that it would add.
func (s *Store) Try(ctx context.Context, c Command) (Run, []Entry, error) {
	b, had, err := s.try(ctx, &c)
	if err != nil {
		return Run{}, nil, err
	}
	return b.state(), b.Entries[had:], nil
}

// A Future is what an amendment would come to.
type Future struct {
	// Run has its reports, and Entries has all that it would get up to then.
	Run     Run
	Entries []Entry
	// AtGate has only that run, and takes no write. A real rollover there has gone on as planned, up to its next
	// irreversible step.
	AtGate *Store
}

// Foresee is Try for an amendment. It goes on with the reports of a complete rehearsal of the amended inputs.
func (s *Store) Foresee(ctx context.Context, c Command, forecast Run) (Future, error) {
	b, had, err := s.try(ctx, &c)
	if err != nil {
		return Future{}, err
	}
	b.takeReports(c, forecast)
	future := Future{Run: b.state(), Entries: slices.Clone(b.Entries[had:])}
	for b.Actual && b.Saved+1 < len(b.Phases) && !b.next().Irreversible {
		b.saveStep(c.At, Entry{Actor: c.Actor, PerformedAt: b.next().From})
		b.takeReports(c, forecast)
	}
	alone := NewLedger()
	alone.runs[b.Name], alone.active[b.Name] = b.summary(), b
	s.ledger.mu.RLock()
	defer s.ledger.mu.RUnlock()
	alone.records = s.ledger.records
	future.AtGate = &Store{alone, readOnly{s.log}, s.Now}
	return future, nil
}

// takeReports does what a run's coordinators would.
func (b *runRecord) takeReports(c Command, forecast Run) {
	for i, phase := range forecast.Phases {
		if b.Awaits(i) {
			b.sealPhase(c.At, i, Entry{Seal: phase.Latest()})
			b.advance(c.At, c.Actor)
		}
	}
	for i, s := range forecast.Seeds {
		if b.Seeds[i].awaited() {
			b.enterSeed(c, i, s.Phases)
			b.advance(c.At, c.Actor)
		}
	}
}

// A readOnly log gives blobs, and takes no command.
type readOnly struct{ Log }

func (readOnly) Propose(context.Context, []byte) (any, error) { return nil, errors.ErrUnsupported }

// try dates a command. It returns a copy of the run after that, and how many entries the run had before.
func (s *Store) try(ctx context.Context, c *Command) (b *runRecord, had int, _ error) {
	if err := c.checkLimits(); err != nil {
		return nil, 0, err
	}
	if _, err := c.encodeRequest(); err != nil {
		return nil, 0, err
	}
	l, err := s.Read(ctx)
	if err != nil {
		return nil, 0, err
	}
	c.Format, c.At = CommandFormat, s.Now().Truncate(time.Millisecond).UTC()
	c.dryRun, c.Planner = true, SenderOf(ctx).Planner
	l.mu.RLock()
	defer l.mu.RUnlock()
	original := l.peek(c.Run)
	if original == nil {
		return nil, 0, cmp.Or(l.failure(), l.noSuchRun(c.Run))
	}
	if err := l.checkPlanner(*c); err != nil {
		return nil, 0, err
	}
	b = new(runRecord)
	if err := json.Unmarshal(mustEncode(original), b); err != nil {
		return nil, 0, err
	}
	// A step or an amendment only reads other runs.
	scratch := NewLedger()
	scratch.records, scratch.runs = l.records, l.runs
	maps.Copy(scratch.active, l.active)
	scratch.active[c.Run] = b
	refusal := scratch.apply(*c)
	return b, len(original.Entries), cmp.Or(l.failure(), refusal)
}
