package report

import (
	"fmt"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
)

// Unconfirmed is a place and a time at which the root may have dropped more queries than the verdicts allow for.
type Unconfirmed struct {
	Kind UnconfirmedKind `json:"kind"`
	Site string          `json:"site"`
	// Transport is "udp" or "tcp".
	Transport string `json:"transport"`
	// At and Seconds give the window of time.
	At      time.Time `json:"at"`
	Seconds int64     `json:"seconds"`
	// Served is the queries that were counted in the whole window, and Capacity the most that fit into it.
	// Only OverCapacity has them.
	Served   int64 `json:"served,omitempty"`
	Capacity int64 `json:"capacity,omitempty"`
	// Candidate is the place of an OtherCandidate in its list, counted from one.
	Candidate int `json:"candidate,omitempty"`
}

// UnconfirmedKind says why a load is not confirmed.
type UnconfirmedKind string

const (
	// OverCapacity is a window in which the resolvers got more answers than the site can give.
	// Some of them would have fetched at other times ever after, so it puts each later phase in doubt too.
	OverCapacity UnconfirmedKind = "over-capacity"
	// LastingOverload is a window in which the overload rule is known to be hopeful.
	// A go that it overlaps stands only if it would with HarmFactor times the harm of overload.
	LastingOverload UnconfirmedKind = "lasting-overload"
	// OtherCandidate is a window that another candidate of the opaque resolvers could overload.
	// No phase that it overlaps is a go.
	OtherCandidate UnconfirmedKind = "other-candidate"
	// ThinMargin is a phase in which a site drops queries, so that chance decides who fails.
	// Its go stands only if it would with worse luck.
	ThinMargin UnconfirmedKind = "thin-margin"
	// PlayedWorse is a phase of a small run that is no go when every query is played.
	PlayedWorse UnconfirmedKind = "played-worse"
)

// HarmFactor is how many times the rule's harm has been seen in lasting overload, when every query was played.
const HarmFactor = 4

// String says where and when the load was not confirmed, and why. It is a sentence without its capital and full stop.
func (u Unconfirmed) String() string {
	place := fmt.Sprintf("site %s over %s", u.Site, strings.ToUpper(u.Transport))
	window := fmt.Sprintf("%s from %s", display.Duration(u.Seconds), u.At.Format(time.DateTime))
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
