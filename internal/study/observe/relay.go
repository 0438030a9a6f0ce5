package observe

import (
	"context"
	"maps"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/records"
)

// A key-tag signal is an ordinary query (RFC 8145 section 5), so a forwarder's reaches the root from the address of
// the last cache on its way. Each cache therefore stands for itself and for all that signal through it.

// A stretch is what one resolver signals from one compared day up to another.
type stretch struct {
	from, to int
	standing
	// loosely is the same if its timers may be somewhat early or late.
	loosely standing
	// unsure is set if the signal may take another way.
	unsure bool
}

// A relay is a resolver that others forward to.
type relay struct {
	// mutex guards heard while the shards are played.
	mutex sync.Mutex
	// heard has the distinct stretches of those behind it.
	heard  map[stretch]bool
	served records.Served

	life     life
	resolver records.Resolver
}

// findRelays returns one for the index of each resolver that may be somebody's upstream.
func findRelays(ctx context.Context, run *records.Run) (map[int]*relay, error) {
	caches, err := run.Caches(ctx)
	relays := map[int]*relay{}
	for index, served := range caches {
		relays[index] = &relay{heard: map[stretch]bool{}, served: served}
	}
	return relays, err
}

// passOn tells a resolver's upstreams what it sends them, and reports whether it has any.
func (c *comparing) passOn(from *population.Resolver, stretches []stretch) bool {
	upstreams := records.Upstreams(from)
	for i := 0; i < len(upstreams) && len(stretches) > 0; i++ {
		r := c.relays[upstreams[i]]
		r.mutex.Lock()
		for _, s := range stretches {
			s.unsure = s.unsure || len(upstreams) > 1
			r.heard[s] = true
		}
		r.mutex.Unlock()
	}
	return len(upstreams) > 0
}

// settleRelays adds the caches to a tally, once every resolver has been played.
func (c *comparing) settleRelays(t *tally) error {
	depths := map[*relay]int{}
	for _, r := range c.relays {
		if len(r.life.Behaviours) > 0 {
			depth, err := c.run.Job.Roster().Depth(&r.life.Behaviours[0])
			if err != nil {
				return err
			}
			depths[r] = depth
		}
	}
	deepestFirst := func(a, b *relay) int { return depths[b] - depths[a] }
	for _, r := range slices.SortedFunc(maps.Values(c.relays), deepestFirst) {
		r.life.served = r.served
		heard := slices.Collect(maps.Keys(r.heard))
		all := c.stretches(slices.Clone(heard), r.life)
		if !c.passOn(r.life.Resolver, all) {
			c.count(t, c.merge(all))
		}
		sources := c.sourcesOf(r.resolver.ID)
		if sent := c.sentBy(sources); sent != nil {
			c.check(t, sent, c.neighboursOf(sources), r.life, heard)
		}
	}
	return nil
}

// merge returns what one address shows of several resolvers. It counts for a key if any of them signals that.
func (c *comparing) merge(stretches []stretch) []stretch {
	days := make([]stretch, c.days)
	for day := range days {
		days[day].from, days[day].to = day, day+1
	}
	for _, s := range stretches {
		for day := s.from; day < s.to; day++ {
			days[day].ever |= s.ever
			if !s.unsure {
				days[day].always |= s.always
			}
		}
	}
	return days
}

// allowOthers widens what a cache's address may signal on a day by what those behind it may.
func allowOthers(allowed *standing, heard []stretch, day int) {
	for _, s := range heard {
		if s.from <= day && day < s.to {
			allowed.add(s.loosely.always, s.loosely.ever)
		}
	}
}
