package engine

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// The bound on the replays decides a phase, so it may go by nothing that happens later. The steps of a real play do,
// since it looks ahead to skip. So work counts the events that a replay must simulate, from what the resolver and the
// root do before the phase's end. Whatever this leaves out costs time, and clears nobody.

// mostWork is what the replays of one phase may take. An event takes about half a microsecond.
func (j *Job) mostWork() int64 {
	const always, each = 20_000_000, 100
	return always + each*int64(j.roster.Len())
}

// A past is what the root has done by a phase's end.
type past struct {
	end, length int64
	// events is what that costs any resolver, and fetches is about how often one asks.
	events, fetches int64
	// overload is its events for one resolver. A replay skips most of those, unless it is of a forwarder.
	overload int64
}

// pastOf takes the events of the overload, for one resolver.
func (j *Job) pastOf(phase int, overload int64) past {
	const toBegin, eachChange, setsAnEvent = 6, 3, 4
	w := j.root
	p := past{end: w.Phases[phase].To, length: w.Phases[phase].To - w.Origin, overload: overload}
	last := w.SetAt(p.end - 1)
	p.events = toBegin + eachChange*int64(w.EraOf[last]) + int64(last)/setsAnEvent
	for i, until := last, p.end; i >= 0 && until > w.Origin; i, until = i-1, w.Sets[i].From {
		p.fetches += 1 + 2*(until-max(w.Sets[i].From, w.Origin))/max(w.Sets[i].TTL, 1)
	}
	return p
}

func spansBefore(spans []keyset.Span, end int64) []keyset.Span {
	return keyset.Without(spans, []keyset.Span{{From: end, To: keyset.Never}})
}

// upTo returns a resolver's behaviours without what is drawn for a later time, and without its users.
func upTo(r *population.Resolver, end int64) (past []population.Behaviour) {
	cut := func(b *population.Behaviour) {
		b.Users = 0
		b.Outages = append([]keyset.Span(nil), spansBefore(b.Outages, end)...)
		earlier, _ := slices.BinarySearch(b.Restarts.Times, end)
		b.Restarts.Times = append([]int64(nil), b.Restarts.Times[:earlier]...)
		isLater := func(i population.Install) bool { return i.At >= end && b.ObservedAt < end } // A look may show it.
		b.Installs = append([]population.Install(nil), slices.DeleteFunc(slices.Clone(b.Installs), isLater)...)
		isPromise := func(m population.Mended) bool { return !m.Fact && m.At >= end }
		b.Mends = append([]population.Mended(nil), slices.DeleteFunc(b.Mends, isPromise)...)
	}
	for k := range r.Behaviours {
		if b := &r.Behaviours[k]; !b.Echo.Contains(end - 1) {
			past = append(past, *b.Altered(cut))
		}
	}
	return past
}

// work returns that of one replay of a resolver without its caches, given the failures of its own play.
func (p past) work(r *population.Resolver, failed []keyset.Span) (sum int64) {
	const eachDate, eachFailure, eachLoss, restartsAnEvent, overloadAnEvent = 2, 8, 2, 4, 16
	failures := len(spansBefore(failed, p.end))
	for _, b := range upTo(r, p.end) {
		if b.Holds().From >= p.end { // How many of those there are depends on the future.
			continue
		}
		restarts := int64(len(b.Restarts.Times))
		if b.Restarts.MeanGap > 0 {
			restarts += p.length / b.Restarts.MeanGap
		}
		for _, c := range b.Restarts.Cycles {
			restarts += p.length / max(c.Every, 1)
		}
		dates := len(b.Outages) + len(b.Installs) + len(b.Mends) + len(b.SeenBefore)
		upstreams := int64(len(b.Upstreams))
		lost := draw.MulDiv(p.fetches, min(b.LossPPB, draw.Billion-b.LossPPB), draw.Billion)
		sum += p.events*max(upstreams, 1) + max(3*p.overload*upstreams, p.overload/overloadAnEvent) +
			int64(eachDate*dates+eachFailure*failures)
		sum += restarts/restartsAnEvent + eachLoss*lost
	}
	return sum
}

// failed returns the times in which the resolver just played fails or is in doubt, of any cause.
func (s *shardRecords) failed() (spans []keyset.Span) {
	for k := range s.drawn.Behaviours {
		spans = append(spans, verdict.Spans(s.accounts[k].Failures)...)
	}
	return keyset.Merge(spans)
}
