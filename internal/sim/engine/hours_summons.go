package engine

import (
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

// summon returns the roll of each of some claims.
func (r *Rehearsal) summon(ctx context.Context, solved *solution, claims []claim) ([]roll, error) {
	stakes, err := r.largestStakes(ctx)
	if err != nil {
		return nil, err
	}
	rolls, s := newRolls(len(claims)), summons{claims, maps.Clone(r.cacheStakes)}
	if areSafe(claims, stakes[0].Users) {
		return rolls, nil
	}
	maps.DeleteFunc(s.Caches, func(_ int, users int64) bool { return areSafe(claims, users) })
	parts, err := ask[[]roll](ctx, r, solved.taskFor(r.Job, claims).with(&s, min(r.Job.Shards(), mostPositions)))
	for _, part := range parts {
		for k := range part {
			rolls[k].add(&part[k])
		}
	}
	return rolls, err
}

func (s *summons) do(ctx context.Context, t *thread, position int) (any, error) {
	rolls, m := newRolls(len(s.Claims)), t.job.newMeter(ctx, t.player.Scene)
	return rolls, t.eachShard(position, func(shard *population.Shard) (err error) {
		for i := 0; i < shard.Len() && err == nil; i++ {
			shard.Outline(i, &t.drawn)
			index := shard.Index(i)
			c := called{stake: stake{index, max(s.Caches[index], t.drawn.Users), s.Caches[index] > 0}, meter: m}
			for k := 0; k < len(rolls) && err == nil; k++ {
				err = s.call(&c, &t.shardRecords, s.Claims[k], &rolls[k])
			}
		}
		return err
	})
}

// called is what has been found out about one resolver, for any claim. Its other fields are filled in when needed.
type called struct {
	stake
	meter  *meter
	whole  *population.Resolver
	own    *fortune
	work   work
	caches []int
}

// call enters the resolver at hand, which is outlined, in a claim's roll if it belongs there.
func (s *summons) call(c *called, records *shardRecords, b claim, roll *roll) error {
	j, r := records.job, &records.drawn
	grain := b.grain() << roll.doublings(j)
	if c.Users >= grain {
		if err := roll.replay(c, records, b); err != nil {
			return err
		}
	}
	if len(s.Caches) == 0 || !isWitness(r, grain) {
		return nil
	}
	if c.caches == nil {
		c.caches = append(j.cachesAbove(r), c.Index)
	}
	for _, cache := range c.caches {
		if s.Caches[cache] < grain {
			continue
		}
		work, err := c.workBy(b.Phase)
		if err != nil {
			return err
		}
		for n, grain := 0, b.grain(); grain <= s.Caches[cache] && isWitness(r, grain); n, grain = n+1, 2*grain {
			heard := draw.MulDiv(hoursInAll, min(r.Users, grain), grain)
			roll.Work[n] += work * max(heard, hoursInAll/witnessesPerGrain)
		}
		if grain == b.grain() {
			roll.Stakes[cache] = stake{Index: cache, Users: s.Caches[cache], Shared: true}
			roll.Witnesses[cache] = append(roll.Witnesses[cache], c.Index)
		}
	}
	return nil
}

// replay enters one for its own sake, unless a larger one of its kind is there.
func (r *roll) replay(c *called, records *shardRecords, b claim) error {
	const mostRecent = 16
	is, err := c.kindBy(records, b.Phase)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(r.recent, func(k kind) bool {
		return !c.Shared && !k.largest.Shared && k.own.equals(is.own) && reflect.DeepEqual(k.behaviours, is.behaviours)
	})
	if i < 0 {
		if is.work, err = c.workBy(b.Phase); err != nil {
			return err
		}
		r.recent = append(r.recent[max(len(r.recent)+1-mostRecent, 0):], is)
		i = len(r.recent) - 1
	}
	k := &r.recent[i]
	if c.Users <= k.largest.Users {
		return nil
	}
	for n, grain := 0, b.grain(); grain <= c.Users; n, grain = n+1, 2*grain {
		if grain > k.largest.Users {
			r.Work[n] += k.work * hoursInAll
		}
	}
	if k.largest.Users > 0 {
		delete(r.Replayed, k.largest.Index)
		delete(r.Stakes, k.largest.Index)
	}
	k.largest, r.Replayed[c.Index], r.Stakes[c.Index] = c.stake, true, c.stake
	return nil
}

func (c *called) draw() error {
	if c.whole != nil {
		return nil
	}
	c.whole = new(population.Resolver)
	return c.meter.job.drawStake(c.stake, c.whole)
}

// workBy returns that of one of its replays, up to a phase's end.
func (c *called) workBy(phase int) (_ int64, err error) {
	if err = c.draw(); err == nil && c.work == nil {
		c.work, err = c.meter.whole(c.whole)
	}
	if err != nil {
		return 0, err
	}
	return c.work[phase], nil
}

// kindBy returns its kind up to a phase's end, as yet without a member.
func (c *called) kindBy(records *shardRecords, phase int) (kind, error) {
	err := c.draw()
	if err == nil && c.own == nil {
		outlined := records.drawn
		records.drawn, c.own = *c.whole, new(fortune)
		*c.own, err = records.fortune()
		records.drawn = outlined
	}
	if err != nil {
		return kind{}, err
	}
	j := records.job
	later := keyset.Span{From: j.root.Phases[phase].To, To: keyset.Never}
	own := fortune{failing: keyset.Without(c.own.failing, []keyset.Span{later})}
	if j.frames[phase].LimitsExposure() {
		own.stolen = c.own.stolen
	}
	alike := retiming{change: func(b *population.Behaviour, _ draw.Key) { b.Users = 0 }}.of(*c.whole)
	return kind{behaviours: alike.Behaviours, own: own}, nil
}
