package story

import (
	"fmt"
	"strings"

	"halvard.example/rollcall/internal/display"
	"halvard.example/rollcall/internal/draw"
	"halvard.example/rollcall/internal/model"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/root"
	"halvard.example/rollcall/internal/verdict"
)

// mostInPhase bounds the events told for one phase, since a resolver can restart every minute.
const mostInPhase = 40

// narrator watches one behaviour change, and puts each change into words.
type narrator struct {
	Setting
	behaviour *population.Behaviour
	upstream  string

	events []Event
	// phase is the next to be announced.
	phase, toldInPhase, untold int
	// harmless counts the restarts since the last event that changed nothing; the first was at harmlessFrom.
	harmless     int
	harmlessFrom int64
	failingSince int64
	// holdDownMoving is set while every probe pushes the end of a hold-down back.
	holdDownMoving bool
}

func (n *narrator) narrate(key draw.Key, account *model.Account) []Event {
	env, end := n.Surround(n.behaviour), n.World.Phases[n.Phases-1].To
	env.Account = account
	var r model.Resolver
	r.Start(&env, key, n.behaviour)
	before := r.Snapshot(0)
	n.opening(before)
	for next := r.Next(); next.Second() < end; next = r.Next() {
		r.Leap(end)
		after := r.Snapshot(next.Second())
		n.announceSteps(next.Second())
		n.compare(next.Second(), before, after)
		before = after
	}
	r.Finish(end)
	n.announceSteps(end)
	n.flush()
	return n.events
}

func (n *narrator) opening(s model.Snapshot) {
	n.phase = 1
	state := "It is running"
	if !s.On {
		state = "It is off"
	}
	n.tell(0, Anchors, "%s, and trusts %s.", state, n.keys(s.Anchors.Trusted))
	if s.Anchors.Pending != 0 {
		n.tell(0, Anchors, "%s is in hold-down%s.", n.keys(s.Anchors.Pending), n.until(s))
	}
	n.compareFailure(0, model.Snapshot{}, s)
}

func (n *narrator) announceSteps(now int64) {
	for ; n.phase < n.Phases && n.World.Phases[n.phase].From <= now; n.phase++ {
		n.flush()
		n.toldInPhase = 0
		phase := n.World.Phases[n.phase]
		set := n.World.Sets[n.World.SetAt(phase.From)]
		revoked := ""
		if set.Revoked != 0 {
			revoked = ", with " + n.keys(set.Revoked) + " revoked"
		}
		n.tell(phase.From, Step, "Step %s: the root publishes %s%s, signed by %s (%s bytes).",
			phase.Step, n.keys(set.Published), revoked, n.keys(set.Signers), display.Count(int64(set.Bytes)))
	}
}

func (n *narrator) compare(now int64, before, after model.Snapshot) {
	if after.Image != before.Image {
		n.tell(now, Anchors, "An install puts %s in its image.", n.keys(after.Image))
	}
	if after.Starts != before.Starts || after.On != before.On {
		n.comparePower(now, before, after)
	} else {
		n.compareAnchors(now, before, after)
	}
	n.compareFailure(now, before, after)
}

func (n *narrator) comparePower(now int64, before, after model.Snapshot) {
	was, is := before.Anchors, after.Anchors
	var effect string
	if lost := (was.Trusted | was.Pending) &^ (is.Trusted | is.Pending); lost != 0 {
		effect = ", and forgets " + n.keys(lost)
	}
	if gained := is.Trusted &^ was.Trusted; gained != 0 {
		effect += ", and now trusts " + n.keys(gained)
	}
	switch {
	case !after.On:
		n.tell(now, Power, "It goes offline.")
	case before.Starts == 0:
		n.tell(now, Power, "It is switched on for the first time, trusting %s.", n.keys(is.Trusted))
	case !before.On:
		n.tell(now, Power, "It comes back%s.", effect)
	case effect != "":
		n.tell(now, Power, "It restarts%s.", effect)
	default:
		if n.harmless++; n.harmless == 1 {
			n.harmlessFrom = now
		}
	}
}

