package journal

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"time"
)

// Try decides an operator's command on a copy of its run, and so saves nothing.
// It returns the run as the command would leave it, and the entries that it would add.
func (s *Store) Try(ctx context.Context, c Command) (Run, []Entry, error) {
	if err := c.checkLimits(); err != nil {
		return Run{}, nil, err
	}
	if _, err := c.encodeRequest(); err != nil {
		return Run{}, nil, err
	}
	ledger, err := s.Read(ctx)
	if err != nil {
		return Run{}, nil, err
	}
	c.Format, c.At = CommandFormat, s.Now().Truncate(time.Millisecond).UTC()
	c.dryRun, c.Planner = true, SenderOf(ctx).Planner
	return ledger.try(c)
}

func (l *Ledger) try(c Command) (Run, []Entry, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	original := l.peek(c.Run)
	if original == nil {
		return Run{}, nil, cmp.Or(l.failure(), l.noSuchRun(c.Run))
	}
	if err := l.checkPlanner(c); err != nil {
		return Run{}, nil, err
	}
	b := new(runRecord)
	if err := json.Unmarshal(mustEncode(original), b); err != nil {
		return Run{}, nil, err
	}
	// A step or an amendment only reads other runs.
	scratch := NewLedger()
	scratch.records, scratch.runs = l.records, l.runs
	maps.Copy(scratch.active, l.active)
	scratch.active[c.Run] = b
	refusal := scratch.apply(c)
	if err := cmp.Or(l.failure(), refusal); err != nil {
		return Run{}, nil, err
	}
	return b.state(), b.Entries[len(original.Entries):], nil
}
