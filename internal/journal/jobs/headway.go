package jobs

import (
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

// Headway is how far the computation of a run's missing reports has come.
type Headway struct {
	// Fraction is from 0 to 1.
	Fraction float64
	// Outlook is nil until a no-go is certain. Key is that of its phase.
	Outlook *report.Outlook
	Key     string
}

// OutlookFor returns the Outlook if it is about a report that the run is waiting for, with the inputs that it now has.
func (h Headway) OutlookFor(run journal.Run) *report.Outlook {
	for i, phase := range run.Phases {
		if phase.Key == h.Key && phase.Latest() == nil && (i <= max(run.Target, run.Saved) || run.Awaits(i)) {
			return h.Outlook
		}
	}
	return nil
}
