// Package rig runs real resolvers against a plan's signed root on a stepped clock.
//
// Each trial is a child process in namespaces of its own, where loopback is the
// only network. That process is the root, the operator and the client at once,
// all on one thread: it moves the clock, restarts what is due, waits until every
// resolver thread sleeps, and asks each resolver for a signed name. The resolvers'
// clocks stand still in between (see shim/clock.c), so the outcome does not depend
// on how busy the machine is.
package rig

import (
	"slices"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
)

// Trial is one run of real resolvers through a whole plan.
type Trial struct {
	Timeline *keyset.Timeline
	// Chain lists resolvers that each forward to the one before. The first asks the root.
	Chain []Link
}

// Link is one resolver. Of its behaviour the rig reproduces all but random packet loss.
type Link struct {
	// Program is one of Programs.
	Program string
	population.Behaviour
}

// Status is what a client gets from a resolver.
type Status string

const (
	// Off means that the resolver is not meant to be running.
	Off Status = "off"
	// Secure is an answer marked as authentic.
	Secure Status = "secure"
	// Insecure is an answer that was not validated.
	Insecure Status = "insecure"
	// Error is a reply without an answer, such as SERVFAIL.
	Error Status = "error"
	// Silent means that no reply came.
	Silent Status = "silent"
	// Down means that the program exited or would not start.
	Down Status = "down"
)

// Failing reports whether a resolver that should be serving validated answers is not.
func (s Status) Failing() bool { return s != Off && s != Secure }

// Change is the first probe that found a new status, in seconds after the plan's start.
type Change struct {
	At     int64
	Status Status
}

// History is one resolver's changes of status. The first is at second zero.
type History []Change

// Failures returns the times in which the resolver was failing, up to the end of its plan.
func (h History) Failures(end int64) []keyset.Span {
	var spans []keyset.Span
	for _, change := range slices.Backward(h) {
		if change.Status.Failing() {
			spans = append(spans, keyset.Span{From: change.At, To: end})
		}
		end = change.At
	}
	return keyset.Merge(spans)
}

const (
	hour = 3600
	day  = 24 * hour
)

// FineStep is the gap between probes while anything is changing.
const FineStep = hour

// coarseStep is the longest gap between probes. It divides the resolvers' usual
// refresh intervals, so that their timers are not late time after time.
func coarseStep(timeline *keyset.Timeline) int64 {
	for _, set := range timeline.Sets {
		if set.TTL < day {
			return FineStep
		}
	}
	return 3 * hour
}
