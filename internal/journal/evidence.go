package journal

import (
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
)

// Evidence that is entered before its own date is a promise, and stays one until its resolver is given an earlier
// date. The ledger reads no population. So it lists those that a run has had, the service looks through them for such
// a resolver, and a step brings what it found.

// clockSlack is how far ahead of the journal's clock a date may be and still count as past, as a local date can.
const clockSlack = 24 * time.Hour

// IsAhead reports whether a date has surely not come yet at some time of the journal's clock.
func IsAhead(date, now time.Time) bool { return date.After(now.Add(clockSlack)) }

// timeliness is what is known of when a run's evidence came.
type timeliness struct {
	// Timely lists the entries that gave a real rollover inputs without evidence from the future.
	Timely []int `json:"timely,omitempty"`
	// Additive lists those that are known to have taken no evidence back.
	Additive []int `json:"additive,omitempty"`
}

// An Arrival is a population as it entered a run.
type Arrival struct {
	Inputs
	// Horizon is the latest date that evidence could have had then. It is zero if all of it is known to be timely.
	Horizon time.Time
	// TakesBack is set if the population may lack evidence that the one before it had.
	TakesBack bool
}

// Arrivals lists, in order, a run's populations that may have brought evidence before its date, or taken that back.
func (l *Ledger) Arrivals(name string) ([]Arrival, error) {
	return view(l, name, (*runRecord).arrivals)
}

func (b *runRecord) arrivals() (arrivals []Arrival) {
	for i, entry := range b.Entries {
		if i > 0 && entry.Population == b.Entries[i-1].Population {
			continue
		}
		arrival := Arrival{Inputs: entry.Inputs, TakesBack: !slices.Contains(b.Additive, entry.Seq)}
		if !slices.Contains(b.Timely, entry.Seq) {
			arrival.Horizon = entry.came().Add(clockSlack)
		}
		if !arrival.Horizon.IsZero() || arrival.TakesBack && len(arrivals) > 0 {
			arrivals = append(arrivals, arrival)
		}
	}
	return arrivals
}

// noteTimely follows the entry that gives a run its inputs. It spares Arrivals the populations that cannot matter.
func (b *runRecord) noteTimely(c Command) {
	entry := b.Entries[len(b.Entries)-1]
	if c.Format >= formatEarlyEvidenceByID && b.Actual && !IsAhead(b.LastObserved, entry.came()) {
		b.Timely = append(slices.Clip(b.Timely), entry.Seq)
	}
	if c.Format >= formatStakes && b.Actual && c.Amend != nil && !c.Amend.TakesBack {
		b.Additive = append(slices.Clip(b.Additive), entry.Seq)
	}
}

// lateEvidence words evidence from after a step.
func (b *runRecord) lateEvidence(c Command) objection {
	late := objection{subject: "late evidence", dated: true}
	if b.LastObserved.After(c.Step.PerformedAt) {
		late.text = "some evidence is dated " + display.Time(b.LastObserved) + ", which is after the step"
	}
	return late
}

// earlyEvidence says what a step would take for observed, though nobody can have seen it.
func (b *runRecord) earlyEvidence(c Command) (early objection) {
	const entered = " was entered before that date"
	switch found := c.Step.Foreseen; {
	case b.isDrill(c):
	case found != nil:
		early.text = "the evidence of " + found.ID + ", dated " + display.Time(found.Date) + "," + entered
	case c.Format < formatEarlyEvidenceByID && !b.Foreseen.IsZero():
		early = objection{text: "evidence dated " + display.Time(b.Foreseen) + entered, dated: true}
	}
	return early
}

// isDrill reports whether a step is recorded ahead of the calendar, where only the order of its own dates tells.
// A timely dry run is ahead of it too, and so is any step at a replica whose clock is slow. So it is a drill's only if
// the step before it still is, by the latest clock that the run has seen.
func (b *runRecord) isDrill(c Command) bool {
	now := c.At
	if c.Format >= formatOwnClocks {
		now = b.present(now)
	}
	before := b.savedStep(b.Phases[b.Saved].Step)
	alone := !c.dryRun && c.Format < formatOwnClocks
	return IsAhead(c.Step.PerformedAt, now) && (alone || IsAhead(before.PerformedAt, now))
}

// Evidence names one resolver's observation.
type Evidence struct {
	ID   string    `json:"id"`
	Date time.Time `json:"date"`
}
