package population

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
)

// appendTimes appends the times of one entry of "restarts" or "offline", in order,
// up to the plan's end. The n-th time does not depend on where that is.
func (d *drawing) appendTimes(times []int64, entry place) []int64 {
	if !d.applies(entry, scheduleShare) {
		return times
	}
	end := d.roster.timeline.End
	if meanGap := d.number(d.child(entry, scheduleMeanGap), 0); meanGap > 0 {
		gaps := draw.Key(entry.key.At(1))
		for n, at := int64(1), int64(0); ; n++ {
			if at += max(gaps.Exponential(n, meanGap), 1); at >= end {
				return times
			}
			times = append(times, at)
		}
	}
	if every := d.number(d.child(entry, scheduleEvery), 0); every > 0 {
		for at := d.number(d.child(entry, scheduleOffset), 0); at < end; at += every {
			times = append(times, at)
		}
	} else if at := d.number(d.child(entry, scheduleAt), keyset.Never); at < end {
		times = append(times, at)
	}
	return times
}

// appendEarlierTime appends the last time before the start of an entry with a mean gap,
// which is as far back as the next lies ahead. What a resolver has learned can date from then.
func (d *drawing) appendEarlierTime(times []int64, entry place) []int64 {
	if meanGap := d.number(d.child(entry, scheduleMeanGap), 0); meanGap > 0 && d.applies(entry, scheduleShare) {
		return append(times, -1-draw.Key(entry.key.At(1)).Exponential(0, meanGap))
	}
	return times
}

func (d *drawing) restarts(b *Behaviour) {
	restarts, list := b.Restarts[:0], d.field(fieldRestarts)
	for i := range int(list.count) {
		entry := d.child(list, i)
		restarts = mergeTimes(d.appendTimes(d.appendEarlierTime(restarts, entry), entry), len(restarts))
	}
	if list.count > 1 {
		restarts = slices.Compact(restarts)
	}
	if first := b.Born + 1; len(restarts) > 0 && restarts[0] < first {
		early, _ := slices.BinarySearch(restarts, first)
		restarts = slices.Delete(restarts, 0, early)
	}
	b.Restarts = restarts
}

// mergeTimes sorts times whose parts before and from split are each in order.
func mergeTimes(times []int64, split int) []int64 {
	n := len(times)
	if split == 0 || split == n {
		return times
	}
	times = append(times, times[split:]...)
	first, second := times[:split], times[n:]
	for len(second) > 0 {
		last := second[len(second)-1]
		for len(first) > 0 && first[len(first)-1] > last {
			times[len(first)+len(second)-1], first = first[len(first)-1], first[:len(first)-1]
		}
		second = second[:len(second)-1]
		times[len(first)+len(second)] = last
	}
	return times[:n]
}

// outages comes before restarts, because it borrows that slice for the outages' starts.
func (d *drawing) outages(b *Behaviour) {
	outages, list := b.Outages[:0], d.field(fieldOffline)
	for i := range int(list.count) {
		entry := d.child(list, i)
		b.Restarts = d.appendTimes(b.Restarts[:0], entry)
		for n, at := range b.Restarts {
			// Negative counters keep each outage's length apart from the entry's other draws.
			length := d.number(d.at(entry.first+scheduleFor, draw.Key(entry.key.At(int64(-1-n)))), 0)
			if length > 0 {
				outages = append(outages, keyset.Span{From: at, To: at + length})
			}
		}
	}
	b.Outages = keyset.Merge(outages)
}

// checkEvents refuses a list of schedules that can pass MaxEvents before the plan's end.
func (p *program) checkEvents(list ref, end int64) *fault.Error {
	var events int64
	p.items(list, func(entry *term) {
		gap := min(p.least(entry.first+scheduleEvery, keyset.Never), p.least(entry.first+scheduleMeanGap, keyset.Never))
		events += 1 + max(end-p.least(entry.first+scheduleOffset, 0), 0)/gap
	})
	if events > MaxEvents {
		return fault.BadInputf("a resolver could have %d of these in the plan's %s, and the limit is %d",
			events, input.FormatDuration(end), MaxEvents).WithFix("lengthen the shortest gap")
	}
	return nil
}
