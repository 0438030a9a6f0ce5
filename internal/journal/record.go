package journal

import (
	"slices"
	"time"
)

// A runRecord is all that the ledger keeps about one run. Its fields are stored in this order, and those of the
// parts that it embeds as its own.
type runRecord struct {
	Run
	Entries []Entry `json:"entries"`
	// Driver set the target. Steps on the way to it are saved in their name.
	Driver string `json:"driver"`
	// Shared is the number of steps that a branch took from its parent.
	Shared int `json:"shared,omitempty"`
	losses
	sealState
	// TakenBack holds the version at which each operator last took an approval back.
	TakenBack map[string]uint64 `json:"taken_back,omitempty"`
	// Stakes is what the last amendment brought, less what an irreversible step has settled.
	Stakes *Stakes `json:"stakes,omitempty"`
	// Found is the last that was sealed.
	Found *SealedFound `json:"found,omitempty"`
	// Unsettled holds the amendments that may yet turn a phase into a go.
	Unsettled []unsettled `json:"unsettled,omitempty"`
	// Dormant names the sweeps that have been cancelled since they last asked for the run.
	Dormant []string `json:"dormant,omitempty"`
	// Setbacks holds the phases of a real rollover that were no go on other dates, since its last irreversible step.
	Setbacks []priorDecision `json:"setbacks,omitempty"`
	// Echoes lists the entries that are no news: a finding in other words, or a posted one whose log has come.
	Echoes []int `json:"echoes,omitempty"`
	// LastDecided holds the phases that were not a go when they last had a report, as of the last amendment or step.
	LastDecided []priorDecision `json:"last_decided,omitempty"`
	timeliness
	// SameRoot lists the amendments whose new plan asks nothing else of the root.
	SameRoot []int `json:"same_root,omitempty"`
	// Foreseen is the date of evidence that was entered before that date had come, for steps up to format 3.
	Foreseen time.Time `json:"foreseen,omitzero"`
}

// Size is a number of resolvers, and their users.
type Size struct {
	Resolvers int64 `json:"resolvers"`
	Users     int64 `json:"users"`
}

// state returns a copy of the run that later commands will not change.
func (b *runRecord) state() Run {
	run := b.Run
	run.Phases, run.Approval = slices.Clone(run.Phases), b.approval()
	run.Approvals = b.approvals()
	return run
}

// append adds an entry to the hash chain. Replicas' clocks
// differ, so an entry is never dated before the one it follows.
func (b *runRecord) append(at time.Time, entry Entry) {
	entry.Seq = len(b.Entries) + 1
	entry.Inputs = b.Inputs
	entry.SavedAt = at
	if len(b.Entries) > 0 && at.Before(b.Entries[len(b.Entries)-1].SavedAt) {
		entry.SavedAt = b.Entries[len(b.Entries)-1].SavedAt
	}
	entry.Hash = entry.link(b.Name, b.Head)
	b.Entries, b.Head = append(b.Entries, entry), entry.Hash
}

// next returns the phase that the plan's next step would begin, or the zero Phase after the last.
func (b *runRecord) next() Phase {
	if b.Saved+1 == len(b.Phases) {
		return Phase{}
	}
	return b.Phases[b.Saved+1]
}

// saveStep is the gate, and the only way in which a run moves on. It saves the
// next step and returns true, unless that is irreversible and a report is missing.
func (b *runRecord) saveStep(at time.Time, entry Entry) bool {
	next := b.next()
	if next.Irreversible && !b.Complete() {
		return false
	}
	b.markSafePoint(at, entry.Actor)
	entry.Kind, entry.Step = KindStep, next.Step
	b.append(at, entry)
	if next.Irreversible {
		b.Turned, b.Foreseen = nil, time.Time{}
		b.DroppedInDoubt, b.PromisedInstalls = false, false
		b.RivalTag = false
		b.Unassumed, b.Stakes = false, b.Stakes.AfterIrreversible(entry.Reason)
		b.forgetSetbacks()
	}
	b.SinceStep = gateLog{}
	b.Saved++
	b.Phases[b.Saved].Forecast = nil
	b.Target = max(b.Target, b.Saved)
	return true
}

// advance does what follows by itself from a complete report: it settles the amendments
// before it, and saves the next step on the way to the target, or marks a safe point.
func (b *runRecord) advance(at time.Time, actor string) {
	b.settle(at)
	if b.Target > b.Saved && b.Complete() {
		b.saveStep(at, Entry{Actor: b.Driver})
	}
	b.markSafePoint(at, actor)
}

// markSafePoint saves a safe point if the run stands before an
// irreversible step with a complete report, and has none for that step.
func (b *runRecord) markSafePoint(at time.Time, actor string) {
	next := b.next()
	if last := lastSafePoint(b.Entries); next.Irreversible && b.Complete() && (last == nil || *last != next.Step) {
		b.append(at, Entry{Kind: KindSafePoint, Step: next.Step, Actor: actor, Seal: b.Phases[b.Saved].Seal})
	}
}

// sealPhase saves the report for a phase, which is a forecast if its step is yet to come.
func (b *runRecord) sealPhase(at time.Time, phase int, entry Entry) {
	entry.Step = b.Phases[phase].Step
	if phase <= b.Saved {
		entry.Kind, b.Phases[phase].Seal = KindReport, entry.Seal
	} else {
		entry.Kind, b.Phases[phase].Forecast = KindForecast, entry.Seal
	}
	b.append(at, entry)
}

// latest returns the last entry of a kind for a step, or the zero Entry.
func (b *runRecord) latest(kind Kind, step string) Entry {
	for _, entry := range slices.Backward(b.Entries) {
		if entry.Kind == kind && entry.Step == step {
			return entry
		}
	}
	return Entry{}
}

// lastSafePoint returns the step of the last safe point that no amendment has superseded.
func lastSafePoint(entries []Entry) *string {
	var superseded []int
	for _, entry := range slices.Backward(entries) {
		if entry.Kind == KindSafePoint && !slices.Contains(superseded, entry.Seq) {
			return &entry.Step
		}
		superseded = append(superseded, entry.Supersedes...)
	}
	return nil
}

// LastIrreversible returns the phase of the last irreversible step that is saved, or zero.
func (r Run) LastIrreversible() (phase int) {
	for phase = r.Saved; phase > 0 && !r.Phases[phase].Irreversible; {
		phase--
	}
	return phase
}
