package observe

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/holdings"
)

// sourcesOf returns the log's sources that a resolver stands for.
func (c *comparing) sourcesOf(id string) []int { return c.sources.Append(nil, []byte(id)) }

// sharedSources returns the names under which several resolvers ask the root. A good signal of such an address may be
// any one's, so it is no news of another. Only an observation ends a lack there.
func sharedSources(forecast *holdings.Forecast) map[string]bool {
	var mutex sync.Mutex
	seen, shared := map[string]bool{}, map[string]bool{}
	// Only one row of an address has the plain id, so the others are counted first.
	for _, plain := range []bool{false, true} {
		if plain && len(seen) == 0 {
			break
		}
		parallel.For(len(forecast.Sheets), func(i int) {
			var table holdings.Table
			if table.Open(forecast.Sheets[i]) != nil {
				return // The pass over the sheets reports that.
			}
			for _, row := range table.Rows {
				if row.Plain != plain || table.Routes[row.Route] != "" || plain && !seen[row.ID] {
					continue
				}
				source := strings.Clone(population.PlainID(row.ID))
				mutex.Lock()
				if seen[source] {
					shared[source] = true
				} else {
					seen[source] = true
				}
				mutex.Unlock()
			}
		})
	}
	return shared
}

func (c *comparing) isShared(id string) bool { return c.shared()[population.PlainID(id)] }

// mayBeAnothers reports whether a day's signals would be good news, but come from a shared address.
func (c *comparing) mayBeAnothers(l sender, last, today lack) bool {
	_, awaited := c.awaited[l.ID]
	lacksNeeded := func(on lack) bool { return on.keys&c.known&c.needed[on.day] != 0 }
	return !lacksNeeded(today) && (awaited || lacksNeeded(last)) && c.isShared(l.ID)
}

// sentBy returns the signals of some sources, in order of their days.
func (c *comparing) sentBy(sources []int) (sent []signals.Signal) {
	if len(sources) == 1 {
		return c.log.Of(sources[0])
	}
	for _, source := range sources {
		sent = append(sent, c.log.Of(source)...)
	}
	slices.SortStableFunc(sent, func(a, b signals.Signal) int { return cmp.Compare(a.Day, b.Day) })
	return sent
}

// eachDay visits the compared days on which a source signalled, with the keys
// in all of that day's signals and those in any.
func (c *comparing) eachDay(own []signals.Signal, visit func(day int, held standing)) {
	for len(own) > 0 {
		today, held := own[0].Day, standing{always: c.known}
		for ; len(own) > 0 && own[0].Day == today; own = own[1:] {
			held.add(c.sets[own[0].Set], c.sets[own[0].Set])
		}
		if day := int(today - c.first); day >= 0 && day < c.days {
			visit(day, held)
		}
	}
}

// countSources also returns how many signalled on any of the given days.
func (c *comparing) countSources() (_ []Day, given int) {
	days, names := make([]Day, c.days), c.timeline.Names(c.known)
	for i := range days {
		days[i].Date = c.date(i)
		for _, name := range names {
			days[i].Keys = append(days[i].Keys, Share{Key: name})
		}
	}
	for source := range c.log.Sources {
		if c.given.hasAny(c.log.Of(source)) {
			given++
		}
		c.eachDay(c.log.Of(source), func(i int, held standing) {
			day := &days[i]
			if held.ever == 0 {
				day.OtherSources++
				return
			}
			day.Sources++
			for k, key := range c.keys {
				if held.ever&key != 0 {
					day.Keys[k].Sources++
				}
				if held.ever&^held.always&key != 0 {
					day.Keys[k].Mixed++
				}
			}
		})
	}
	return days, given
}
