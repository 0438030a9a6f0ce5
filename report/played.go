package report

import (
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
)

// Played says that a site may have been short of capacity, so that a phase's queries were played one by one.
type Played struct {
	// The records come from the first of the Lotteries. Events is what that had cost by the phase's end.
	Lotteries int   `json:"lotteries"`
	Events    int64 `json:"events"`
	// Unfinished is set if a further lottery ended early, so that a go could not be confirmed.
	Unfinished bool `json:"unfinished,omitempty"`
	// WorstUsers and OverloadSeconds are only in stored reports of model 4, whose records did not come from the play.
	WorstUsers      *int64 `json:"worst_users,omitempty"`
	OverloadSeconds *int64 `json:"overload_seconds,omitempty"`
}

// Unconfirmed is only in stored reports of models 2 to 4, which estimated overload. It names a shortage that put
// their records in doubt.
type Unconfirmed struct {
	Kind      string    `json:"kind"`
	Site      string    `json:"site"`
	Transport string    `json:"transport"`
	At        time.Time `json:"at"`
	Seconds   int64     `json:"seconds"`
	Capacity  int64     `json:"capacity,omitempty"`
	Needed    int64     `json:"needed,omitempty"`
	Others    int       `json:"others,omitempty"`
	Served    int64     `json:"served,omitempty"`
	Candidate int       `json:"candidate,omitempty"`
}

// An Outlook names a phase that has no report yet, but is a no-go however the rest of the play of overload goes.
type Outlook struct {
	Step string `json:"step"`
	// Reason has the harm that is known so far.
	Reason string `json:"reason"`
}

func (o *Outlook) String() string {
	return "A no-go is already certain, although overload is still being played. " + o.Reason
}

// RestOfPlay is a rough figure for what it would cost to go on from where a play ended, at its pace so far.
type RestOfPlay struct {
	Events           int64 `json:"events"`
	ProcessorSeconds int64 `json:"processor_seconds"`
}

// notePlay sets PlayedUntil and RestOfPlay from the phases.
func (r *Report) notePlay() {
	phases := slices.Concat(r.Phases, r.Forecast)
	r.PlayedUntil, r.RestOfPlay = time.Time{}, nil
	cut := slices.IndexFunc(phases, func(p Phase) bool { return !p.PlayedUntil.IsZero() })
	if cut < 0 {
		return
	}
	r.PlayedUntil = phases[cut].PlayedUntil
	var events int64
	var played time.Duration
	for _, p := range phases[:cut+1] {
		if p.Played != nil && p.Played.Events > 0 {
			events = p.Played.Events
			played += min(p.To.Sub(p.From), r.PlayedUntil.Sub(p.From))
		}
	}
	if events == 0 { // It ended before the plan's start.
		return
	}
	// Storms come in waves of about a TTL, so the first minutes of one are no measure of the years to come.
	const shortestWave, eventsPerSecond = 24 * time.Hour, 400_000
	left := phases[len(phases)-1].To.Sub(r.PlayedUntil)
	events = int64(float64(events) * (max(left, shortestWave).Seconds() / max(played, shortestWave).Seconds()))
	r.RestOfPlay = &RestOfPlay{Events: events, ProcessorSeconds: events/eventsPerSecond + 1}
}

// loadCaveats says how far the records can be trusted under overload, unless that is all the way.
func (r Report) loadCaveats() []string {
	for _, p := range slices.Concat(r.Phases, r.Forecast) {
		if p.Unconfirmed != nil {
			return []string{fmt.Sprintf("From %s on, that model only estimated the harm of overload.", p.Step)}
		}
	}
	if r.PlayedUntil.IsZero() {
		return nil
	}
	text := PlayEnded(r.PlayedUntil)
	if r.RestOfPlay != nil {
		text += fmt.Sprintf(" At the pace so far, that takes about %s of processor time.",
			roughly(r.RestOfPlay.ProcessorSeconds))
	}
	return []string{text}
}

// PlayEnded says what it means for the records that the play of overload ended at some time.
func PlayEnded(at time.Time) string {
	return fmt.Sprintf("Overload was played until %s, since the run could be no go. Whoever it could touch after that "+
		"is unknown (load-not-played). `rollcall rehearse --play-all` plays the rest.", display.Time(at))
}

// AtLeast words a count to which the rest of the phase could add, if that was not played.
func (p Phase) AtLeast(count int64) string {
	switch {
	case p.PlayedUntil.IsZero():
		return display.Count(count)
	case count == 0:
		return "not known"
	}
	return "at least " + display.Count(count)
}

// PlayedSites returns Sites without the load of the time that was not played, which is that of a root that drops
// nothing. Needed stays, since it is defined by such a root.
func (p Phase) PlayedSites() []Site {
	sites := slices.Clone(p.Sites)
	for i := 0; i < len(sites) && !p.PlayedUntil.IsZero(); i++ {
		p.cutAtPlaysEnd(&sites[i].UDP)
		p.cutAtPlaysEnd(&sites[i].TCP)
	}
	return sites
}

func (p Phase) cutAtPlaysEnd(l *Load) {
	days := max(int(p.PlayedUntil.Sub(p.From)/(24*time.Hour)), 0)
	l.Daily, l.DailyServed = display.First(l.Daily, days), display.First(l.DailyServed, days)
	l.Offered = 0
	for _, queries := range l.Daily {
		l.Offered += queries
	}
	l.Offered = max(l.Offered, l.Dropped)
	l.Bursts = slices.DeleteFunc(slices.Clone(l.Bursts), func(b Burst) bool { return !b.From.Before(p.PlayedUntil) })
	if l.MoreBursts != nil && l.MoreBursts.Dropped == 0 {
		l.MoreBursts = nil
	}
	if l.PeakAt.Before(p.PlayedUntil) {
		return
	}
	l.Peak, l.PeakAt = 0, time.Time{}
	l.Busiest = nil
	for _, b := range l.Bursts {
		if b.Peak > l.Peak && b.PeakAt.Before(p.PlayedUntil) {
			l.Peak, l.PeakAt = b.Peak, b.PeakAt
		}
	}
}

// roughly words a time in its largest unit only.
func roughly(seconds int64) string {
	for _, unit := range []int64{24 * 3600, 3600, 60} {
		if seconds >= unit {
			return display.Duration((seconds + unit/2) / unit * unit)
		}
	}
	return display.Duration(seconds)
}
