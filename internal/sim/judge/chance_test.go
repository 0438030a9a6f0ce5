package judge_test

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// Of 100,000 users, 1,000 may fail.
func TestAGoMustBearTheBadLuckOfAFewResolvers(t *testing.T) {
	const day = input.Day
	// Each of so many resolvers has so many users.
	type group struct{ count, users int }
	for _, c := range []struct {
		why            string
		failing, sound []group
		cause          verdict.Cause
		want           report.Decision
	}{
		{"a dozen more of many equals", []group{{88, 10}}, []group{{9912, 10}}, verdict.Overload, report.Go},
		{"one too many", []group{{89, 10}}, []group{{9911, 10}}, verdict.Overload, report.Undecided},
		{"three of few equals", []group{{3, 100}}, []group{{997, 100}}, verdict.Overload, report.Go},
		{"four of them", []group{{4, 100}}, []group{{996, 100}}, verdict.Overload, report.Undecided},
		{"one that is large", []group{{1, 400}}, []group{{9960, 10}}, verdict.Overload, report.Undecided},
		{"large ones were spared", []group{{10, 1}}, []group{{990, 1}, {9, 11_000}}, verdict.Overload, report.Undecided},
		{"nobody fails", nil, []group{{10, 10_000}}, verdict.Overload, report.Go},
		{"no lottery fails them", []group{{10, 100}}, []group{{990, 100}}, verdict.StaleAnchor, report.Go},
	} {
		w := newWorld("2027-01-01", "10d", "12d", "20d", "{users_failing: 1%}")
		var members []member
		for _, g := range c.failing {
			one := failing(int64(g.users), failure(0, 20*day, c.cause))
			members = append(members, slices.Repeat([]member{one}, g.count)...)
		}
		for _, g := range c.sound {
			members = append(members, slices.Repeat([]member{failing(int64(g.users))}, g.count)...)
		}
		p := w.judge(1, members...)
		dropping := report.Unconfirmed{Kind: report.ThinMargin, At: w.Time(10 * day), Seconds: 2 * day}
		w.frames[1].Confirm(&p, w.tally(1, members), []report.Unconfirmed{dropping})
		if p.Decision != c.want || (p.Stressed != nil) != (c.want == report.Undecided) {
			t.Errorf("%s: %s, and with worse luck %+v. %s", c.why, p.Decision, p.Stressed, p.Reason())
		}
	}
}

func TestChanceCannotFailMoreThanEverybody(t *testing.T) {
	const day = input.Day
	w := newWorld("2027-01-01", "10d", "12d", "20d", "{users_failing: 1%, for: 1d, peak: 100%}")
	members := slices.Repeat([]member{failing(10, failure(11*day, 11*day+600, verdict.Overload))}, 20)
	p := w.judge(1, members...)
	dropping := report.Unconfirmed{Kind: report.ThinMargin, At: w.Time(10 * day), Seconds: 2 * day}
	w.frames[1].Confirm(&p, w.tally(1, members), []report.Unconfirmed{dropping})
	if p.Decision != report.Go {
		t.Error(p.Reason())
	}
}

// Nobody fails in this draw, and 1% may.
func TestLongOverloadTakesADozenResolversOfMargin(t *testing.T) {
	for _, c := range []struct {
		resolvers  int
		overloaded int64
		want       report.Decision
	}{{1100, 59, report.Go}, {1100, 60, report.Undecided}, {1200, 60, report.Go}} {
		w := newWorld("2027-01-01", "10d", "12d", "20d", "{users_failing: 1%}")
		members := slices.Repeat([]member{failing(10)}, c.resolvers)
		p := w.judge(1, members...)
		p.Sites = []report.Site{{TCP: report.Load{OverloadedSeconds: c.overloaded}}}
		dropping := report.Unconfirmed{Kind: report.ThinMargin, At: p.From, Seconds: input.Day}
		w.frames[1].Confirm(&p, w.tally(1, members), []report.Unconfirmed{dropping})
		if p.Decision != c.want {
			t.Errorf("%+v: %s", c, p.Reason())
		}
	}
}
