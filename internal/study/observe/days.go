package observe

import (
	"cmp"
	"context"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// A dayRange includes both its ends.
type dayRange struct{ first, last signals.Day }

func (r dayRange) has(day signals.Day) bool { return r.first <= day && day <= r.last }

func (r dayRange) hasAny(sent []signals.Signal) bool {
	return slices.ContainsFunc(sent, func(s signals.Signal) bool { return r.has(s.Day) })
}

// findReach sets the days that can be compared with so many sealed phases.
func (c *comparing) findReach(ctx context.Context, sealed int) (err error) {
	c.sealed = sealed
	c.playedUntil, err = c.run.PlayedUntil(ctx, []int{sealed - 1})
	p, end := c.run.Job.Plan(), c.timeline.Phases[sealed-1].To
	c.reach = dayRange{signals.DayOf(p.Start), signals.DayOf(p.Time(end - 1))}
	switch {
	case !c.playedUntil.IsZero():
		c.reach.last = signals.DayOf(c.playedUntil) - 1
	case sealed <= c.run.Saved: // A report is missing, and would have a say in the day on which its phase begins.
		c.reach.last = signals.DayOf(p.Time(end)) - 1
	case sealed <= len(p.Steps): // A step that is planned for midnight still has a morning before its ceremony.
		c.reach.last = signals.DayOf(p.Time(end))
	}
	c.slack = 2*rfc5011.QueryInterval(p.Zone.DNSKEYTTL, keyset.Never) + p.PropagationBy(end-1)
	return err
}

// chooseDays sets the days to compare, given the distinct ones with signals. It counts those that are out of reach.
func (c *comparing) chooseDays(days []signals.Day, toSave bool) (outside int, err error) {
	given, others := c.withinReach(days)
	newest := slices.Max(append(others, c.reach.last))
	if newest > c.reach.last && (toSave || given.first > given.last && !c.playedUntil.IsZero()) {
		c.unreached = c.outOfReach(c.sealed, newest)
	}
	if given.first > given.last && c.unreached != nil {
		return 0, c.unreached
	}
	if given.first > given.last {
		p := c.run.Job.Plan()
		end := cmp.Or(c.playedUntil, p.Time(c.timeline.Phases[c.sealed-1].To))
		return 0, fault.BadInputf("no signal is from the time that run %s has computed, %s to %s",
			c.run.Name, display.Time(p.Start), display.Time(end)).
			WithFix("give signals of those days, or another run")
	}
	c.given = given
	c.compareOn(given)
	return len(others), nil
}

func (c *comparing) compareOn(r dayRange) { c.first, c.days = r.first, int(r.last-r.first)+1 }

// compareWholeLog widens the compared days to all that the log has within reach.
func (c *comparing) compareWholeLog() {
	all, _ := c.withinReach(c.log.Days())
	c.compareOn(all)
}

func (c *comparing) last() signals.Day { return c.first + signals.Day(c.days) - 1 }

// withinReach returns the range of those days that are, and all the others.
func (c *comparing) withinReach(days []signals.Day) (within dayRange, outside []signals.Day) {
	within = dayRange{c.reach.last + 1, c.reach.first - 1}
	for _, day := range days {
		if c.reach.has(day) {
			within = dayRange{min(within.first, day), max(within.last, day)}
		} else {
			outside = append(outside, day)
		}
	}
	return within, outside
}

// window returns the time of which the forecast is needed for some days.
func (c *comparing) window(days dayRange) keyset.Span {
	from, to := c.second(int(days.first-c.first)), c.second(int(days.last-c.first)+1)
	return keyset.Span{From: from - c.slack, To: to + c.slack}
}

// outOfReach says why the sealed phases end before the log's newest day, and what would let it be saved.
func (c *comparing) outOfReach(sealed int, newest signals.Day) error {
	p := c.run.Job.Plan()
	reach := "the signals go up to " + display.Time(newest.Time())
	switch {
	case !c.playedUntil.IsZero():
		return fault.BadInputf("%s, and overload was played only until %s", reach, display.Time(c.playedUntil)).
			WithFix("compare them with a run that `rollcall rehearse --play-all` has made")
	case sealed <= c.run.Saved:
		missing := fault.Unavailablef("%s, and phase %s has no report yet", reach, c.run.Phases[sealed].Step).
			WithFix("see whether coordinators and workers are up with `rollcall status`, and repeat the command")
		return cmp.Or(c.run.Stopped(), error(missing))
	case sealed <= len(p.Steps):
		next := p.Steps[sealed-1]
		return fault.BadInputf("%s, and the next step, %s, is planned for %s", reach, next.ID, p.Date(next.At)).
			WithFix("if it was performed, save it first with `rollcall step`; " +
				"if it has slipped, move it to that day or later with `rollcall amend`")
	}
	return fault.BadInputf("%s, and the plan ends on %s", reach, p.Date(p.End)).
		WithFix("put off its `end` with `rollcall amend`, or give a log without the later days")
}

// second returns the second of the plan at which a compared day begins.
func (c *comparing) second(day int) int64 {
	return (int64(c.first)+int64(day))*input.Day - c.timeline.Start.Unix()
}

func (c *comparing) date(day int) time.Time { return (c.first + signals.Day(day)).Time() }
