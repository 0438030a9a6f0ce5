package engine

import (
	"cmp"
	"context"
	"maps"
	"reflect"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// Everybody with more users than the margin is replayed, and so are the witnesses of such caches, however sound the
// root looks. Of those who are alike, the largest stands for all. If that is too much work, the phase is no go.
// Nobody is ever left out to bound it.

// A summons is the errand that finds who is to be replayed for some claims.
type summons struct {
	Claims []claim
	// Caches holds the stakes of those that are at stake.
	Caches map[int]int64
	// Overload holds, for each claim, the events of the play up to its end, for each resolver.
	Overload []int64
	// Empty, unless nil, is set for each shard in which it mayCall nobody. The bound on work goes by how its few
	// positions divide everybody, so it cannot have more. But it can pass over those.
	Empty []bool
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

	past past
	// recent holds the last few kinds among the Replayed, since most resolvers are like their neighbours.
	recent []kind
}

// A kind is all who are no caches, have the same behaviours, and have fared the same up to a phase's end.
// A replay draws all else anew, so they differ only in their users.
type kind struct {
	behaviours []population.Behaviour
	own        fortune
	largest    stake
	work       int64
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

// newSummons returns that for some claims, or nil if nobody is at stake.
func (r *Rehearsal) newSummons(ctx context.Context, solved *solution, claims []claim) (*summons, error) {
	stakes, err := r.largestStakes(ctx)
	if err != nil || areSafe(claims, stakes[0].Users) {
		return nil, err
	}
	s := &summons{Claims: withoutTallies(claims), Caches: maps.Clone(r.cacheStakes)}
	maps.DeleteFunc(s.Caches, func(_ int, users int64) bool { return areSafe(claims, users) })
	for _, b := range claims {
		var events int64
		for _, played := range solved.Played[:b.Phase+1] {
			events += played.events()
		}
		s.Overload = append(s.Overload, events/int64(r.Job.roster.Len()))
	}
	return s, nil
}

// mayCall is false only if the summons has nothing to do with a resolver, of which r is the outline.
func (s *summons) mayCall(j *Job, index int, r *population.Resolver) bool {
	isAtStake := func(cache int) bool { return s.Caches[cache] > 0 }
	isWitnessOf := func(b claim) bool { return isWitness(r, b.grain()) }
	return !areSafe(s.Claims, r.Users) || isAtStake(index) || len(s.Caches) > 0 &&
		slices.ContainsFunc(s.Claims, isWitnessOf) && slices.ContainsFunc(j.cachesAbove(r), isAtStake)
}

// summon returns the roll of each of its claims.
func (r *Rehearsal) summon(ctx context.Context, solved *solution, s *summons) ([]roll, error) {
	rolls := newRolls(len(s.Claims))
	parts, err := ask[[]roll](ctx, r, solved.taskFor(r.Job, s.Claims).with(s, min(r.Job.Shards(), mostPositions)))
	for _, part := range parts {
		for k := range part {
			rolls[k].add(&part[k])
		}
	}
	return rolls, err
}

func (s *summons) do(ctx context.Context, t *thread, position int) (any, error) {
	j, rolls := t.job, newRolls(len(s.Claims))
	for k, b := range s.Claims {
		rolls[k].past = j.pastOf(b.Phase, s.Overload[k])
	}
	c := clerk{shardRecords{job: j, player: newPlayer(ctx, t.player.Scene)}, map[int]*called{}}
	return rolls, t.eachShard(position, s.Empty, func(shard *population.Shard) (err error) {
		for i := 0; i < shard.Len() && err == nil; i++ {
			shard.Outline(i, &t.drawn)
			index := shard.Index(i)
			one := called{stake: stake{index, max(s.Caches[index], t.drawn.Users), s.Caches[index] > 0}}
			for k := 0; k < len(rolls) && err == nil; k++ {
				err = s.call(&c, &one, &t.drawn, s.Claims[k], &rolls[k])
			}
		}
		return err
	})
}

// called is what has been found out about one resolver, for any claim. All but its stake is filled in when needed.
type called struct {
	stake
	whole  *population.Resolver
	own    fortune
	failed []keyset.Span
	above  []int
	// work holds that of one replay of a cache alone, by the end of the phase.
	work map[int64]int64
}

// A clerk does that for one position, and remembers the caches.
type clerk struct {
	shardRecords
	caches map[int]*called
}

func (c *clerk) lookUp(one *called) (err error) {
	if one.whole != nil {
		return nil
	}
	one.whole, one.work = new(population.Resolver), map[int64]int64{}
	err = c.job.drawStake(one.stake, one.whole)
	if err == nil {
		c.drawn = *one.whole
		one.own, err = c.fortune()
		one.failed, one.above = c.failed(), c.job.cachesAbove(one.whole)
	}
	return err
}

// workOf returns that of one replay of a resolver that was looked up, with the caches above it.
// So many are played below those at once.
func (c *clerk) workOf(one *called, p past, sharing int64) (int64, error) {
	var sum int64
	for _, index := range one.above {
		cache := cmp.Or(c.caches[index], &called{stake: stake{Index: index}})
		c.caches[index] = cache
		if err := c.lookUp(cache); err != nil {
			return 0, err
		}
		if cache.work[p.end] == 0 {
			cache.work[p.end] = p.work(cache.whole, cache.failed)
		}
		sum += cache.work[p.end]
	}
	return p.work(one.whole, one.failed) + sum/sharing, nil
}

// call enters a resolver, of which r is the outline, in a claim's roll if it belongs there.
func (s *summons) call(c *clerk, one *called, r *population.Resolver, b claim, roll *roll) (err error) {
	grain := b.grain() << roll.doublings(c.job)
	if one.Users >= grain {
		err = roll.replay(c, one, b)
	}
	if err != nil || len(s.Caches) == 0 || !isWitness(r, grain) {
		return err
	}
	const witnessesAtOnce = 16
	work := int64(0)
	for _, cache := range append(c.job.cachesAbove(r), one.Index) {
		if s.Caches[cache] < grain {
			continue
		}
		err = c.lookUp(one)
		if err == nil && work == 0 {
			work, err = c.workOf(one, roll.past, witnessesAtOnce)
		}
		if err != nil {
			return err
		}
		for n, grain := 0, b.grain(); grain <= s.Caches[cache] && isWitness(r, grain); n, grain = n+1, 2*grain {
			heard := draw.MulDiv(hoursInAll, min(r.Users, grain), grain)
			roll.Work[n] += work * max(heard, hoursInAll/witnessesPerGrain)
		}
		if grain == b.grain() {
			roll.Stakes[cache] = stake{Index: cache, Users: s.Caches[cache], Shared: true}
			roll.Witnesses[cache] = append(roll.Witnesses[cache], one.Index)
		}
	}
	return nil
}

// replay enters one for its own sake, unless a larger one of its kind is there.
func (r *roll) replay(c *clerk, one *called, b claim) error {
	const mostRecent = 16
	err := c.lookUp(one)
	if err != nil {
		return err
	}
	is := kind{behaviours: upTo(one.whole, r.past.end)}
	is.own.failing = spansBefore(one.own.failing, r.past.end)
	if c.job.frames[b.Phase].LimitsExposure() {
		is.own.stolen = one.own.stolen
	}
	i := slices.IndexFunc(r.recent, func(k kind) bool {
		return !one.Shared && !k.largest.Shared && k.own.equals(is.own) &&
			reflect.DeepEqual(k.behaviours, is.behaviours)
	})
	if i < 0 {
		is.work, err = c.workOf(one, r.past, 1)
		r.recent = append(r.recent[max(len(r.recent)+1-mostRecent, 0):], is)
		i = len(r.recent) - 1
	}
	k := &r.recent[i]
	if err != nil || one.Users <= k.largest.Users {
		return err
	}
	for n, grain := 0, b.grain(); grain <= one.Users; n, grain = n+1, 2*grain {
		if grain > k.largest.Users {
			r.Work[n] += k.work * hoursInAll
		}
	}
	if k.largest.Users > 0 {
		delete(r.Replayed, k.largest.Index)
		delete(r.Stakes, k.largest.Index)
	}
	k.largest = one.stake
	r.Replayed[one.Index], r.Stakes[one.Index] = true, one.stake
	return nil
}
