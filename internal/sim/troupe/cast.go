package troupe

import (
	"context"
	"unsafe"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
)

// cast is all the actors of a troupe.
type cast struct {
	// tiers holds the parts of the caches, by their depth, and then those of everybody else.
	tiers [][]*part
	count int
	// shards holds those that have any, by their number.
	shards []*population.Shard
	// caches holds those that any actor depends on. An opaque one is nil.
	caches map[population.Met]*cache
	// unknown is the most that the resolvers without any behaviour could send, if that counts.
	unknown load.Rate
	// stock may be nil.
	stock *stock
}

// A cache is played for its history alone. Its load is that of another actor, like anybody's.
type cache struct {
	fastforward.Cache
	met population.Met
	// horizon is that of its actor.
	horizon int64
}

// A role is a behaviour that is to be played.
type role struct {
	key   draw.Key
	index int32
	// behaviour is its place among its resolver's. A silent one adds no load.
	behaviour uint8
	silent    bool
}

// A call is the roles of one shard, or of one tier of caches.
type call struct {
	roles []role
	// uses is in the order of the roles.
	uses    []use
	unknown load.Rate
}

// A use pairs the place of a role with one of its caches.
type use struct {
	place int32
	cache population.Met
}

func (r *role) met() population.Met { return population.Met{Index: r.index, Behaviour: r.behaviour} }

func (c *call) add(r role, b *population.Behaviour) {
	for i := range b.Upstreams {
		c.uses = append(c.uses, use{int32(len(c.roles)), b.Met(i)})
	}
	c.roles = append(c.roles, r)
}

func (t *Troupe) enrol(ctx context.Context) error {
	calls := make([]call, len(t.Portions))
	t.shards = make([]*population.Shard, t.Roster.Shards())
	err := parallel.Each(ctx, len(calls), func(i int) error { return t.callPortion(t.Portions[i], &calls[i]) })
	if err != nil {
		return err
	}
	var caches []call
	t.caches = map[population.Met]*cache{}
	for _, c := range calls {
		t.unknown, t.count = t.unknown+c.unknown, t.count+len(c.roles)
		for _, use := range c.uses {
			if err := t.callCache(use.cache, &caches); err != nil {
				return err
			}
		}
	}
	return memory.Allocate(ctx, int64(t.count)*(int64(unsafe.Sizeof(actor{}))+t.runnerBytes()), func() {
		for depth := range caches {
			t.deal(caches[depth : depth+1])
		}
		t.deal(calls)
	})
}

func (t *Troupe) callPortion(portion Portion, c *call) error {
	shard, err := t.Roster.Shard(portion.Shard)
	if err != nil {
		return err
	}
	t.shards[portion.Shard] = shard
	var drawn population.Resolver
	for i := shard.Len() * portion.From / len(t.shards); i < shard.Len()*portion.To/len(t.shards); i++ {
		shard.DrawIf(i, &drawn, func() bool { return false })
		if len(drawn.Behaviours) == 0 && t.Lottery.Most {
			c.unknown += resolver.MostOfUnknown(drawn.Users)
		}
		for k := range drawn.Behaviours {
			b := &drawn.Behaviours[k]
			_, loads, err := t.Root.WayToRoot(b, t.Lottery, t.Roster.Cache)
			if err != nil {
				return err
			}
			if loads && t.Lottery.Counts(k, len(drawn.Behaviours)) {
				c.add(role{key: drawn.Key, index: int32(shard.First + i), behaviour: uint8(k)}, b)
			}
		}
	}
	return nil
}

// callCache adds a cache and those above it to the calls of their depths.
func (t *Troupe) callCache(met population.Met, byDepth *[]call) error {
	if _, known := t.caches[met]; known {
		return nil
	}
	drawn, err := t.Roster.Cache(int(met.Index))
	t.caches[met] = nil
	if err != nil || drawn.Opaque {
		return err
	}
	b := &drawn.Behaviours[met.Behaviour]
	depth, err := t.Roster.Depth(b)
	if err != nil {
		return err
	}
	for len(*byDepth) <= depth {
		*byDepth = append(*byDepth, call{})
	}
	t.caches[met] = &cache{Cache: t.scene.Keep(met), met: met}
	(*byDepth)[depth].add(role{key: drawn.Key, index: met.Index, behaviour: met.Behaviour, silent: true}, b)
	for i := range b.Upstreams {
		if err := t.callCache(b.Met(i), byDepth); err != nil {
			return err
		}
	}
	return nil
}

// neighbours is how many a part gets at a time: few, so that all have about the same to do in any round.
const neighbours = 16

// deal makes a tier.
func (t *Troupe) deal(calls []call) {
	const fewestInPart = 1 << 10
	count := 0
	for _, c := range calls {
		count += len(c.roles)
	}
	tier := make([]*part, min(count/fewestInPart+1, max(t.Threads, 2*count/mostInPart+1)))
	parallel.For(len(tier), func(number int) {
		part, place := newPart(t, count/len(tier)+neighbours, len(tier)), 0
		for _, c := range calls {
			for i, r := range c.roles {
				own := (place+i)/neighbours%len(tier) == number
				for ; len(c.uses) > 0 && c.uses[0].place == int32(i); c.uses = c.uses[1:] {
					if met := c.uses[0].cache; own {
						part.clients[met] = append(part.clients[met], int32(len(part.actors)))
					}
				}
				if own {
					part.add(r)
				}
			}
			place += len(c.roles)
		}
		tier[number] = part
	})
	t.tiers = append(t.tiers, tier)
}
