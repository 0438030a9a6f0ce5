package records

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
)

// Upstreams returns the indexes of the caches that a resolver asks. It goes by the first candidate, as load does.
func Upstreams(r *population.Resolver) []int {
	if len(r.Behaviours) == 0 {
		return nil
	}
	return r.Behaviours[0].Upstreams
}

// A clientele is some users, and the index of each cache through which their queries may pass.
type clientele struct {
	users  int64
	caches []int
}

// Served is the users behind a resolver. Those of a cache include its clients', whom other caches may serve too.
type Served struct {
	Users      int64
	clienteles []*clientele
}

// A Headcount adds up the users behind some resolvers, and counts those of several caches once.
type Headcount struct {
	Users   int64
	counted map[*clientele]bool
}

// Add returns how many of another resolver's users were not yet counted.
func (h *Headcount) Add(s Served) (added int64) {
	added = s.Users
	for _, c := range s.clienteles {
		if h.counted[c] {
			added -= c.users
		} else if h.counted == nil {
			h.counted = map[*clientele]bool{}
		}
		h.counted[c] = true
	}
	h.Users += added
	return added
}

// Caches returns, by index, whom each resolver serves that may be somebody's upstream.
func (r *Run) Caches(ctx context.Context) (map[int]Served, error) {
	above := map[int][]int{}
	caches, known := r.Job.Roster().CacheRows()
	note := func(_ int, _ int64, upstreams []int) {
		for _, index := range upstreams {
			above[index] = nil
		}
	}
	note(0, 0, caches)
	var err error
	if !known {
		err = r.eachLink(ctx, note)
	}
	if err != nil || len(above) == 0 {
		return nil, err
	}
	byFirst := map[string]*clientele{}
	err = r.eachLink(ctx, func(index int, users int64, first []int) {
		if _, isCache := above[index]; isCache {
			above[index], first = first, []int{index}
		}
		if len(first) == 0 {
			return
		}
		key := fmt.Sprint(first)
		if byFirst[key] == nil {
			byFirst[key] = &clientele{caches: first}
		}
		byFirst[key].users += users
	})
	served := map[int]Served{}
	for _, c := range byFirst {
		for i := 0; i < len(c.caches); i++ {
			s := served[c.caches[i]]
			served[c.caches[i]] = Served{s.Users + c.users, append(s.clienteles, c)}
			for _, upstream := range above[c.caches[i]] {
				if !slices.Contains(c.caches, upstream) {
					c.caches = append(c.caches, upstream)
				}
			}
		}
	}
	return served, err
}

// A Sender is the resolver that a source is.
type Sender struct {
	Resolver
	Index  int
	Served Served
}

// Senders returns one for each of some distinct names that the run knows. The addresses of a prefix share theirs.
func (r *Run) Senders(ctx context.Context, names []string) (map[string]*Sender, error) {
	senders, byIndex := map[string]*Sender{}, map[int]*Sender{}
	err := r.Job.Roster().Sources(ctx, names, nil).Each(ctx, func(source int, listing *population.Shard, i int) {
		index := listing.First + i
		if byIndex[index] == nil {
			byIndex[index] = &Sender{Resolver: r.Describe(listing, i), Index: index}
		}
		senders[names[source]] = byIndex[index]
	})
	if err != nil || len(senders) == 0 {
		return senders, err
	}
	caches, err := r.Caches(ctx)
	for index, s := range byIndex {
		s.Served = caches[index].Of(s.Users, r.MostUsers[s.ID])
	}
	return senders, err
}

// Of completes what Caches has for a resolver, if anything, given its own users and the most that it has had.
func (s Served) Of(own, most int64) Served {
	s.Users = max(s.Users, own) + max(most-own, 0)
	return s
}

// eachLink draws every resolver on all cores, and visits one at a time.
func (r *Run) eachLink(ctx context.Context, visit func(index int, users int64, upstreams []int)) error {
	var mutex sync.Mutex
	roster := r.Job.Roster()
	return parallel.Each(ctx, roster.Shards(), func(number int) error {
		shard, err := roster.Shard(number)
		if err != nil {
			return err
		}
		var drawn population.Resolver
		users, upstreams := make([]int64, shard.Len()), make([][]int, shard.Len())
		for i := range users {
			shard.Draw(i, &drawn)
			users[i], upstreams[i] = drawn.Users, slices.Clone(Upstreams(&drawn))
		}
		mutex.Lock()
		defer mutex.Unlock()
		for i := range users {
			visit(shard.First+i, users[i], upstreams[i])
		}
		return nil
	})
}
