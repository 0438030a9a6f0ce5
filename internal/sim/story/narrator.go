package story

import (
	"fmt"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

// narrator watches one behaviour change, and puts each change into words.
type narrator struct {
	Setting
	behaviour *population.Behaviour
	cache     sharedCache

	timeline timeline
	// announced is the last phase whose step has been told.
	announced int
	// failure is the cause last told, which stands while the resolver is off.
	failure      verdict.Cause
	failingSince int64
	// holdDownMoving is set while every probe pushes the end of a hold-down back.
	holdDownMoving bool
	// lessons holds the remedies that are particular to its failures.
	lessons []string
}

func (n *narrator) narrate(key draw.Key, account *resolver.Account) ([]Event, error) {
	err := n.replay(key, n.behaviour, account, func(c *change) {
		if c.now == 0 {
			n.tellOpening(c.before)
		}
		n.announceSteps(c.now)
		if c.after.Image != c.before.Image {
			n.tell(c.now, Anchors, "An install puts %s in its image.", n.keys(c.after.Image))
		}
		if c.cycledPower() {
			n.tellPower(c)
		} else if c.after.On {
			n.tellAnchors(c.now, c.before, c.after)
		}
		if c.after.On {
			n.tellFailure(c.now, c.after)
		}
	})
	n.announceSteps(n.end())
	return n.timeline.finish(), err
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
	text += ", and trusts " + n.keys(s.Anchors.Trusted) + "."
	if s.Anchors.Pending != 0 {
		text += " It has a hold-down for " + n.keys(s.Anchors.Pending) + n.until(s) + "."
	}
	n.tell(0, Anchors, "%s", text)
}

func (n *narrator) announceSteps(now int64) {
	for n.announced+1 < n.Phases && n.World.Phases[n.announced+1].From <= now {
		n.announced++
		phase := n.World.Phases[n.announced]
		set := n.World.Sets[n.World.SetAt(phase.From)]
		revoked := ""
		if set.Revoked != 0 {
			revoked = ", with " + n.keys(set.Revoked) + " revoked"
		}
		n.tell(phase.From, Step, "Step %s: the root publishes %s%s, signed by %s (%s bytes).",
			phase.Step, n.keys(set.Published), revoked, n.keys(set.Signers&^set.Revoked), display.Count(set.Bytes))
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
	case !c.before.On:
		n.tell(c.now, Power, "It comes back%s.", n.effectOfRestart(c))
	case was.Trusted == is.Trusted && was.Pending == is.Pending && c.before.HoldDownEnd >= c.after.HoldDownEnd:
		n.timeline.addHarmlessRestart(n.time(c.now))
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
	switch {
	case s.Failure == n.failure:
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
		why, remedy := n.blame(now)
		n.lessons = appendNew(n.lessons, remedy)
		return why
	case cause == verdict.ResponseTooLarge && bytes > n.behaviour.EDNS:
		return fmt.Sprintf("The response has %s bytes, its UDP buffer takes %s, and TCP does not get through.",
			display.Count(bytes), display.Count(n.behaviour.EDNS))
	case lacksKey(cause) && s.Seen != nil:
		return n.whyUntrusted(now, s)
	}
	return s.Failure.Meaning()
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
	n.timeline.add(Event{n.time(now), kind, fmt.Sprintf(format, args...)})
}

func (n *narrator) until(s resolver.Snapshot) string {
	if s.HoldDownEnd == keyset.Never {
		return ""
	}
	return ", due to end on " + n.date(s.HoldDownEnd)
}

func (s Setting) keys(keys keyset.Keys) string {
	names := s.World.Names(keys)
	if keys&s.World.OtherKey() != 0 {
		names = append(names, "a key outside the plan")
	}
	switch last := len(names) - 1; last {
	case -1:
		return "no key"
	case 0:
		return names[0]
	default:
		return strings.Join(names[:last], ", ") + " and " + names[last]
	}
}
