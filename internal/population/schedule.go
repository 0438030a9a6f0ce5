package population

import (
	"slices"

	"halvard.example/rollcall/internal/draw"
	"halvard.example/rollcall/internal/fault"
	"halvard.example/rollcall/internal/input"
	"halvard.example/rollcall/internal/root"
)

// schedule yields the times of one entry of "restarts" or "offline", in order.
// The n-th time does not depend on how many are taken.
type schedule struct {
	// at is the current time, root.Never once there are no more.
	at             int64
	n              int64
	every, meanGap int64
	gaps           draw.Key
}

func (d *drawing) schedule(entry place) schedule {
	if !d.applies(entry, scheduleShare) {
		return schedule{at: root.Never}
	}
	if meanGap := d.number(d.child(entry, scheduleMeanGap), 0); meanGap > 0 {
		s := schedule{meanGap: meanGap, gaps: draw.Key(entry.key.At(1))}
		s.advance()
		return s
	}
	if every := d.number(d.child(entry, scheduleEvery), 0); every > 0 {
		return schedule{at: d.number(d.child(entry, scheduleOffset), 0), every: every}
	}
	return schedule{at: d.number(d.child(entry, scheduleAt), root.Never)}
}

func (s *schedule) advance() {
	s.n++
	switch {
	case s.meanGap > 0:
		s.at += max(s.gaps.Exponential(s.n, s.meanGap), 1)
	case s.every > 0:
		s.at += s.every
	default:
		s.at = root.Never
	}
}

func (d *drawing) restarts(b *Behaviour) {
	restarts, list := b.Restarts[:0], d.field(fieldRestarts)
	first, end := max(b.Born+1, 0), d.roster.timeline.End
	for i := range int(list.count) {
		for s := d.schedule(d.child(list, i)); s.at < end; s.advance() {
			if s.at >= first {
				restarts = append(restarts, s.at)
			}
		}
	}
	if list.count > 1 {
		slices.Sort(restarts)
		restarts = slices.Compact(restarts)
	}
	b.Restarts = restarts
}

func (d *drawing) outages(b *Behaviour) {
	outages, list := b.Outages[:0], d.field(fieldOffline)
	for i := range int(list.count) {
		entry := d.child(list, i)
		for s := d.schedule(entry); s.at < d.roster.timeline.End; s.advance() {
			// Negative counters keep each outage's length apart from the entry's other draws.
			length := d.number(d.at(entry.first+scheduleFor, draw.Key(entry.key.At(-1-s.n))), 0)
			if length > 0 && s.at+length > 0 {
				outages = append(outages, root.Span{From: s.at, To: s.at + length})
			}
		}
	}
	b.Outages = root.Merge(outages)
}

// checkEvents refuses a list of schedules that can pass MaxEvents before the plan's end.
func (p *program) checkEvents(list ref, end int64) *fault.Error {
	var events int64
	p.items(list, func(entry *term) {
		gap := min(p.least(entry.first+scheduleEvery, root.Never), p.least(entry.first+scheduleMeanGap, root.Never))
		events += 1 + max(end-p.least(entry.first+scheduleOffset, 0), 0)/gap
	})
	if events > MaxEvents {
		return fault.BadInputf("a resolver could have %d of these in the plan's %s, and the limit is %d",
			events, input.FormatDuration(end), MaxEvents).WithFix("lengthen the shortest gap")
	}
	return nil
}
