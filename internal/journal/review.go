package journal

import (
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
)

// A Review is what a run's kept logs and jumps show against the inputs that it has now. The gate takes it as if they
// had all been saved again. It may add any objection, but lifts a lag only for a newer observation, and no jump.
type Review struct {
	// Days holds the findings of the newest logs, if those or the saved ones have a lag.
	Days []report.Signals `json:"reviewed,omitempty"`
	// Disproved lists the days whose saved findings give way to those.
	Disproved []time.Time `json:"disproved,omitempty"`
	// Unlogged is the first day whose finding was posted without the log that the gate now needs.
	Unlogged time.Time `json:"unlogged,omitzero"`
	// Lacking was set up to format 6, if the run had Lacks.
	Lacking *Lacking `json:"lacking,omitempty"`
	// Jumps holds the departures of each list of jumps that was saved with other ones.
	Jumps map[string][]report.Departure `json:"jumps,omitempty"`
	// Unweighed lists the entries whose look at the traffic keeps no jumps, and was held against another margin.
	Unweighed []int `json:"unweighed,omitempty"`
}

// Lacking sums up those of a run's Lacks that still count, with those in its kept logs.
type Lacking struct {
	Users int64 `json:"users"`
	Spare int64 `json:"users_to_spare"`
}

func (r Review) unlogged() objection {
	if r.Unlogged.IsZero() {
		return objection{}
	}
	return objection{subject: "unlogged", text: "the finding of " + display.Time(r.Unlogged) +
		" cannot be checked again unless `rollcall observe --save` has its log, by the hash that it names"}
}

// Shown is what the service found of a run at the gate, when it prepared a change of the run.
type Shown struct {
	// The run had this Seal, and so many Entries.
	Seal    string `json:"seal"`
	Entries int    `json:"entries,omitempty"`
	Before  Found  `json:"before,omitzero"`
	// After is the Review once the command's finding is saved.
	After Review `json:"after,omitzero"`
	// Unknown is set in place of all that, if the reports were not complete or the review failed.
	Unknown bool `json:"unknown,omitempty"`
}

// missed reports whether a finding's Shown is out of date, so that nobody knows whether the objections change.
func (b *runRecord) missed(shown Shown, alike func(Entry) bool) bool {
	since := b.Entries[min(max(shown.Entries, 0), len(b.Entries)):]
	outdated := shown.Seal != "" && (shown.Seal != b.approval() || slices.ContainsFunc(since, alike))
	return b.approval() != "" && (shown.Unknown || outdated)
}

// reviewedFindings returns the saved ones and those of a review, each as saved with the last log of its day.
func (b *runRecord) reviewedFindings(review Review) []Entry {
	findings := slices.DeleteFunc(b.findings(), func(e Entry) bool {
		return e.Signals.AllLogs && slices.ContainsFunc(review.Disproved, e.Signals.Day.Equal)
	})
	for _, day := range review.Days {
		reviewed := Entry{Signals: &day}
		ofDay := func(log SavedLog) bool { return log.Covers == 0 && log.Day.Equal(day.Day) }
		for _, entry := range b.Entries {
			repeats := entry.Signals != nil && entry.Signals.AllLogs && entry.Signals.Day.Equal(day.Day)
			if repeats || slices.ContainsFunc(entry.Logs, ofDay) {
				reviewed.SavedAt = entry.came()
			}
		}
		findings = append(findings, reviewed)
	}
	return findings
}

func (b *runRecord) reviewedSignals(review Review) *report.Signals {
	if len(review.Days) == 0 {
		return b.Signals
	}
	return standingOf(b.reviewedFindings(review))
}

func (b *runRecord) reviewedWatch(review Review) report.Watch {
	if len(review.Jumps)+len(review.Unweighed) == 0 {
		return b.Watch
	}
	return standingLooks(b.reviewedLooks(review))
}

func (b *runRecord) reviewedLooks(review Review) []savedLook {
	looks := b.looks()
	for i, look := range looks {
		if departures, differ := review.Jumps[look.Jumped]; differ {
			looks[i].Departures = departures
		}
		if look.Site == "" && slices.Contains(review.Unweighed, look.entry.Seq) {
			looks[i].Departures = []report.Departure{{
				Kind: "jump", Message: "the finding was posted without its jumps, so they cannot be weighed again",
			}}
		}
	}
	return looks
}

// PlansSinceReason names those to whose terms a real rollover is held. It begins with the present one.
func (h History) PlansSinceReason(run Run) []string {
	hashes := []string{run.Plan}
	for _, entry := range slices.Backward(h.Entries) {
		if entry.Seq >= run.TermsSince && !slices.Contains(hashes, entry.Plan) {
			hashes = append(hashes, entry.Plan)
		}
	}
	return hashes
}
