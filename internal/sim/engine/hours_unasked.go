package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// The model's cache fetches the key set as it starts. A real one that does not validate waits until a client asks.
// That may be when the copy from before the start expires, so the start need not move the hour of its fetches at all.

// Only so many clients of a cache are heeded. Others could only have it fetch sooner.
const mostAskers = 256

var purposeAsking = draw.NewPurpose("asking")

// A lull is a stop of such a cache, which ends in a start. It is sure to fetch by asked.
type lull struct {
	keyset.Span
	asked int64
	// mayFlush is set if the start may rid it of a bad set. Its failing clients would then ask at once.
	mayFlush bool
}

// An unaskedCache is such a cache, with its dated stops and the clients that are sure to ask it.
type unaskedCache struct {
	root   *fastforward.Root
	lulls  []lull
	askers []population.Behaviour
	// cycles holds the restarts that come hourly or more often. They are no lulls.
	cycles []population.Cycle
}

// retimingsOf returns those to try on a resolver.
func (g *gamble) retimingsOf(s stake) ([]retiming, error) {
	if !s.shared || len(g.atStake(s.users)) == 0 {
		return retimings, nil
	}
	cache, err := g.job.roster.Cache(s.index)
	if err != nil {
		return nil, err
	}
	k := slices.IndexFunc(cache.Behaviours, func(b population.Behaviour) bool {
		return nextValidation(&b, keyset.Always, false) < g.scene.Until
	})
	if k < 0 {
		return retimings, nil
	}
	u := &unaskedCache{root: g.job.root}
	from := u.findLulls(&cache.Behaviours[k], keyset.Span{From: g.scene.Origin, To: g.scene.Until})
	if from >= g.scene.Until {
		return retimings, nil
	}
	askers, err := g.askers()
	for i := 0; i < len(askers[s.index]) && err == nil; i++ {
		err = u.addAsker(g.job.roster, askers[s.index][i])
	}
	return append(slices.Clip(retimings), retiming{change: u.awaitClients, from: from}), err
}

// nextValidation returns the first moment from a given one at which validation is on, or is off, or keyset.Never.
func nextValidation(b *population.Behaviour, from int64, on bool) int64 {
	is := b.Validation
	for i := range b.Mends {
		m := &b.Mends[i]
		if m.At > from && on == (is != population.Off) {
			break
		}
		is, from = m.Then.Validation, max(from, m.At)
	}
	if on == (is != population.Off) {
		return from
	}
	return keyset.Never
}

// findLulls returns when the cache first stops, or is born, without validation.
func (u *unaskedCache) findLulls(b *population.Behaviour, span keyset.Span) (first int64) {
	starts := slices.Clone(b.Restarts.Times)
	for _, cycle := range b.Restarts.Cycles {
		if cycle.Every <= input.Hour {
			u.cycles = append(u.cycles, cycle)
			continue
		}
		for at := cycle.From(span.From); at < span.To; at += cycle.Every {
			starts = append(starts, at)
		}
	}
	for _, install := range b.Installs {
		starts = append(starts, install.At)
	}
	for _, at := range starts {
		u.lulls = append(u.lulls, lull{Span: keyset.Span{From: at, To: at}})
	}
	for _, outage := range b.Outages {
		u.lulls = append(u.lulls, lull{Span: outage})
	}
	first = keyset.Never
	if b.Born != keyset.Always && b.Validation == population.Off {
		first = b.Born
	}
	for i := range u.lulls {
		l := &u.lulls[i]
		l.asked = l.From
		if span.Contains(l.From) && nextValidation(b, l.From, true) > l.From {
			l.asked, l.mayFlush = keyset.Never, u.root.MayHaveLeftBadSet(l.From)
			first = min(first, l.From)
		}
	}
	return first
}

func (u *unaskedCache) addAsker(roster *population.Roster, index int) error {
	shard, err := roster.Shard(roster.ShardOf(index))
	if err != nil {
		return err
	}
	var client population.Resolver
	shard.Draw(index-shard.First, &client)
	if !onlyAsksOneCache(&client) {
		return nil
	}
	b := &client.Behaviours[0]
	u.askers = append(u.askers, *b)
	for i, l := range u.lulls {
		if l.asked > l.From {
			u.lulls[i].asked = min(l.asked, nextValidation(b, nextStart(b, l.From), true))
		}
	}
	return nil
}

// onlyAsksOneCache reports whether a resolver is known to have no other source of the key set.
func onlyAsksOneCache(r *population.Resolver) bool {
	return len(r.Behaviours) == 1 && len(r.Behaviours[0].Upstreams) == 1
}

