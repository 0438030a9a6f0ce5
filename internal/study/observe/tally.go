package observe

import (
	"context"
	"runtime"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/holdings"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
)

// A tally is the forecast for some resolvers. It records by how much each
// count changes from one day to the next, so its cost follows changes and not days.
type tally struct {
	resolvers   []int64
	least, most [][]int64 // by key
	// lacking has the users, by day and key, that lack a needed key against their forecast.
	lacking map[[2]int]records.Headcount

	// rows counts those of its sheet.
	rows, registered int
	contradictions   []Contradiction
	witnesses        []witness
	carried          []carriedLack
	lasting          []lasting
}

func (c *comparing) newTally() *tally {
	t := &tally{resolvers: make([]int64, c.days+1), lacking: map[[2]int]records.Headcount{}}
	for range c.keys {
		t.least, t.most = append(t.least, make([]int64, c.days+1)), append(t.most, make([]int64, c.days+1))
	}
	return t
}

// fill adds the tally's counts to the days.
func (t *tally) fill(days []Day) {
	for at, behind := range t.lacking {
		days[at[0]].Keys[at[1]].UsersLacking += behind.Users
	}
	for _, w := range t.witnesses {
		days[w.day].witnesses = append(days[w.day].witnesses, w)
	}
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

// tally returns one for each sheet and one for the caches.
func (c *comparing) tally(ctx context.Context, forecast *holdings.Forecast) ([]*tally, error) {
	c.findNeeded()
	if err := c.findRelays(forecast); err != nil {
		return nil, err
	}
	c.sources = c.run.Job.Roster().Sources(ctx, c.log.Sources, c.log.Find)
	c.sources.EachID = forecast.EachID
	c.shared = sync.OnceValue(func() map[string]bool { return sharedSources(forecast) })
	tallies := make([]*tally, len(forecast.Sheets))
	passes, telling := make(chan *pass, runtime.GOMAXPROCS(0)), c.log.Index(c.isTelling)
	for range cap(passes) {
		passes <- &pass{comparing: c, telling: telling, taken: map[holdings.Route]*route{}, kinds: map[string]int32{}}
	}
	err := parallel.Each(ctx, len(tallies), func(i int) error {
		p := <-passes
		defer func() { passes <- p }()
		tallies[i] = c.newTally()
		return p.take(tallies[i], i, forecast.Sheets[i])
	})
	if err != nil {
		return nil, err
	}
	var routes records.Routes
	for range cap(passes) {
		for _, r := range (<-passes).taken {
			routes.AddClients(r.users, numbersOf(r.relays))
		}
	}
	return append(tallies, c.settleRelays(&routes)), c.sources.Err()
}

func (c *comparing) findNeeded() {
	doubted := c.doubtsNames() || c.inherited
	c.needed = make([]keyset.Keys, c.days)
	for day := range c.needed {
		for _, set := range c.timeline.Sets[c.timeline.SetAt(max(c.second(day), 0)):] {
			c.needed[day] |= set.Signers &^ set.Revoked
			if doubted {
				c.needed[day] |= set.Published &^ set.Revoked
			}
		}
	}
}

// count adds so many resolvers that signal alike.
func (c *comparing) count(t *tally, stretches []stretch, resolvers int64) {
	for _, s := range stretches {
		add := func(changes []int64, keys keyset.Keys) {
			if keys != 0 {
				changes[s.from] += resolvers
				changes[s.to] -= resolvers
			}
		}
		add(t.resolvers, s.ever)
		for k, key := range c.keys {
			add(t.least[k], s.always&s.ever&key)
			add(t.most[k], s.ever&key)
		}
	}
}
