package journal

import (
	"cmp"
	"slices"
	"strconv"
)

// An operator who gives no seal may have read the report at any time since the last step. So their reason counts only
// if no objection can be new to them.

// sealState is what a real rollover's seal rests on beside its reports, and who may have missed a change of it.
type sealState struct {
	// Revisions counts the changes that have given a real rollover a new seal.
	Revisions int `json:"revisions,omitempty"`
	// RevisedAt is the run's head at its last change or step. It takes the count's place after a recovery or a
	// restore, since a history that was lost, or another restore of the same backup, may have counted alike.
	RevisedAt string  `json:"revised_at,omitempty"`
	SinceStep gateLog `json:"since_step,omitzero"`
	// isAfterGap is set anew for each command.
	isAfterGap bool
}

// revision names the last change of the seal, or is "0".
func (s sealState) revision() string { return cmp.Or(s.RevisedAt, strconv.Itoa(s.Revisions)) }

// formatGaps gives no seal that a run may have had in the entries that a recovery or a restore has lost.
const formatGaps = 8

// noteGap tells a run whether the journal has been recovered or restored, even before the run began.
func (l *Ledger) noteGap(b *runRecord) {
	b.isAfterGap = l.format >= formatGaps && (l.isRestored || Era(l.version) > 0)
}

// revise gives a real rollover a seal that it has never had. It follows whatever may change the objections.
func (b *runRecord) revise(c Command) {
	if c.Format >= formatWholeSeals && b.Actual {
		b.Revisions++
		b.noteHead()
		if !slices.Contains(b.SinceStep.Revisers, c.Actor) {
			b.SinceStep.Revisers = append(b.SinceStep.Revisers, c.Actor)
		}
	}
}

// beginGateLog follows each step.
func (b *runRecord) beginGateLog() {
	b.SinceStep = gateLog{}
	b.noteHead() // The next step may meet findings that this one did not.
}

func (b *runRecord) noteHead() {
	if b.isAfterGap && b.Actual {
		b.RevisedAt = b.Head
	}
}

// A gateLog is what has happened to a real rollover's objections since its last step.
type gateLog struct {
	// Objected is set once the report has had any. Always holds the subjects that it has had whenever it did.
	Objected bool     `json:"objected,omitempty"`
	Always   []string `json:"always,omitempty"`
	// Revisers have changed the seal.
	Revisers []string `json:"revisers,omitempty"`
}

// noteShown precedes a change that may end some objections which only the service finds.
func (b *runRecord) noteShown(c Command) {
	if c.Shown.Seal == b.approval() {
		b.noteObjections(c, c.Shown.Before)
	}
}

// noteObjections follows each change of a run.
func (b *runRecord) noteObjections(c Command, found Found) {
	if c.Format < formatWholeSeals || !b.Actual || b.approval() == "" {
		return
	}
	shown := b.asPlanned(c.Format, c.At, found)
	if len(shown) == 0 {
		return
	}
	var always []string
	for _, o := range slices.DeleteFunc(shown, b.SinceStep.isNew) {
		always = append(always, o.subject)
	}
	b.SinceStep.Objected, b.SinceStep.Always = true, always
}

func (g gateLog) isNew(o objection) bool { return g.Objected && !slices.Contains(g.Always, o.subject) }

// mayHaveMissed reports whether an operator's reason may be older than one of some objections.
func (g gateLog) mayHaveMissed(actor string, all objections) bool {
	byAnother := slices.ContainsFunc(g.Revisers, func(reviser string) bool { return reviser != actor })
	// Nobody has noted the order of those that only the service finds.
	followed := slices.ContainsFunc(all, g.isNew) || !g.Objected && len(all) > 1
	return len(all) > 0 && byAnother || len(g.Revisers) > 0 && followed
}
