package records

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
)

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

// Routes adds up users by the caches that they ask, which the caller numbers from zero. The zero value has none.
type Routes struct {
	// above has those that each cache asks.
	above   map[int][]int
	byFirst map[[population.MaxUpstreams]int]*clientele
}

// AddCache takes a resolver that may be somebody's upstream.
func (r *Routes) AddCache(number int, users int64, upstreams []int) {
	if r.above == nil {
		r.above = map[int][]int{}
	}
	r.above[number] = upstreams
	r.AddClients(users, []int{number})
}

// AddClients takes the users of any other resolvers.
func (r *Routes) AddClients(users int64, upstreams []int) {
	if len(upstreams) == 0 {
		return
	}
	var key [population.MaxUpstreams]int
	for i, number := range upstreams {
		key[i] = number + 1
	}
	if r.byFirst == nil {
		r.byFirst = map[[population.MaxUpstreams]int]*clientele{}
	}
	if r.byFirst[key] == nil {
		r.byFirst[key] = &clientele{caches: slices.Clone(upstreams)}
	}
	r.byFirst[key].users += users
}

// Served returns whom each cache serves.
func (r *Routes) Served() map[int]Served {
	served := map[int]Served{}
	for _, c := range r.byFirst {
		for i := 0; i < len(c.caches); i++ {
			s := served[c.caches[i]]
			served[c.caches[i]] = Served{s.Users + c.users, append(s.clienteles, c)}
			for _, upstream := range r.above[c.caches[i]] {
				if !slices.Contains(c.caches, upstream) {
					c.caches = append(c.caches, upstream)
				}
			}
		}
	}
	return served
}

// caches returns, by index, whom each resolver serves that may be somebody's upstream.
func (r *Run) caches(ctx context.Context) (map[int]Served, error) {
	isCache := map[int]bool{}
	caches, known := r.Job.Roster().CacheRows()
	note := func(_ int, _ int64, upstreams []int) {
		for _, index := range upstreams {
			isCache[index] = true
		}
	}
	note(0, 0, caches)
	var err error
	if !known {
		err = r.eachLink(ctx, note)
	}
	if err != nil || len(isCache) == 0 {
		return nil, err
	}
	var routes Routes
	err = r.eachLink(ctx, func(index int, users int64, upstreams []int) {
		if isCache[index] {
			routes.AddCache(index, users, upstreams)
		} else {
			routes.AddClients(users, upstreams)
		}
	})
	return routes.Served(), err
}

// CachesIfAny returns whom each cache serves, by its index, unless none of some resolvers can be one.
func (r *Run) CachesIfAny(ctx context.Context, indexes []int) (map[int]Served, error) {
	if !slices.ContainsFunc(indexes, r.Job.Roster().MayBeCache) {
		return nil, nil
	}
	return r.caches(ctx)
}

// A Sender is the resolver that a source is.
type Sender struct {
	Resolver
	Index  int
	Served Served
}

// Senders returns one for each of some distinct names that the run knows. The addresses of a prefix share theirs.
func (r *Run) Senders(ctx context.Context, names []string) (map[string]*Sender, error) {
	rowsOf, byIndex := map[string][]*Sender{}, map[int]*Sender{}
	err := r.Job.Roster().Sources(ctx, names, nil).Each(ctx, func(source int, listing *population.Shard, i int) {
		index := listing.First + i
		if byIndex[index] == nil {
			byIndex[index] = &Sender{Resolver: r.Describe(listing, i), Index: index}
		}
		rowsOf[names[source]] = append(rowsOf[names[source]], byIndex[index])
	})
	senders := make(map[string]*Sender, len(rowsOf))
	if err != nil || len(rowsOf) == 0 {
		return senders, err
	}
	caches, err := r.CachesIfAny(ctx, slices.Collect(maps.Keys(byIndex)))
	for index, s := range byIndex {
		s.Served = caches[index]
		s.Served.Users = max(s.Served.Users, r.UsersOf(s.ID, s.Users))
	}
	joined := map[int]*Sender{}
	for name, rows := range rowsOf {
		slices.SortFunc(rows, func(a, b *Sender) int { return a.Index - b.Index })
		if joined[rows[0].Index] == nil {
			joined[rows[0].Index] = together(rows)
		}
		senders[name] = joined[rows[0].Index]
	}
	return senders, err
}

// together returns the first of the resolvers at one address, with the users of them all.
func together(rows []*Sender) *Sender {
	if len(rows) == 1 {
		return rows[0]
	}
	all := Sender{Resolver: rows[0].Resolver, Index: rows[0].Index}
	var count Headcount
	for _, row := range rows {
		servesIt := func(other *Sender) bool { // A host's further program, as the importer names it.
			return strings.HasPrefix(other.ID, row.ID+"/") && other.Served.Users-other.Users >= row.Served.Users
		}
		if !slices.ContainsFunc(rows, servesIt) {
			all.Served.Users += count.Add(row.Served)
			for _, c := range row.Served.clienteles {
				if !slices.Contains(all.Served.clienteles, c) {
					all.Served.clienteles = append(all.Served.clienteles, c)
				}
			}
		}
	}
	return &all
}

// UsersOf returns those with which a resolver counts, given its own.
func (r *Run) UsersOf(id string, own int64) int64 { return max(own, r.MostUsers[id]) }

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
			users[i], upstreams[i] = drawn.Users, slices.Clone(drawn.Upstreams())
			if len(r.MostUsers) > 0 {
				users[i] = r.UsersOf(string(shard.AppendID(nil, i)), users[i])
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		for i := range users {
			visit(shard.First+i, users[i], upstreams[i])
		}
		return nil
	})
}
