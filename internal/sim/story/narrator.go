package story

import (
	"cmp"
	"fmt"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// narrator watches one behaviour change, and puts each change into words.
type narrator struct {
	Setting
	// behaviour changes with each of the promises that is kept.
	behaviour *population.Behaviour
	promises  []population.Mended
	caches    []sharedCache
	// candidate is set if the behaviour is only a guess.
	candidate bool

	// account knows from when on the replay rests on overload that was not played. None of that is told.
	account *resolver.Account

	timeline timeline
	// announced is the last phase whose step has been told.
	announced int
	// failure is the cause last told, which stands while the resolver is off.
	failure      verdict.Cause
	failingSince int64
	// inDoubt is set while it is open whether it validates.
	inDoubt bool
	// holdDownMoving is set while every probe pushes the end of a hold-down back.
	holdDownMoving bool
	// lessons holds the remedies that are particular to its failures.
	lessons []advice
}

// observed begins a sentence on the keys of an observation. A candidate may have its own, which nobody saw.
func (n *narrator) observed() string {
	if n.candidate {
		return "It is observed, and as this candidate it then trusts"
	}
	return "It is observed to trust"
}

func (n *narrator) narrate(key draw.Key, b *population.Behaviour, account *resolver.Account) ([]Event, error) {
	n.account = account
	err := n.replay(key, b, account, func(c *change) {
		if c.now == 0 {
			n.tellOpening(c.before)
		}
		n.announceSteps(min(c.now, account.UnplayedFrom()))
		if replaced := n.tellOutsideHelp(c); c.cycledPower() {
			n.tellPower(c)
		} else if c.after.On && !replaced {
			n.tellAnchors(c.now, c.before, c.after)
		}
		if c.after.On {
			n.tellFailure(c.now, c.after)
		}
	})
	n.tellUnplayed()
	n.announceSteps(n.end())
	return n.timeline.finish(), err
}

// tellUnplayed tells where the play ended, and after that only the failures that the records have.
func (n *narrator) tellUnplayed() {
	from := max(n.account.UnplayedFrom(), 0)
	if from >= n.end() {
		return
	}
	say := func(now int64, kind Kind, text string) {
		n.announceSteps(now)
		n.timeline.add(Event{n.time(now), kind, text})
	}
	say(from, Unplayed, "The play of overload has ended, so what it does from here on is not known.")
	var last verdict.Failure
	for _, f := range n.account.Failures {
		if f.To <= from || !f.Cause.IsFailure() {
			continue
		}
		if f.From < from {
			say(from, Failure, fmt.Sprintf("Whatever is dropped, it goes on failing (%s) for now.", f.Cause))
		} else if f.Cause != last.Cause || f.From > last.To {
			say(f.From, Failure,
				fmt.Sprintf("Whatever is dropped, it fails (%s) from about then. %s", f.Cause, f.Cause.Meaning()))
		}
		last = f
	}
}

// tellOutsideHelp tells what was done to the resolver, or seen of it, and reports whether that replaced its anchors.
func (n *narrator) tellOutsideHelp(c *change) (replaced bool) {
	was, is := &c.before, &c.after
	if was.ClockUnset && !is.ClockUnset && is.On && was.Failure == verdict.ClockError {
		n.tell(c.now, Power, "Its clock is set.")
	}
	for i := was.Mends; i < is.Mends; i++ {
		n.tellPromise(c.now, &n.promises[i])
	}
	switch due := was.ObservedAt <= c.now; { // A change of validation also changes which observation it awaits.
	case due && was.Unobserved && !is.Unobserved:
		n.tell(c.now, Anchors, "%s %s.%s", n.observed(), n.keys(is.Anchors.Trusted), n.holdDown(*is))
		return true
	case due && is.ObservedAt != was.ObservedAt:
		n.tell(c.now, Anchors, "%s %s.%s", n.observed(), n.keys(was.Awaited), n.holdDown(*is))
		return true
	case is.Refreshes != was.Refreshes && !c.cycledPower():
		n.tell(c.now, Anchors, "A helper brings its anchors up to date, and it now trusts %s.",
			n.keys(is.Anchors.Trusted))
		return true
	case is.Repairs != was.Repairs:
		n.tell(c.now, Anchors, "Its owner repairs it, by adding %s.", n.keys(is.Anchors.Trusted&^was.Anchors.Trusted))
	case is.Image != was.Image && is.Refreshes == was.Refreshes && is.Mends == was.Mends:
		n.tell(c.now, Anchors, "An install puts %s in its image.", n.keys(is.Image))
	}
	return false
}

func (n *narrator) holdDown(s resolver.Snapshot) string {
	if s.Anchors.Pending == 0 {
		return ""
	}
	return " It has a hold-down for " + n.keys(s.Anchors.Pending) + n.until(s) + "."
}

func (n *narrator) tellOpening(s resolver.Snapshot) {
	if s.Starts == 0 {
		n.tell(0, Power, "It has not been switched on yet.")
		return
	}
	text := "It is running"
	if !s.On {
		text = "It is offline"
	}
	trusts := "trusts"
	if s.Unobserved {
		trusts = "is known to trust"
	}
	n.tell(0, Anchors, "%s, and %s %s.%s", text, trusts, n.keys(s.Anchors.Trusted), n.holdDown(s))
}

func (n *narrator) announceSteps(now int64) {
	for n.announced+1 < n.Phases && n.World.Phases[n.announced+1].From <= now {
		n.announced++
		phase := n.World.Phases[n.announced]
		set := n.Sets[n.SetAt(phase.From)]
		revoked := ""
		if set.Revoked != 0 {
			revoked = ", with " + n.keys(set.Revoked) + " revoked"
		}
		n.tell(phase.From, Step, "Step %s: the root publishes %s%s, signed by %s (%s bytes).",
			n.stepName(n.announced), n.keys(set.Published), revoked,
			n.keys((set.Signers|set.BadSigners)&^set.Revoked), display.Count(set.Bytes))
	}
}

func (n *narrator) tellPower(c *change) {
	was, is := c.before.Anchors, c.after.Anchors
	switch {
	case !c.after.On:
		n.tell(c.now, Power, "It goes offline.")
		return
	case c.before.Starts == 0:
		n.tell(c.now, Power, "It is switched on for the first time, trusting %s.", n.keys(c.booted.Anchors.Trusted))
	case c.after.Refreshes != c.before.Refreshes:
		n.tell(c.now, Power, "It starts, once a helper has replaced its anchors with %s.", n.keys(is.Trusted))
		return
	case !c.before.On:
		n.tell(c.now, Power, "It comes back%s.", n.effectOfRestart(c))
	case was.Trusted == is.Trusted && was.Pending == is.Pending && c.before.HoldDownEnd >= c.after.HoldDownEnd:
		if c.now < n.account.UnplayedFrom() {
			n.timeline.addHarmlessRestart(n.time(c.now))
		}
		return
	case was.Trusted == is.Trusted && was.Pending == is.Pending:
		n.tell(c.now, Power, "It restarts, which resets the hold-down for %s%s.", n.keys(is.Pending), n.until(c.after))
		return
	default:
		n.tell(c.now, Power, "It restarts%s.", n.effectOfRestart(c))
	}
	n.tellAnchors(c.now, c.booted, c.after)
}

func (n *narrator) effectOfRestart(c *change) (effect string) {
	if n.behaviour.Validation == population.Off { // Its stored state is not lost by that.
		return ", without anchors"
	}
	was, is := c.before.Anchors, c.booted.Anchors
	say := func(keys keyset.Keys, words string) {
		if keys != 0 {
			effect += words + n.keys(keys)
		}
	}
	say(was.Trusted&^is.Trusted, ", and forgets ")
	say(was.Pending&^(is.Trusted|is.Pending), ", and loses its hold-down for ")
	say(is.Trusted&^was.Trusted, ", and now trusts ")
	return effect
}

func (n *narrator) tellAnchors(now int64, before, after resolver.Snapshot) {
	was, is := before.Anchors, after.Anchors
	say := func(keys keyset.Keys, format string) {
		if keys != 0 {
			n.tell(now, Anchors, format, n.keys(keys))
		}
	}
	revoked := is.Revoked &^ was.Revoked
	say(is.Pending&^was.Pending, "It sees %s and starts the hold-down"+n.until(after)+".")
	say(is.Trusted&was.Pending&^was.Trusted, "The hold-down is over: it trusts %s.")
	say(is.Trusted&^(was.Trusted|was.Pending), "It trusts %s at once, without a hold-down.")
	say(was.Pending&^(is.Pending|is.Trusted), "It drops %s, which was withdrawn during the hold-down.")
	say(revoked, "It sees %s revoked, and no longer trusts it.")
	say(was.Trusted&^(is.Trusted|revoked), "It stops trusting %s.")

	moved := is.Pending == was.Pending && after.HoldDownEnd > before.HoldDownEnd && after.HoldDownEnd != keyset.Never
	if moved && !n.holdDownMoving {
		say(is.Pending, "A reply that does not confirm %s starts its hold-down again, as will each further one.")
	}
	n.holdDownMoving = is.Pending != 0 && (moved || n.holdDownMoving && after.Failure != verdict.NoCause)
}

func (n *narrator) tellFailure(now int64, s resolver.Snapshot) {
	if inDoubt := s.Failure.IsDoubt(); inDoubt != n.inDoubt {
		n.inDoubt = inDoubt
		if inDoubt {
			n.tell(now, Anchors, "Whether it validates is open. %s", n.doubt(s))
		}
	}
	switch {
	case s.Failure == n.failure, n.inDoubt && n.failure == verdict.NoCause:
		return
	case n.inDoubt:
		n.tell(now, Recovery, "It is no longer known to fail, %s after it began to.",
			display.Duration(now-n.failingSince))
		s.Failure = verdict.NoCause
	case s.Failure == verdict.NoCause:
		n.tell(now, Recovery, "It validates again, %s after it began to fail.", display.Duration(now-n.failingSince))
	case n.failure == verdict.NoCause:
		n.failingSince = now
		n.tell(now, Failure, "It starts failing (%s). %s", s.Failure, n.why(now, s))
	default:
		n.tell(now, Failure, "It goes on failing (%s). %s", s.Failure, n.why(now, s))
	}
	n.failure = s.Failure
}

// why gives the particulars of a failure, and notes any lesson in them.
func (n *narrator) why(now int64, s resolver.Snapshot) string {
	bytes := n.World.Sets[n.World.SetAt(now)].Bytes
	switch cause := s.Failure; {
	case cause == verdict.UpstreamDown || cause == verdict.UpstreamFailing:
		return n.blame(now, cause)
	case cause == verdict.ValidationOff && n.behaviour.Validation == population.Off:
		return "Its validation is switched off."
	case cause == verdict.ValidationOff && !s.Anchors.Off:
		return "It cannot validate, and is permissive, so it answers all the same."
	case cause == verdict.SignatureExpired && s.Seen != nil:
		return n.whyExpired(now, s.Seen)
	case cause == verdict.ClockError && s.ClockUnset:
		return "Its clock has not been set since it started."
	case cause == verdict.ResponseTooLarge && bytes > n.behaviour.EDNS:
		return fmt.Sprintf("The response has %s bytes, its UDP buffer takes %s, and TCP does not get through.",
			display.Count(bytes), display.Count(n.behaviour.EDNS))
	case cause.LacksKey() && s.Seen != nil:
		return n.whyUntrusted(now, s)
	}
	return s.Failure.Meaning()
}

func (n *narrator) whyExpired(now int64, set *keyset.KeySet) string {
	text := fmt.Sprintf("It fetches a set whose signatures expired on %s.", n.date(set.Expiration))
	if n.Sets[n.SetAt(now)].From == set.From {
		return text + fmt.Sprintf(" The signer has signed nothing since %s.", n.date(set.From))
	}
	return text + " The signer has a newer one, which has not reached the site or cache that it asks."
}

func (n *narrator) whyUntrusted(now int64, s resolver.Snapshot) string {
	signers := s.Seen.Signers &^ s.Seen.Revoked
	text := fmt.Sprintf("It fetches a set signed by %s, but trusts %s.", n.keys(signers), n.keys(s.Anchors.Trusted))
	if s.Anchors.Pending&signers == 0 || s.HoldDownEnd == keyset.Never || n.behaviour.Profile.UnverifiedResetsTimers {
		return text
	}
	return text + fmt.Sprintf(" Its hold-down had %s to go.", display.Duration(s.HoldDownEnd-now))
}

func (n *narrator) tell(now int64, kind Kind, format string, args ...any) {
	if kind == Step || now < n.account.UnplayedFrom() {
		n.timeline.add(Event{n.time(now), kind, fmt.Sprintf(format, args...)})
	}
}

func (n *narrator) until(s resolver.Snapshot) string {
	if s.HoldDownEnd == keyset.Never {
		return ""
	}
	return ", due to end on " + n.date(s.HoldDownEnd)
}

func (s Setting) keys(keys keyset.Keys) string {
	names := s.Names(keys)
	if keys&s.OtherKey() != 0 {
		names = append(names, "a key outside the plan")
	}
	return cmp.Or(listed(names), "no key")
}

// listed joins names as a sentence does.
func listed(names []string) string {
	last := len(names) - 1
	if last < 1 {
		return strings.Join(names, "")
	}
	return strings.Join(names[:last], ", ") + " and " + names[last]
}