// nextStart returns a behaviour's first at or after a moment, or keyset.Never.
func nextStart(b *population.Behaviour, from int64) int64 {
	var restart population.RestartCursor
	b.Restarts.Seek(&restart, from)
	next := restart.Next
	if i, _ := slices.BinarySearch(b.Restarts.Times, from); i < len(b.Restarts.Times) {
		next = min(next, b.Restarts.Times[i])
	}
	if i := slices.IndexFunc(b.Installs, func(n population.Install) bool { return n.At >= from }); i >= 0 {
		next = min(next, b.Installs[i].At)
	}
	if b.Born >= from {
		next = b.Born
	}
	for _, outage := range b.Outages {
		if outage.To >= max(from, b.Born) && outage.From <= next {
			return outage.To
		}
	}
	return next
}

// awaitClients puts each start off until a client asks: of its own accord, or at a drawn end of the old copy.
// If only that end can make one ask, the start is left out. An outage stays if anybody asks during it.
func (u *unaskedCache) awaitClients(b *population.Behaviour, key draw.Key) {
	lots := key.For(purposeAsking)
	b.Restarts.Times, b.Restarts.Cycles = nil, u.cycles
	b.Outages, b.Installs = nil, installsInUse(b)
	for _, l := range u.lulls {
		lot, ttl := draw.Key(lots.At(u.root.Calendar(l.From))), u.root.Sets[u.root.Timeline.SetAt(l.From)].TTL
		life := max(b.Profile.CappedTTL(ttl), 1)
		asked := min(l.asked, l.From+u.untilTimer(l.From, ttl, life, lot))
		fetch := min(asked, l.From+lot.Below(-1, life))
		switch {
		case fetch < l.To:
			b.Outages = append(b.Outages, l.Span)
		case l.mayFlush:
			b.Restarts.Times = append(b.Restarts.Times, l.To, fetch)
		case asked < l.From+life:
			b.Restarts.Times = append(b.Restarts.Times, fetch)
		}
	}
	if first := u.firstAsked(); b.Born != keyset.Always && b.Born < first && first != keyset.Never {
		b.Restarts.Times = append(b.Restarts.Times, first)
	}
	slices.Sort(b.Restarts.Times)
	b.Restarts.Times = slices.Compact(b.Restarts.Times)
	if key.For(purposeHaste).Chance(1, draw.Billion/2) {
		hasten(b, key)
	}
}

// installsInUse puts each install off until the cache validates, which takes a start anyway.
func installsInUse(b *population.Behaviour) (installs []population.Install) {
	for _, install := range b.Installs {
		install.At = nextValidation(b, install.At, true)
		if install.At != keyset.Never {
			installs = append(installs, install)
		}
	}
	return installs
}

// firstAsked returns when the first client begins to validate.
func (u *unaskedCache) firstAsked() int64 {
	first := keyset.Never
	for i := range u.askers {
		first = min(first, nextValidation(&u.askers[i], u.askers[i].Born, true))
	}
	return first
}

// untilTimer draws how long it is until a client probes, or its max_ttl ends a copy. That is at most the copy's life.
// Clients with dated starts may all be in step, so they share one draw.
func (u *unaskedCache) untilTimer(from, ttl, life int64, lot draw.Key) int64 {
	wait := life
	for i := range u.askers {
		b := &u.askers[i]
		period, n := b.Profile.CappedTTL(ttl), int64(0)
		if probes(b) {
			period = min(period, rfc5011.QueryInterval(ttl, keyset.Never))
		}
		if b.Born == keyset.Always && len(b.Restarts.Times)+len(b.Restarts.Cycles)+len(b.Installs)+len(b.Outages) == 0 {
			n = int64(i + 1)
		}
		if (period < life || probes(b)) && b.Born <= from && nextValidation(b, from, true) == from {
			wait = min(wait, lot.Below(n, max(period, 1)))
		}
	}
	return wait
}

// askersOf returns, for each cache among some stakes, the first clients that ask only it.
func (j *Job) askersOf(ctx context.Context, stakes []stake) (map[int][]int, error) {
	askers, parts := map[int][]int{}, make([]map[int][]int, j.Shards())
	for _, s := range stakes {
		askers[s.index] = []int{}
	}
	err := parallel.Each(ctx, len(parts), func(number int) error {
		shard, err := j.roster.Shard(number)
		var drawn population.Resolver
		parts[number] = map[int][]int{}
		for i := 0; err == nil && i < shard.Len(); i++ {
			shard.DrawIf(i, &drawn, func() bool { return false })
			if !onlyAsksOneCache(&drawn) {
				continue
			}
			if cache := drawn.Behaviours[0].Upstreams[0]; askers[cache] != nil {
				parts[number][cache] = addAskers(parts[number][cache], shard.Index(i))
			}
		}
		return err
	})
	for _, part := range parts {
		for cache, some := range part {
			askers[cache] = addAskers(askers[cache], some...)
		}
	}
	return askers, err
}

func addAskers(to []int, more ...int) []int {
	return append(to, more[:min(len(more), mostAskers-len(to))]...)
}
