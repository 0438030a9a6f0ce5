package journal

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// A runRecord is all that the ledger keeps about one run. Its fields are stored in this order, and those of the
// parts that it embeds as its own. Any rule may read any part, but only the file that declares one writes it.
type runRecord struct {
	Run
	Entries []Entry `json:"entries"`
	// Driver set the target. Steps on the way to it are saved in their name.
	Driver string `json:"driver"`
	// Shared is the number of steps that a branch took from its parent.
	Shared int `json:"shared,omitempty"`
	// FormerKeys are those of a rehearsal's superseded phases, under which nodes may still hold something.
	FormerKeys []string `json:"former_keys,omitempty"`
	losses
	sealState
	takeBacks
	// Stakes is what the last amendment brought, less what an irreversible step has settled.
	Stakes *Stakes `json:"stakes,omitempty"`
	// Found is the last that was sealed.
	Found *SealedFound `json:"found,omitempty"`
	turns
	cancellations
	setbacks
	echoes
	lastDecisions
	timeliness
	rootChanges
	foresight
}

// state returns a copy of the run that later commands will not change.
func (b *runRecord) state() Run {
	run := b.Run
	run.Phases, run.Approval = slices.Clone(run.Phases), b.approval()
	run.Approvals = b.approvals()
	return run
}

func (b *runRecord) present(clock time.Time) time.Time {
	return History{Entries: b.Entries}.Present(clock)
}

// appendEvidence is append for an entry that may bring dated evidence.
func (b *runRecord) appendEvidence(c Command, entry Entry) {
	if c.Format >= formatOwnClocks && c.At.Before(b.present(c.At)) {
		entry.Clock = c.At
	}
	b.append(c.At, entry)
}

// append adds an entry to the hash chain. Replicas' clocks
// differ, so an entry is never dated before the one it follows.
func (b *runRecord) append(at time.Time, entry Entry) {
	entry.Seq = len(b.Entries) + 1
	entry.Inputs = b.Inputs
	entry.SavedAt = b.present(at)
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
		// The step has answered for all that spoke against it.
		b.Turned, b.RivalTag = nil, false
		b.DroppedInDoubt, b.PromisedInstalls = false, false
		b.Unassumed = false
		b.setStakes(b.Stakes.AfterIrreversible(strings.TrimSpace(entry.Reason) != ""))
		b.forgetRetired()
	}
	b.beginGateLog()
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
	if !next.Irreversible || !b.Complete() {
		return
	}
	if last := lastSafePoint(b.Entries); last == nil || *last != next.Step {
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

// with returns a copy of a map with one more item. Readers and snapshots may hold the old one.
func with[K comparable, V any](items map[K]V, key K, value V) map[K]V {
	copied := map[K]V{}
	maps.Copy(copied, items)
	copied[key] = value
	return copied
}
