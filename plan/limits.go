package plan

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
)

const (
	// DefaultGrace is Limits.After if the plan does not give it.
	DefaultGrace = 72 * input.Hour
	// defaultPeakFactor is how far the failing share may exceed users_failing if the plan gives no peak.
	defaultPeakFactor = 10
)

// Exceptable names the causes that limits may leave out: every cause of failure, and being offline.
var Exceptable = []string{
	"offline", "lost-state", "missed-sightings", "short-overlap", "stale-anchor", "late-start", "unsupported-algorithm",
	"validation-off", "read-only-state", "clock-error", "signature-expired", "stale-zsk", "response-too-large",
	"fragments-lost", "packet-loss", "root-outage", "overload", "upstream-down", "upstream-failing", "bad-signatures",
	"too-many-anchors",
}

// Limits bounds the share of all users that may be failing in a minute. Package report applies it.
type Limits struct {
	// UsersFailingPPB may be exceeded only in a grace or for no longer than For, and never in a phase's last minute.
	UsersFailingPPB int64
	// After is the length of the grace that follows each step which changes the zone.
	After int64
	For   int64
	// PeakPPB is nil if the plan leaves it to Peak.
	PeakPPB *int64
	// Except names the causes that do not count. It is sorted.
	Except []string
	// UsersExposedPPB is nil if the plan leaves it to UsersExposed.
	UsersExposedPPB *int64 `json:",omitempty"`
}

// UsersExposed returns the share that may still trust a stolen key at the plan's end, in parts per billion.
func (l *Limits) UsersExposed() int64 { return *cmp.Or(l.UsersExposedPPB, &l.UsersFailingPPB) }

// UsersAllowed returns how many of all the users may fail for good.
func (l *Limits) UsersAllowed(users int64) int64 {
	return users/input.Whole*l.UsersFailingPPB + users%input.Whole*l.UsersFailingPPB/input.Whole
}

// Peak returns the share that no minute may exceed, in parts per billion.
func (l *Limits) Peak() int64 {
	if l.PeakPPB != nil {
		return *l.PeakPPB
	}
	return min(defaultPeakFactor*l.UsersFailingPPB, input.Whole)
}

// GraceEnd returns the end of the last grace to begin by the given phase, or 0 if there is none.
// A step that leaves the zone as it was, such as a checkpoint, neither begins nor ends a grace.
func (p *Plan) GraceEnd(phase int) int64 {
	states := p.States()
	for i := phase; i > 0 && p.Limits != nil; i-- {
		if !states[i].SameZone(states[i-1]) {
			return p.Steps[i-1].At + p.Limits.After
		}
	}
	return 0
}

// SameZone reports whether the root serves the same keys, signed by the same and with the same TTL, in both states.
func (s State) SameZone(other State) bool {
	return s.TTL == other.TTL && slices.Equal(s.Published, other.Published) &&
		slices.Equal(s.Signers, other.Signers) && slices.Equal(s.Revoked, other.Revoked)
}

func (r *reader) limits(fields input.Fields) {
	value := fields.Get("limits")
	if !value.Present() {
		return
	}
	limits := value.Fields("users_failing", "after", "peak", "for", "except", "users_exposed")
	r.Limits = &Limits{
		UsersFailingPPB: input.Read(limits.Need("users_failing"), input.ParseLimit),
		After:           length(limits.Get("after"), 0, DefaultGrace),
		For:             length(limits.Get("for"), 0, 0),
	}
	if peak := limits.Get("peak"); peak.Present() {
		r.Limits.PeakPPB = new(input.Read(peak, input.ParseLimit))
	}
	if exposed := limits.Get("users_exposed"); exposed.Present() {
		r.Limits.UsersExposedPPB = new(input.Read(exposed, input.ParseLimit))
	}
	for _, cause := range limits.Get("except").List() {
		r.Limits.Except = union(r.Limits.Except, []string{cause.OneOf(Exceptable...)})
	}
}

// limitsFile is Limits as it is written. The order of its fields is part of a plan's hash.
type limitsFile struct {
	After        string   `json:"after"`
	UsersFailing string   `json:"users_failing"`
	Peak         string   `json:"peak,omitempty"`
	For          string   `json:"for,omitempty"`
	Except       []string `json:"except,omitempty"`
	UsersExposed string   `json:"users_exposed,omitempty"`
}

func (l *Limits) file() *limitsFile {
	if l == nil {
		return nil
	}
	file := &limitsFile{
		After: input.FormatDuration(l.After), UsersFailing: input.FormatShare(l.UsersFailingPPB),
		For: unlessZero(l.For), Except: union(l.Except),
	}
	if l.PeakPPB != nil {
		file.Peak = input.FormatShare(*l.PeakPPB)
	}
	if l.UsersExposedPPB != nil {
		file.UsersExposed = input.FormatShare(*l.UsersExposedPPB)
	}
	return file
}
