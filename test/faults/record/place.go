package record

import (
	"math"
	"slices"
	"strings"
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
	switch length := c.savedAt(call); {
	case length > 0:
		h.sightings = append(h.sightings, &sighting{call: call, end: c.end(call), lengths: []int{length}, saves: true})
		if call.Kind == Branch {
			c.placeFork(call, h)
		}
	case call.Outcome == Refused:
		c.placeRefusal(call)
	case call.Outcome == Done && call.Kind.Writes():
		c.sight(h, call, Saved, "was acknowledged, but is not in the journal", func(_ int, s state) bool {
			return c.alreadyDone(call, s)
		})
	}
	if call.Outcome == Done {
		c.placeAnswer(h, call)
	}
}

// savedAt returns the length that a call gave its run's history, or 0 if it saved nothing.
func (c *checker) savedAt(call *Call) int {
	h := c.runs[call.Run]
	if call.Kind == Delete && len(h.deletions) > 0 && h.deletions[0].Note == call.Note {
		return len(h.states) - 1
	}
	return 1 + slices.IndexFunc(h.entries, func(e Entry) bool { return c.cause(h.name, e) == call })
}

func (c *checker) sight(h *history, call *Call, promise Promise, problem string, fits func(length int, s state) bool) {
	var lengths []int
	for length, s := range h.states {
		if s.undated == nil && !s.turning && fits(length, s) {
			lengths = append(lengths, length)
		}
	}
	if lengths == nil {
		c.broke(promise, "%v %s", call, problem)
		return
	}
	h.sightings = append(h.sightings, &sighting{call: call, end: c.end(call), lengths: lengths})
}

// end returns the last moment at which a call can have taken effect. A request whose client gave up may
// still be on its way, but not once a repeat has been answered, nor a branch that somebody has seen.
func (c *checker) end(call *Call) time.Duration {
	if call.Outcome != Unknown {
		return call.Answered
	}
	end := never
	for _, repeat := range c.copies[call.write()] {
		if repeat.Outcome != Unknown && repeat.Sent >= call.Answered {
			end = min(end, repeat.Answered)
		}
	}
	if call.Kind == Branch {
		end = min(end, max(call.Sent, c.runs[call.Run].known))
	}
	return end
}

// alreadyDone reports whether a write may succeed without saving anything.
func (c *checker) alreadyDone(call *Call, s state) bool {
	switch {
	case call.Kind == Delete || !s.exists:
		return call.Kind == Delete && s.deleted
	case call.Kind == Cancel:
		return s.cancelled != nil || c.complete(s)
	case call.Kind == Step:
		return call.Phase <= s.saved && (!s.actual || c.script.timing(s.inputs.Plan, call.Phase) == call.Timing)
	case call.Kind == Amend:
		return c.amended(s, call.Inputs) == s.inputs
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
	parent.inputs.Plan = call.Inputs.Plan
	return parent.inputs
}

// nameTaken reports whether an earlier attempt made the branch, with inputs that its parent no longer gives.
func (c *checker) nameTaken(call *Call, parent state) bool {
	branch := c.runs[call.Run]
	return len(branch.entries) > 0 && c.cause(branch.name, branch.entries[0]).Sent < call.Sent &&
		branch.states[1].inputs != inherited(call, parent)
}

// placeRefusal finds a reason for a refusal. If an earlier copy of the write was saved, the reason
// must hold afterwards.
func (c *checker) placeRefusal(call *Call) {
	h, least := c.runs[call.Run], 0
	promise, problem := OnlyTime, "had no reason to be refused"
	for _, earlier := range c.copies[call.write()] {
		if length := c.savedAt(earlier); call.Kind != Branch && earlier.Outcome == Unknown &&
			earlier.Answered <= call.Sent && length > least {
			least = length
			promise = Final
			problem = "was refused, and yet the earlier " + earlier.String() + " was saved"
		}
	}
	if call.Kind == Branch {
		h = c.runs[call.Parent]
	}
	withdrawn := least == 0 && c.withdrawnByAnother(call)
	c.sight(h, call, promise, problem, func(length int, s state) bool {
		return withdrawn || length >= least && c.mayRefuse(call, s)
	})
}

// withdrawnByAnother reports whether a write may have been refused only because a copy of it was, meanwhile.
// That is the price of finality: the journal cannot tell a colleague's copy, perhaps without a reason, from a repeat.
func (c *checker) withdrawnByAnother(call *Call) bool {
	saysSo := func(call *Call) bool { return strings.Contains(call.Message, "has been refused or withdrawn") }
	return saysSo(call) && slices.ContainsFunc(c.copies[call.write()], func(other *Call) bool {
		return other.Outcome != Done && !saysSo(other) && other.Sent <= call.Answered && c.end(other) >= call.Sent
	})
}

func (c *checker) mayRefuse(call *Call, s state) bool {
	if !s.exists {
		return call.Kind != Rehearse && call.Kind != ReadDeletions
	}
	switch call.Kind {
	case Step:
		return c.mayRefuseStep(call, s)
	case Amend:
		return !c.script.agree(s.inputs.Plan, c.amended(s, call.Inputs).Plan, s.saved)
	case Branch:
		return !c.mayBranch(call, s) || c.nameTaken(call, s)
	case Delete:
		return s.actual
	case ReadVerdicts:
		return call.Phase > s.saved
	default:
		return false
	}
}

func (c *checker) mayRefuseStep(call *Call, s state) bool {
	switch {
	case call.Phase <= s.saved:
		return s.actual // every call has a note of its own, and a record's note is never rewritten
	case call.Phase > s.saved+1 || call.Timing == BeforeTheStart:
		return true
	case !c.script.Irreversible[call.Phase]:
		return false
	case !c.complete(s) || c.outdated(call.Saw, s):
		return true
	}
	return s.actual && c.mayRefuseToRecord(call, s)
}
