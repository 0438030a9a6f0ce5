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
	// Keys were compared. Fewer sources held those in Lagging than was forecast, by more than chance explains,
	// or registered resolvers lacked them that have more users than a go has to spare.
	Keys    []string `json:"keys"`
	Lagging []string `json:"lagging,omitempty"`
	// Users is set in that second case, to the most that lacked any one key.
	Users int64 `json:"users,omitempty"`
	// Awaited names the largest of those resolvers. The signals of others are no news of them, so the lag stands until
	// later findings have each among the Heard: large resolvers that signalled as forecast, or have been observed.
	Awaited []string `json:"awaited,omitempty"`
	Heard   []string `json:"heard,omitempty"`
	// Inconclusive has the keys that do not lag, but of which the day is no good news either.
	Inconclusive []string `json:"inconclusive,omitempty"`
	// AllLogs is set if the finding covers every log that the run had kept of the day.
	AllLogs bool `json:"all_logs,omitempty"`
	// Log is set otherwise, to the hashes under which a run would keep the day's signals.
	Log []string `json:"log,omitempty"`
	// Lacks has the largest that made no lag, in a finding whose log is not kept. Spare is how many users may lack.
	Lacks []Lack `json:"lacks,omitempty"`
	Spare int64  `json:"users_to_spare,omitempty"`
	// Parts is set if it sums up several findings. The other fields then hold what stands of those:
	// if several lag, their last day, most sources and all keys.
	Parts []Signals `json:"findings,omitempty"`
}

// MaxLacks bounds the Lacks of a finding.
const MaxLacks = 256

// A Lack is a registered resolver whose last signal lacked a key, against its forecast.
type Lack struct {
	ID    string    `json:"id"`
	Users int64     `json:"users"`
	Day   time.Time `json:"day"`
}

func (l Lack) equal(other Lack) bool {
	return l.ID == other.ID && l.Users == other.Users && l.Day.Equal(other.Day)
}

// Equal reports whether two findings say the same.
func (s Signals) Equal(other Signals) bool {
	return s.Day.Equal(other.Day) && s.Sources == other.Sources && slices.Equal(s.Keys, other.Keys) &&
		slices.Equal(s.Lagging, other.Lagging) && slices.Equal(s.Inconclusive, other.Inconclusive) &&
		slices.Equal(s.Awaited, other.Awaited) && slices.Equal(s.Heard, other.Heard) &&
		slices.EqualFunc(s.Lacks, other.Lacks, Lack.equal) && s.Spare == other.Spare &&
		slices.Equal(s.Log, other.Log) &&
		s.Users == other.Users && s.AllLogs == other.AllLogs && slices.EqualFunc(s.Parts, other.Parts, Signals.Equal)
}

// Lags reports whether any key lags. It is false of nil.
func (s *Signals) Lags() bool { return s != nil && len(s.Lagging) > 0 }

// Each returns the Parts, or the finding itself if it has none.
func (s Signals) Each() []Signals {
	if len(s.Parts) > 0 {
		return s.Parts
	}
	return []Signals{s}
}

// Standing returns what stands after some findings, which are given in the order in which they became known.
// That is every lag that no news has lifted or, without any, the finding of the last day. It is nil without findings.
//
// Few sources show no gap whatever they hold, and withholding evidence must not help. So a key's lag gives way
// only to a finding that is good news of that key, which is as recent, and has at least half as many sources.
// Any long log has lucky days, so the last such finding decides.
func Standing(findings []Signals) *Signals {
	var days, lags []Signals
	for _, found := range findings {
		days = append(days, found.Each()...)
	}
	if len(days) == 0 {
		return nil
	}
	slices.SortStableFunc(days, func(a, b Signals) int { return a.Day.Compare(b.Day) })
	for i, day := range days {
		if left := day.leftAfter(days[i+1:]); left.Lags() {
			lags = append(lags, left)
		}
	}
	switch len(lags) {
	case 0:
		return &days[len(days)-1]
	case 1:
		return &lags[0]
	}
	all := &Signals{Day: lags[len(lags)-1].Day, Parts: lags}
	for _, lag := range lags {
		all.Sources, all.Users = max(all.Sources, lag.Sources), max(all.Users, lag.Users)
		all.Keys, all.Lagging = union(all.Keys, lag.Keys), union(all.Lagging, lag.Lagging)
		all.Awaited = union(all.Awaited, lag.Awaited)
	}
	return all
}

