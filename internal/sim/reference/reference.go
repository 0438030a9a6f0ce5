// Package reference is the scheduler that anyone can read: one queue, every event in
// time order, nothing skipped. It defines the right answer, and the engine must
// give the same shares and records. It has no root.Foresight. Only tests and benchmarks use it.
package reference

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// Outcome is a whole rehearsal.
type Outcome struct {
	// Records is indexed by resolver, then by phase. Accounts is indexed by resolver, then by behaviour.
	Records  [][]verdict.Record
	Accounts [][]resolver.Account
	Shares   *load.Shares
	// Loads is indexed by phase. It does not say what a site needs.
	Loads  [][]report.Site
	Events int64
}

// Rehearse simulates every resolver of the roster through the whole timeline, and plays every query.
func Rehearse(ctx context.Context, timeline *keyset.Timeline, roster *population.Roster) (*Outcome, error) {
	return Hold(ctx, timeline, roster, load.Lottery{})
}

// Hold is Rehearse for any lottery.
func Hold(ctx context.Context, t *keyset.Timeline, roster *population.Roster, lottery load.Lottery) (*Outcome, error) {
	return hold(ctx, t, roster, lottery, load.Terms{AmpleUntil: keyset.Always})
}

// RehearseUnder is Rehearse with what a census has settled.
func RehearseUnder(ctx context.Context, t *keyset.Timeline, r *population.Roster, terms load.Terms) (*Outcome, error) {
	return hold(ctx, t, r, load.Lottery{}, terms)
}

func hold(
	ctx context.Context, t *keyset.Timeline, roster *population.Roster, lottery load.Lottery, terms load.Terms,
) (*Outcome, error) {
	s := scheduler{world: root.NewBlindWorld(roster.Timeline())}
	s.root = newRootSites(s.world.Timeline, roster.Len(), lottery, terms)
	return s.finish(ctx, t, roster)
}

func (s *scheduler) finish(ctx context.Context, t *keyset.Timeline, roster *population.Roster) (*Outcome, error) {
	if err := s.start(roster); err != nil {
		return nil, err
	}
	for now := s.next(); now < t.End && ctx.Err() == nil; now = s.next() {
		if err := s.playSecond(now); err != nil {
			return nil, err
		}
	}
	for _, a := range s.queue {
		a.Reach(t.End)
	}
	outcome := &Outcome{Accounts: s.accounts, Shares: s.root.shares, Loads: s.root.figures(), Events: s.events}
	for _, accounts := range s.accounts {
		records := make([]verdict.Record, len(t.Phases))
		accounts = slices.Clone(accounts) // Judge changes them.
		for k := range accounts {
			c := &accounts[k]
			c.Records, c.Failures = slices.Clone(c.Records), slices.Clone(c.Failures)
		}
		resolver.Judge(records, accounts)
		outcome.Records = append(outcome.Records, records)
	}
	return outcome, ctx.Err()
}

type scheduler struct {
	world    *root.World
	root     *rootSites
	queue    queue
	accounts [][]resolver.Account
	events   int64
	// double is the copy of an actor that a trial plays.
	double resolver.Resolver
}

func (s *scheduler) next() int64 { return min(s.queue.next(), s.root.next()) }

// playSecond finds a second's load by a trial, which gives its shares, and then plays it against those.
func (s *scheduler) playSecond(now int64) error {
	s.root.begin(now)
	if s.root.shares.RegimeAt(now).Limited != 0 {
		s.root.try(func() { s.tryEvents(now, 0) })
	}
	s.handleEvents(now)
	return s.root.end()
}

// tryEvents plays a copy of each actor that is due, from a position in the heap down. A forwarder's tries reach the
// root only in the next second. Forwarders rank last, so all that are due below one are forwarders too.
func (s *scheduler) tryEvents(now int64, position int) {
	if position >= len(s.queue) || s.queue[position].at != now || len(s.queue[position].Upstreams) > 0 {
		return
	}
	s.double = s.queue[position].Resolver
	s.double.Account = nil
	for s.double.Next() == now {
		s.double.Step()
	}
	s.tryEvents(now, 2*position+1)
	s.tryEvents(now, 2*position+2)
}

// handleEvents takes those of a second in the order of rank, so each cache comes before its clients.
func (s *scheduler) handleEvents(now int64) {
	for s.queue.next() == now {
		a := s.queue[0].actor
		for a.Next() == now {
			a.Step()
			a.Record(now)
			s.events++
		}
		s.queue.move(a)
		if len(a.clients) > 0 && a.changesService(now) {
			for _, client := range a.clients {
				client.Notice(now)
				s.queue.move(client)
			}
		}
	}
}
