package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/load"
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
	// lasting counts against users_failing, and brief against peak.
	lasting, brief int64
}

// swings returns each phase's, among some resolvers. Each counts with its whole stake.
func (j *Job) swings(ctx context.Context, shares []Shares, lottery load.Lottery, stakes []stake) ([]swing, error) {
	played, err := j.sceneOf(ctx, j.provisionalTask(shares, lottery))
	if err != nil {
		return nil, err
	}
	large := make([]population.Resolver, len(stakes))
	err = parallel.Each(ctx, len(stakes), func(i int) error {
		shard, err := j.roster.Shard(j.roster.ShardOf(stakes[i].index))
		if err == nil {
			shard.Draw(stakes[i].index-shard.First, &large[i])
			large[i].Users = stakes[i].users
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	failed := make([][][]keyset.Span, 1+otherLots)
	err = parallel.Each(ctx, len(failed), func(k int) (err error) {
		shares := *played.Shares
		shares.Lottery.Number += k
		scene := &fastforward.Scene{Root: played.Root, Shares: &shares, Until: played.Until, Cache: played.Cache}
		failed[k], err = j.replay(ctx, scene, large)
		return err
	})
	swings := make([]swing, len(shares))
	for _, other := range failed[1:] {
		for phase := 0; phase < len(swings) && err == nil; phase++ {
			swings[phase].widen(j.frames[phase], large, failed[0], other)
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
	*s = swing{max(s.lasting, lasting), max(s.brief, brief)}
}

// threatens reports whether twice the swing would use up a limit's room.
func (s swing) threatens(l *report.Limit) bool {
	return s.lasting > l.Margin/2 || s.brief > (l.PeakAllowed-l.MostUsers())/2
}
