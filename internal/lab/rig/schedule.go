package rig

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// warmUp is how long before the start an already running resolver is switched on.
// Its network is flawless until the start, so that it begins with a cached key set.
const warmUp = hour

// lastLook is how long before a phase ends it is probed for the last time, so that a slow probe ends within it.
const lastLook = hour / 2

// schedule chooses the moments at which the clock stops.
type schedule struct {
	// events holds the moments still to come at which something is done to the root or a resolver.
	events []int64
	coarse int64
	// alertFor is how long after an event a cached key set may still hide its effect.
	alertFor   int64
	alertUntil int64
}

func newSchedule(t *Trial) *schedule {
	s := &schedule{coarse: coarseStep(t.Timeline), events: []int64{t.Timeline.End}}
	for _, phase := range t.Timeline.Phases {
		s.events = append(s.events, phase.From, phase.To-lastLook)
	}
	for i, set := range t.Timeline.Sets {
		s.alertFor = max(s.alertFor, set.TTL+FineStep)
		if before := t.Timeline.Sets[max(i-1, 0)]; before.BadSigners != set.BadSigners {
			s.events = append(s.events, set.From)
		} else if before.Expiration < set.From {
			s.events = append(s.events, before.Expiration+1, set.From)
		}
	}
	for _, site := range t.Timeline.Sites {
		s.addSpans(slices.Concat(site.Outages[keyset.UDP], site.Outages[keyset.TCP], site.Frozen))
	}
	for _, link := range t.Links {
		s.events = append(s.events, link.ReadOnlyFrom)
		s.addSpans(link.Outages)
		for _, start := range link.starts() {
			s.events = append(s.events, start, start+link.ClockSetAfter)
		}
	}
	slices.Sort(s.events)
	return s
}

func (s *schedule) addSpans(spans []keyset.Span) {
	for _, span := range spans {
		s.events = append(s.events, span.From, span.To)
	}
}

// next returns the first stop after now.
func (s *schedule) next(now int64) int64 {
	for len(s.events) > 0 && s.events[0] <= now {
		s.events = s.events[1:]
		s.alertUntil = now + s.alertFor
	}
	step := s.coarse
	if now < s.alertUntil {
		step = FineStep
	}
	return min(now+step-(now%step+step)%step, s.nextEvent(now))
}

// nextEvent returns the first moment after now at which something is done to the root or a resolver.
func (s *schedule) nextEvent(now int64) int64 {
	if i, _ := slices.BinarySearch(s.events, now+1); i < len(s.events) {
		return s.events[i]
	}
	return keyset.Never
}

func inAny(spans []keyset.Span, at int64) bool {
	return slices.ContainsFunc(spans, func(s keyset.Span) bool { return s.Contains(at) })
}

// shouldRun reports whether the resolver is switched on at a moment.
func (l *Link) shouldRun(at int64) bool { return l.Born <= at && !inAny(l.Outages, at) }

// starts returns the moments at which it is switched on or restarted, in no order.
func (l *Link) starts() []int64 {
	starts := append(l.Restarts.During(keyset.Span{From: max(l.Born+1, 0), To: plan.MaxLength}), l.Born)
	for _, install := range l.Installs {
		starts = append(starts, install.At)
	}
	for _, outage := range l.Outages {
		starts = append(starts, outage.To)
	}
	return starts
}

// startsIn reports whether it is started after one moment, up to and including another.
func (l *Link) startsIn(after, upTo int64) bool {
	return slices.ContainsFunc(l.starts(), func(at int64) bool { return after < at && at <= upTo })
}

// clockOffset returns by how much its clock is set wrong at a moment.
func (l *Link) clockOffset(at int64) int64 {
	if l.ClockSetAfter > 0 && !l.startsIn(at-l.ClockSetAfter, at) {
		return 0
	}
	return l.ClockOffset
}

// image returns the anchors that its image holds at a moment.
func (l *Link) image(at int64) keyset.Keys {
	anchors := l.Anchors
	for _, install := range l.Installs {
		if install.At <= at {
			anchors = install.Anchors
		}
	}
	return anchors
}

// learned returns what an automatic resolver that is already running has in its state at the start.
func (l *Link) learned(timeline *keyset.Timeline) []population.Learned {
	if l.HasLearned || l.Born != keyset.Always || l.Anchors&timeline.InitialSigners == 0 {
		return l.Learned
	}
	var learned []population.Learned
	for i, key := range timeline.Keys {
		since := key.PublishedSince
		if since == keyset.Never || since == keyset.Always {
			continue
		}
		if since <= -holdDown {
			since = keyset.Always
		}
		learned = append(learned, population.Learned{Key: 1 << i, PendingSince: since})
	}
	return learned
}
