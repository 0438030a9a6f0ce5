package play

import (
	"context"
	"math"
	"unsafe"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
)

// cast is all the actors of a play.
type cast struct {
	// tiers holds the parts of the caches, by their depth, and then those of everybody else.
	tiers  [][]*part
	actors int
	// caches holds, by index, those that any actor depends on. An opaque one is nil.
	caches map[int]*cache
	// unknown is the most that the resolvers without any behaviour could send, if that counts.
	unknown load.Rate
	// candidates is the most that any resolver has, and opaque is set if any is.
	candidates int
	opaque     bool
}

// A cache is played for its history alone. Its load is that of another actor, like anybody's.
type cache struct {
	fastforward.Cache
	index int
	// horizon is that of its actor.
	horizon int64
}

// A role is a behaviour that is to be played.
type role struct {
	key   draw.Key
	index int32
	// behaviour is its place among its resolver's. It stands for 1<<shift of them, unless it is silent.
	behaviour, shift uint8
	silent           bool
}

// A call is the roles of one shard, or of one tier of caches.
type call struct {
	roles []role
	// uses pairs the place of a role with the index of each of its caches, in the order of the roles.
	uses       [][2]int32
	unknown    load.Rate
	candidates int
	opaque     bool
}

func (c *call) add(r role, b *population.Behaviour) {
	for _, index := range b.Upstreams {
		c.uses = append(c.uses, [2]int32{int32(len(c.roles)), int32(index)})
	}
	c.roles = append(c.roles, r)
}

func (p *Play) enrol(ctx context.Context) error {
	calls := make([]call, p.Roster.Shards())
	if err := parallel.Each(ctx, len(calls), func(i int) error { return p.callShard(i, &calls[i]) }); err != nil {
		return err
	}
	var caches []call
	p.caches = map[int]*cache{}
	for _, c := range calls {
		p.unknown, p.actors = p.unknown+c.unknown, p.actors+len(c.roles)
		p.candidates, p.opaque = max(p.candidates, c.candidates), p.opaque || c.opaque
		for _, use := range c.uses {
			if err := p.callCache(int(use[1]), &caches); err != nil {
				return err
			}
		}
	}
	return memory.Allocate(ctx, int64(p.actors)*int64(unsafe.Sizeof(actor{})), func() {
		for depth := range caches {
			p.deal(ctx, caches[depth:depth+1])
		}
		p.deal(ctx, calls)
	})
}

func (p *Play) callShard(number int, c *call) error {
	shard, err := p.Roster.Shard(number)
	if err != nil {
		return err
	}
	var drawn population.Resolver
	for i := range shard.Len() {
		shard.DrawIf(i, &drawn, func() bool { return false })
		c.candidates, c.opaque = max(c.candidates, len(drawn.Behaviours)), c.opaque || drawn.Opaque
		if len(drawn.Behaviours) == 0 && p.Shares.Lottery.Most {
			c.unknown += resolver.MostOfUnknown(drawn.Users)
		}
		for k := range drawn.Behaviours {
			b := &drawn.Behaviours[k]
			shift, counted := p.sample.has(drawn.Key, b)
			if !counted || !p.Shares.Lottery.Counts(k, len(drawn.Behaviours)) {
				continue
			}
			loads, err := p.mayLoadRoot(b)
			if err != nil {
				return err
			}
			if loads {
				c.add(role{key: drawn.Key, index: int32(shard.First + i), behaviour: uint8(k), shift: shift}, b)
			}
		}
	}
	return nil
}

func (p *Play) mayLoadRoot(b *population.Behaviour) (bool, error) {
	if len(b.Upstreams) == 0 || b.ForwardFirst {
		return true, nil
	}
	relays, err := p.Root.RelaysOf(b.Upstreams, p.Roster.Cache)
	return relays.Known() || p.Shares.Lottery.Most && relays.Possible(), err
}

// callCache adds a cache and those above it to the calls of their depths.
func (p *Play) callCache(index int, byDepth *[]call) error {
	if _, known := p.caches[index]; known {
		return nil
	}
	drawn, err := p.Roster.Cache(index)
	p.caches[index] = nil
	if err != nil || drawn.Opaque {
		return err
	}
	b := &drawn.Behaviours[0]
	depth, err := p.Roster.Depth(b)
	if err != nil {
		return err
	}
	for len(*byDepth) <= depth {
		*byDepth = append(*byDepth, call{})
	}
	p.caches[index] = &cache{Cache: p.scene.Keep(index), index: index}
	(*byDepth)[depth].add(role{key: drawn.Key, index: int32(index), silent: true}, b)
	for _, above := range b.Upstreams {
		if err := p.callCache(above, byDepth); err != nil {
			return err
		}
	}
	return nil
}

// deal makes a tier. Each part gets a few neighbours at a time, so that all have about the same to do in any round.
func (p *Play) deal(ctx context.Context, calls []call) {
	const fewestInPart, atOnce = 1 << 10, 16
	count := 0
	for _, c := range calls {
		count += len(c.roles)
	}
	tier := make([]*part, min(count/fewestInPart+1, max(p.Threads, 1)))
	parallel.For(len(tier), func(number int) {
		part, place := newPart(ctx, p, count/len(tier)+atOnce, len(tier)), 0
		for _, c := range calls {
			for i, r := range c.roles {
				own := (place+i)/atOnce%len(tier) == number
				for ; len(c.uses) > 0 && c.uses[0][0] == int32(i); c.uses = c.uses[1:] {
					if index := int(c.uses[0][1]); own {
						part.clients[index] = append(part.clients[index], int32(len(part.actors)))
					}
				}
				if own {
					part.actors = append(part.actors, actor{role: r, reach: part.furthest})
					part.cues = append(part.cues, cue{horizon: int32(p.frontier), drawsUntil: math.MinInt32})
				}
			}
			place += len(c.roles)
		}
		tier[number] = part
	})
	p.tiers = append(p.tiers, tier)
}
