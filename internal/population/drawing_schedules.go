package population

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/life"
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
			r.AddAtRandom(d.atRandom(entry, s.meanGap), d.roster.timeline)
		case s.Every > 0:
			r.Cycles = append(r.Cycles, s.Cycle)
		case s.First < keyset.Never:
			r.Times = append(r.Times, s.First)
		}
	}
	if len(r.Times) > 1 {
		slices.Sort(r.Times)
	}
}

// atRandom returns the Poisson process of an entry.
func (d *drawing) atRandom(entry place, meanGap int64) Restarts {
	return life.AtRandom(meanGap, processKey(entry), d.roster.timeline)
}

func processKey(entry place) draw.Key { return draw.Key(entry.key.At(1)) }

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
	for i := range int(list.count) {
		entry := d.child(list, i)
		if !d.applies(entry, value.ScheduleShare) {
			continue
		}
		s := d.schedule(entry)
		if s.meanGap > 0 {
			outages = d.appendOutagesAtRandom(outages, entry, s.meanGap)
			continue
		}
		for n, at := int64(1), s.First; at < d.roster.timeline.End; n, at = n+1, at+cmp.Or(s.Every, keyset.Never) {
			// Negative counters keep each outage's length apart from the entry's other draws.
			outages = d.appendOutage(outages, entry, at, draw.Key(entry.key.At(-n)))
		}
	}
	b.Outages = outages
	if len(outages) > 1 {
		b.Outages = keyset.Merge(outages)
	}
}

// appendOutagesAtRandom begins at the entry's offset. Without one they have always gone on, so it begins with the last
// that is over at the origin.
func (d *drawing) appendOutagesAtRandom(outages []keyset.Span, entry place, meanGap int64) []keyset.Span {
	const mostGapsBack = 1000
	t, times := d.roster.timeline, d.atRandom(entry, meanGap)
	longest := min(d.most(entry.first+value.ScheduleFor), mostGapsBack*meanGap)
	from, first := d.number(d.child(entry, value.ScheduleOffset), keyset.Always), len(outages)
	outages = times.AppendStarts(outages, t.Origin-longest, keyset.Span{From: from, To: t.End})
	// In a loop of their own, the processor works on several lengths at once.
	lengths, term := processKey(entry).For(purposeLength), entry.first+value.ScheduleFor
	epoch := t.Calendar(0)
	usual, isUsual := d.plainLognormal(term)
	for i := range outages[first:] {
		outage := &outages[first+i]
		if key := draw.Key(lengths.At(epoch + outage.From)); isUsual {
			outage.To = outage.From + usual.draw(key)
		} else {
			outage.To = outage.From + d.number(d.at(term, key), 0)
		}
	}
	return slices.DeleteFunc(outages, func(outage keyset.Span) bool { return outage.To <= outage.From })
}

var purposeLength = draw.NewPurpose("population.offline.for")

func (d *drawing) appendOutage(outages []keyset.Span, entry place, at int64, key draw.Key) []keyset.Span {
	if length := d.number(d.at(entry.first+value.ScheduleFor, key), 0); length > 0 {
		return append(outages, keyset.Span{From: at, To: at + length})
	}
	return outages
}

// checkEvents refuses a list of schedules that can pass MaxEvents between the origin and the plan's end.
func (p *program) checkEvents(list ref, simulated keyset.Span) *fault.Error {
	var events, first int64
	p.items(list, func(entry *term) {
		gap, from := p.least(entry.first+value.ScheduleMeanGap, keyset.Never), simulated.From
		if gap == keyset.Never {
			from = 0
		}
		gap = min(gap, p.least(entry.first+value.ScheduleEvery, keyset.Never))
		from = p.least(entry.first+value.ScheduleOffset, from)
		events, first = events+1+max(simulated.To-from, 0)/gap, min(first, from)
	})
	if events > MaxEvents {
		return fault.BadInputf("a resolver could have %d of these in the %s that are simulated, and the limit is %d",
			events, input.FormatDuration(simulated.To-first), MaxEvents).WithFix("lengthen the shortest gap")
	}
	return nil
}
