package resolver

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Cue is an event, with all that a resolver's own timers, schedules and luck contribute to it.
type Cue uint8

// The cue of a fetch is its Event, and any of these.
const (
	// alone is set if the timer of the other kind of fetch is not.
	alone Cue = 2 << iota
	// lost is the end of one that overload has defeated, and late of one that it has delayed.
	lost
	late
	// truncated and fragmented are the ends of those whose reply its own path does not let through.
	truncated  = lost | late
	fragmented = 2 * late

	stages = truncated | fragmented
)

// The other cues follow those of fetches.
const (
	// Restarted is a Restart. All after it are Life events.
	Restarted = fragmented + lost + iota
	// Noticed is a Notice, or the passing of one of its State's dates.
	Noticed
	RestartedOnce
	SwitchedOff
	// A prelude begins with one of these. No edge is kept for them.
	lastStarted
	keptRunning
	// These are an observation, with and without a probe due. They only lead from lull to lull.
	looked
	lookedUnprobed

	// Defeated is added to a cue if overload defeats the fetch that it leads to.
	Defeated
	// Cues is their number.
	Cues = 2 * Defeated
)

// Event returns the cue's kind of event.
func (c Cue) Event() Event {
	c %= Defeated
	switch {
	case c < Restarted:
		return Event(c & 1)
	case c == Restarted:
		return Restart
	}
	return Life
}

// Usual reports whether the cue is one that may come again and again: a Restart, or the beginning of an Idle fetch.
func (c Cue) Usual() bool { return c < lost || c == Restarted }

// EndsLate reports whether the cue is the end of a fetch whose reply may come from any site.
func (c Cue) EndsLate() bool { return c%Defeated < Restarted && c%Defeated&stages == late }

// EndsBlocked reports whether the cue is the end of a fetch whose reply its path does not let through.
func (c Cue) EndsBlocked() bool { return c >= truncated && c < Restarted }

// Cue returns that of the resolver's next event, which is due now, unless no stand-in can play it.
// Retry must have come first.
func (r *Resolver) Cue(now int64) (cue Cue, ok bool) {
	t := &r.Timers
	switch now {
	case t.Life:
		cue, ok = r.cueOfLife(now)
		return cue, ok && (cue == Noticed || !r.fruitless())
	case t.Restart.Next:
		return Restarted, !r.fruitless()
	}
	return r.fetchCue(now)
}

// fetchCue is Cue, where the next event is known to be a fetch.
func (r *Resolver) fetchCue(now int64) (cue Cue, ok bool) {
	t, kind := &r.Timers, Refetch
	if now == t.Fetch[Probe].Due {
		kind = Probe
	}
	cue = r.UsualCue(kind)
	if t.Fetch[kind].Stage == Trying {
		end := &r.outcomes[kind]
		if end.trouble == verdict.NoCause {
			return cue | late, end.drawn
		}
		if ending := blockedBy(end.trouble); ending != 0 {
			return cue | ending, true
		}
		return cue | lost, end.trouble == verdict.Overload && end.drawn
	}
	return cue, true
}

// blockedBy returns the end of a fetch with some trouble, if that lies on its own path, or else zero.
func blockedBy(trouble verdict.Cause) Cue {
	switch trouble { //nolint:exhaustive // All others lie elsewhere.
	case verdict.ResponseTooLarge:
		return truncated
	case verdict.FragmentsLost:
		return fragmented
	}
	return 0
}

// UsualCue returns that of a Restart, or of a fetch which begins when its timer is Idle.
func (r *Resolver) UsualCue(event Event) Cue {
	switch {
	case event == Restart:
		return Restarted
	case r.Timers.Fetch[1-event].Due == keyset.Never:
		return Cue(event) | alone
	}
	return Cue(event)
}

// fruitless reports whether its first fetch is still going wrong.
func (r *Resolver) fruitless() bool {
	return !r.cache.filled && (r.Timers.Fetch[Refetch].Stage == Trying || r.Timers.Fetch[Probe].Stage == Trying)
}

// Install does to the State what the installs that are due will do, and reports whether it did. Doing that twice does
// no harm, and the rest of their event is a start like any other. It must come before the Cue of a Life event.
func (r *Resolver) Install(now int64) bool {
	due := r.behaviour.Installs[r.schedules.install:]
	if len(due) == 0 || due[0].At > now || min(r.due.unscheduled, r.looks.next) <= now {
		return false
	}
	r.Account.reach(r, now)
	for ; len(due) > 0 && due[0].At <= now; due = due[1:] {
		r.install(due[0])
	}
	r.Record(now)
	return true
}

// cueOfLife looks at what the schedules are about to do, and leaves them as they were.
func (r *Resolver) cueOfLife(now int64) (cue Cue, ok bool) {
	was := r.schedules
	switch {
	case now < min(was.next, r.due.undated, r.looks.next):
		return Noticed, true
	case min(r.due.unscheduled, r.looks.next) <= now:
		return 0, false
	}
	wasOn, halt := r.life.on, r.Timers.Halt
	restarted := r.advanceSchedules(now)
	cue = RestartedOnce
	if !r.life.on {
		cue = SwitchedOff
	}
	r.schedules, r.life.on = was, wasOn
	r.Timers.Halt = halt
	return cue, restarted || cue != RestartedOnce || !wasOn
}

// takeCue gives a stand-in the timers, schedules and luck that lead to a cue.
func (r *Resolver) takeCue(cue Cue, now int64) {
	if cue >= Defeated {
		r.standIn.defeated, cue = true, cue-Defeated
	}
	t, b := &r.Timers, r.behaviour
	*t = Timers{Fetch: [Fetches]Fetch{untouched, untouched}, Expires: someTime, Life: someTime, Halt: keyset.Never}
	t.Restart.Next, r.schedules.next = keyset.Never, keyset.Never
	t.Strays = keyset.Never
	r.outcomes = [Fetches]outcome{{began: passed}, {began: passed}}
	switch kind := cue.Event(); {
	case kind == Restart:
		t.Restart.Next = now
	case cue == Noticed, cue == looked:
		t.Life = now
	case cue == lookedUnprobed:
		t.Life, t.Fetch[Probe].Due = now, keyset.Never
	case kind == Life:
		t.Life, r.schedules.next = now, now
		b.Restarts.Times = []int64{now}
		if cue == SwitchedOff {
			b.Outages = []keyset.Span{{From: now, To: keyset.Never}}
		}
	default:
		t.Fetch[kind].Due = now
		if cue&alone != 0 {
			t.Fetch[1-kind].Due = keyset.Never
		}
		switch f, end := &t.Fetch[kind], &r.outcomes[kind]; cue & stages {
		case lost:
			f.Stage, end.trouble = Trying, verdict.Overload
			end.drawn = true
		case truncated:
			f.Stage, end.trouble = Trying, verdict.ResponseTooLarge
		case fragmented:
			f.Stage, end.trouble = Trying, verdict.FragmentsLost
		case late:
			f.Stage, end.site = Trying, r.route.Home
		}
	}
}
