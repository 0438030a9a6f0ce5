// Package report defines the counts that a rehearsal seals for each phase.
package report

import (
	"strings"
	"time"
)

// Report is a run's result: one Phase for the baseline and for each saved step.
type Report struct {
	Run       string `json:"run"`
	Seed      uint64 `json:"seed"`
	Resolvers int64  `json:"resolvers"`
	Users     int64  `json:"users"`
	// Decision is the worst in Phases, Forecast and Seeds, and Reason says why. Decide sets both.
	Decision Decision `json:"decision"`
	Reason   string   `json:"reason"`
	// Outlook may be present while reports are being computed.
	Outlook *Outlook `json:"certain_no_go,omitempty"`
	// PlayedUntil is present if the play of overload ended before the plan did, on the run's own seed.
	PlayedUntil time.Time   `json:"played_until,omitzero"`
	RestOfPlay  *RestOfPlay `json:"rest_of_play,omitempty"`
	// Seeds has the decision on each seed, the run's own first, if it was registered with several.
	Seeds []Seed `json:"seeds,omitempty"`
	// AcrossSeeds then has the ruling on each of Phases and Forecast, whose own figures are those of the first seed.
	AcrossSeeds []Ruling `json:"across_seeds,omitempty"`
	Basis
	// Signals is the standing of the real signals that were saved in the run, if any were.
	Signals *Signals `json:"signals,omitempty"`
	// Watch is what stands of the saved looks at the real root.
	Watch Watch `json:"watch,omitempty"`
	// Scope has a sentence for each way in which a trial or a screen falls short of what it was made from.
	Scope []string `json:"scope,omitempty"`
	// EarlierModel is the model that sealed these reports, unless that is this release's.
	EarlierModel string `json:"earlier_model,omitempty"`
	// Overdue lists the steps of a real rollover whose day has passed when the report is read. No seal covers it.
	Overdue []Overdue `json:"overdue,omitempty"`
	// Stopped says why the missing reports will not come, if they will not.
	Stopped string `json:"stopped,omitempty"`
	// Seal names these reports, once they are complete and the next step is irreversible. That step names it in turn.
	Seal string `json:"seal,omitempty"`
	// Objections are the causes for which that step needs a reason, on its planned date.
	Objections Objections `json:"objections,omitempty"`
	// ApprovalsNeeded is how many other operators must approve an irreversible step, and Approvals are those of Seal.
	ApprovalsNeeded int        `json:"approvals_needed,omitempty"`
	Approvals       []Approval `json:"approvals,omitempty"`
	// Amendments lists, oldest first, those that turned a phase into a go, loosened the limits or dropped anybody,
	// and those of a real rollover that were not routine.
	Amendments []Amendment `json:"amendments,omitempty"`
	Phases     []Phase     `json:"phases"`
	// Forecast holds the phases of the steps that the record of a real rollover has yet to take.
	Forecast []Phase `json:"forecast,omitempty"`
}

// Overdue is a step that is not saved, although the day for which it is Planned is over.
type Overdue struct {
	Step    string    `json:"step"`
	Planned time.Time `json:"planned"`
}

// Basis is what a run's decision rests on, besides what was observed or stated.
type Basis struct {
	// Promised is set if some resolver is simulated with a mend that nobody has seen carried out.
	Promised bool `json:"promised,omitempty"`
	// Guessed is set if some resolver may validate only because of one of the Assumptions, or none has users.
	Guessed bool `json:"guessed,omitempty"`
	// Assumptions has a sentence for each thing that was assumed for want of input.
	Assumptions []string `json:"assumptions,omitempty"`
	// LastObserved is the latest date of any resolver's evidence, in the record of a real rollover.
	LastObserved time.Time `json:"last_observed,omitzero"`
}

// Amendment is a change to a run that whoever reads its decision must know of.
type Amendment struct {
	// Entry is the hash of its entry in the journal.
	Entry string    `json:"entry,omitempty"`
	At    time.Time `json:"at"`
	Actor string    `json:"actor"`
	// Changes has a phrase for each, such as "raised the limit users_failing from 0.5% to 20%".
	Changes []string `json:"changes"`
	// NotRoutine is set if a real rollover's next irreversible step needed a reason after it, whatever came of it.
	NotRoutine bool `json:"not_routine,omitempty"`
	// Turned names the steps whose phases were no go before it, and then were.
	Turned []string `json:"turned,omitempty"`
	Reason string   `json:"reason,omitempty"`
}

// Summary says in one line what the amendment did, and why.
func (a Amendment) Summary() string {
	text := strings.Join(a.Changes, "; ")
	if a.NotRoutine {
		text += " (not routine)"
	}
	if a.Reason != "" {
		return text + ". Reason: " + a.Reason
	}
	return text + "."
}

// Decision is a phase's standing against the plan's limits.
type Decision string

