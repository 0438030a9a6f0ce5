package journal

import (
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
	ledger, err := s.Read(ctx)
	if err != nil {
		return Run{}, nil, err
	}
	c.Format, c.At = CommandFormat, time.Now().Truncate(time.Millisecond).UTC()
	return ledger.try(c)
}

func (l *Ledger) try(c Command) (Run, []Entry, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	original, ok := l.runs[c.Run]
	if !ok {
		return Run{}, nil, l.noSuchRun(c.Run)
	}
	b := new(runRecord)
	if err := json.Unmarshal(mustEncode(original), b); err != nil {
		return Run{}, nil, err
	}
	// A step or an amendment only reads other runs.
	scratch := NewLedger()
	scratch.runs = maps.Clone(l.runs)
	scratch.runs[c.Run] = b
	if err := scratch.apply(c); err != nil {
		return Run{}, nil, err
	}
	return b.state(), b.Entries[len(original.Entries):], nil
}
