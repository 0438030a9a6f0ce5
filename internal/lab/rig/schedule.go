package rig

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/keyset"
)

// warmUp is how long before a trial begins an already running resolver is switched on.
// Its network is flawless until then, so that it begins with a cached key set.
const warmUp = hour

// lastLook is how long before a phase ends it is probed for the last time, so that a slow probe ends within it.
const lastLook = hour / 2

// schedule chooses the moments at which the clock stops.
type schedule struct {
	// events holds the moments still to come at which something is done to the root or a resolver.
	events       []int64
	coarse, fine int64
	// alertFor is how long after an event a cached key set may still hide its effect.
	alertFor   int64
	alertUntil int64
}

func newSchedule(t *Trial) *schedule {
	s := &schedule{
		coarse: cmp.Or(t.AskEvery, coarseStep(t.Timeline)), fine: cmp.Or(t.AskEvery, FineStep),
		events: []int64{t.Timeline.End}, alertUntil: keyset.Always,
	}
	for _, phase := range t.Timeline.Phases {
		s.events = append(s.events, phase.From, phase.To-lastLook)
	}
	for _, set := range t.Timeline.Sets {
		s.alertFor = max(s.alertFor, set.TTL+FineStep)
	}
	for _, key := range t.Timeline.Keys {
		s.events = append(s.events, key.PublishedSince)
	}
	s.events = append(s.events, t.rootDates()...)
	for _, link := range t.Links {
		s.events = append(s.events, link.dates()...)
		for _, look := range link.looks() {
			s.events = append(s.events, look.At)
		}
		for _, start := range link.starts(t.Begins()) {
			s.events = append(s.events, start, start+link.ClockSetAfter)
		}
	}
	slices.Sort(s.events)
	return s
}

// next returns the first stop after now.
func (s *schedule) next(now int64) int64 {
	for len(s.events) > 0 && s.events[0] <= now {
		s.events = s.events[1:]
		s.alertUntil = now + s.alertFor
	}
	step := s.coarse
	if now < s.alertUntil {
		step = s.fine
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
