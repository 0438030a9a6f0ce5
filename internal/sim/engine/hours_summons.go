package engine

import (
	"context"
	"maps"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/population"
)

// Everybody with more users than the margin is screened, and so are the witnesses of such caches, however sound the
// root looks. Either all whom that does not clear are replayed, or else the phase is no go. None is ever left out to
// bound the work.

// mostWork is what the replays of one phase may take, by the screen's count for a single replay of each.
func (j *Job) mostWork() int64 {
	const always, each = 20_000_000, 100
	return always + each*int64(j.roster.Len())
}

// A summons is the errand that finds who is to be replayed for some claims.
type summons struct {
	Claims []claim
	// Caches holds the stakes of those that are at stake.
	Caches map[int]int64
	// Only, unless it is empty, holds everybody who is at stake. Each has a position.
	Only []stake
	// DropsIn is the first phase in which a site drops a query, or the number of phases.
	DropsIn int
}

func (*summons) String() string { return "witnesses" }

// A roll is who is to be replayed for one claim. All are by index.
type roll struct {
	Replayed  map[int]bool
	Witnesses map[int][]int
	// Stakes holds those of both kinds of key.
	Stakes map[int]stake
	// Work is what the replays would take with the claim's grain, with twice that, with four times, and so on.
	// Once any is too much, it and the lists are no longer kept up.
	Work [64]int64
}

func newRolls(count int) []roll {
	rolls := make([]roll, count)
	for k := range rolls {
		rolls[k] = roll{Replayed: map[int]bool{}, Witnesses: map[int][]int{}, Stakes: map[int]stake{}}
	}
	return rolls
}

// doublings returns how often the grain must be doubled before the work is not too much.
func (r *roll) doublings(j *Job) (n int) {
	for r.Work[n] > j.mostWork() {
		n++
	}
	return n
}

func (r *roll) add(other *roll) {
	maps.Copy(r.Replayed, other.Replayed)
	maps.Copy(r.Stakes, other.Stakes)
	for cache, some := range other.Witnesses {
		r.Witnesses[cache] = append(r.Witnesses[cache], some...)
	}
	for n, work := range other.Work {
		r.Work[n] += work
	}
}

// summon returns the roll of each of some claims.
func (r *Rehearsal) summon(ctx context.Context, solved *solution, claims []claim) ([]roll, error) {
	stakes, err := r.largestStakes(ctx)
	if err != nil {
		return nil, err
	}
	s := summons{Claims: claims, DropsIn: r.Job.Phases()}
	isSafe := func(users int64) bool { return areSafe(claims, users) }
	if phase := slices.IndexFunc(solved.Played, (*playedPhase).dropped); phase >= 0 {
		s.DropsIn = phase
	}
	s.Caches = maps.Clone(r.cacheStakes)
	maps.DeleteFunc(s.Caches, func(_ int, users int64) bool { return isSafe(users) })
	rolls, positions := newRolls(len(s.Claims)), r.Job.Shards()
	if safe := slices.IndexFunc(stakes, func(s stake) bool { return isSafe(s.Users) }); safe == 0 {
		return rolls, nil
	} else if safe > 0 && len(s.Caches) == 0 { // That spares a pass over everybody.
		const each = 8
		s.Only, positions = stakes[:safe], (safe+each-1)/each
	}
	parts, err := ask[[]roll](ctx, r, solved.taskFor(r.Job, claims).with(&s, min(positions, mostPositions)))
	for _, part := range parts {
		for k := range part {
			rolls[k].add(&part[k])
		}
	}
	return rolls, err
}

func (s *summons) do(ctx context.Context, t *thread, position int) (_ any, err error) {
	rolls, r := newRolls(len(s.Claims)), &t.drawn
	screen := t.job.newScreen(ctx, t.player.Scene, s.Claims[0].Phase, len(t.task.shares), s.DropsIn)
	if len(s.Only) > 0 {
		for i := position; i < len(s.Only) && err == nil; i += t.task.shards {
			if err = t.job.drawStake(s.Only[i], r); err == nil {
				err = s.call(screen, r, s.Only[i].Index, rolls)
			}
		}
		return rolls, err
	}
	return rolls, t.eachShard(position, func(shard *population.Shard) (err error) {
		for i := 0; i < shard.Len() && err == nil; i++ {
			shard.Outline(i, r)
			err = s.call(screen, r, shard.Index(i), rolls)
		}
		return err
	})
}

// call enters a resolver in the rolls that it belongs in. It need only be outlined.
func (s *summons) call(screen *screen, r *population.Resolver, index int, rolls []roll) (err error) {
	j, own := screen.job, stake{Index: index, Users: max(s.Caches[index], r.Users), Shared: s.Caches[index] > 0}
	var found finding
	var caches []int
	for k, b := range s.Claims {
		roll := &rolls[k]
		least := roll.doublings(j)
		if caches == nil && len(s.Caches) > 0 && isWitness(r, b.grain()<<least) {
			caches = append(j.cachesAbove(r), index)
		}
		if s.plays(r, own, caches, b.grain()<<least) == 0 {
			continue
		}
		if found.work == nil {
			var whole population.Resolver
			if err = j.drawStake(own, &whole); err == nil {
				found, err = screen.examine(j.standIn(whole, own, j.root.Sets[0].TTL))
			}
			if err != nil {
				return err
			}
		}
		if found.from > b.Phase {
			continue
		}
		for n := least; n < bits.LeadingZeros64(uint64(b.grain()))-1; n++ {
			roll.Work[n] += s.plays(r, own, caches, b.grain()<<n) * found.work.through(b.Phase)
		}
		if least == 0 {
			s.enter(roll, r, own, caches, b.grain())
		}
	}
	return nil
}

// plays returns about how often a resolver is replayed under some grain, for its own sake and as a witness.
func (s *summons) plays(r *population.Resolver, own stake, caches []int, grain int64) (plays int64) {
	hours := int64(firstHours * len(retimings))
	if own.Users >= grain {
		plays = hours
	}
	for _, cache := range caches {
		if s.Caches[cache] >= grain && isWitness(r, grain) {
			plays += min(max(hours*r.Users/grain, hours/witnessesPerGrain), hours)
		}
	}
	return plays
}

func (s *summons) enter(roll *roll, r *population.Resolver, own stake, caches []int, grain int64) {
	if own.Users >= grain {
		roll.Replayed[own.Index], roll.Stakes[own.Index] = true, own
	}
	for _, cache := range caches {
		if s.Caches[cache] >= grain && isWitness(r, grain) {
			roll.Stakes[cache] = stake{Index: cache, Users: s.Caches[cache], Shared: true}
			roll.Witnesses[cache] = append(roll.Witnesses[cache], own.Index)
		}
	}
}
