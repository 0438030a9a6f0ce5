package observe

import (
	"context"
	"slices"
	"sort"
	"sync"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/rfc5011"
)

// standing is the keys that are held throughout some time, and those held at any moment of it.
type standing struct{ always, ever keyset.Keys }

func (s *standing) add(always, ever keyset.Keys) { s.always, s.ever = s.always&always, s.ever|ever }

// life is one resolver's holdings, for each of its behaviours.
type life struct {
	*population.Resolver
	holdings [][]engine.Holding
}

// during returns which of the known keys a resolver holds from one second up to another, over all its candidates.
// For the shares, only the time counts in which it would signal one of them.
func (l life) during(from, to int64, known keyset.Keys, signalling bool) standing {
	held := standing{always: known}
	if len(l.Behaviours) == 0 {
		held.add(0, known)
	}
	for k, holdings := range l.holdings {
		b := &l.Behaviours[k]
		switch {
		// The programs that cannot follow RFC 5011 do not implement RFC 8145 either.
		case signalling && (!b.Profile.TracksKeys || b.Validation == population.Off):
			continue
		case b.Validation == population.Off:
			held.add(0, 0)
			continue
		case b.ObservedAt > max(from, 0):
			held.add(0, known)
		}
		after := sort.Search(len(holdings), func(i int) bool { return holdings[i].From > from })
		for _, h := range holdings[max(after-1, 0):] {
			if h.From >= to {
				break
			}
			if keys := h.Trusts & known; !signalling || h.Running && keys != 0 {
				held.add(keys, keys)
			}
		}
	}
	return held
}

// A tally is the forecast for some resolvers. It records by how much each
// count changes from one day to the next, so its cost follows changes and not days.
type tally struct {
	resolvers   []int64
	least, most [][]int64 // by key

	registered     int
	contradictions []Contradiction
}

func (c *comparing) newTally() *tally {
	t := &tally{resolvers: make([]int64, c.days+1)}
	for range c.keys {
		t.least, t.most = append(t.least, make([]int64, c.days+1)), append(t.most, make([]int64, c.days+1))
	}
	return t
}

// fill adds the tally's counts to the days.
func (t *tally) fill(days []Day) {
	var resolvers int64
	least, most := make([]int64, len(t.least)), make([]int64, len(t.most))
	for i := range days {
		resolvers += t.resolvers[i]
		days[i].Resolvers += resolvers
		for k := range least {
			least[k], most[k] = least[k]+t.least[k][i], most[k]+t.most[k][i]
			days[i].Keys[k].Least += least[k]
			days[i].Keys[k].Most += most[k]
		}
	}
}

// forecast returns one tally for each shard, in no particular order.
func (c *comparing) forecast(ctx context.Context, cutoffs []engine.Cutoffs) ([]*tally, error) {
	sources := make(map[string]int, len(c.log.Sources))
	for i, name := range c.log.Sources {
		sources[name] = i
	}
	// A resolver's timers are drawn, so its real hold-down may begin and end a probe sooner or later.
	p := c.run.Job.Plan()
	slack := 2*rfc5011.QueryInterval(p.Zone.DNSKEYTTL, keyset.Never) + p.Propagation()

	var mutex sync.Mutex
	var tallies []*tally
	err := c.run.Job.Holdings(ctx, cutoffs, c.second(c.days)+slack, func(shard *population.Shard) engine.HoldingsVisitor {
		t := c.newTally()
		mutex.Lock()
		defer mutex.Unlock()
		tallies = append(tallies, t)
		var id []byte
		var turns []int
		return func(i int, drawn *population.Resolver, holdings [][]engine.Holding) {
			l := life{drawn, holdings}
			turns = c.turningDays(turns[:0], l)
			c.count(t, l, turns)
			id = shard.AppendID(id[:0], i)
			if source, ok := sources[string(id)]; ok {
				t.registered++
				if found := c.contradiction(l, source, slack); found.Days > 0 {
					found.Resolver = c.run.Describe(shard, i)
					t.contradictions = append(t.contradictions, found)
				}
			}
		}
	})
	return tallies, err
}

// turningDays appends, in order, every day that may differ from the one before, and the day after the last.
func (c *comparing) turningDays(days []int, l life) []int {
	days = append(days, 0, c.days)
	add := func(second int64) {
		if since := second - c.second(0); since >= 0 {
			day := int(since / input.Day)
			days = append(days, min(day, c.days), min(day+1, c.days))
		}
	}
	for k, holdings := range l.holdings {
		add(l.Behaviours[k].ObservedAt)
		for _, h := range holdings {
			add(h.From)
		}
	}
	slices.Sort(days)
	return slices.Compact(days)
}

func (c *comparing) count(t *tally, l life, turns []int) {
	for i, day := range turns[:len(turns)-1] {
		held := l.during(c.second(day), c.second(day+1), c.known, true)
		add := func(changes []int64, keys keyset.Keys) {
			if keys != 0 {
				changes[day]++
				changes[turns[i+1]]--
			}
		}
		add(t.resolvers, held.ever)
		for k, key := range c.keys {
			add(t.least[k], held.always&held.ever&key)
			add(t.most[k], held.ever&key)
		}
	}
}

func (c *comparing) contradiction(l life, source int, slack int64) (found Contradiction) {
	var lacks, holds keyset.Keys
	c.eachDay(source, func(day int, signalled standing) {
		allowed := l.during(c.second(day)-slack, c.second(day+1)+slack, c.known, false)
		lacking, holding := allowed.always&^signalled.ever, signalled.ever&^allowed.ever
		if lacking|holding == 0 {
			return
		}
		if found.Days++; found.Days == 1 {
			found.From = c.date(day)
		}
		found.To, lacks, holds = c.date(day), lacks|lacking, holds|holding
	})
	found.Lacks, found.Holds = append([]string{}, c.timeline.Names(lacks)...), append([]string{}, c.timeline.Names(holds)...)
	return found
}
