// Package reference is the scheduler that anyone can read: one queue, every event in
// time order, nothing skipped. It defines the right answer, and the engine must
// give the same shares and records. Only tests and benchmarks use it.
package reference

import (
	"context"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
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
	s := scheduler{world: resolver.NewWorld(roster.Timeline())}
	s.root = newRoot(s.world.Timeline, roster.Len(), lottery)
	if err := s.start(roster); err != nil {
		return nil, err
	}
	for now := s.next(); now < t.End && ctx.Err() == nil; now = s.next() {
		if err := s.playSecond(now); err != nil {
			return nil, err
		}
	}
	s.root.passTo(t.End)
	for _, a := range s.queue {
		a.Reach(t.End)
	}
	outcome := &Outcome{Accounts: s.accounts, Shares: s.root.shares, Loads: s.root.figures(), Events: s.events}
	for _, accounts := range s.accounts {
		records := make([]verdict.Record, len(t.Phases))
		resolver.Judge(records, accounts)
		outcome.Records = append(outcome.Records, records)
	}
	return outcome, ctx.Err()
}

type scheduler struct {
	world    *resolver.World
	root     *root
	queue    queue
	accounts [][]resolver.Account
	events   int64
	// before holds the actors that a trial has changed, as they were.
	before []actor
}

func (s *scheduler) next() int64 { return min(s.queue.next(), s.root.next()) }

// playSecond finds a second's load by a trial, which gives its shares, and then plays it against those.
func (s *scheduler) playSecond(now int64) error {
	s.root.passTo(now)
	if s.root.shares.RegimeAt(now).Limited == 0 {
		s.handleEvents(now, false)
		s.root.serve(now)
		return nil
	}
	expected := s.root.try(now, func() { s.handleEvents(now, true) })
	for i := len(s.before) - 1; i >= 0; i-- {
		a := s.before[i].self
		s.before[i].position = a.position
		*a = s.before[i]
		s.queue.move(a)
	}
	s.before = s.before[:0]
	s.handleEvents(now, false)
	if found := s.root.serve(now); !slices.Equal(found, expected) {
		return fmt.Errorf("the load of second %d depends on its own shares: %v, and then %v", now, expected, found)
	}
	return nil
}

// handleEvents takes those of a second in the order of rank, so each cache comes before its clients.
func (s *scheduler) handleEvents(now int64, trial bool) {
	touch := func(a *actor) {
		if trial {
			s.before = append(s.before, *a)
			a.Account = nil
		}
	}
	for s.queue.next() == now {
		a := s.queue[0].actor
		touch(a)
		for a.Next() == now {
			a.Step()
			a.Record(now)
			if !trial {
				s.events++
			}
		}
		s.queue.move(a)
		if len(a.clients) > 0 && a.changesService(now) {
			for _, client := range a.clients {
				touch(client)
				client.Notice(now)
				s.queue.move(client)
			}
		}
	}
}
