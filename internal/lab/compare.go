package lab

import (
	"slices"
	"time"

	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// Result sets the model beside the real program for one case.
type Result struct {
	Name     string `json:"name"`
	Software string `json:"software"`
	// Caches lists the programs that it forwards through, from the root down.
	Caches []string `json:"caches"`
	// Agrees is set if every phase does.
	Agrees bool `json:"agrees"`
	// Lucky is set if it does not agree only because the real program fared better than the
	// worst luck that the model gives it, where it had a choice of servers or the model leaves a phase to chance.
	Lucky bool `json:"lucky"`
	// Tolerance is the most seconds by which the two may differ on when a failure starts.
	Tolerance int64   `json:"tolerance_seconds"`
	Phases    []Phase `json:"phases"`
	// Caveats says where the lab and the model are known not to be doing the same thing for this resolver.
	Caveats []string `json:"caveats,omitempty"`
	// Error says why the real program could not be taken through the plan. That counts as disagreement.
	Error string `json:"error,omitempty"`
}

// Phase is both outcomes of one phase.
type Phase struct {
	Step       string     `json:"step"`
	Model      Outcome    `json:"model"`
	Real       Outcome    `json:"real"`
	Difference Difference `json:"difference"`
}

// Outcome is what the model or the real program did in a phase.
type Outcome struct {
	Verdict string `json:"verdict"`
	// Cause is the model's cause, or what a client of the real program saw first.
	Cause          string    `json:"cause,omitempty"`
	FirstFailure   time.Time `json:"first_failure,omitzero"`
	SecondsFailing int64     `json:"seconds_failing"`
	FailingAtEnd   bool      `json:"failing_at_end"`
	// CauseAtEnd is like Cause, for the phase's last second.
	CauseAtEnd string `json:"cause_at_end,omitempty"`
}

// Difference says how two outcomes differ.
type Difference string

const (
	// Same outcomes have one verdict, start failing within the tolerance, and end the phase alike.
	Same Difference = "none"
	// SlowRecovery means that both recover at the phase's step, one at once and the
	// other within the tolerance, and are the same from then on. It counts as agreement.
	SlowRecovery Difference = "recovery"
	// OtherVerdict means that the verdicts differ.
	OtherVerdict Difference = "verdict"
	// OtherEnd means that both fail, but only one is still failing at the phase's end.
	OtherEnd Difference = "end"
	// OtherManner means that both fail, but only one of them by answering without validation.
	OtherManner Difference = "manner"
	// OtherLength means that both fail, but for lengths of time that the tolerance cannot account for.
	OtherLength Difference = "length"
	// OtherStart means that both fail, but start further apart than the tolerance.
	OtherStart Difference = "start"
)

// Agrees reports whether the difference is too small to count.
func (d Difference) Agrees() bool { return d == Same || d == SlowRecovery }

// result describes the case, before any phase is compared.
func (c *Case) result() Result {
	programs := c.programs()
	last := len(programs) - 1
	return Result{
		Name: c.Name, Software: programs[last], Caches: programs[:last],
		Tolerance: c.tolerance(), Phases: []Phase{}, Caveats: c.caveats(),
	}
}

func (c *Case) compare(history rig.History) Result {
	result := c.result()
	result.Agrees, result.Lucky = true, true
	failures := history.Failures(c.Timeline.End)
	// The model gives no failures before the start, so its first second stands for them.
	bothWereFailing := history.At(-1).Failing() && c.modelCauseAt(0).IsFailure()
	for i, model := range c.Model {
		phase := c.Timeline.Phases[i]
		actual, seen := observe(history, phase.Span)
		difference := differ(model, actual, result.Tolerance)
		if difference != Same && bothWereFailing {
			soon := phase.From + result.Tolerance
			modelLater := afterRecovery(model, verdict.Spans(c.modelFailures), phase.Span, soon)
			if differ(modelLater, afterRecovery(actual, failures, phase.Span, soon), result.Tolerance) == Same {
				difference = SlowRecovery
			}
		}
		lastCause, lastSeen := c.modelCauseAt(phase.To-1), history.At(phase.To-1)
		if difference.Agrees() && model.FailingAtEnd &&
			(lastCause == verdict.ValidationOff) != (lastSeen == rig.Insecure) {
			difference = OtherManner
		}
		bothWereFailing = model.FailingAtEnd && actual.FailingAtEnd
		result.Agrees = result.Agrees && difference.Agrees()
		stayedBogus := difference == OtherManner && lastCause == verdict.ValidationOff
		mayBeLucky := c.hasChoice() || c.hangsOnChance(phase.Span) || stayedBogus && c.mayMissRevocation(phase.To-1)
		result.Lucky = result.Lucky &&
			(difference.Agrees() || mayBeLucky && faresBetter(model, actual, result.Tolerance))
		result.Phases = append(result.Phases, Phase{
			Step: phase.Step, Difference: difference,
			Model: c.outcome(model, model.Cause.String(), lastCause.String()),
			Real:  c.outcome(actual, string(seen), string(lastSeen)),
		})
	}
	result.Lucky = result.Lucky && !result.Agrees
	return result
}

// hasChoice reports whether any link may ask one of several caches or root sites.
func (c *Case) hasChoice() bool {
	return slices.ContainsFunc(c.Links, func(l rig.Link) bool {
		asksRoot := len(l.Upstreams) == 0 || l.ForwardFirst
		return len(l.Upstreams) > 1 || asksRoot && l.Site == population.None && len(rig.OpenSites(c.Timeline)) > 1
	})
}

// mayMissRevocation reports whether the model's failure at a moment followed a revocation, which a cache may keep from
// its clients. They then stay bogus, where the model has them stop validating.
func (c *Case) mayMissRevocation(moment int64) bool {
	began := c.modelFailureAt(moment).From
	revokes := func(set keyset.KeySet) bool { return set.Revoked != 0 && set.From <= began }
	return slices.ContainsFunc(c.Timeline.Sets, revokes) &&
		slices.ContainsFunc(c.Links[:len(c.Links)-1], func(l rig.Link) bool { return l.Profile.ErraticAsCache })
}

// hangsOnChance reports whether the model leaves any of a phase open, or fails it for zone data that may be cached.
func (c *Case) hangsOnChance(phase keyset.Span) bool {
	return slices.ContainsFunc(c.modelFailures, func(f verdict.Failure) bool {
		return (f.Cause.IsDoubt() || f.Cause == verdict.StaleZSK) && f.From < phase.To && phase.From < f.To
	})
}

// faresBetter reports whether the real program fails no sooner and no longer than the model has it.
func faresBetter(model, actual verdict.Record, tolerance int64) bool {
	if model.Cause.IsDoubt() { // It hangs on chance, so either outcome is foreseen.
		return true
	}
	return model.Verdict == verdict.Fails && (actual.Verdict == verdict.Validates ||
		actual.FirstFailure >= model.FirstFailure-tolerance &&
			actual.SecondsFailing <= model.SecondsFailing+tolerance &&
			(model.FailingAtEnd || !actual.FailingAtEnd))
}

// modelCauseAt returns why the model has the case failing at a moment, if it does.
func (c *Case) modelCauseAt(moment int64) verdict.Cause { return c.modelFailureAt(moment).Cause }

func (c *Case) modelFailureAt(moment int64) verdict.Failure {
	if i := slices.IndexFunc(c.modelFailures, func(f verdict.Failure) bool { return f.Contains(moment) }); i >= 0 {
		return c.modelFailures[i]
	}
	return verdict.Failure{Cause: verdict.NoCause}
}

// observe gives a real resolver its record for a phase, and says how it first failed.
func observe(history rig.History, phase keyset.Span) (record verdict.Record, first rig.Status) {
	for i, change := range history {
		from, to := max(change.At, phase.From), phase.To
		if i+1 < len(history) {
			to = min(to, history[i+1].At)
		}
		switch {
		case from >= to:
		case change.Status.Failing():
			if record.Verdict != verdict.Fails {
				record.Verdict = verdict.Fails
				record.FirstFailure = from
				first = change.Status
			}
			record.SecondsFailing += to - from
			record.FailingAtEnd = to == phase.To
		case change.Status == rig.Secure && record.Verdict == verdict.Unknown:
			record.Verdict = verdict.Validates
		}
	}
	return record, first
}

func differ(model, actual verdict.Record, tolerance int64) Difference {
	const edges = 4 // of two failures in one phase, each of which may be out by the tolerance
	switch {
	case model.Verdict != actual.Verdict:
		return OtherVerdict
	case model.Verdict != verdict.Fails:
		return Same
	case model.FailingAtEnd != actual.FailingAtEnd:
		return OtherEnd
	case max(model.FirstFailure-actual.FirstFailure, actual.FirstFailure-model.FirstFailure) > tolerance:
		return OtherStart
	case max(model.SecondsFailing-actual.SecondsFailing, actual.SecondsFailing-model.SecondsFailing) > edges*tolerance:
		return OtherLength
	}
	return Same
}

// afterRecovery returns a record without the failure that it inherits from the phase before, if that ends soon.
func afterRecovery(r verdict.Record, failures []keyset.Span, phase keyset.Span, soon int64) verdict.Record {
	i := slices.IndexFunc(failures, func(s keyset.Span) bool { return s.Contains(phase.From) })
	switch {
	case i < 0 || failures[i].To > soon || failures[i].To >= phase.To:
	case i+1 < len(failures) && phase.Contains(failures[i+1].From):
		r.FirstFailure = failures[i+1].From
	default:
		r.Verdict = verdict.Validates
	}
	return r
}

func (c *Case) outcome(r verdict.Record, cause, lastCause string) Outcome {
	o := Outcome{Verdict: r.Verdict.String()}
	if r.Verdict == verdict.Fails {
		o.Cause = cause
		o.SecondsFailing = r.SecondsFailing
		o.FailingAtEnd = r.FailingAtEnd
		o.FirstFailure = c.Timeline.Start.Add(time.Duration(r.FirstFailure) * time.Second).UTC()
		if r.FailingAtEnd {
			o.CauseAtEnd = lastCause
		}
	}
	return o
}

// tolerance is one refresh interval for each link on the slowest way down, since
// news passes through them in turn, plus the hour for which the lab may not have looked.
func (c *Case) tolerance() int64 {
	var ttl int64
	for _, set := range c.Timeline.Sets {
		ttl = max(ttl, set.TTL)
	}
	delays := make([]int64, len(c.Links))
	for i, link := range c.Links {
		for _, cache := range link.Upstreams {
			delays[i] = max(delays[i], delays[cache])
		}
		if link.Updates == population.Automatic && link.Profile.TracksKeys {
			delays[i] += rfc5011.QueryInterval(ttl, keyset.Never)
		} else {
			delays[i] += link.Profile.CappedTTL(ttl)
		}
	}
	return delays[len(delays)-1] + rig.FineStep
}
