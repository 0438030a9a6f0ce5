package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
)

// Signals is how real key-tag signals stood against a run's forecast on one day.
type Signals struct {
	Day     time.Time `json:"day"`
	Sources int64     `json:"sources"`
	// Keys were compared. Fewer sources held those in Lagging than was forecast, by more than chance explains.
	Keys    []string `json:"keys"`
	Lagging []string `json:"lagging,omitempty"`
}

// Equal reports whether two findings say the same.
func (s Signals) Equal(other Signals) bool {
	return s.Day.Equal(other.Day) && s.Sources == other.Sources &&
		slices.Equal(s.Keys, other.Keys) && slices.Equal(s.Lagging, other.Lagging)
}

// Lags reports whether any key lags. It is false of nil.
func (s *Signals) Lags() bool { return s != nil && len(s.Lagging) > 0 }

// Then returns what stands once next is known too. The receiver may be nil.
//
// Few sources show no gap whatever they hold, and withholding evidence must not help.
// So a lag gives way to good news only if that covers the same keys with at least half as many sources.
func (s *Signals) Then(next Signals) *Signals {
	switch {
	case s == nil:
		return &next
	case !s.Lags():
		if next.Day.Before(s.Day) && (!next.Lags() || 2*s.Sources >= next.Sources) {
			return s
		}
		return &next
	}
	unseen := func(key string) bool { return !slices.Contains(next.Keys, key) }
	if next.Day.Before(s.Day) || 2*next.Sources < s.Sources || slices.ContainsFunc(s.Lagging, unseen) {
		return s
	}
	return &next
}

func (s Signals) String() string {
	signals := fmt.Sprintf("the signals of %s on %s", display.Plural(s.Sources, "source"), display.Time(s.Day))
	if s.Lags() {
		return signals + " lag the forecast for " + strings.Join(s.Lagging, " and ")
	}
	return signals + " do not lag the forecast"
}
