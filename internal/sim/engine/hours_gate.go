package engine

import (
	"cmp"
	"context"
	"reflect"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/load"
)

// A Wager asks whether a resolver's luck could use up a thinner margin than its reports have.
type Wager struct {
	Index int
	// Users are those that it counts with, and Shared is set if some are its clients'.
	Users  int64
	Shared bool
	// Spare has the margin of each phase in question.
	Spare map[int]int64
}

// LostWager returns the largest whose other hours break its margin, and a phase in which they do, or nil.
// One stands for all of its kind, and a kind beyond the bound on work counts as lost.
func (j *Job) LostWager(ctx context.Context, shares []Shares, wagers []Wager) (_ *Wager, phase int, _ error) {
	const mostKinds = 256
	task := j.provisionalTask(shares, load.Lottery{})
	scene, err := j.sceneOf(ctx, task)
	if err != nil {
		return nil, 0, err
	}
	slices.SortStableFunc(wagers, func(a, b Wager) int { return cmp.Compare(b.Users, a.Users) })
	var kinds []population.Resolver
	var tried []*Wager
	for i := range wagers {
		w := &wagers[i]
		var drawn population.Resolver
		if err := j.drawStake(stake{Index: w.Index}, &drawn); err != nil {
			return nil, 0, err
		}
		drawn = withoutUsers.of(drawn)
		switch k := slices.IndexFunc(kinds, func(r population.Resolver) bool {
			return reflect.DeepEqual(r.Behaviours, drawn.Behaviours)
		}); {
		case k >= 0 && w.Shared == tried[k].Shared && reflect.DeepEqual(w.Spare, tried[k].Spare):
		case len(kinds) == mostKinds:
			return w, len(shares) - 1, nil
		default:
			kinds, tried = append(kinds, drawn), append(tried, w)
		}
	}
	broken, setting := make([][]score, len(kinds)), j.settingOf(task)
	err = parallel.Each(ctx, len(kinds), func(k int) (err error) {
		w := tried[k]
		one := replayer{job: j, scene: scene, setting: setting, drawn: kinds[k], replays: otherHours}
		one.stake = stake{Index: w.Index, Users: w.Users, Shared: w.Shared}
		one.above, one.drawn.Users = j.cachesAbove(&one.drawn), w.Users
		if w.Shared { // It then stands in for its clients, and without an inquiry they all share its fate.
			one.Users++
		}
		broken[k], err = one.brokenByReplays(ctx, j.scoresWithin(w.Spare))
		return err
	})
	if k := slices.IndexFunc(broken, func(s []score) bool { return len(s) > 0 }); k >= 0 && err == nil {
		return tried[k], broken[k][0].Phase, nil
	}
	return nil, 0, err
}

// scoresWithin holds each phase against a population in which nobody fails, and whose limit allows just its margin.
func (j *Job) scoresWithin(spare map[int]int64) (scores []score) {
	for phase, frame := range j.frames {
		if users, asked := spare[phase]; asked {
			calm := &judge.Tally{Users: draw.MulDiv(users, input.Whole, max(j.plan.Limits.UsersFailingPPB, 1)) + 1}
			scores = append(scores, score{Phase: phase, headroom: frame.Headroom(calm)})
		}
	}
	return scores
}
