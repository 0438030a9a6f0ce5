package record

import "slices"

// placeAnswer finds the states of a run in which a call's answer would have been right.
func (c *checker) placeAnswer(h *history, call *Call) {
	if told := call.CertainNoGo(); told != nil {
		comesTrue := func(p Phase) bool { return p.Step == told.Step && p.Decision == "no-go" }
		c.sight(h, call, Certain, "foretells a no-go that does not come", func(_ int, s state) bool {
			return s.exists && slices.ContainsFunc(c.truth.Report(s.inputs).Phases, comesTrue)
		})
	}
	switch {
	case call.Journal != nil:
		c.sight(h, call, Gated, "has the wrong last safe point", func(n int, s state) bool {
			return n == len(call.Journal.Entries) && s.lastSafePoint() == call.Journal.LastSafePoint
		})
	case call.Report != nil:
		c.placeReport(h, call)
	case call.Export != nil:
		c.sight(h, call, Identical, "is not the fault-free export of any state of the run", func(_ int, s state) bool {
			return s.exists && call.Phase <= s.saved && c.exportFits(call, s)
		})
	case call.Standing != nil:
		c.sight(h, call, Saved, "is not the standing of any state of the run", func(n int, s state) bool {
			return s.exists && (s.unseen || h.entries[n-1].Hash == call.Standing.Head) && c.standingFits(call, s)
		})
	case call.Kind == ReadDeletions:
		c.sight(h, call, Stopped, "is wrong about the run", func(_ int, s state) bool {
			return s.deleted == (len(call.Deletions) > 0)
		})
	case call.Answer != "":
		c.sight(h, call, Identical, "is not the fault-free answer", func(_ int, s state) bool {
			return s.exists && len(s.seals) == len(c.script.Phases) &&
				call.Answer == c.truth.Answer(call.Kind, s.inputs)
		})
	}
}

func (c *checker) placeReport(h *history, call *Call) {
	fits := func(s state) bool { return s.exists && c.reportFits(call.Report, s) }
	promise, problem := Identical, "is not the fault-free report of any state of the run"
	if slices.ContainsFunc(h.states, fits) {
		promise, problem = Visible, "does not show the amendments that loosened the run"
	}
	c.sight(h, call, promise, problem, func(_ int, s state) bool { return fits(s) && call.Report.shows(s.loosened) })
}

func (c *checker) reportFits(got *Report, s state) bool {
	want, phases := c.truth.Report(s.inputs), got.everyPhase()
	if got.Resolvers != want.Resolvers || len(got.Phases) != s.saved+1 || len(phases) != c.reports(s) {
		return false
	}
	for i, p := range phases {
		_, foreseen := s.forecasts[i]
		final, known := want.Phases[i], s.sealed(i) || foreseen
		partial := !p.Complete && p.Step == final.Step && p.Validates <= final.Validates && p.Fails <= final.Fails
		if fits := (known || s.unseen) && p == final || !known && partial; !fits {
			return false
		}
	}
	atGate := s.saved < c.script.Last() && c.script.Irreversible[s.saved+1] && got.Whole()
	return (got.Seal != "") == atGate && (got.Stopped != "") == (s.cancelled != nil)
}

// outdated reports whether a run's reports are no longer those that an operator saw, if any.
func (c *checker) outdated(saw *Report, s state) bool {
	return saw != nil && !slices.Equal(saw.everyPhase(), c.truth.Report(s.inputs).Phases[:c.reports(s)])
}

func (c *checker) exportFits(call *Call, s state) bool {
	got, want := call.Export, c.truth.Export(s.inputs, call.Phase)
	if s.sealed(call.Phase) || s.unseen && got.NotComputed == 0 {
		return *got == *want
	}
	return got.IDs == want.IDs && got.NotComputed == want.Rows
}

func (c *checker) standingFits(call *Call, s state) bool {
	got := call.Standing
	honest := call.Kind != ReadProgress || s.unseen || (got.Fraction == 1) == c.complete(s)
	return honest && got.Saved == s.saved && (got.Halted != "") == (s.cancelled != nil)
}
