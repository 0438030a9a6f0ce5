package record

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// replay checks each entry against the state before it, and fills h.states. It stops at a violation.
func (c *checker) replay(h *history) {
	h.states = []state{{}}
	known, previous := len(c.violations), ""
	applied := map[*Call]bool{}
	for i, entry := range h.entries {
		r := &replayer{checker: c, run: h.name, entry: entry, state: h.states[i]}
		r.seals = maps.Clone(r.seals)
		r.forecasts = maps.Clone(r.forecasts)
		r.safePoints = slices.Clone(r.safePoints)
		if entry.Seq != i+1 || entry.Hash != entry.link(h.name, previous) {
			r.fail(OneChain, "does not continue the hash chain")
		}
		r.cause = c.cause(h.name, entry)
		if r.cause != nil {
			r.checkCause(applied[r.cause])
			applied[r.cause] = true
		}
		r.apply()
		r.checkTurnsTold(h.entries[i+1:])
		r.noteShown()
		if len(c.violations) > known {
			return
		}
		h.states, previous = append(h.states, r.state), entry.Hash
	}
	if h.states[len(h.entries)].undated != nil {
		c.broke(Performed, "%s has a date without its step", h.name)
	}
	c.replayDeletion(h)
}

var entryKinds = map[Kind]string{Rehearse: "register", Step: "step", Amend: "amend", Branch: "branch", Cancel: "cancel"}

// cause returns the call that saved an entry, or nil if the cluster saved it by itself.
func (c *checker) cause(run string, entry Entry) *Call {
	call := c.byNote[entry.Note]
	if call == nil || call.Run != run || entryKinds[call.Kind] != entry.Kind {
		return nil
	}
	return call
}

// replayer applies one entry to a state.
type replayer struct {
	*checker
	state
	run   string
	entry Entry
	cause *Call
}

func (r *replayer) fail(promise Promise, problem string) {
	r.broke(promise, "entry %d of %s %s: %s", r.entry.Seq, r.run, problem, r.entry.text)
}

func (r *replayer) checkCause(repeated bool) {
	switch {
	case repeated:
		r.fail(Saved, "applies one request a second time")
	case r.cause.Outcome == Refused:
		r.fail(Saved, "was saved by the refused "+r.cause.String())
	case r.cause.Actor != r.entry.Actor:
		r.fail(Saved, "does not name its operator "+r.cause.Actor)
	}
}

func (r *replayer) apply() {
	plan, population, ok := r.truth.Identify(r.entry.Plan, r.entry.Population)
	inputs, kind := Inputs{plan, population, r.entry.Seed}, r.entry.Kind
	phase := slices.Index(r.script.Phases, r.entry.Step)
	switch {
	case !ok:
		r.fail(Saved, "names inputs that nobody sent")
	case !r.exists:
		r.create(inputs)
	case r.undated != nil && !slices.Contains([]string{"report", "forecast", "safe-point", "step"}, kind):
		r.fail(Performed, "comes between a date and its step")
	case kind == "amend":
		r.amend(inputs)
	case kind == "date":
		r.date(phase, inputs)
	case inputs != r.inputs:
		r.fail(Saved, "changes the inputs without an amendment")
	case kind == "target":
		r.aim(slices.Index(r.script.Phases, r.entry.Through))
	case kind == "step":
		r.step(phase)
	case kind == "report":
		r.seal(phase)
	case kind == "forecast":
		r.forecast(phase)
	case kind == "turn":
		r.turn(phase)
	case kind == "cancel":
		r.cancel()
	case kind == "resume":
		r.resume()
	case kind == "safe-point":
		r.markSafePoint(phase)
	default:
		r.fail(OnlyTime, "is of a kind that nobody asked for")
	}
}

func (r *replayer) create(inputs Inputs) {
	if r.cause == nil || r.cause.Kind != Rehearse && r.cause.Kind != Branch {
		r.fail(Saved, "begins a run that nobody asked for")
		return
	}
	r.state = state{
		exists: true, actual: r.entry.Actual, inputs: inputs, seals: map[int]Entry{}, forecasts: map[int]Entry{},
	}
	asked := r.cause.Inputs
	if r.cause.Kind == Branch {
		// The parent's inputs are checked with the order of calls.
		asked.Population, asked.Seed = inputs.Population, inputs.Seed
		r.target, r.loosened = r.cause.Phase-1, r.loosenedUpTo(r.runs[r.cause.Parent], r.entry.ParentHead)
	}
	if inputs != asked || r.actual != r.cause.Actual {
		r.fail(Saved, "has other inputs than were sent")
	}
}

func (r *replayer) aim(through int) {
	if first := r.checker.cause(r.run, r.runs[r.run].entries[0]); through > first.Phase {
		r.fail(Saved, "aims further than anybody asked")
	}
	r.target = max(r.target, through)
}

func (c *checker) loosenedUpTo(h *history, head string) (notices []notice) {
	for _, entry := range h.entries {
		notices = c.shown(notices, entry)
		if entry.Hash == head {
			break
		}
	}
	return notices
}