// Summarize is Standing for the days of one log, in order. Its Parts also keep each lag that was lifted and the day
// that lifted it, because that day may be in the future, or after a step that is recorded later.
// Without a lag left they have the last day, and the last with half the most sources, as a log may end in mid-day.
func Summarize(days []Signals) *Signals {
	var kept, lags []Signals
	full := lastFullDay(days)
	for i, day := range days {
		matters := day.Lags()
		for j, lag := range lags {
			lags[j] = lag.leftAfter(days[i : i+1])
			matters = matters || len(lags[j].Lagging) < len(lag.Lagging) || len(lags[j].Awaited) < len(lag.Awaited)
		}
		lags = slices.DeleteFunc(append(lags, day), func(s Signals) bool { return !s.Lags() })
		if matters || (i == len(days)-1 || i == full) && len(lags) == 0 {
			kept = append(kept, day)
		}
	}
	summary := Standing(kept)
	if len(kept) > 1 {
		summary.Parts = kept
	}
	return summary
}

func lastFullDay(days []Signals) (last int) {
	var most int64
	for i, day := range days {
		most = max(most, day.Sources)
		if 2*day.Sources >= most {
			last = i
		}
	}
	return last
}

// leftAfter returns the finding without the keys whose lag later ones lift, or repeat with as many sources.
func (s Signals) leftAfter(later []Signals) Signals {
	s.Awaited, later = stillAwaited(s.Awaited, later)
	settled := func(key string) (lifted bool) {
		if !slices.Contains(s.Lagging, key) {
			return false
		}
		for _, news := range later {
			switch lags := slices.Contains(news.Lagging, key); {
			case lags && news.Sources >= s.Sources:
				return true
			case news.Day.Equal(s.Day) && news.AllLogs != s.AllLogs: // Its sources may be other ones.
			case !lags && slices.Contains(news.Keys, key) && news.Sources >= s.Sources-s.Sources/2:
				lifted = !slices.Contains(news.Inconclusive, key)
			}
		}
		return lifted
	}
	left := s
	left.Keys = slices.DeleteFunc(slices.Clone(s.Keys), settled)
	left.Lagging = slices.DeleteFunc(slices.Clone(s.Lagging), settled)
	return left
}

// stillAwaited returns those of whom some findings have no news or, if there are none, the findings since the last.
func stillAwaited(awaited []string, later []Signals) ([]string, []Signals) {
	for i, news := range later {
		awaited = slices.DeleteFunc(slices.Clone(awaited), func(id string) bool {
			return slices.Contains(news.Heard, id) || slices.Contains(news.Awaited, id)
		})
		if len(awaited) == 0 {
			return nil, later[i:]
		}
	}
	return awaited, nil
}

// Warnings words what speaks against a forecast in the saved findings that stand.
func Warnings(watch Watch, signals *Signals) (warnings []string) {
	if watch.Departs() {
		warnings = append(warnings, fmt.Sprintf("The forecast may not hold: %s.", watch))
	}
	if signals.Lags() {
		warnings = append(warnings, fmt.Sprintf("The forecast may be too hopeful: %s.", signals))
	}
	return warnings
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func (s Signals) String() string {
	s = *Standing(s.Each())
	signals := fmt.Sprintf("the signals of %s on %s", display.Plural(s.Sources, "source"), display.Time(s.Day))
	if len(s.Parts) > 0 {
		signals = fmt.Sprintf("the signals of up to %s, in %s up to %s,",
			display.Plural(s.Sources, "source"), display.Plural(len(s.Parts), "finding"), display.Time(s.Day))
	}
	if s.Lags() {
		signals += " lag the forecast for " + strings.Join(s.Lagging, " and ")
		if s.Users > 0 {
			signals += " (registered resolvers with " + display.Plural(s.Users, "user") + " contradict it"
			if len(s.Awaited) > 0 {
				signals += ", such as " + s.Awaited[0]
			}
			signals += ")"
		}
		return signals
	}
	if len(s.Inconclusive) > 0 {
		return signals + " do not lag the forecast, but are inconclusive for " + strings.Join(s.Inconclusive, " and ")
	}
	return signals + " do not lag the forecast"
}
