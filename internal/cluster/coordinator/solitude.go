package coordinator

import (
	"sync/atomic"
	"time"
)

// A solitude is the times in which a leader works on a run and awaits no worker. More machines do not shorten those.
// Only its now may be read beside the run's computation.
type solitude struct {
	now     atomic.Bool
	since   time.Time
	longest time.Duration
}

func (s *solitude) begin() {
	s.since = time.Now()
	s.now.Store(true)
}

func (s *solitude) end() {
	if s.now.Swap(false) {
		s.longest = max(s.longest, time.Since(s.since))
	}
}
