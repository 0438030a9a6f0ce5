package record

import (
	"maps"
	"slices"
)

// state is a run after some entries of its journal. The zero state is a run that does not exist.
type state struct {
	exists     bool
	inputs     Inputs
	saved      int           // steps
	target     int           // the steps that the journal may save by itself
	epoch      int           // of the latest report
	seals      map[int]Entry // by phase, without the superseded ones
	safePoints []Entry       // without the superseded ones
}

func (s state) sealed(phase int) bool {
	_, ok := s.seals[phase]
	return ok
}

func (s state) allSealed() bool { return len(s.seals) == s.saved+1 }

func (s state) lastSafePoint() string {
	if len(s.safePoints) == 0 {
		return ""
	}
	return s.safePoints[len(s.safePoints)-1].Step
}

// replay checks each entry against the state before it, and fills h.states. It stops at a violation.
func (c *checker) replay(h *history) {
	h.states = []state{{}}
	known, previous := len(c.violations), ""
	applied := map[*Call]bool{}
	for i, entry := range h.entries {
		r := &replayer{checker: c, run: h.name, entry: entry, state: h.states[i]}
		r.seals, r.safePoints = maps.Clone(r.seals), slices.Clone(r.safePoints)
		if entry.Seq != i+1 || entry.Hash != entry.link(h.name, previous) {
			r.fail(OneChain, "does not continue the hash chain")
		}
		if r.cause = c.cause(h.name, entry); r.cause != nil {
			r.checkCause(applied[r.cause])
			applied[r.cause] = true
		}
		r.apply()
		if len(c.violations) > known {
			return
		}
		h.states, previous = append(h.states, r.state), entry.Hash
	}
}

var entryKinds = map[Kind]string{Rehearse: "register", Step: "step", Amend: "amend", Branch: "branch"}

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
	case kind == "amend":
		r.amend(inputs)
	case inputs != r.inputs:
		r.fail(Saved, "changes the inputs without an amendment")
	case kind == "target":
		r.aim(slices.Index(r.script.Phases, r.entry.Through))
	case kind == "step":
		r.step(phase)
	case kind == "report":
		r.seal(phase)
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
	r.state = state{exists: true, inputs: inputs, seals: map[int]Entry{}}
	asked := r.cause.Inputs
	if r.cause.Kind == Branch {
		// The parent's inputs are checked with the order of calls.
		asked.Population, asked.Seed = inputs.Population, inputs.Seed
		r.target = r.cause.Phase - 1
	}
	if inputs != asked {
		r.fail(Saved, "has other inputs than were sent")
	}
}

func (r *replayer) aim(through int) {
	if first := r.checker.cause(r.run, r.runs[r.run].entries[0]); through > first.Phase {
		r.fail(Saved, "aims further than anybody asked")
	}
	r.target = max(r.target, through)
}

func amended(current, change Inputs) Inputs {
	if change.Plan != Keep {
		current.Plan = change.Plan
	}
	if change.Population != Keep {
		current.Population = change.Population
	}
	return current
}

func (r *replayer) amend(inputs Inputs) {
	if r.cause == nil || inputs != amended(r.inputs, r.cause.Inputs) {
		r.fail(Saved, "is not the amendment that was sent")
	}
	if !r.script.agree(r.inputs.Plan, inputs.Plan, r.saved) {
		r.fail(Saved, "rewrites a saved step")
	}
	superseded := func(e Entry) bool { return slices.Contains(r.entry.Supersedes, e.Seq) }
	maps.DeleteFunc(r.seals, func(_ int, e Entry) bool { return superseded(e) })
	r.safePoints = slices.DeleteFunc(r.safePoints, superseded)
	r.inputs = inputs
	for phase, seal := range r.seals {
		if seal.Seal.Digest != r.digest(phase) {
			r.fail(Gated, "leaves the outdated report of "+seal.Step+" in force")
		}
	}
}

// digest returns a phase's fault-free digest under the current inputs.
func (r *replayer) digest(phase int) string { return r.truth.Report(r.inputs).Phases[phase].Digest }

func (r *replayer) step(phase int) {
	if phase != r.saved+1 {
		r.fail(Saved, "is not the next step")
		return
	}
	if r.cause != nil && r.cause.Phase != phase || r.cause == nil && phase > r.target {
		r.fail(Saved, "is a step that nobody asked for")
	}
	if r.script.Irreversible[phase] {
		if !r.allSealed() {
			r.fail(Gated, "follows an incomplete report")
		}
		if r.lastSafePoint() != r.entry.Step || r.safePoints[len(r.safePoints)-1].Seal.Digest != r.digest(r.saved) {
			r.fail(Gated, "has no current safe point")
		}
	}
	r.saved = phase
}

func (r *replayer) seal(phase int) {
	switch {
	case phase < 0 || phase > r.saved:
		r.fail(Saved, "reports on a step that is not saved")
	case r.sealed(phase):
		r.fail(Counted, "seals a phase a second time")
	case r.entry.Seal.Digest != r.digest(phase):
		r.fail(Identical, "does not have the fault-free digest "+r.digest(phase))
	}
	r.seals[phase] = r.entry
	if r.entry.Parent != "" {
		return // a copied report keeps the epoch of its first run
	}
	if r.entry.Epoch < r.epoch {
		r.fail(OneChain, "comes from a deposed coordinator")
	}
	r.epoch = r.entry.Epoch
}

func (r *replayer) markSafePoint(phase int) {
	if phase != r.saved+1 || !r.allSealed() || r.entry.Seal.Digest != r.digest(r.saved) {
		r.fail(Gated, "does not rest on a complete, current report")
	}
	r.safePoints = append(r.safePoints, r.entry)
}
