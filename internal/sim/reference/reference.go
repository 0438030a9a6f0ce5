// Package reference is the scheduler that anyone can read: one queue, every event in
// time order, nothing skipped. It defines the right answer, and the engine must
// give the same records.
package reference

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Outcome is a whole rehearsal.
type Outcome struct {
	// Records is indexed by resolver, then by phase. Accounts is indexed by resolver, then by behaviour.
	Records  [][]verdict.Record
	Accounts [][]resolver.Account
	// Census is the count of the first pass.
	Census overload.Count
	overload.Solution
	Events int64
}

// Rehearse simulates every resolver of the roster through the whole timeline, in the three steps of package overload.
func Rehearse(ctx context.Context, timeline *keyset.Timeline, roster *population.Roster) (*Outcome, error) {
	s := scheduler{world: resolver.NewWorld(timeline)}
	if err := s.draw(roster, ctx.Err); err != nil {
		return nil, err
	}
	calendar, outcome := overload.NewCalendar(timeline, roster.Len(), s.world.Discord()), new(Outcome)
	census := overload.NewCensus(calendar, &outcome.Census)
	census.Unknown(s.mostOfUnknown())
	_, err := s.play(ctx, calendar.Ample, census)
	if err != nil {
		return nil, err
	}
	outcome.Solution, err = overload.Solve(ctx, calendar, &outcome.Census, nil)
	if err != nil {
		return nil, err
	}
	outcome.Shares, err = Measure(ctx, timeline, roster, outcome.Solution, nil, nil)
	if err != nil {
		return nil, err
	}
	outcome.Accounts, err = s.play(ctx, outcome.Shares, nil)
	if err != nil {
		return nil, err
	}
	for _, accounts := range outcome.Accounts {
		records := make([]verdict.Record, len(calendar.Phases))
		resolver.Judge(records, accounts)
		outcome.Records = append(outcome.Records, records)
	}
	outcome.Events = s.events
	return outcome, nil
}

// lookEvery is how many events pass before it looks whether it is still wanted.
const lookEvery = 4096

type scheduler struct {
	// unaccounted is set if nobody will read the records, which take memory for each phase.
	unaccounted bool
	world       *resolver.World
	resolvers   []population.Resolver
	// order lists every behaviour, each cache before its clients.
	order  []place
	events int64
}

type place struct{ resolver, behaviour, depth int }

func (s *scheduler) draw(roster *population.Roster, interrupted func() error) error {
	s.resolvers = make([]population.Resolver, roster.Len())
	for i := range roster.Shards() {
		shard, err := roster.Shard(i)
		if err == nil {
			err = interrupted()
		}
		if err != nil {
			return err
		}
		for j := range shard.Len() {
			drawn := &s.resolvers[shard.First+j]
			shard.Draw(j, drawn)
			for k := range drawn.Behaviours {
				depth, err := roster.Depth(&drawn.Behaviours[k])
				if err != nil {
					return err
				}
				s.order = append(s.order, place{shard.First + j, k, depth})
			}
		}
	}
	slices.SortStableFunc(s.order, func(a, b place) int { return a.depth - b.depth })
	return nil
}

// mostOfUnknown returns what those without any behaviour could send.
func (s *scheduler) mostOfUnknown() (most overload.Rate) {
	for i := range s.resolvers {
		if r := &s.resolvers[i]; len(r.Behaviours) == 0 {
			most += resolver.MostOfUnknown(r.Users)
		}
	}
	return most
}

// actor is one behaviour of one resolver.
type actor struct {
	// rank orders the actors of one second, and position is this one's in the queue.
	rank, position int
	// clients are those that forward to it, and service what they were last told of.
	clients []*actor
	service resolver.Service
	resolver.Resolver
}

// play handles every event of every resolver, and returns their accounts.
func (s *scheduler) play(
	ctx context.Context, shares *overload.Shares, counter overload.Counter,
) ([][]resolver.Account, error) {
	accounts, all, err := s.start(shares, counter, ctx.Err)
	if err != nil {
		return nil, err
	}
	if err := s.advance(all, s.world.End, ctx.Err); err != nil {
		return nil, err
	}
	for _, a := range all {
		a.Finish(s.world.End)
	}
	return accounts, nil
}

// advance handles the events before a second.
func (s *scheduler) advance(all queue, until int64, interrupted func() error) error {
	for all.next() < until {
		a := all[0].actor
		now := a.Next()
		for ; a.Next() == now; s.events++ {
			a.Step()
			a.Record(now)
		}
		all.move(a)
		if a.changesService(now) {
			for _, client := range a.clients {
				client.Notice(now)
				all.move(client)
			}
		}
		if s.events%lookEvery == 0 {
			if err := interrupted(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *scheduler) start(
	shares *overload.Shares, counter overload.Counter, interrupted func() error,
) (accounts [][]resolver.Account, all queue, _ error) {
	caches := make([]*actor, len(s.resolvers))
	for i := 0; i < len(s.resolvers) && !s.unaccounted; i++ {
		accounts = append(accounts, make([]resolver.Account, len(s.resolvers[i].Behaviours)))
	}
	for rank, at := range s.order {
		if rank%lookEvery == 0 {
			if err := interrupted(); err != nil {
				return nil, nil, err
			}
		}
		a, r := &actor{rank: rank}, &s.resolvers[at.resolver]
		around := resolver.Surroundings{World: s.world, Shares: shares}
		if accounts != nil {
			around.Account = &accounts[at.resolver][at.behaviour]
		}
		around.Counting = resolver.Counting{Counter: counter, Candidate: at.behaviour}
		b := &r.Behaviours[at.behaviour]
		for _, index := range b.Upstreams {
			var upstream resolver.Upstream
			if cache := caches[index]; cache != nil {
				upstream, cache.clients = cache, append(cache.clients, a)
			}
			around.Upstreams = append(around.Upstreams, upstream)
		}
		around.Relays = must.Have(s.world.RelaysOf(b, s.cacheAt))
		a.Start(&around, r.Key, b)
		if !r.Opaque {
			caches[at.resolver] = a
		}
		a.changesService(-1)
		all.add(a)
	}
	return accounts, all, nil
}

// cacheAt cannot fail, since all have been drawn.
func (s *scheduler) cacheAt(index int) (*population.Resolver, error) { return &s.resolvers[index], nil }

func (a *actor) changesService(now int64) bool {
	var offer resolver.Offer
	a.Offer(now, &offer)
	changed := offer.Service != a.service
	a.service = offer.Service
	return changed
}
