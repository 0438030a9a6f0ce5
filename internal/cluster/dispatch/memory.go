package dispatch

import (
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
)

// Shards that do not fit one member's memory go to members with more. Only the failures of the largest count, so a
// round ends for memory only if nobody could do it.

// NoMemory is the code that stands for memory.ErrTooLarge in another process's error.
const NoMemory fault.Code = "no-memory"

// LacksMemory reports whether an error, from any process, is that of work which does not fit its budget.
func LacksMemory(err error) bool {
	return errors.Is(err, memory.ErrTooLarge) || fault.CodeOf(err) == NoMemory
}

// SetMemory takes a worker's budget, or the largest among a relay's workers.
func (p *Pool[R]) SetMemory(id MemberID, bytes int64) { p.byID[id].memory = bytes }

// outgrow notes that a member has too little memory for a round, and reports whether another has more.
func (p *Pool[R]) outgrow(r *round[R], small *member) bool {
	r.LeastMemory = max(r.LeastMemory, small.memory+1)
	return slices.ContainsFunc(p.eligible(r.Local), func(m *member) bool { return m.memory > small.memory })
}

// roomy keeps the members that may have the memory for a round, or else those with the most.
func (r *round[R]) roomy(members []*member) []*member {
	var most int64
	for _, m := range members {
		most = max(most, m.memory)
	}
	return filter(members, func(m *member) bool { return m.memory >= min(r.LeastMemory, most) })
}
