package record

// state is a run after some entries of its journal. The zero state is a run that does not exist.
type state struct {
	exists     bool
	inputs     Inputs
	saved      int           // steps
	target     int           // the steps that the journal may save by itself
	epoch      int           // of the latest report
	seals      map[int]Entry // by phase, without the superseded ones
	safePoints []Entry       // without the superseded ones
	loosened   []notice      // what its amendments, and its parent's, say of themselves
	stakes     []stake       // of all its amendments
	turned     []string      // the phases that amendments have turned into a go since the last irreversible step
	notRoutine int           // the amendments since then that removed the limits or dropped a group
	turning    bool          // the next entry is a turn, so nobody can have seen this state
	varied     int           // the bits in which its plans have differed

	actual    bool          // it is the record of a real rollover
	forecasts map[int]Entry // as seals, for the steps to come
	undated   *state        // between a date and its step, which nobody may see: the state before
	since     sinceStep

	cancelled *Call
	unseen    bool // it stands for any reports that were sealed between the last read of the journal and the deletion
	deleted   bool
}

func (s state) sealed(phase int) bool {
	_, ok := s.seals[phase]
	return ok
}

func (s state) lastSafePoint() string {
	if len(s.safePoints) == 0 {
		return ""
	}
	return s.safePoints[len(s.safePoints)-1].Step
}

// reports counts the phases that a run's report shows.
func (c *checker) reports(s state) int {
	if s.actual {
		return len(c.script.Phases)
	}
	return s.saved + 1
}

func (c *checker) complete(s state) bool { return len(s.seals)+len(s.forecasts) == c.reports(s) }

// amended returns what an amendment would make of a run's inputs. In a real
// rollover, a saved step keeps its date if the new plan has one that was once planned.
func (c *checker) amended(s state, change Inputs) Inputs {
	inputs, kept := s.inputs, 0
	if s.actual {
		kept = s.varied & c.script.past(s.saved)
	}
	if change.Plan != Keep {
		inputs.Plan = change.Plan&^kept | inputs.Plan&kept
	}
	if change.Population != Keep {
		inputs.Population = change.Population
	}
	return inputs
}
