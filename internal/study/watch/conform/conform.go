// Package conform holds a real key set against the one that a plan has at some time.
package conform

import (
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A Reference is a plan as it is meant to go. Its faults are there to be rehearsed, and excuse nothing.
type Reference struct {
	names    importer.KeyNames
	timeline *keyset.Timeline
}

// NewReference takes a plan with so many of its steps.
func NewReference(names importer.KeyNames, steps int) (*Reference, error) {
	if err := names.Check(); err != nil {
		return nil, err
	}
	sound := *names.Plan
	sound.Zone.Faults, sound.Steps = nil, sound.Steps[:steps]
	timeline, err := keyset.Build(&sound)
	return &Reference{names, timeline}, err
}

// WithStepAt returns the plan up to the step with some index, which is moved to another second.
func (r *Reference) WithStepAt(step int, second int64) (*Reference, error) {
	names, moved := r.names, *r.names.Plan
	moved.Steps = slices.Clone(moved.Steps)
	moved.Steps[step].At, moved.End = second, max(moved.End, second+1)
	names.Plan = &moved
	return NewReference(names, step+1)
}

// A Moment is when a key set is in use.
type Moment struct {
	// Now is the time at which its signatures must hold.
	Now time.Time
	// Signed has the seconds of the plan, both ends included, at any of which it may have left the signer.
	Signed keyset.Span
}

// A Result describes a key set, and says how it departs from the plan.
type Result struct {
	At time.Time `json:"at"`
	// Step began the phase against which it was held.
	Step string `json:"step"`
	// These name key-signing keys as the plan does, or else by their tags.
	Published []string `json:"published"`
	Revoked   []string `json:"revoked"`
	Signers   []string `json:"signers"`
	// Bytes is the size of the whole response.
	Bytes int `json:"bytes"`
	// Expires is when the first signer's signatures run out.
	Expires    time.Time          `json:"expires,omitzero"`
	Departures []report.Departure `json:"departures"`
	// Doubts says what could not be made sure of.
	Doubts []string `json:"doubts,omitempty"`
	// Tags has the tag of each named key, without the revoke bit.
	Tags map[string]uint16 `json:"tags"`
	// Changing is set if the moment allows sets with different keys or signers.
	Changing bool `json:"-"`
}

// Departf adds a departure.
func (r *Result) Departf(kind, format string, args ...any) {
	r.Departures = append(r.Departures, report.Departure{Kind: kind, Message: fmt.Sprintf(format, args...)})
}

// HasPlannedKeys reports whether its keys and signers are right, whatever else is not.
func (r *Result) HasPlannedKeys() bool {
	return !slices.ContainsFunc(r.Departures, func(d report.Departure) bool {
		return d.Kind == "keys" || d.Kind == "signers"
	})
}

// Compare holds a set against whichever it comes nearest of those that the moment allows. The size is that of
// the response in which it came, or 0.
func (r *Reference) Compare(set importer.SignedSet, bytes int, at Moment) *Result {
	seen := r.examine(set, at.Now)
	if bytes > 0 {
		seen.bytes = bytes
	}
	var best *Result
	allowed := r.allowed(at)
	for _, planned := range allowed {
		if result := r.compare(seen, planned, at); best == nil || len(result.Departures) <= len(best.Departures) {
			best = result
		}
	}
	best.Changing = !allowed[0].SameKeys(&allowed[len(allowed)-1])
	return best
}

func (r *Reference) allowed(at Moment) []keyset.KeySet {
	return r.timeline.Sets[r.timeline.SetAt(at.Signed.From) : r.timeline.SetAt(at.Signed.To)+1]
}

// Largest returns the size of the largest response that a moment allows.
func (r *Reference) Largest(at Moment) int {
	return slices.MaxFunc(r.allowed(at), func(a, b keyset.KeySet) int { return a.Bytes - b.Bytes }).Bytes
}

// PhaseOf returns the step whose keys and signers a set has, or "". Of several, it is the nearest to a phase.
func (r *Reference) PhaseOf(set importer.SignedSet, near int) (step string) {
	seen, nearest := r.examine(set, r.timeline.Start), len(r.timeline.Phases)
	for i, phase := range r.timeline.Phases {
		result := &Result{}
		r.compareKeys(result, seen, r.timeline.Sets[r.timeline.SetAt(phase.To-1)])
		if distance := max(i-near, near-i); result.HasPlannedKeys() && distance < nearest {
			step, nearest = phase.Step, distance
		}
	}
	return step
}

func (r *Reference) compare(seen *examined, planned keyset.KeySet, at Moment) *Result {
	result := &Result{
		At: at.Now, Step: r.timeline.Phases[r.timeline.PhaseAt(at.Signed.To)].Step,
		Bytes: seen.bytes, Departures: []report.Departure{}, Doubts: slices.Clone(seen.doubts),
	}
	r.compareKeys(result, seen, planned)
	r.compareZoneKeys(result, seen, planned)
	sameKeys := len(result.Departures) == 0
	result.Departures = append(result.Departures, seen.faults...)
	r.compareDates(result, seen, at)
	if i := slices.IndexFunc(seen.ttls, func(ttl int64) bool { return ttl != planned.TTL }); i >= 0 {
		result.Departf("ttl", "its TTL is %s, where the plan has %s",
			input.FormatDuration(seen.ttls[i]), input.FormatDuration(planned.TTL))
	}
	// Servers pack a set a little differently.
	if sameKeys && seen.bytes > planned.Bytes+keyset.CookieBytes {
		result.Departf("size", "its response has %s bytes, where the plan has %s",
			display.Count(seen.bytes), display.Count(planned.Bytes))
	}
	return result
}

// compareDates does not ask a real signer to keep the plan's very days, only to sign as often.
func (r *Reference) compareDates(result *Result, seen *examined, at Moment) {
	var begins time.Time
	for _, key := range seen.keys {
		if key.signs && (result.Expires.IsZero() || key.expires.Before(result.Expires)) {
			result.Expires = key.expires
		}
		if key.signs && key.begins.After(begins) {
			begins = key.begins
		}
	}
	zone := r.names.Plan.Zone
	least := zone.SignatureValidity - zone.ResignEvery - (at.Signed.To - at.Signed.From)
	slack := zone.InceptionOffset + zone.ResignEvery/20
	switch left := result.Expires.Unix() - at.Now.Unix(); {
	case result.Expires.IsZero():
	case left < 0:
		result.Departf("expiry", "its signatures expired on %s", display.Time(result.Expires))
	case begins.After(at.Now):
		result.Departf("expiry", "its signatures are valid only from %s", display.Time(begins))
	case left < least-slack:
		result.Departf("expiry", "its signatures expire in %s, where the plan leaves at least %s",
			display.Duration(left), display.Duration(least))
	}
}

// File holds the sets of a file against the plan. With a time, that is the one set in use then. Without, it is each
// slot of a signed key response, at its start and at its end, or any other set as of now.
func (r *Reference) File(sets []importer.SignedSet, at, now time.Time) (results []*Result) {
	compare := func(set importer.SignedSet, at time.Time) *Result {
		second := at.Unix() - r.timeline.Start.Unix()
		return r.Compare(set, 0, Moment{at, keyset.Span{From: second, To: second}})
	}
	if at.IsZero() && sets[0].From.IsZero() {
		at = now
	}
	if !at.IsZero() {
		for len(sets) > 1 && !sets[1].From.After(at) {
			sets = sets[1:]
		}
		return []*Result{compare(sets[0], at)}
	}
	for i, set := range sets {
		served := set.From
		if set.Backdated {
			served = served.Add(time.Duration(r.names.Plan.Zone.InceptionOffset) * time.Second)
		}
		result := compare(set, served)
		if len(result.Departures) == 0 && i+1 < len(sets) {
			if last := compare(set, sets[i+1].From.Add(-time.Second)); len(last.Departures) > 0 {
				result = last
			}
		}
		results = append(results, result)
	}
	return results
}
