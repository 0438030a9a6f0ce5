package report

import (
	"encoding/json"
	"time"

	"halvard.example/rollcall/internal/base/draw"
)

// Rule names one of the ways in which a phase can be no-go.
type Rule string

const (
	// RulePeak is broken by a failing share over the plan's peak in any minute.
	RulePeak Rule = "peak"
	// RuleSustained is broken by one over users_failing outside a grace, for longer in a row than the plan allows.
	RuleSustained Rule = "sustained"
	// RuleLastMinute is broken by one over users_failing in the phase's last minute.
	RuleLastMinute Rule = "last-minute"
	// RuleExposed is broken if more than users_exposed still trust a stolen key at the plan's end. A Limit has it
	// only if it is broken or may be. Its UsersFailing are then those who are exposed.
	RuleExposed Rule = "exposed"
)

// Limit shows how a phase's decision was reached. Users are a minute's failing share of all users, rounded up.
type Limit struct {
	// Rule is the one that is broken by the most users, or comes nearest to it.
	// It is empty in a report that was sealed under the earlier rule: see Phase.EarlierRule.
	Rule Rule `json:"rule"`
	// At and Seconds give the time that Rule was decided on. If RuleSustained is broken, that is the whole breach.
	At      time.Time `json:"at"`
	Seconds int64     `json:"seconds"`
	// UsersFailing are known to fail then, and UsersUnknown might as well. For RuleSustained
	// they are the highest level that lasts longer than the plan allows.
	UsersFailing int64 `json:"users_failing"`
	UsersUnknown int64 `json:"users_unknown"`
	// Cause is what most of the failing fail of, or, if the unknown leave the phase undecided, why
	// most of those are unknown.
	Cause string `json:"cause"`
	// UsersAllowed is what the plan's users_failing allows, and PeakAllowed what its peak does, rounded down.
	UsersAllowed int64 `json:"users_allowed"`
	PeakAllowed  int64 `json:"peak_allowed"`
	// Margin is what Rule allows, less the failing and the unknown, whatever the decision. It is worked out
	// before those are rounded. In a go, so many more users could fail throughout the phase.
	Margin int64 `json:"margin"`
	// WorstAt is the start of the first minute with the highest failing share, and WorstUsers that share.
	WorstAt    time.Time `json:"worst_at"`
	WorstUsers int64     `json:"worst_users"`
	// WorstPossible is the highest share of any minute with the unknown, or in any lottery, if that is more.
	WorstPossible int64 `json:"worst_possible,omitempty"`
	// Except names the causes that these figures leave out.
	Except []string `json:"except,omitempty"`
	// Exposed is present in the last phase of a plan with a stolen key.
	Exposed *ExposureLimit `json:"exposed,omitempty"`
}

// MostUsers returns the most that may fail in any minute.
func (l *Limit) MostUsers() int64 { return max(l.WorstUsers, l.WorstPossible) }

// NotePossible notes that so many users may fail in some minute.
func (l *Limit) NotePossible(users int64) {
	if users > l.MostUsers() {
		l.WorstPossible = users
	}
}

// Allowed returns the users that Rule allows to fail.
func (l Limit) Allowed() int64 {
	if l.Rule == RulePeak {
		return l.PeakAllowed
	}
	if l.Rule == RuleExposed && l.Exposed != nil {
		return l.Exposed.Allowed
	}
	return l.UsersAllowed
}

// FewestUsers returns how many users a run must have for this go to stand, given how many it has.
// The limits are shares, so the same failures would break them in a smaller population.
func (l *Limit) FewestUsers(users int64) int64 {
	if l == nil {
		return 0
	}
	scale := func(used, allowed int64) int64 {
		switch {
		case used <= 0:
			return 0
		case used >= allowed:
			return users
		}
		return draw.MulDiv(users, used, allowed)
	}
	fewest := max(scale(l.UsersFailing+l.UsersUnknown, l.Allowed()), scale(l.MostUsers(), l.PeakAllowed))
	if l.Exposed != nil {
		fewest = max(fewest, scale(l.Exposed.Users, l.Exposed.Allowed))
	}
	return fewest
}

// EarlierRule reports whether the phase was sealed when limits were looked at in one second only, Limit.At.
// Its Limit then has no more than that, UsersAllowed, UsersFailing and UsersUnknown.
func (p Phase) EarlierRule() bool { return p.Limit != nil && p.Limit.Rule == "" }

// MarshalJSON leaves out what the earlier rule did not measure, so that nobody reads it as zero.
func (l Limit) MarshalJSON() ([]byte, error) {
	type everyField Limit
	if l.Rule != "" {
		return json.Marshal(everyField(l))
	}
	return json.Marshal(map[string]any{
		"earlier_rule": true, "at": l.At, "users_allowed": l.UsersAllowed, "users_failing": l.UsersFailing,
		"users_unknown": l.UsersUnknown,
	})
}
