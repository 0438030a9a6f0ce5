package engine

import (
	"encoding/json"
	"slices"

	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/report"
)

// solution is the census, and the lottery that the records come from. Nobody changes it.
type solution struct {
	Census *census.Census
	held
}

// shortOfMost is the census's, and also takes in the first phase in which the play found drops that a sample hid.
func (s *solution) shortOfMost() []bool {
	short, first := slices.Clone(s.Census.ShortOfMost), slices.IndexFunc(s.Played, (*playedPhase).dropped)
	if first >= 0 && !slices.Contains(short[:first+2], true) {
		short[1+first] = true
	}
	return short
}

// describe adds the load to a phase's report. One in or before which the play ended is no go.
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