func (r *replayer) amend(inputs Inputs) {
	if r.cause == nil || inputs != r.amended(r.state, r.cause.Inputs) {
		r.fail(Saved, "is not the amendment that was sent")
	}
	if !r.script.agree(r.inputs.Plan, inputs.Plan, r.saved) {
		r.fail(Saved, "rewrites a saved step")
	}
	loosens := r.script.limited(r.inputs.Plan) && !r.script.limited(inputs.Plan) ||
		inputs.Population < r.inputs.Population
	if loosens != (len(r.entry.Loosens) > 0) {
		r.fail(Visible, "is wrong about what it loosens")
	}
	isClassed := r.actual && inputs != r.inputs // Of the clients' amendments, just those that loosen are not routine.
	if r.entry.Routine != (isClassed && !loosens) || len(r.entry.NotRoutine) > 0 != (isClassed && loosens) {
		r.fail(Visible, "is wrong about being routine")
	}
	if isClassed && loosens {
		r.notRoutine++
	}
	r.loosened = r.shown(r.loosened, r.entry)
	r.noteStakes(inputs)
	if inputs != r.inputs {
		r.since.amenders = append(slices.Clip(r.since.amenders), r.entry.Actor)
	}
	r.adopt(inputs)
}

// adopt changes the inputs, and drops what the entry supersedes.
func (r *replayer) adopt(inputs Inputs) {
	r.varied |= r.inputs.Plan ^ inputs.Plan
	r.inputs = inputs
	superseded := func(e Entry) bool { return slices.Contains(r.entry.Supersedes, e.Seq) }
	r.safePoints = slices.DeleteFunc(r.safePoints, superseded)
	for _, reports := range []map[int]Entry{r.seals, r.forecasts} {
		maps.DeleteFunc(reports, func(_ int, e Entry) bool { return superseded(e) })
		for phase, report := range reports {
			if report.Seal != r.trueSeal(phase) {
				r.fail(Gated, "leaves the outdated report of "+report.Step+" in force")
			}
		}
	}
}

// trueSeal returns a phase's fault-free digest and decision under the current inputs.
func (r *replayer) trueSeal(phase int) Seal {
	p := r.truth.Report(r.inputs).Phases[phase]
	return Seal{p.Digest, p.Decision}
}

func (r *replayer) step(phase int) {
	if phase != r.saved+1 {
		r.fail(Saved, "is not the next step")
		return
	}
	if r.cause != nil && r.cause.Phase != phase || r.cause == nil && phase > r.target {
		r.fail(Saved, "is a step that nobody asked for")
		return
	}
	if r.actual {
		r.checkPerformed(phase)
	}
	if r.script.Irreversible[phase] {
		r.checkGate()
	}
	r.saved, r.undated = phase, nil
	r.since = sinceStep{}
	delete(r.forecasts, phase)
}

// checkGate holds an irreversible step to the reports that its operator could read, and to those of its real date.
func (r *replayer) checkGate() {
	read := *cmp.Or(r.undated, &r.state)
	if !r.complete(read) || !r.complete(r.state) {
		r.fail(Gated, "follows an incomplete report")
	}
	if r.lastSafePoint() != r.entry.Step || r.safePoints[len(r.safePoints)-1].Seal != r.trueSeal(r.saved) {
		r.fail(Gated, "has no current safe point")
	}
	if r.cause != nil && r.outdated(r.cause.Saw, read) {
		r.fail(Gated, "rests on other reports than those whose seal it names")
	}
	if r.actual && r.entry.Reason == "" && (r.needsReason(read.inputs, r.saved) || r.needsReason(r.inputs, r.saved)) {
		r.fail(Gated, "has neither a go nor a reason")
	}
	if r.actual && r.entry.Reason == "" && r.turned != nil {
		r.fail(Gated, "gives no reason after an amendment turned a phase into a go")
	}
	if r.entry.Reason == "" && r.notRoutine > 0 {
		r.fail(Gated, "gives no reason after an amendment that is not routine")
	}
	if r.actual && r.lacksSeal(r.cause, read) {
		r.fail(Gated, "names no seal, although an objection may be new to its operator")
	}
	r.turned, r.notRoutine = nil, 0
}

func (r *replayer) seal(phase int) {
	switch {
	case phase < 0 || phase > r.saved:
		r.fail(Saved, "reports on a step that is not saved")
	case r.sealed(phase):
		r.fail(Counted, "seals a phase a second time")
	default:
		r.checkResult(phase)
	}
	r.seals[phase] = r.entry
}

// checkResult checks a report or a forecast. One that was copied from another run keeps its epoch.
func (r *replayer) checkResult(phase int) {
	if r.entry.Seal != r.trueSeal(phase) {
		r.fail(Identical, fmt.Sprint("does not have the fault-free digest and decision ", r.trueSeal(phase)))
	}
	if r.entry.Parent != "" {
		return
	}
	if r.cancelled != nil {
		r.fail(Stopped, "was computed for a cancelled run")
	}
	if r.entry.Epoch < r.epoch {
		r.fail(OneChain, "comes from a deposed coordinator")
	}
	r.epoch = r.entry.Epoch
}

func (r *replayer) markSafePoint(phase int) {
	if phase != r.saved+1 || !r.complete(r.state) || r.entry.Seal != r.trueSeal(r.saved) {
		r.fail(Gated, "does not rest on a complete, current report")
	}
	r.safePoints = append(r.safePoints, r.entry)
}
