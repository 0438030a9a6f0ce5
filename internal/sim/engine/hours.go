package engine

import (
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/report"
)

// No input gives the hour at which a resolver fetches the key set, so that is drawn. The counts of many small resolvers
// are right all the same. But one that could break a limit alone may miss a brief fault by luck, or see a new key just
// in time. So each with more users than the margin is replayed with other draws, and a phase is no go if more than
// one in a hundred breaks a limit. No record changes. It meets the shares of the play, so its luck with drops is tried.

const (
	// A resolver is replayed firstHours times, and up to allHours if any of those breaks a limit.
	firstHours, allHours = 256, 1024
	// A cache counts with its clients' users, once a replay of them all has shown that they do share its fate.
	mostInquiries = 8
)

// A luckCheck is the errand that replays each of some resolvers.
type luckCheck struct {
	// Claims holds the phases that are a go.
	Claims []claim
	Stakes []stake
	// Witnesses holds those of each cache, by index.
	Witnesses map[int][]int
	// Pooled asks only for other lots, and for every break of a limit, to be added to those of other lotteries.
	Pooled bool
}

func (*luckCheck) String() string { return "luck" }

// A claim is that a phase is a go.
type claim struct {
	Phase int
	// Room is the most users whose luck cannot break a limit.
	Room  int64
	Tally *judge.Tally
	// Steady is set if no fault, hasty change or drop has come by its end. Only a resolver's own life can then matter.
	Steady bool
}

// newLuckCheck takes some phases from the first on, with their tallies. played holds all, from the plan's first.
func (j *Job) newLuckCheck(
	played []*playedPhase, first int, phases []report.Phase, tallies []*judge.Tally,
) (lc luckCheck) {
	for k, p := range phases {
		unsteady := j.isUnsteadyBy(first+k) || slices.ContainsFunc(played[:first+k+1], (*playedPhase).dropped)
		if p.Decision != report.Go {
			continue
		}
		room := p.Limit.Margin
		if e := p.Limit.Exposed; e != nil {
			room = min(room, e.Allowed-e.Users)
		}
		lc.Claims = append(lc.Claims, claim{first + k, room, tallies[k], !unsteady})
	}
	return lc
}

// isUnsteadyBy reports whether the plan is by a phase's end. A site without capacity counts, even if nobody asked it.
func (j *Job) isUnsteadyBy(phase int) bool {
	end := j.root.Phases[phase].To
	return j.root.IsUnsteadyBefore(end) || j.schedule.RefusesBefore(end)
}

// atStake returns the claims that the luck of so many users could refute.
func (lc *luckCheck) atStake(users int64) []claim {
	return slices.DeleteFunc(slices.Clone(lc.Claims), func(b claim) bool { return users <= b.Room })
}

// checkLuck returns the scores in which limits were broken, for each of some stakes in order, as far as any could be.
func (r *Rehearsal) checkLuck(ctx context.Context, against *Task, lc luckCheck, stakes []stake) ([][]score, error) {
	lc.Stakes = slices.DeleteFunc(slices.Clone(stakes), func(s stake) bool { return len(lc.atStake(s.Users)) == 0 })
	if len(lc.Stakes) == 0 {
		return nil, nil
	}
	lc.Claims = lc.atStake(stakes[0].Users)
	return ask[[]score](ctx, r, against.with(&lc, len(lc.Stakes)))
}

// tryOtherHours takes back each go that rests on one resolver's luck.
func (r *Rehearsal) tryOtherHours(
	ctx context.Context, s *solution, phases []report.Phase, tallies []*judge.Tally,
) error {
	const firstFew = 16 // If one of those breaks a limit, the rest need no replay.
	j := r.Job
	lc, against := j.newLuckCheck(s.Played, r.FirstPhase, phases, tallies), j.provisionalTask(s.Shares, load.Lottery{})
	if len(lc.Claims) == 0 {
		return nil
	}
	stakes, err := r.largestStakes(ctx)
	if err != nil {
		return err
	}
	rolls, err := r.summon(ctx, against, lc, stakes)
	if err != nil {
		return err
	}
	all := &newRolls(1)[0]
	for k, b := range lc.Claims {
		if p := &phases[b.Phase-r.FirstPhase]; rolls[k].isTooLong() {
			p.Decision, p.MarginNeeded = report.Undecided, b.ampleRoom(stakes)
		} else {
			all.add(&rolls[k])
		}
	}
	stakes = largest(slices.Collect(maps.Values(all.Replayed)), len(all.Replayed))
	few := min(firstFew, len(stakes))
	for _, some := range [][]stake{stakes[:few], stakes[few:]} {
		lc := j.newLuckCheck(s.Played, r.FirstPhase, phases, tallies)
		lc.Witnesses = all.Witnesses
		broken, err := r.checkLuck(ctx, against, lc, some)
		for i, scores := range broken {
			for _, score := range scores {
				if p := &phases[score.Phase-r.FirstPhase]; err == nil && p.Decision == report.Go {
					err = j.blameLuck(p, some[i], score.First)
				}
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (j *Job) blameLuck(p *report.Phase, s stake, broken *report.Limit) (err error) {
	p.Decision, p.Stressed = report.Undecided, broken
	p.LuckOf, err = j.roster.ID(s.Index)
	return err
}
