package record

import (
	"math"
	"slices"
	"time"
)

const never = time.Duration(math.MaxInt64)

// A sighting says that at some moment of a call, a run's journal had one of these lengths.
type sighting struct {
	call    *Call
	end     time.Duration // the last moment at which it can have been true
	lengths []int         // rising
	saves   bool          // the call itself saved the entry that gave the journal its one length
}

// place turns a call into sightings. An answer that fits no state of its run is a violation.
func (c *checker) place(call *Call) {
	h := c.runs[call.Run]
	own := slices.IndexFunc(h.entries, func(e Entry) bool { return c.cause(h.name, e) == call })
	switch {
	case own >= 0:
		h.sightings = append(h.sightings, &sighting{call: call, end: c.end(call), lengths: []int{own + 1}, saves: true})
		if call.Kind == Branch {
			c.placeFork(call, h)
		}
	case call.Outcome == Refused:
		c.placeRefusal(call)
	case call.Outcome == Done && entryKinds[call.Kind] != "":
		c.sight(h, call, Saved, "was acknowledged, but is not in the journal", func(_ int, s state) bool {
			return s.exists && alreadyDone(call, s)
		})
	}

	switch {
	case call.Journal != nil:
		c.sight(h, call, Gated, "has the wrong last safe point", func(n int, s state) bool {
			return n == len(call.Journal.Entries) && s.lastSafePoint() == call.Journal.LastSafePoint
		})
	case call.Report != nil:
		c.sight(h, call, Identical, "is not the fault-free report of any state of the run", func(_ int, s state) bool {
			return s.exists && c.reportFits(call.Report, s)
		})
	case call.Export != nil:
		c.sight(h, call, Identical, "is not the fault-free export of any state of the run", func(_ int, s state) bool {
			return s.exists && call.Phase <= s.saved && c.exportFits(call, s)
		})
	}
}

func (c *checker) sight(h *history, call *Call, promise Promise, problem string, fits func(length int, s state) bool) {
	var lengths []int
	for length, s := range h.states {
		if fits(length, s) {
			lengths = append(lengths, length)
		}
	}
	if lengths == nil {
		c.broke(promise, "%v %s", call, problem)
		return
	}
	h.sightings = append(h.sightings, &sighting{call: call, end: c.end(call), lengths: lengths})
}

// end returns the last moment at which a call can have taken effect. A request whose client
// gave up may still be on its way, but not a branch that somebody has seen.
func (c *checker) end(call *Call) time.Duration {
	switch {
	case call.Outcome != Unknown:
		return call.Answered
	case call.Kind == Branch:
		return max(call.Sent, c.runs[call.Run].known)
	default:
		return never
	}
}

// alreadyDone reports whether a write may succeed without saving anything.
func alreadyDone(call *Call, s state) bool {
	switch call.Kind {
	case Step:
		return call.Phase <= s.saved
	case Amend:
		return amended(s.inputs, call.Inputs) == s.inputs
	default:
		return call.Inputs.Plan == s.inputs.Plan
	}
}

func (c *checker) mayBranch(call *Call, parent state) bool {
	shared := call.Phase - 1
	return parent.exists && shared <= parent.saved && c.script.agree(parent.inputs.Plan, call.Inputs.Plan, shared)
}

// placeFork checks that a branch began at a head that its parent had during the call.
func (c *checker) placeFork(call *Call, branch *history) {
	parent, head := c.runs[call.Parent], branch.entries[0].ParentHead
	c.sight(parent, call, OneChain, "does not continue its parent's history", func(n int, s state) bool {
		return c.mayBranch(call, s) && parent.entries[n-1].Hash == head && branch.states[1].inputs == inherited(call, s)
	})
}

// inherited returns the inputs that a branch from this parent would have.
func inherited(call *Call, parent state) Inputs {
	return amended(parent.inputs, Inputs{Plan: call.Inputs.Plan, Population: Keep})
}

// nameTaken reports whether an earlier attempt made the branch, with inputs that its parent no longer gives.
func (c *checker) nameTaken(call *Call, parent state) bool {
	branch := c.runs[call.Run]
	return len(branch.entries) > 0 && c.cause(branch.name, branch.entries[0]).Sent < call.Sent &&
		branch.states[1].inputs != inherited(call, parent)
}

func (c *checker) placeRefusal(call *Call) {
	h := c.runs[call.Run]
	if call.Kind == Branch {
		h = c.runs[call.Parent]
	}
	c.sight(h, call, OnlyTime, "had no reason to be refused", func(_ int, s state) bool {
		return c.mayRefuse(call, s)
	})
}

func (c *checker) mayRefuse(call *Call, s state) bool {
	if !s.exists {
		return call.Kind != Rehearse
	}
	switch call.Kind {
	case Step:
		gateClosed := c.script.Irreversible[call.Phase] && !s.allSealed()
		return call.Phase > s.saved+1 || call.Phase == s.saved+1 && gateClosed
	case Amend:
		return !c.script.agree(s.inputs.Plan, amended(s.inputs, call.Inputs).Plan, s.saved)
	case Branch:
		return !c.mayBranch(call, s) || c.nameTaken(call, s)
	case ReadVerdicts:
		return call.Phase > s.saved
	default:
		return false
	}
}

func (c *checker) reportFits(got *Report, s state) bool {
	want := c.truth.Report(s.inputs)
	if got.Resolvers != want.Resolvers || len(got.Phases) != s.saved+1 {
		return false
	}
	for i, p := range got.Phases {
		final := want.Phases[i]
		partial := !p.Complete && p.Step == final.Step && p.Validates <= final.Validates && p.Fails <= final.Fails
		if s.sealed(i) && p != final || !s.sealed(i) && !partial {
			return false
		}
	}
	return true
}

func (c *checker) exportFits(call *Call, s state) bool {
	got, want := call.Export, c.truth.Export(s.inputs, call.Phase)
	if s.sealed(call.Phase) {
		return *got == *want
	}
	return got.IDs == want.IDs && got.NotComputed == want.Rows
}
