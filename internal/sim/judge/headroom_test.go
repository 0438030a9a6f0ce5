package judge_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

func TestHeadroomFindsEveryBreak(t *testing.T) {
	r, broken := rand.New(rand.NewPCG(1, 2)), 0
	span := func() keyset.Span {
		from := 3000 + r.Int64N(9000)
		return keyset.Span{From: from, To: from + 1 + r.Int64N(1500)}
	}
	for range 200 {
		limits := fmt.Sprintf("{users_failing: 2%%, peak: 4%%, after: %dm, for: %dm}", r.IntN(60), r.IntN(20))
		w, members := newWorld("2030-01-01T00:00:20Z", "1h", "3h", "4h", limits), []member{failing(1000)}
		for range r.IntN(5) {
			s := span()
			members = append(members, failing(1+r.Int64N(25), failure(s.From, s.To, verdict.StaleAnchor)))
		}
		frame, tally := w.frames[1], w.tally(1, members)
		if frame.Complete(tally, []string{"all"}).Decision != report.Go {
			continue
		}
		headroom := frame.Headroom(tally)
		for range 20 {
			var more judge.Tally
			more.AddDoubts(frame, keyset.Merge([]keyset.Span{span(), span()}), 1+r.Int64N(45))
			want := frame.BrokenWith(tally, &more)
			if diff := cmp.Diff(want, headroom.BrokenWith(&more)); diff != "" {
				t.Fatalf("under %s:\n%s", limits, diff)
			} else if want != nil {
				broken++
			}
		}
	}
	if broken < 100 {
		t.Errorf("only %d doubts break a limit", broken)
	}
}

// Of 1,000 users 100 may fail. 25 do, and four other draws move 140, which is a spread of 24.
func TestDriftAndChanceAddUp(t *testing.T) {
	w := newWorld("2030-01-01", "1h", "3h", "4h", "{users_failing: 10%, peak: 10%}")
	frame, span := w.frames[1], keyset.Span{From: 4000, To: 5000}
	of := func(users int64) *judge.Tally {
		var some judge.Tally
		some.AddDoubts(frame, []keyset.Span{span}, users)
		return &some
	}
	tally := w.tally(1, []member{failing(975), failing(25, failure(span.From, span.To, verdict.StaleAnchor))})
	frame.Complete(tally, []string{"all"})
	chance := judge.NewChance()
	chance.Alone[0] = judge.Moved{Users: of(140), Squares: of(140)}
	for drift, margin := range map[int64]int64{0: 51, -20: 51, 51: 0, 60: -9} {
		if l := frame.WithChance(tally, of(drift), chance); l.Margin != margin {
			t.Errorf("with a drift of %d the margin is %d, want %d", drift, l.Margin, margin)
		}
	}
}
