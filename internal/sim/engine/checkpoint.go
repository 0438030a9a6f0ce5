package engine

import (
	"encoding/json"
	"slices"

	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// solution is the census, and the lottery that the records come from. Nobody changes it.
type solution struct {
	Census *census.Census
	held
	// Tried is nil until a further lottery has begun.
	Tried *tried
}

// mostFrom is the census's, and also takes in the first phase in which the play found drops that a sample hid.
// None comes after the second from which the records were played.
func (s *solution) mostFrom() []int64 {
	from, first := slices.Clone(s.Census.MostFrom), slices.IndexFunc(s.Played, (*playedPhase).dropped)
	hid := first >= 0 && slices.Min(from[:first+2]) == keyset.Never
	for i := range from {
		if from[i] != keyset.Never || hid && i == 1+first {
			from[i] = min(from[i], s.Census.ShortFrom[i])
		}
	}
	return from
}

// shortOfMost says which phases have such a second.
func (s *solution) shortOfMost() (short []bool) {
	for _, from := range s.mostFrom() {
		short = append(short, from != keyset.Never)
	}
	return short
}

// describe adds the load to a phase's report. One in or before which the play ended is no go,
// and nor is one without room for its denials.
func (s *solution) describe(p *report.Phase, phase int, schedule *load.Schedule) {
	p.Sites = slices.Clone(s.Census.Sites[phase])
	if played := s.Played[phase]; played != nil {
		p.Played = &report.Played{Lotteries: 1, Events: played.Events}
		p.Sites = slices.Clone(played.Sites)
	}
	if s.Until < schedule.Phases[phase].To {
		p.PlayedUntil = schedule.Time(s.Until)
		if p.Decision == report.Go {
			p.Decision = report.Undecided
		}
	}
	if d := s.Census.Denials; d != nil && p.Decision == report.Go && d[phase].Threatens(p.Limit) {
		p.Decision, p.Denials = report.Undecided, new(d[phase].Denials)
	}
}

// tried is how the further lotteries stand.
type tried struct {
	// Findings holds each phase's.
	Findings              []finding
	CalmUntil, MostEvents int64
	Begun                 *held
}

// A finding is what they have made of a phase's report. Wanted is that of its trial, or zero if it has none left.
type finding struct {
	Decision        report.Decision
	Played          *report.Played
	Limit, Stressed *report.Limit
	Wanted          int
	Unlucky         [mostPooled]int
}

func (c *confirmation) save(begun *held) {
	if c.Solved == nil {
		return
	}
	soFar := &tried{CalmUntil: c.calmUntil, MostEvents: c.mostEvents, Begun: begun}
	for _, p := range c.phases {
		soFar.Findings = append(soFar.Findings,
			finding{Decision: p.Decision, Played: copyOf(p.Played), Limit: copyOf(p.Limit), Stressed: p.Stressed})
	}
	for _, t := range c.trials {
		soFar.Findings[t.phase].Wanted, soFar.Findings[t.phase].Unlucky = t.wanted, t.unlucky
	}
	c.Solved(Checkpoint{&solution{c.solved.Census, c.solved.held, soFar}})
}

func (c *confirmation) resume(soFar *tried) {
	c.calmUntil, c.mostEvents = soFar.CalmUntil, soFar.MostEvents
	c.begun = soFar.Begun
	for i, f := range soFar.Findings {
		p := &c.phases[i]
		p.Decision, p.Stressed = f.Decision, f.Stressed
		p.Played, p.Limit = copyOf(f.Played), copyOf(f.Limit)
	}
	c.trials = slices.DeleteFunc(c.trials, func(t *trial) bool {
		t.wanted, t.unlucky = soFar.Findings[t.phase].Wanted, soFar.Findings[t.phase].Unlucky
		return !t.open()
	})
}

func copyOf[T any](value *T) *T {
	if value == nil {
		return nil
	}
	return new(*value)
}

// A Checkpoint holds what has been solved in a rehearsal, so that another process
// can take it over without counting or playing that again. The zero value holds nothing.
type Checkpoint struct {
	solved *solution
}

// MarshalBinary encodes the checkpoint for a process of the same Version.
func (c Checkpoint) MarshalBinary() ([]byte, error) { return json.Marshal(c.solved) }

// UnmarshalBinary reads what MarshalBinary wrote.
func (c *Checkpoint) UnmarshalBinary(data []byte) error { return json.Unmarshal(data, &c.solved) }
