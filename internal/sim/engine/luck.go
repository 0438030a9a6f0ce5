package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A large resolver makes a margin thin only if its luck could fail it. Given the shares, it can be replayed alone with
// other lots, for a tiny part of what a lottery costs. That only chooses how many lotteries are held.

// otherLots is how often each is replayed. It finds 19 in 20 of the failures that come in one lottery of 43.
const otherLots = 128

// mostReplayed returns how many are, so that it never costs more than a round.
func mostReplayed(resolvers int) int { return min(resolvers/otherLots, 256) }

// A swing is the most users that other lots fail in a phase, beyond those who failed in the lottery itself.
type swing struct {
	// Lasting counts against users_failing, and Brief against peak.
	Lasting, Brief int64
}

// otherLotsOf is the errand that finds each phase's among some resolvers. Each counts with its whole stake.
type otherLotsOf struct{ Stakes []stake }

func (*otherLotsOf) String() string { return "other lots" }

// findSwings gives a lottery those of the largest, unless it has them.
func (c *confirmation) findSwings(ctx context.Context, f *further) error {
	const positions = 16
	if f.swings != nil {
		return nil
	}
	replayed := c.stakes[:slices.IndexFunc(c.stakes, func(s stake) bool { return s.Users == c.leastStake() })]
	f.swings = make([]swing, len(f.Shares))
	if len(replayed) == 0 {
		return nil
	}
	task := c.Job.provisionalTask(f.Shares, f.lottery).with(&otherLotsOf{replayed}, positions)
	parts, err := ask[[]swing](ctx, c.Rehearsal, task)
	for _, part := range parts {
		for phase, s := range part {
			f.swings[phase].include(s)
		}
	}
	return err
}

func (o *otherLotsOf) do(ctx context.Context, t *thread, position int) (any, error) {
	j, played := t.job, t.player.Scene
	large := make([]population.Resolver, len(o.Stakes))
	for i, s := range o.Stakes {
		if err := j.drawStake(s, &large[i]); err != nil {
			return nil, err
		}
		large[i].Users = s.Users
	}
	untouched := j.untouched(played.Shares, len(t.task.shares)-1)
	large = slices.DeleteFunc(large, func(r population.Resolver) bool { return j.homesOf(&r).isAmong(untouched) })
	own, err := j.replay(ctx, played, large)
	swings := make([]swing, len(t.task.shares))
	for k := 1 + position; k <= otherLots && err == nil; k += t.task.shards {
		shares := *played.Shares
		shares.Lottery.Number += k
		scene := &fastforward.Scene{Root: played.Root, Shares: &shares, Until: played.Until, Cache: played.Cache}
		var other [][]keyset.Span
		other, err = j.replay(ctx, scene, large)
		for phase := 0; phase < len(swings) && err == nil; phase++ {
			swings[phase].widen(j.frames[phase], large, own, other)
		}
	}
	return swings, err
}

// replay returns the times in which each behaviour of some resolvers may fail, of a cause that counts.
func (j *Job) replay(
	ctx context.Context, scene *fastforward.Scene, some []population.Resolver,
) (failed [][]keyset.Span, _ error) {
	s, excepted := shardRecords{job: j, player: newPlayer(ctx, scene)}, verdict.AnyFailure&^j.frames[0].Counted()
	isExcepted := func(f verdict.Failure) bool { return excepted.Has(f.Cause) && (f.Also|f.Maybe)&^excepted == 0 }
	for _, s.drawn = range some {
		if err := s.play(); err != nil {
			return nil, err
		}
		for k := range s.drawn.Behaviours {
			failed = append(failed, verdict.Spans(slices.DeleteFunc(s.accounts[k].Failures, isExcepted)))
		}
	}
	return failed, nil
}

// widen takes in what replay gave for other lots, beside what it gave for the lottery's own.
func (s *swing) widen(frame *judge.Frame, large []population.Resolver, own, other [][]keyset.Span) {
	var more judge.Tally
	for i := range large {
		for range large[i].Behaviours {
			more.AddDoubts(frame, keyset.Without(other[0], own[0]), large[i].Users)
			own, other = own[1:], other[1:]
		}
	}
	lasting, brief := frame.Levels(&more)
	s.include(swing{lasting, brief})
}

func (s *swing) include(other swing) {
	*s = swing{max(s.Lasting, other.Lasting), max(s.Brief, other.Brief)}
}

// threatens reports whether twice the swing would use up a limit's room.
func (s swing) threatens(l *report.Limit) bool {
	return s.Lasting > l.Margin/2 || s.Brief > (l.PeakAllowed-l.MostUsers())/2
}
