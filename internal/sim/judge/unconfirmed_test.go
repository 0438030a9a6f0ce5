package judge_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// The phases begin on days 0, 10 and 12, and the findings are on day 11. Of 1,000 users, 10 may fail.
func TestUnconfirmedLoadTurnsOnlyAGo(t *testing.T) {
	const day = input.Day
	const over, lasting, candidate = report.OverCapacity, report.LastingOverload, report.OtherCandidate
	const overload, stale = verdict.Overload, verdict.StaleAnchor
	for _, c := range []struct {
		why   string
		kind  report.UnconfirmedKind
		users int64
		cause verdict.Cause
		// want holds each phase's decision, with a star if it names the finding.
		want string
	}{
		{"an excess reaches every later phase", over, 0, overload, "go undecided* undecided* "},
		{"a no-go stays, with a note", over, 11, stale, "no-go no-go* no-go* "},
		{"a candidate's load reaches only its own phase", candidate, 0, overload, "go undecided* go "},
		{"four times two users are allowed", lasting, 2, overload, "go go go "},
		{"four times three are not", lasting, 3, overload, "go undecided* go "},
		{"nor are those behind a cache", lasting, 3, verdict.UpstreamFailing, "go undecided* go "},
		{"other harm counts once", lasting, 10, stale, "go go go "},
		{"lasting overload leaves a no-go alone", lasting, 11, overload, "no-go no-go no-go "},
	} {
		w := newWorld("2027-01-01", "10d", "12d", "20d", "{users_failing: 1%}")
		findings := []report.Unconfirmed{{Kind: c.kind, At: w.Time(11 * day), Seconds: day}}
		members := []member{failing(c.users, failure(0, 20*day, c.cause)), failing(1000 - c.users)}
		got := ""
		for i, frame := range w.frames {
			tally, p := w.tally(i, members), w.judge(i, members...)
			frame.Confirm(&p, tally, findings)
			got += fmt.Sprint(p.Decision, map[bool]string{true: "*"}[p.Unconfirmed != nil], " ")
			if !tally.Equal(w.tally(i, members)) {
				t.Errorf("%s: the tally has changed", c.why)
			}
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", c.why, got, c.want)
		}
	}
}

func TestTheReasonNamesTheEarliestUnconfirmedLoad(t *testing.T) {
	w := newWorld("2027-01-01", "10d", "12d", "20d", "{users_failing: 1%}")
	first := report.Unconfirmed{
		Kind: report.OverCapacity, Site: "islands", Transport: "tcp",
		At: w.Time(3725), Seconds: 8, Served: 1817, Capacity: 128,
	}
	later := report.Unconfirmed{Kind: report.OverCapacity, Site: "north", At: w.Time(9000), Seconds: 1}
	healthy := []member{failing(1000)}
	p := w.judge(1, healthy...)
	w.frames[1].Confirm(&p, w.tally(1, healthy), []report.Unconfirmed{later, first})
	const want = "In change the load is not confirmed: site islands over TCP answered 1,817 queries " +
		"in 8s from 2027-01-01 01:02:05, where its capacity allows 128."
	if got := p.Reason(); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}
