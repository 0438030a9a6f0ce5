package journal

import (
	"cmp"

	"halvard.example/rollcall/internal/base/fault"
)

// formatOrigins keeps in a run what it was made from, and what it stands for in each of its sweeps.
const formatOrigins = 7

// formatPastOfTwins gives a real rollover's past to a branch of its twin. That shares no saved step, so its Origin
// counts the steps that it keeps.
const formatPastOfTwins = 8

// An Origin is the run of which another is a trial, as that stood at the time.
// So it holds whatever becomes of that run.
type Origin struct {
	Run string `json:"run,omitempty"`
	// Past counts the first steps of the trial's plan that a real rollover had performed.
	Past    int     `json:"past,omitempty"`
	Trouble Trouble `json:"trouble,omitzero"`
	Stamp   Stamp   `json:"stamp,omitzero"`
}

// A Variant is what a run stands for in one sweep. Another sweep may reach the same run by other settings.
type Variant struct {
	// Settings words what the sweep changed, as in "switch=2027-06-20", and Along is set if later dates moved too.
	Settings string `json:"settings"`
	Along    bool   `json:"along,omitempty"`
	// Screen is set if the run has those settings against a root that drops nothing.
	Screen bool `json:"screen,omitempty"`
	// Of names the run that was swept, unless the sweep began with files.
	Of    string `json:"of,omitempty"`
	Stamp Stamp  `json:"stamp,omitzero"`
	// Variants and Seeds count those that were asked for together with this run.
	Variants int `json:"variants"`
	Seeds    int `json:"seeds"`
	// Drawn counts how often it was drawn from the Ranges, one NAME=VALUES to a line, if its sweep draws.
	// Places says how far along each it lies, in thousandths.
	Drawn  int    `json:"drawn,omitempty"`
	Ranges string `json:"ranges,omitempty"`
	Places string `json:"places,omitempty"`
}

// Past counts the steps that have really been performed: by the run, or by the real rollover of which it is a trial.
func (r Run) Past() int {
	if r.Actual {
		return r.Saved
	}
	return r.Origin.Past
}

// AsOrigin returns the Origin of a trial that keeps the run's past.
func (r Run) AsOrigin() Origin { return Origin{r.Name, r.Past(), r.Trouble(), r.Stamp()} }

func (r Register) checkOrigin() error {
	if past := r.Origin.Past; past < 0 || past >= len(r.Phases) || r.Actual && r.Origin != (Origin{}) {
		return fault.BadInputf("the origin does not fit the run").
			WithFix("give one only to a rehearsal, with no more past steps than its plan has")
	}
	state := r.Origin.Trouble.Step + string(r.Origin.Trouble.Decision) + r.Origin.Stamp.State + r.Variant.Stamp.State
	return cmp.Or(checkLength("origin", r.Origin.Run+r.Variant.Of, 2*MaxNameBytes),
		checkLength("origin", state, MaxNoteBytes),
		checkLength("list of settings", r.Variant.Settings, MaxNoteBytes),
		checkLength("list of ranges", r.Variant.Ranges+r.Variant.Places, MaxNoteBytes))
}

// label notes what the run stands for in the sweep that asks for it, and reports whether that is news.
func (b *runRecord) label(request Register) bool {
	if !b.Background || request.Sweep == "" || request.Variant == (Variant{}) ||
		b.Variants[request.Sweep] == request.Variant {
		return false
	}
	b.Variants = with(b.Variants, request.Sweep, request.Variant)
	return true
}