// A phase is NoGo if it breaks a Rule. It is Undecided if unknown users could make it break one, if the
// plan breaks a rule of package check in it or sets no limits, if the play of overload ended before it did or
// a further lottery does not bear it out, and until it is complete. Otherwise it is Go.
const (
	Go        Decision = "go"
	NoGo      Decision = "no-go"
	Undecided Decision = "undecided"
)

// Phase accounts for every registered resolver from one step up to the next.
type Phase struct {
	Step     string    `json:"step"`
	From     time.Time `json:"from"`
	To       time.Time `json:"to"`
	Complete bool      `json:"complete"`
	Counts
	// Causes counts the failing resolvers by cause, and UsersByCause their users.
	Causes       map[string]int64 `json:"causes"`
	UsersByCause map[string]int64 `json:"users_by_cause"`
	// Durations says how long they fail, by the cause of their first failure.
	Durations map[string]Duration `json:"durations"`
	// UnknownCauses counts the unknown resolvers by cause.
	UnknownCauses map[string]int64 `json:"unknown_causes"`
	// Risks counts the resolvers at risk by cause.
	Risks map[string]int64 `json:"risks"`
	// Trusting counts the resolvers that hold each key as an anchor at the phase's end.
	Trusting map[string]int64 `json:"trusting"`
	// Exposed is present once a key has been stolen.
	Exposed  *Exposure `json:"exposed,omitempty"`
	Decision Decision  `json:"decision"`
	// Limit is present when the plan has limits.
	Limit *Limit `json:"limit,omitempty"`
	// Stressed is Limit in the worst further lottery, if the records are a go and that has less margin.
	Stressed *Limit `json:"limit_with_more_overload,omitempty"`
	// WithChance is the Limit of a go with the room that it needs for the drift of timers and for chance, if any.
	WithChance *Limit `json:"limit_with_chance,omitempty"`
	// LuckOf names the resolver on whose luck a go would rest. Stressed is then Limit with its other luck.
	LuckOf string `json:"luck_of,omitempty"`
	// InStep is set if the luck is that of many together, of which LuckOf is the largest.
	InStep bool `json:"in_step,omitempty"`
	// MarginNeeded is present if the records are a go, but too many resolvers could use up the margin by their luck to
	// replay them all. A margin of so many users is never too thin for that.
	MarginNeeded int64 `json:"margin_needed,omitempty"`
	// Denials is present if the records are a go, but a site may lack room for those.
	Denials *Denials `json:"denials_over_capacity,omitempty"`
	// CheckErrors names the rules of package check that the plan breaks in the phase.
	CheckErrors []string `json:"check_errors,omitempty"`
	// Unconfirmed is never set by this release.
	Unconfirmed *Unconfirmed `json:"load_unconfirmed,omitempty"`
	// Played is present if a site may have been short of capacity in or before the phase, and the play reached it.
	Played *Played `json:"played,omitempty"`
	// PlayedUntil is present if the play of overload ended before the phase did. Such a phase is never Go.
	PlayedUntil time.Time `json:"played_until,omitzero"`
	// Digest covers the phase's per-resolver records. It is empty until the phase is complete.
	Digest string `json:"digest"`

	// ResponseBytes is the largest DNSKEY response signed for the phase.
	ResponseBytes int `json:"response_bytes"`
	// Groups lists the groups that hurt the most users first.
	Groups []Group `json:"groups"`
	Sites  []Site  `json:"sites"`
	// Curve holds the worst minute of each part of the phase, most densely at the start. It includes excepted causes.
	Curve []Point `json:"curve"`
}

// Counts sums the records of some resolvers in one phase.
type Counts struct {
	Validates    int64 `json:"validates"`
	Fails        int64 `json:"fails"`
	Unknown      int64 `json:"unknown"`
	NewlyFailing int64 `json:"newly_failing"`
	FailingAtEnd int64 `json:"failing_at_end"`
	AtRisk       int64 `json:"at_risk"`
	UsersFailing int64 `json:"users_failing"`
	UsersAtRisk  int64 `json:"users_at_risk"`
	UsersUnknown int64 `json:"users_unknown"`
	// FellBackToTCP counts the resolvers without an upstream that ran, with TCP, while a set larger
	// than their buffer was signed.
	FellBackToTCP int64 `json:"fell_back_to_tcp"`
	// SecondsFailing is the sum over the failing resolvers, LongestFailure the most for one.
	SecondsFailing int64 `json:"seconds_failing"`
	LongestFailure int64 `json:"longest_failure"`
}

// MaxGroups is the most groups that a phase lists.
const MaxGroups = 50

// Group is one group's part of a phase.
type Group struct {
	Name string `json:"name"`
	Counts
	Causes    map[string]int64    `json:"causes"`
	Durations map[string]Duration `json:"durations"`
}

// Duration is the seconds that some resolvers spend failing: in all, and the most for one.
type Duration struct {
	Seconds int64 `json:"seconds"`
	Longest int64 `json:"longest"`
}

// Point is the mean number failing in the minute from At, rounded up.
type Point struct {
	At        time.Time `json:"at"`
	Resolvers int64     `json:"resolvers"`
	Users     int64     `json:"users"`
}
