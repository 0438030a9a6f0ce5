package judge_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// Of 1,000 users, 10 may fail.
var onePercent = newWorld("2027-01-01", "10d", "12d", "20d", "{users_failing: 1%}")

func stuckFor(users int64) member {
	return failing(users, failure(0, 20*input.Day, verdict.StaleAnchor))
}

func TestTheMarginCountsUnknownUsersWhateverTheDecision(t *testing.T) {
	for _, c := range []struct {
		failing, unknown, margin int64
		decision                 report.Decision
	}{{3, 4, 3, report.Go}, {3, 9, -2, report.Undecided}, {15, 9, -14, report.NoGo}, {15, 0, -5, report.NoGo}} {
		p := onePercent.judge(0, stuckFor(c.failing), member{users: c.unknown}, failing(1000-c.failing-c.unknown))
		l := p.Limit
		if p.Decision != c.decision || l.Margin != c.margin || l.Margin != l.Allowed()-l.UsersFailing-l.UsersUnknown {
			t.Errorf("%+v: got %s with %+v", c, p.Decision, l)
		}
	}
}

func TestAForecastCountsInTheDecision(t *testing.T) {
	r := report.Report{
		Phases:   []report.Phase{onePercent.judge(0, failing(1000))},
		Forecast: []report.Phase{onePercent.judge(1, failing(1000)), onePercent.judge(2, failing(989), stuckFor(11))},
	}
	r.Decide()
	if r.Decision != report.NoGo || !strings.HasPrefix(r.Reason, "In checkpoint, 11 users are failing") {
		t.Errorf("the run is %s: %s", r.Decision, r.Reason)
	}
}

func TestAGoSaysWhatItRestsOn(t *testing.T) {
	r := report.Report{Run: "r", Phases: []report.Phase{onePercent.judge(0, failing(1000))}}
	r.Decide()
	if strings.Contains(r.Reason, "promise") || len(r.Caveats()) > 0 {
		t.Errorf("a plain go has the reason %q and the caveats %q", r.Reason, r.Caveats())
	}
	r.Basis, r.EarlierModel = report.Basis{Promised: true, Assumptions: []string{"Each counts as one user."}}, "2"
	r.Decide()
	caveats := strings.Join(r.Caveats(), " ")
	for _, want := range []string{"sealed by model 2", "rests on promises", "Each counts as one user."} {
		if !strings.Contains(caveats, want) || !strings.Contains(r.Reason, "rests on promises") {
			t.Errorf("want %q; the reason is %q, and the caveats are %q", want, r.Reason, caveats)
		}
	}
}

func TestAnUndecidedPhaseSaysWhatLeavesItOpen(t *testing.T) {
	for cause, want := range map[verdict.Cause]string{
		verdict.Opaque: "the population", verdict.Timing: "timing", verdict.LoadNotPlayed: "not played",
	} {
		tally, frame := onePercent.tally(0, []member{failing(1000)}), onePercent.frames[0]
		tally.AddFailures(frame, []verdict.Failure{{Span: keyset.Span{To: input.Day}, Cause: cause}}, 50)
		if reason := frame.Complete(tally, []string{"all"}).Reason(); !strings.Contains(reason, want) {
			t.Errorf("%s: the reason is %q", cause, reason)
		}
	}
}

func TestAPlanThatEndsWithinATTLIsUndecided(t *testing.T) {
	w := worldOf(`
start: 2027-01-01
end: 11d
zone: {dnskey_ttl: 36h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: publish, at: 10d, publish: [K2]}]
limits: {users_failing: 1%}`)
	if p := w.judge(1, failing(1)); p.Decision != report.Undecided || !strings.Contains(p.Reason(), "ends-too-soon") {
		t.Errorf("the last phase is %s: %s", p.Decision, p.Reason())
	}
}
