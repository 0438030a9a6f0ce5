package fastforward_test

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/population/populationtest/storm"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

func TestAResolverThatIsMadeAgainFromItsRunnerSendsTheSame(t *testing.T) {
	var takeOvers atomic.Int64
	parallel.For(int(*cases/4), func(n int) {
		seed := *firstCase + uint64(n)
		c := caseOf(seed)
		switch seed % 5 {
		case 0:
			c = storm.Any(seed)
		case 1:
			c = populationtest.Watched(seed, 12).Recent()
		}
		p, people := c.Load(t)
		roster := must.Have(population.Bind(people.Manifest, people.Chunks, p, must.Have(keyset.Build(p)), seed))
		root, random := fastforward.NewRoot(root.NewWorld(roster.Timeline())), rand.New(rand.NewPCG(seed, 44))
		root.LearnAtOnce()
		scene := &fastforward.Scene{Root: root, Shares: anyShares(root, random), Until: root.End, Cache: roster.Cache}
		byRules := &fastforward.Player{Scene: scene, Watch: func(int64, *resolver.Resolver) {}}
		byTurns, shard := &fastforward.Player{Scene: scene}, must.Have(roster.Shard(0))
		for i := 0; i < shard.Len(); i += 1 + shard.Len()/24 {
			var drawn population.Resolver
			shard.Draw(i, &drawn)
			for k := range drawn.Behaviours {
				b := &drawn.Behaviours[k]
				if len(b.Upstreams) > 0 {
					continue
				}
				want, _ := sentBy(byRules, drawn.Key, b, random)
				got, count := sentBy(byTurns, drawn.Key, b, random)
				if got != want {
					t.Errorf("case %d: %s sends other queries: %+v", seed, shard.AppendID(nil, i), *b)
				}
				takeOvers.Add(count)
			}
		}
	})
	t.Logf("%d resolvers were made again", takeOvers.Load())
	if *cases >= 100 && takeOvers.Load() < 10*int64(*cases) {
		t.Error("too few for this test to mean anything")
	}
}

// anyShares has spells of overload of any depth and length.
func anyShares(root *fastforward.Root, random *rand.Rand) *load.Shares {
	shares := load.Alone(root.Timeline)
	shares.Lottery.Most = random.IntN(4) == 0
	share := func() load.Share {
		return [...]load.Share{load.All, load.All, 7 << 29, 1 << 30, 1 << 24}[random.IntN(5)]
	}
	for site := range root.Sites {
		for now := int64(0); now < root.End; now += 1 + random.Int64N(root.End/4)>>random.IntN(6) {
			shares.Set(site, now, [...]load.Share{share(), share()})
		}
	}
	shares.Close(root.End)
	return shares
}

// sentBy returns a digest of a resolver's load in each second. Whenever it can, it has a Runner go a part of the way.
func sentBy(p *fastforward.Player, key draw.Key, b *population.Behaviour, random *rand.Rand) (sum uint64, count int64) {
	from, end := p.Scene.Origin, p.Scene.End
	log := &load.Log{Grown: func(int, int64) {}}
	log.Open(p.Scene.Shares, from)
	must.Have(0, p.Start(key, b, from))
	p.Connect(log, resolver.Relays{}, from)
	further := func(now int64) int64 { return min(now+1+random.Int64N((end-from)/8)>>random.IntN(8), end) }
	for p.Next() < end {
		must.Have(0, p.Run(further(p.Next())))
		var u fastforward.Runner
		p.Pack(&u)
		if u.Stands() && u.IsWhole() {
			p.RunOn(&u, further(u.Next()), log, u.Next())
			must.Have(0, p.TakeOver(&u, key, b))
			count++
		}
	}
	log.Close(end)
	for _, d := range log.Draws { // Some tries have become parts of those.
		log.Tries = append(log.Tries, load.Tries{First: d.At, Last: d.At, Weight: d.Weight, Site: d.Site, Way: d.Way})
	}
	for _, tries := range log.Tries {
		lane, weight := draw.Key(tries.Site).For(draw.Purpose(tries.Way)<<8), uint64(tries.Weight)
		if tries.Period == load.Flowing {
			sum += weight * (lane.At(int64(tries.Last)+1) - lane.At(int64(tries.First)))
			continue
		}
		for at := int64(tries.First); at <= min(int64(tries.Last), end-1); at += int64(max(tries.Period, 1)) {
			sum += weight * lane.For(1).At(at)
		}
	}
	return sum, count
}
