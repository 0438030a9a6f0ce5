package population

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

func (d *drawing) restarts(b *Behaviour) {
	r, list := &b.Restarts, d.field(value.Restarts)
	*r = Restarts{Times: r.Times[:0], Cycles: r.Cycles[:0]}
	for i := range int(list.count) {
		entry := d.child(list, i)
		if !d.applies(entry, value.ScheduleShare) {
			continue
		}
		switch s := d.schedule(entry); {
		case s.meanGap > 0:
			r.addAtRandom(s.meanGap, draw.Key(entry.key.At(1)), d.roster.timeline.End)
		case s.Every > 0:
			if d.child(entry, value.ScheduleEvery).op != value.OpNumber {
				r.DrawnGaps |= 1 << len(r.Cycles)
			}
			r.Cycles = append(r.Cycles, s.Cycle)
		case s.First < keyset.Never:
			r.Times = append(r.Times, s.First)
		}
	}
	if len(r.Times) > 1 {
		slices.Sort(r.Times)
	}
}

// addAtRandom adds a Poisson process. Each keeps its own draws, so all but the most frequent are listed in Times.
func (r *Restarts) addAtRandom(meanGap int64, key draw.Key, end int64) {
	rarer := Restarts{MeanGap: meanGap, key: key}
	if r.MeanGap == 0 || meanGap < r.MeanGap {
		r.MeanGap, rarer.MeanGap = meanGap, r.MeanGap
		r.key, rarer.key = key, r.key
	}
	if rarer.MeanGap > 0 {
		r.Times = append(r.Times, rarer.During(keyset.Span{From: rarer.LastAtRandom(0), To: end})...)
	}
}

// schedule is one entry of "restarts" or "offline": times at random, a cycle, or only the cycle's first time.
type schedule struct {
	meanGap int64
	Cycle
}

func (d *drawing) schedule(entry place) schedule {
	if meanGap := d.number(d.child(entry, value.ScheduleMeanGap), 0); meanGap > 0 {
		return schedule{meanGap: min(meanGap, longestMeanGap)}
	}
	if every := d.number(d.child(entry, value.ScheduleEvery), 0); every > 0 {
		return schedule{Cycle: Cycle{First: d.number(d.child(entry, value.ScheduleOffset), 0), Every: every}}
	}
	return schedule{Cycle: Cycle{First: d.number(d.child(entry, value.ScheduleAt), keyset.Never)}}
}

// longestMeanGap, about 95 years, keeps the arithmetic of its draws within 64 bits.
const longestMeanGap = 3_000_000_000

// outages lists them up to the plan's end. The n-th of an entry does not depend on where that is.
func (d *drawing) outages(b *Behaviour) {
	outages, list := b.Outages[:0], d.field(value.Offline)
	b.PlannedOutages = false
	for i := range int(list.count) {
		entry := d.child(list, i)
		if !d.applies(entry, value.ScheduleShare) {
			continue
		}
		s, gaps := d.schedule(entry), draw.Key(entry.key.At(1))
		b.PlannedOutages = b.PlannedOutages || s.meanGap == 0
		for n, at := int64(1), s.First; ; n++ {
			if s.meanGap > 0 {
				at += max(gaps.Exponential(n, s.meanGap), 1)
			} else if n > 1 {
				at += cmp.Or(s.Every, keyset.Never)
			}
			if at >= d.roster.timeline.End {
				break
			}
			// Negative counters keep each outage's length apart from the entry's other draws.
			if length := d.number(d.at(entry.first+value.ScheduleFor, draw.Key(entry.key.At(-n))), 0); length > 0 {
				outages = append(outages, keyset.Span{From: at, To: at + length})
			}
		}
	}
	b.Outages = outages
	if len(outages) > 1 {
		b.Outages = keyset.Merge(outages)
	}
}

// checkEvents refuses a list of schedules that can pass MaxEvents before the plan's end.
func (p *program) checkEvents(list ref, end int64) *fault.Error {
	var events int64
	p.items(list, func(entry *term) {
		gap := min(p.least(entry.first+value.ScheduleEvery, keyset.Never),
			p.least(entry.first+value.ScheduleMeanGap, keyset.Never))
		events += 1 + max(end-p.least(entry.first+value.ScheduleOffset, 0), 0)/gap
	})
	if events > MaxEvents {
		return fault.BadInputf("a resolver could have %d of these in the plan's %s, and the limit is %d",
			events, input.FormatDuration(end), MaxEvents).WithFix("lengthen the shortest gap")
	}
	return nil
}
