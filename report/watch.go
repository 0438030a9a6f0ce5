package report

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
)

// A Departure is one way in which the real root is not what its plan says.
type Departure struct {
	// Kind is unreachable, keys, signers, signature, expiry, ttl, size, truncation or jump.
	Kind    string `json:"kind"`
	Message string `json:"message"`
	// Shows names the record's next step, if the root would not depart once that is saved.
	Shows string `json:"shows,omitempty"`
}

// passing matches what changes from look to look while a departure stays the same: a network's error, or the time left.
var passing = regexp.MustCompile(`(` + strings.Join(beforePassing, "|") + `)\b.*`)

var beforePassing = []string{"gives no key set", "expire in"}

func (d Departure) gist() Departure {
	d.Message = passing.ReplaceAllString(d.Message, "$1")
	return d
}

// isLike reports whether two have one gist. That is dear to find, and they can only if they agree up to what passes.
func (d Departure) isLike(other Departure) bool {
	if d == other {
		return true
	}
	shared := 0
	for shared < min(len(d.Message), len(other.Message)) && d.Message[shared] == other.Message[shared] {
		shared++
	}
	isShared := func(words string) bool { return strings.Contains(d.Message[:shared], words) }
	return slices.ContainsFunc(beforePassing, isShared) && d.gist() == other.gist()
}

// A Look is what watch found at one site, or in the root's traffic.
type Look struct {
	// Site is empty for the traffic.
	Site string `json:"site,omitempty"`
	// At is when the site was asked, or when the captures end.
	At         time.Time   `json:"at"`
	Departures []Departure `json:"departures,omitempty"`
	// Unsure is set if the site's keys could not be told apart, or their signatures not verified.
	Unsure bool `json:"unsure,omitempty"`
	// Sources counts those that asked for the keys.
	Sources int64 `json:"sources,omitempty"`
	// Jumped names the blob in which a run keeps the jumps, so that the gate can weigh them again.
	Jumped string `json:"jumped,omitempty"`
	// Follows counts the entries of the run whose jumps are in that blob too, but for those that are seen to be over.
	Follows int `json:"follows,omitempty"`
	// List is that blob, in a look that is yet to be saved.
	List []byte `json:"list,omitempty"`
}

// Subject names what was looked at.
func (l Look) Subject() string {
	if l.Site == "" {
		return "the traffic"
	}
	return "site " + l.Site
}

// Equal reports whether two looks say the same, whichever entries they follow.
func (l Look) Equal(other Look) bool {
	return l.Site == other.Site && l.At.Equal(other.At) && slices.Equal(l.Departures, other.Departures) &&
		l.Unsure == other.Unsure && l.Sources == other.Sources && l.Jumped == other.Jumped &&
		(l.Follows > 0) == (other.Follows > 0)
}

// DepartsLike reports whether two looks found the same departures.
func (l Look) DepartsLike(other Look) bool {
	return slices.EqualFunc(l.Departures, other.Departures, Departure.isLike)
}

// OnlyShows reports whether a look departs, but only by showing a step that is not saved.
func (l Look) OnlyShows(step string) bool {
	other := func(d Departure) bool { return d.Shows != step }
	return step != "" && len(l.Departures) > 0 && !slices.ContainsFunc(l.Departures, other)
}

// IsAsThorough reports whether a look is sure, and has at least half as many sources as another.
func (l Look) IsAsThorough(other Look) bool { return !l.Unsure && 2*l.Sources >= other.Sources }

// Replaces reports whether a look stands in place of an earlier one at the same subject. Bad news always does.
// Good news must be as recent, and to lift a departure it must also be sure, and have half as many sources.
func (l Look) Replaces(earlier Look) bool {
	return len(l.Departures) > 0 ||
		!l.At.Before(earlier.At) && (len(earlier.Departures) == 0 || l.IsAsThorough(earlier))
}

// Watch holds one look for each subject. In a run's, older ones follow it if they too still stand.
type Watch []Look

// Of returns the position of the look at a site, or -1.
func (w Watch) Of(site string) int {
	return slices.IndexFunc(w, func(l Look) bool { return l.Site == site })
}

// Departs reports whether any look found a departure.
func (w Watch) Departs() bool {
	return slices.ContainsFunc(w, func(l Look) bool { return len(l.Departures) > 0 })
}

// String words the departures, as a clause.
func (w Watch) String() string {
	var subjects, departures []string
	for _, look := range w {
		subjects = append(subjects, look.Subject())
		var messages []string
		for _, d := range look.Departures {
			messages = append(messages, d.Message)
		}
		if messages != nil {
			departures = append(departures, fmt.Sprintf("%s departed from the record on %s (%s)",
				look.Subject(), display.Time(look.At), strings.Join(messages, "; ")))
		}
	}
	if departures == nil {
		return "watch found no departure in " + strings.Join(subjects, ", ")
	}
	return "watch found that " + strings.Join(departures, ", and that ")
}
