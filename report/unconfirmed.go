package report

import (
	"fmt"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/verdict"
)

// Unconfirmed is a place and a time at which the root may have dropped other queries than the verdicts allow for.
type Unconfirmed struct {
	Kind UnconfirmedKind `json:"kind"`
	Site string          `json:"site"`
	// Transport is "udp" or "tcp".
	Transport string `json:"transport"`
	// At and Seconds give the window of time.
	At      time.Time `json:"at"`
	Seconds int64     `json:"seconds"`
	// Capacity is the most queries that fit into the window, and Needed the capacity at which none would be dropped.
	Capacity int64 `json:"capacity,omitempty"`
	Needed   int64 `json:"needed,omitempty"`
	// Others counts the other transports of this or any site that have been short too.
	Others int `json:"others,omitempty"`
	// Served is the queries that were counted in an OverCapacity window.
	Served int64 `json:"served,omitempty"`
	// Candidate is the place of an OtherCandidate in its list, counted from one.
	Candidate int `json:"candidate,omitempty"`
}

// UnconfirmedKind says why a load is not confirmed.
type UnconfirmedKind string

// Each is for a phase in or before which a site has less than it needs.
const (
	// NotPlayed is one whose queries were not played: they are too many, or could not change the decision.
	NotPlayed UnconfirmedKind = "not-played"
	// EstimatedBreach is one that was not played, and that breaks its limits only if its estimate of overload holds.
	EstimatedBreach UnconfirmedKind = "estimated-breach"
	// PlayedWorse is one that is a go by its records, and none when every query is played.
	PlayedWorse UnconfirmedKind = "played-worse"
	// PlayedBetter is one that is a no-go by its records, and none when every query is played.
	PlayedBetter UnconfirmedKind = "played-better"
	// PlayedOtherwise is one that is a no-go either way, but with other figures when every query is played.
	PlayedOtherwise UnconfirmedKind = "played-otherwise"
)

// Only the stored reports of models 2 and 3 have these.
const (
	// OverCapacity is a window in which the resolvers got more answers than the site can give.
	OverCapacity UnconfirmedKind = "over-capacity"
	// LastingOverload is a window in which a go would not have borne HarmFactor times the harm of overload.
	LastingOverload UnconfirmedKind = "lasting-overload"
	// OtherCandidate is a window that another candidate of the opaque resolvers could overload.
	OtherCandidate UnconfirmedKind = "other-candidate"
	// ThinMargin is a phase in which a site drops queries, and whose go would not have borne worse luck.
	ThinMargin UnconfirmedKind = "thin-margin"
)

// HarmFactor is how many times its harm a go had to bear in LastingOverload.
const HarmFactor = 4

// String says where and when the load was not confirmed, and why. It is a sentence without its capital and full stop.
func (u Unconfirmed) String() string {
	place := fmt.Sprintf("site %s over %s", u.Site, strings.ToUpper(u.Transport))
	window := fmt.Sprintf("%s from %s", display.Duration(u.Seconds), u.At.Format(time.DateTime))
	if u.Needed > 0 {
		return u.shortage(place)
	}
	switch u.Kind {
	case LastingOverload:
		return fmt.Sprintf("%s is overloaded for %s, which can do %d times the harm shown", place, window, HarmFactor)
	case ThinMargin:
		return fmt.Sprintf("%s drops queries in the %s, and the bad luck of a few resolvers could use up the margin",
			place, window)
	case PlayedWorse:
		return fmt.Sprintf("%s breaks the limits when every query is played for %s", place, window)
	case OtherCandidate:
		return fmt.Sprintf("candidate %d of the opaque resolvers would overload %s for %s", u.Candidate, place, window)
	default:
		return fmt.Sprintf("%s answered %s queries in %s, where its capacity allows %s",
			place, display.Count(u.Served), window, display.Count(u.Capacity))
	}
}

func (u Unconfirmed) shortage(place string) string {
	text := fmt.Sprintf("%s takes %s queries a second but needs %s at %s",
		place, display.Count(u.Capacity), display.Count(u.Needed), u.At.Format(time.DateTime))
	if u.Others > 0 {
		text += fmt.Sprintf(" (the worst of %d shortages)", u.Others+1)
	}
	switch u.Kind {
	case PlayedWorse:
		return text + ", and playing every query breaks the limits"
	case PlayedBetter:
		return text + ", and only the estimate of its overload breaks the limits: playing every query does not"
	case EstimatedBreach:
		return text + ", and only the estimate of its overload breaks the limits: the queries are too many to play"
	case PlayedOtherwise:
		return text + ", and playing every query gives other figures"
	default:
		return text + ", and the overload from then on is only estimated"
	}
}

// Played is what playing every query showed of a phase, in the first lottery. That has the load that the records rest
// on, but they never come from it.
type Played struct {
	// Events is what the first of the Lotteries had cost by the phase's end.
	Lotteries int   `json:"lotteries"`
	Events    int64 `json:"events"`
	// Unfinished is set if a further lottery ended at its budget, so that a go could not be confirmed.
	Unfinished bool `json:"unfinished,omitempty"`
	// WorstUsers is as in a Limit, and OverloadSeconds as in a phase's Durations.
	WorstUsers      int64 `json:"worst_users"`
	OverloadSeconds int64 `json:"overload_seconds"`
}

// BreachInDoubt reports whether the phase breaks its limits by its records, and is undecided all the same.
func (p Phase) BreachInDoubt() bool {
	return p.Unconfirmed != nil && (p.Unconfirmed.Kind == PlayedBetter || p.Unconfirmed.Kind == EstimatedBreach)
}

// Caveat says why the phase's figures and records are not confirmed, in the form of Unconfirmed.String.
// It is empty if they are. A decision may be confirmed although they are not.
func (p Phase) Caveat() string {
	var parts []string
	if p.Unconfirmed != nil {
		parts = append(parts, p.Unconfirmed.String())
	}
	if p.PlayedDiffers() {
		played, seconds := p.Played, p.Durations[verdict.Overload.String()].Seconds
		parts = append(parts, fmt.Sprintf(
			"played, %s has %s seconds of overload and %s failing in its worst minute, "+
				"where its records have %s and %s",
			p.Step, display.Count(played.OverloadSeconds), display.Plural(played.WorstUsers, "user"),
			display.Count(seconds), display.Count(p.Limit.WorstUsers)))
	}
	return strings.Join(parts, "; ")
}

// PlayedDiffers reports whether playing every query gave other figures than the records have.
func (p Phase) PlayedDiffers() bool {
	return p.Played != nil && p.Played.WorstUsers+p.Played.OverloadSeconds > 0 && p.Limit != nil && (differ(p.Limit.WorstUsers, p.Played.WorstUsers) ||
		differ(p.Durations[verdict.Overload.String()].Seconds, p.Played.OverloadSeconds))
}

// differ reports whether one figure is over a quarter more than the other.
func differ(a, b int64) bool { return max(a, b)-min(a, b) > min(a, b)/4 }
