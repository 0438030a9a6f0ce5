package observe

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/importer/signals"
)

// sourcesOf returns the log's sources that a resolver stands for.
func (c *comparing) sourcesOf(id string) []int { return c.sources.Append(nil, []byte(id)) }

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
