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
	"cmp"
	"math"
	"slices"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// Trial is one run of real resolvers through a whole plan.
type Trial struct {
	// SilentCaches is set if a cache that is off drops queries, like a dead host. Otherwise its port is closed.
	SilentCaches bool
	Timeline     *keyset.Timeline
	// Links lists up to MostLinks resolvers, each after the caches to which it forwards.
	Links []Link
	// Box is set by RunBox.
	Box *Box
	// Capture, unless it is empty, is the path of a pcap file that gets the root's traffic.
	Capture string
	// AskEvery, unless it is zero, replaces the usual gaps between probes.
	AskEvery int64
}

// MostLinks is the most resolvers that one trial may have. Each is asked for two names of its own.
const MostLinks = zone.Probes / 2

// Link is one resolver. Its Upstreams are positions in the trial's Links.
type Link struct {
	// Program is one of Programs.
	Program string
	// Key addresses the model's draws for it. The real program makes its own.
	Key draw.Key
	population.Behaviour
}

// OwnMaxTTL returns the longest that the link caches anything, or zero if it keeps its program's default.
func (l *Link) OwnMaxTTL() int64 {
	usual, _ := profile.Builtin(l.Profile.Name)
	if l.Profile.MaxTTL == usual.MaxTTL {
		return 0
	}
	return cmp.Or(l.Profile.MaxTTL, math.MaxInt32)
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

// StatusOf returns what a reply shows, given the code that it should have.
func StatusOf(reply *dns.Msg, rcode int) Status {
	switch {
	case reply.Rcode != rcode || rcode == dns.RcodeSuccess && len(reply.Answer) == 0:
		return Error
	case !reply.AuthenticatedData:
		return Insecure
	}
	return Secure
}

// Failing reports whether a resolver that should be serving validated answers is not.
func (s Status) Failing() bool { return s != Off && s != Secure }

func (s Status) answers() bool { return s == Secure || s == Insecure }

// Change is the first probe that found a new status, in seconds after the plan's start.
type Change struct {
	At     int64  `json:"at"`
	Status Status `json:"status"`
}

// History is one resolver's changes of status. The first is from before the plan's start.
type History []Change

// At returns the status at a moment.
func (h History) At(moment int64) (status Status) {
	for _, change := range h {
		if change.At <= moment {
			status = change.Status
		}
	}
	return status
}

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
	hour = input.Hour
	day  = input.Day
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
