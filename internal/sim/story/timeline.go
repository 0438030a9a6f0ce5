package story

import (
	"fmt"
	"time"

	"halvard.example/rollcall/internal/base/display"
)

// A resolver can restart every minute. So of each phase, a timeline keeps only
// the events at its start, those from its first failure on, and those at its end.
const (
	keptInARow = 30
	keptAtEnd  = 10
)

// A timeline collects a bounded number of events.
type timeline struct {
	events []Event
	// inARow counts the events kept since the phase began or first failed.
	inARow int
	failed bool
	// latest holds the newest events after those, and leftOut counts the ones between.
	latest  []Event
	leftOut int
	// restarts counts those since the last event that changed nothing.
	restarts                  int
	firstRestart, lastRestart time.Time
}

func (t *timeline) add(event Event) {
	t.sumRestarts()
	if event.Kind == Step || event.Kind == Unplayed || event.Kind == Failure && !t.failed {
		t.closeGap()
		t.inARow, t.failed = 0, event.Kind == Failure
	}
	t.keep(event)
}

func (t *timeline) addHarmlessRestart(at time.Time) {
	t.restarts++
	if t.restarts == 1 {
		t.firstRestart = at
	}
	t.lastRestart = at
}

func (t *timeline) finish() []Event {
	t.sumRestarts()
	t.closeGap()
	return t.events
}

func (t *timeline) keep(event Event) {
	if t.inARow < keptInARow {
		t.inARow++
		t.events = append(t.events, event)
	} else {
		t.latest = append(t.latest, event)
		if len(t.latest) > keptAtEnd {
			t.latest = t.latest[1:]
			t.leftOut++
		}
	}
}

func (t *timeline) sumRestarts() {
	if t.restarts == 1 {
		t.keep(Event{t.firstRestart, Power, "It restarts, with its anchors unchanged."})
	} else if t.restarts > 1 {
		t.keep(Event{t.firstRestart, Power, fmt.Sprintf("It restarts %s up to %s, with its anchors unchanged.",
			display.Plural(t.restarts, "time"), display.Time(t.lastRestart))})
	}
	t.restarts = 0
}

func (t *timeline) closeGap() {
	if t.leftOut > 0 {
		text := fmt.Sprintf("(%s of the same kinds left out.)", display.Plural(t.leftOut, "event"))
		t.events = append(t.events, Event{t.events[len(t.events)-1].At, Power, text})
	}
	t.events = append(t.events, t.latest...)
	t.latest, t.leftOut = nil, 0
}
