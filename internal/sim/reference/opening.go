package reference

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// An Opening is all resolvers as they are where a play begins. No lottery has had a say in it.
type Opening struct {
	*scheduler
	phases []keyset.Phase
	from   int64
	// actors is indexed by rank, and joining lists the ranks in the order in which they join a network.
	actors   []*actor
	joining  []int
	accounts [][]resolver.Account
}

// A Bringer takes one behaviour, which may be a shared cache's, to where a play begins.
type Bringer func(key draw.Key, b *population.Behaviour, cache bool, to *resolver.Account) (*resolver.Resolver, error)

// Open prepares a play that begins shortly before a second, until which no site drops a query. Up to there each
// resolver runs by itself, and newBringer returns what does that for one goroutine. An error of interrupted ends it.
func Open(
	t *keyset.Timeline, roster *population.Roster, from int64, newBringer func(until int64) Bringer,
	interrupted func() error,
) (*Opening, error) {
	s := &scheduler{world: resolver.NewWorld(t)}
	if err := s.draw(roster, interrupted); err != nil {
		return nil, err
	}
	// So every try from then on is played.
	return s.open(overload.Alone(t), max(from-s.longestFetch(), 0), newBringer, interrupted)
}

// open has the resolvers meet some shares up to a second. Without newBringer, it handles every event until then.
func (s *scheduler) open(
	shares *overload.Shares, from int64, newBringer func(until int64) Bringer, interrupted func() error,
) (*Opening, error) {
	accounts, all, err := s.start(shares, nil, interrupted)
	if err != nil {
		return nil, err
	}
	o := &Opening{scheduler: s, phases: s.world.Phases, from: from, accounts: accounts}
	o.actors = make([]*actor, len(all))
	for _, a := range all {
		o.actors[a.rank], o.joining = a.actor, append(o.joining, a.rank)
	}
	switch {
	case from == 0:
		return o, nil
	case newBringer == nil:
		return o, s.advance(all, from, interrupted)
	}
	return o, s.bring(o.actors, from, newBringer, interrupted)
}

// CopyTo makes another opening like this one. That is either new, or an earlier copy, whose memory is used again.
func (o *Opening) CopyTo(to *Opening) {
	actors, accounts := to.actors, to.accounts
	if actors == nil {
		for range o.actors {
			actors = append(actors, new(actor))
		}
		accounts = o.newAccounts()
	}
	*to = *o
	to.actors, to.accounts = actors, accounts
	for rank, original := range o.actors {
		a, at := actors[rank], o.order[rank]
		original.CopyTo(&a.Resolver, &accounts[at.resolver][at.behaviour])
		a.rank, a.service = rank, original.service
		a.clients = a.clients[:0]
		for _, client := range original.clients {
			a.clients = append(a.clients, actors[client.rank])
		}
		a.Upstreams = slices.Clone(a.Upstreams)
		for i, upstream := range a.Upstreams {
			if cache, known := upstream.(*actor); known {
				a.Upstreams[i] = actors[cache.rank]
			}
		}
	}
}

func (o *Opening) newAccounts() [][]resolver.Account {
	accounts := make([][]resolver.Account, len(o.accounts))
	for i := range accounts {
		accounts[i] = make([]resolver.Account, len(o.accounts[i]))
	}
	return accounts
}

// longestFetch returns the most seconds that any resolver's tries take.
func (s *scheduler) longestFetch() (longest int64) {
	for _, at := range s.order {
		p := s.resolvers[at.resolver].Behaviours[at.behaviour].Profile
		longest = max(longest, int64(p.Tries)*p.TryGap)
	}
	return longest
}

// bring takes the actors, which have just started, to a second.
func (s *scheduler) bring(
	actors []*actor, until int64, newBringer func(int64) Bringer, interrupted func() error,
) error {
	const part = 256
	return parallel.Try((len(actors)+part-1)/part, func(i int) error {
		if err := interrupted(); err != nil {
			return err
		}
		bring := newBringer(until)
		for _, a := range actors[i*part : min((i+1)*part, len(actors))] {
			at, around := s.order[a.rank], a.Surroundings
			drawn := &s.resolvers[at.resolver]
			r, err := bring(drawn.Key, &drawn.Behaviours[at.behaviour], len(a.clients) > 0, around.Account)
			if err != nil {
				return err
			}
			a.Resolver = *r
			a.Surroundings = around
			a.changesService(until - 1)
		}
		return nil
	})
}
