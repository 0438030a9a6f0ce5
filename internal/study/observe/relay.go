package observe

import (
	"maps"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/sim/holdings"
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
	sender
	number    int
	upstreams []*relay
	// depth is the length of the longest chain of caches above it, once it is known.
	depth int

	// mutex guards heard while the sheets are read.
	mutex sync.Mutex
	// heard has each distinct thing that those behind it signal.
	heard []hearing
}

// A hearing is a stretch without its days, and all the days of those like it.
type hearing struct {
	stretch
	on []bool
}

func (r *relay) hear(s stretch, days int) {
	from, to := s.from, s.to
	s.from, s.to = 0, 0
	i := slices.IndexFunc(r.heard, func(h hearing) bool { return h.stretch == s })
	if i < 0 {
		i, r.heard = len(r.heard), append(r.heard, hearing{s, make([]bool, days)})
	}
	for day := from; day < to; day++ {
		r.heard[i].on[day] = true
	}
}

func (r *relay) heardStretches() (stretches []stretch) {
	for _, h := range r.heard {
		for day, heard := range h.on {
			if heard && (day == 0 || !h.on[day-1]) {
				h.from = day
				stretches = append(stretches, h.stretch)
			}
			if heard {
				stretches[len(stretches)-1].to = day + 1
			}
		}
	}
	return stretches
}

// findRelays makes one for each resolver that may be somebody's upstream.
func (c *comparing) findRelays(forecast *holdings.Forecast) error {
	c.relays = map[string]*relay{}
	add := func(id string) {
		if c.relays[id] == nil {
			c.relays[id] = &relay{number: len(c.relays)}
		}
	}
	roster := c.run.Job.Roster()
	rows, complete := roster.CacheRows()
	for _, index := range rows {
		id, err := roster.ID(index)
		if err != nil {
			return err
		}
		add(id)
	}
	for i := 0; !complete && i < len(forecast.Sheets); i++ {
		for _, route := range forecast.Sheets[i].Routes() {
			for id := range route.Caches {
				add(id)
			}
		}
	}
	return nil
}

func (c *comparing) relaysOn(route holdings.Route) (relays []*relay) {
	for id := range route.Caches {
		relays = append(relays, c.relays[id])
	}
	return relays
}

func numbersOf(relays []*relay) (numbers []int) {
	for _, r := range relays {
		numbers = append(numbers, r.number)
	}
	return numbers
}

// passOn tells a resolver's upstreams what it sends them.
func (c *comparing) passOn(upstreams []*relay, stretches []stretch) {
	for i := 0; i < len(upstreams) && len(stretches) > 0; i++ {
		r := upstreams[i]
		r.mutex.Lock()
		for _, s := range stretches {
			s.unsure = s.unsure || len(upstreams) > 1
			r.hear(s, c.days)
		}
		r.mutex.Unlock()
	}
}

func (r *relay) findDepth() int {
	if r.depth == 0 {
		for _, upstream := range r.upstreams {
			r.depth = max(r.depth, upstream.findDepth()+1)
		}
	}
	return r.depth
}

// settleRelays returns the tally of the caches, once every sheet has been read.
func (c *comparing) settleRelays(routes *records.Routes) *tally {
	for _, r := range c.relays {
		routes.AddCache(r.number, r.served.Users, numbersOf(r.upstreams))
	}
	t, served := c.newTally(), routes.Served()
	deepestFirst := func(a, b *relay) int { return b.findDepth() - a.findDepth() }
	for _, r := range slices.SortedFunc(maps.Values(c.relays), deepestFirst) {
		r.served = served[r.number]
		heard := r.heardStretches()
		all := c.stretches(slices.Clone(heard), r.life, len(r.upstreams) > 0)
		if len(r.upstreams) > 0 {
			c.passOn(r.upstreams, all)
		} else {
			c.count(t, c.merge(all), 1)
		}
		if sources := c.sourcesOf(r.ID); len(sources) > 0 {
			c.check(t, sources, r.sender, heard)
		}
	}
	return t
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
