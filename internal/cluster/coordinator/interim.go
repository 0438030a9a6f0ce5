package coordinator

import (
	"slices"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/report"
)

// An interval says when a long play next pauses for something that is not needed to finish it.
type interval struct {
	// The first comes so long after the play has begun.
	first time.Duration
	// Each is followed by at least least, and by factor times its own length.
	least              time.Duration
	factor             int
	began, due, paused time.Time
}

func newInterval(least time.Duration, factor int) *interval {
	return &interval{first: least, least: least, factor: factor}
}

// polls times the search for a no-go.
type polls struct{ *interval }

// worthTelling is the least by which a no-go must come sooner, to be worth a round of its own.
const worthTelling = 4 * time.Second

// newPolls leaves a play of a few seconds alone.
func newPolls() *polls {
	const often = 10
	return &polls{interval: &interval{first: worthTelling, least: time.Second, factor: often}}
}

// isDue holds none if the play's budget is about to end it anyway.
func (p *polls) isDue(spent float64) bool {
	p.begin()
	return float64(time.Since(p.began))*(1-spent) >= float64(worthTelling)*spent && p.isOver()
}

// newInterims times the rounds that only seal phases sooner, which nobody is in a hurry for.
func newInterims() *interval {
	const soonest, rarely = 30 * time.Second, 20
	return newInterval(soonest, rarely)
}

// begin takes the play to begin with the first question.
func (i *interval) begin() {
	if i.began.IsZero() {
		i.began = time.Now()
		i.due = i.began.Add(i.first)
	}
}

// isOver reports whether a pause begins now. The next call takes it to have ended, unless endPause has said so.
func (i *interval) isOver() bool {
	i.begin()
	i.endPause(0)
	if now := time.Now(); now.After(i.due) {
		i.paused = now
	}
	return !i.paused.IsZero()
}

// endPause ends any that is under way, and counts some work that is done beside the play as a part of it.
func (i *interval) endPause(beside time.Duration) {
	if !i.paused.IsZero() {
		length := time.Since(i.paused) + beside
		i.due, i.paused = time.Now().Add(max(i.least, time.Duration(i.factor)*length)), time.Time{}
	}
}

// takeInterim seals the phases that have ended after some known ones, and keeps the outlook for the rest.
func (c *Coordinator) takeInterim(
	run string, led *ledRun, job *engine.Job, known []journal.Seal, interim engine.Interim,
) {
	if i := slices.IndexFunc(interim.Phases, func(p report.Phase) bool { return p.Decision == report.NoGo }); i >= 0 {
		led.outlook.Store(&jobs.Headway{
			Outlook: &report.Outlook{Step: interim.Phases[i].Step, Reason: interim.Phases[i].Reason()},
			Key:     job.PhaseKey(len(known) + i).String(),
		})
	}
	seals, err := c.keepAll(job, known, interim.Phases[:len(interim.Shares)], interim.Shares)
	if err == nil { // The end of the rehearsal meets any error again.
		c.changeMachine(func() { c.machine.Interim(run, seals) })
	}
}