func (n *narrator) compareAnchors(now int64, before, after model.Snapshot) {
	was, is := before.Anchors, after.Anchors
	say := func(keys root.Keys, format string) {
		if keys != 0 {
			n.tell(now, Anchors, format, n.keys(keys))
		}
	}
	revoked := is.Revoked &^ was.Revoked
	say(is.Pending&^was.Pending, "It sees %s and starts the hold-down"+n.until(after)+".")
	say(is.Trusted&was.Pending, "The hold-down is over: it trusts %s.")
	say(is.Trusted&^(was.Trusted|was.Pending), "It trusts %s at once, without a hold-down.")
	say(was.Pending&^(is.Pending|is.Trusted), "It drops %s, which was withdrawn during the hold-down.")
	say(revoked, "It sees %s revoked, and no longer trusts it.")
	say(was.Trusted&^(is.Trusted|revoked), "It stops trusting %s.")

	moved := is.Pending == was.Pending && after.HoldDownEnd > before.HoldDownEnd && after.HoldDownEnd != root.Never
	if moved && !n.holdDownMoving {
		say(is.Pending, "A reply that does not confirm %s starts its hold-down again, as will each further one.")
	}
	n.holdDownMoving = is.Pending != 0 && (moved || n.holdDownMoving && after.Failure != verdict.NoCause)
}

func (n *narrator) compareFailure(now int64, before, after model.Snapshot) {
	switch {
	case after.Failure == before.Failure || !after.On:
	case after.Failure == verdict.NoCause:
		n.tell(now, Recovery, "It validates again, after %s.", display.Duration(now-n.failingSince))
	case before.Failure == verdict.NoCause:
		n.failingSince = now
		n.tell(now, Failure, "It starts failing (%s). %s", after.Failure, n.why(after))
	default:
		n.tell(now, Failure, "It goes on failing (%s). %s", after.Failure, n.why(after))
	}
}

func (n *narrator) why(s model.Snapshot) string {
	switch cause := s.Failure; {
	case cause == verdict.UpstreamDown:
		return fmt.Sprintf("Its shared cache %s is not running.", n.upstream)
	case cause == verdict.UpstreamFailing:
		return fmt.Sprintf("Its shared cache %s cannot fetch the key set, or withholds it.", n.upstream)
	case lacksKey(cause) && s.Seen != nil:
		return fmt.Sprintf("The set is signed by %s, and it trusts %s. %s",
			n.keys(s.Seen.Signers&^s.Seen.Revoked), n.keys(s.Anchors.Trusted), cause.Meaning())
	}
	return s.Failure.Meaning()
}

func (n *narrator) tell(now int64, kind Kind, format string, args ...any) {
	if n.toldInPhase++; n.toldInPhase > mostInPhase && (kind != Failure || n.toldFailure()) {
		n.untold++
		return
	}
	n.flush()
	n.events = append(n.events, Event{n.time(now), kind, fmt.Sprintf(format, args...)})
}

// toldFailure reports whether a failure has been told since the last step.
func (n *narrator) toldFailure() bool {
	for i := len(n.events) - 1; i >= 0 && n.events[i].Kind != Step; i-- {
		if n.events[i].Kind == Failure {
			return true
		}
	}
	return false
}

// flush tells what has only been counted.
func (n *narrator) flush() {
	if n.untold > 0 {
		last := n.events[len(n.events)-1].At
		n.events = append(n.events, Event{last, Power, fmt.Sprintf("(%s more events follow, much like these.)", display.Count(int64(n.untold+n.harmless)))})
	} else if n.harmless > 0 {
		text := "It restarts, with its anchors unchanged."
		if n.harmless > 1 {
			text = fmt.Sprintf("It restarts %s times from here on, with its anchors unchanged.", display.Count(int64(n.harmless)))
		}
		n.events = append(n.events, Event{n.time(n.harmlessFrom), Power, text})
	}
	n.harmless, n.untold = 0, 0
}

func (n *narrator) until(s model.Snapshot) string {
	if s.HoldDownEnd == root.Never {
		return ""
	}
	return ", due to end on " + display.Time(n.time(s.HoldDownEnd))
}

func (s Setting) keys(keys root.Keys) string {
	if keys == 0 {
		return "no key"
	}
	return strings.Join(s.World.Names(keys), " and ")
}
