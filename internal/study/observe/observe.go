// Package observe sets real RFC 8145 key-tag signals beside a run's forecast.
//
// The forecast of who holds which key is not stored, so every resolver is replayed, under the
// run's sealed shares, up to the last day of the signals. For the gate the workers do that, and a
// coordinator keeps their forecast, revises it and lends it. Otherwise a command does it itself.
package observe

import (
	"time"

	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

// Caveat goes with every comparison.
const Caveat = "Signalling sources are not a random sample of resolvers. Only some software signals, " +
	"several resolvers " +
	"can share an address, and one can have many. So a gap may come from who signals, " +
	"and agreement says nothing about those that do not."

// Signals is a log, and the names of its tags where the plan's keys are not real ones.
type Signals struct {
	Log  *signals.Log
	Tags map[string]string
	// Sites is set if there are captures.
	Sites []traffic.Site
	// SaveIn is set if the finding is to be saved. The log is then joined with the run's own of the same days.
	// It is refused if its last days cannot be compared, unless another lags: older good news is not saved for them.
	SaveIn service.Service
}

// Comparison is signals beside the forecast.
type Comparison struct {
	Run string `json:"run"`
	// Inputs are those of the forecast, which a program names when it posts the finding.
	Inputs journal.Inputs `json:"inputs"`
	// Keys are those of the plan whose tags are known.
	Keys []string `json:"keys"`
	// Days has each day with a signal, within the run's complete phases or on the day of its next step.
	// DaysOutside counts the rest.
	Days        []Day `json:"days"`
	DaysOutside int   `json:"days_outside"`
	// PlayedUntil is present if the play of overload ended early. Only the days before it are compared.
	PlayedUntil time.Time `json:"played_until,omitzero"`
	// Gaps has each stretch of those days on which a key's share parts from the forecast, the widest first.
	Gaps []Gap `json:"gaps"`
	// Sources counts the log's, and Registered those whose name is a resolver's id.
	Sources    int `json:"sources"`
	Registered int `json:"registered"`
	// Contradictions has the resolver with the most users first.
	Contradictions []Contradiction `json:"contradictions"`
	Caveat         string          `json:"caveat"`
	// Load has each site of which there are captures.
	Load []SiteLoad `json:"sites,omitempty"`
	// Signals is the finding that can be saved in the run. It is nil if no day could be compared.
	Signals *report.Signals `json:"signals,omitempty"`
	// Unreached is set if that is a lag to be saved, and says why the log's last days could not be compared.
	Unreached error `json:"-"`

	save toSave
	// lacks holds those of the registered resolvers, the largest first.
	lacks []lasting
	// findings has one for each day that counts.
	findings []report.Signals
	// disproved has the days whose saved lags await only resolvers that have been observed since.
	disproved []time.Time
}

// Day is one day in UTC.
type Day struct {
	Date time.Time `json:"date"`
	// Sources counts those that signalled what may be a key of the plan, and OtherSources the rest.
	Sources      int64 `json:"sources"`
	OtherSources int64 `json:"other_sources"`
	// Resolvers counts those that the forecast has running with some key of the plan, and able to signal.
	// A cache and those that signal through it count as one.
	Resolvers int64 `json:"resolvers"`
	// Keys is in the order of Comparison.Keys.
	Keys []Share `json:"keys"`

	witnesses []witness
}

// Share is who holds one key on one day.
type Share struct {
	Key string `json:"key"`
	// Sources signalled it. Mixed counts those of them that also signalled without it.
	Sources int64 `json:"sources"`
	Mixed   int64 `json:"mixed"`
	// Least resolvers hold it all day, whichever candidate they are. Most may hold it at some time.
	Least int64 `json:"forecast_least"`
	Most  int64 `json:"forecast_most"`
	// UsersLacking are those of the registered resolvers that lack it against their forecast, if it has yet to sign.
	// Each counts by its latest signal, and a cache with its clients' users.
	UsersLacking int64 `json:"users_lacking"`
	// These three are Sources, Least and Most as fractions.
	Signalled    float64 `json:"signalled_share"`
	ForecastLow  float64 `json:"forecast_low_share"`
	ForecastHigh float64 `json:"forecast_high_share"`
	// Parts is Below or Above if chance does not explain the difference.
	Parts string `json:"parts,omitempty"`
}

// The ways in which signals can part from the forecast.
const (
	Below = "below"
	Above = "above"
)

// Gap is a stretch of days on which a key's share parts from the forecast in one way.
type Gap struct {
	Key   string    `json:"key"`
	Parts string    `json:"parts"`
	From  time.Time `json:"from"`
	To    time.Time `json:"to"`
	Days  int       `json:"days"`
	// Widest is the largest difference, in percentage points.
	Widest float64 `json:"widest_points"`
}

// Contradiction is a registered resolver whose signals are not what its own forecast allows.
type Contradiction struct {
	records.Resolver
	// Lacks are keys that it should have signalled, and Holds keys that it should not have had.
	Lacks []string  `json:"lacks"`
	Holds []string  `json:"holds"`
	From  time.Time `json:"from"`
	To    time.Time `json:"to"`
	Days  int       `json:"days"`

	// place is that of its row in the forecast, and index its place among all resolvers.
	place place
	index int
}
