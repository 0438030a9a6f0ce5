package coordinator

import (
	"sync"
	"time"
)

// A solitude is the times in which a leader works on a run and awaits no worker. More machines do not shorten those.
type solitude struct {
	mu sync.Mutex
	// depth is 1 while it is alone, and less by the number of things that it awaits.
	depth   int
	since   time.Time
	longest time.Duration
}

func (s *solitude) begin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.depth, s.since = s.depth+1, time.Now()
}

func (s *solitude) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.depth == 1 {
		s.longest = max(s.longest, time.Since(s.since))
	}
	s.depth--
}

func (s *solitude) now() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.depth == 1
}
