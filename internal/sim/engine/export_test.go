package engine

import (
	"context"
	"fmt"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// StakesBy returns the largest in words, as some round finds them.
func (j *Job) StakesBy(ctx context.Context, round func(context.Context, *Task) (*Result, error)) (string, error) {
	stakes, err := (&Rehearsal{Job: j, Round: round}).largestStakes(ctx)
	return fmt.Sprint(stakes), err
}

// SharesRootWith reports whether each of two jobs gains from what the other has learned.
func (j *Job) SharesRootWith(other *Job) bool { return j.root == other.root }

// NoDrops returns the shares of a root that drops nothing.
func (j *Job) NoDrops() []Shares { return j.NewTask(nil, 0).shares }

// DenialTask returns the task that CountsDenials.
func (j *Job) DenialTask() *Task { return j.denialTask() }

// DenialUsersIn returns the sum in a result of that.
func (j *Job) DenialUsersIn(result *Result) (map[resolver.DenialPath]int64, error) {
	parts, err := answersIn[denialUsers](result, j.denialTask())
	return sumOf(parts), err
}

// HarmedThoughSpared replays all who are not exposed in some phase, at so many other hours for each retiming.
func (j *Job) HarmedThoughSpared(ctx context.Context, hours int64) (spared int, harmed []string, _ error) {
	scene, err := j.scene(ctx, j.NoDrops())
	for index := 0; index < j.roster.Len() && err == nil; index++ {
		rp := replayer{stake: stake{Index: index}, job: j, scene: scene}
		s := shardRecords{job: j, player: newPlayer(ctx, scene)}
		must.Have(0, j.drawStake(rp.stake, &rp.drawn))
		s.drawn = rp.drawn
		own, until := must.Have(s.fortune()), int64(0)
		for phase, span := range j.root.Phases {
			if !j.isUnsteadyBy(phase) && !s.isEventful(phase) {
				until = span.To
			}
		}
		if until == 0 {
			continue
		}
		spared++
		for n := range hours * int64(len(retimings)) {
			t := retry{retimings[n/hours], n}
			s.drawn = t.of(rp.drawn)
			s.player.Scene = rp.retimed(t, s.drawn)
			if more := keyset.Without(must.Have(s.fortune()).failing, own.failing); len(more) > 0 && more[0].From < until {
				harmed = append(harmed, fmt.Sprint(must.Have(j.roster.ID(index)), " ", more[0]))
				break
			}
		}
	}
	return spared, harmed, err
}
