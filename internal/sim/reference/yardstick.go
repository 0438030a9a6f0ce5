package reference

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// Play says how every query is played.
type Play struct {
	// Seed orders the queries of each second. The resolvers' own draws come from the roster.
	Seed uint64
	// Candidate is the one of an opaque resolver's that adds load, or its last if it has too few.
	// The others are answered as often as the queries around them, but take nothing from those.
	Candidate int
	// Most has every candidate add load, and whoever is unknown or in doubt the most that it could.
	Most bool
	// Sparing leaves out the seconds in which nobody heeds an answer. Queries then lacks their floods.
	Sparing bool
	// Unlimited sets every capacity aside.
	Unlimited bool
	// Phases, unless zero, is how many are played. Budget, unless zero, ends the play with the last
	// phase that it pays for. Each event and each try cost one.
	Phases int
	Budget int64
	// Glance, unless nil, sees the play so far each time that its cost has doubled, and once its budget is spent.
	// Nobody is taken to fail in the rest of the phase that is under way. If it returns true, the play ends.
	Glance func(soFar *Yardstick) (enough bool)
	// Progress, unless nil, is told every few milliseconds what share of the play is done, from any goroutine.
	Progress func(share float64)
	// meter is set by Measure.
	meter *meter
}

// Yardstick is a rehearsal in which every query was played.
type Yardstick struct {
	// Records is indexed by resolver, then by phase.
	Records [][]verdict.Record
	// Queries is indexed by phase, then by site.
	Queries [][][keyset.Transports]Queries
	// Spent holds what the play had cost by the end of each phase.
	Spent []int64
	// Doubtful is set for each phase by whose end anybody could have sent other load than the records rest on.
	Doubtful []bool
	// Stake is the most users that one resolver's luck decides for.
	Stake int64

	resolvers []population.Resolver
	accounts  [][]resolver.Account
}

// PlayEveryQuery runs the same resolvers as Rehearse, but each try, retry and query of a flood enters a lottery by
// itself, in its own second. It takes as long as there are queries, and holds all resolvers in memory.
func PlayEveryQuery(ctx context.Context, t *keyset.Timeline, roster *population.Roster, play Play) (*Yardstick, error) {
	o, err := Open(t, roster, 0, nil, ctx.Err)
	if err != nil {
		return nil, err
	}
	return o.Play(ctx, play)
}

// Play is PlayEveryQuery from an opening on. It uses that up.
func (o *Opening) Play(ctx context.Context, play Play) (*Yardstick, error) {
	n, from := o.connect(play), o.from
	phases := o.phases[:cmp.Or(play.Phases, len(o.phases))]
	overBudget := func() bool { return play.Budget > 0 && n.spent > play.Budget }
	y := &Yardstick{Queries: n.lottery.queries, Stake: o.stake(), resolvers: o.resolvers, accounts: o.accounts}
	nextGlance := max(int64(len(o.actors)), lookEvery) // One costs about as much.
	n.look = func() error {
		if play.Glance != nil && (n.spent >= nextGlance || overBudget()) {
			nextGlance *= 2
			if play.Glance(o.soFar(*y, n)) {
				return errSpent
			}
		}
		if overBudget() {
			return errSpent
		}
		done := float64(n.now-from) / float64(max(phases[len(phases)-1].To-from, 1))
		if play.Budget > 0 {
			done = max(done, float64(n.spent)/float64(play.Budget))
		}
		if play.Progress != nil {
			play.Progress(done)
		}
		return ctx.Err()
	}
	for _, phase := range phases {
		n.playUntil(phase.Span)
		if n.stopped != nil || overBudget() {
			break
		}
		for _, a := range o.actors {
			a.Reach(phase.To)
		}
		y.Spent, y.Doubtful = append(y.Spent, n.spent), append(y.Doubtful, n.doubtful)
	}
	if n.stopped != nil && !errors.Is(n.stopped, errSpent) {
		return nil, n.stopped
	}
	y.judge()
	return y, nil
}

func (y *Yardstick) judge() {
	for _, accounts := range y.accounts {
		records := make([]verdict.Record, len(y.Spent))
		resolver.Judge(records, accounts)
		y.Records = append(y.Records, records)
	}
}

// soFar completes a play's results with the phase that is under way, and leaves the resolvers as they are.
func (o *Opening) soFar(y Yardstick, n *network) *Yardstick {
	phase := o.phases[len(y.Spent)]
	y.Spent, y.accounts = append(slices.Clip(y.Spent), n.spent), o.newAccounts()
	var r resolver.Resolver
	for rank, a := range o.actors {
		account := &y.accounts[o.order[rank].resolver][o.order[rank].behaviour]
		a.CopyTo(&r, account)
		r.Reach(phase.To)
		account.Failures = slices.DeleteFunc(account.Failures, func(f verdict.Failure) bool { return f.From >= n.now })
		for i := range account.Failures {
			account.Failures[i].To = min(account.Failures[i].To, n.now)
		}
	}
	y.judge()
	return &y
}

// connect joins the actors to a network.
func (o *Opening) connect(play Play) *network {
	s := o.scheduler
	n := &network{
		wires: make([]wire, len(o.actors)), awake: newRankSet(len(o.actors)), now: o.from,
		most: play.Most, sparing: play.Sparing,
		lottery: newLottery(s.world, rand.New(rand.NewPCG(play.Seed, 0)), play.Unlimited),
	}
	n.lottery.meter = play.meter
	n.doubtful = slices.ContainsFunc(s.resolvers, func(r population.Resolver) bool { return r.Opaque })
	if play.Most {
		n.lottery.doubts.addUnknown(s.mostOfUnknown(), len(s.world.Sites))
	}
	for _, rank := range o.joining {
		at := s.order[rank]
		last := len(s.resolvers[at.resolver].Behaviours) - 1
		n.connect(o.actors[rank], play.Most || at.behaviour == min(play.Candidate, last))
	}
	return n
}

// Reports judges each phase that was played by the plan's limits. They have no sites or digest, and
// all resolvers are one group.
func (y *Yardstick) Reports(frames []*judge.Frame) []report.Phase {
	frames = frames[:len(y.Spent)]
	tallies := make([]judge.Tally, len(frames))
	for i, r := range y.resolvers {
		var failures [][]verdict.Failure
		for _, account := range y.accounts[i] {
			failures = append(failures, account.Failures)
		}
		for phase, frame := range frames {
			tally := &tallies[phase]
			tally.Add(tally.Group(0), &y.Records[i][phase], r.Users)
			if resolver.PartlyOffline(y.accounts[i], phase) {
				tally.AddPartlyOffline(frame, failures, r.Users)
			} else {
				tally.AddCandidates(frame, failures, r.Users)
			}
		}
	}
	phases := make([]report.Phase, len(frames))
	for i, frame := range frames {
		phases[i] = frame.Complete(&tallies[i], []string{"all"})
	}
	return phases
}

// Dropped reports whether any query was, up to the end of a phase.
func (y *Yardstick) Dropped(phase int) bool {
	drops := func(site [keyset.Transports]Queries) bool {
		return slices.ContainsFunc(site[:], func(q Queries) bool { return q.Served < q.Offered })
	}
	return slices.ContainsFunc(slices.Concat(y.Queries[:phase+1]...), drops)
}

// Candidates returns the most that any resolver has.
func (y *Yardstick) Candidates() (most int) {
	for i := range y.resolvers {
		most = max(most, len(y.resolvers[i].Behaviours))
	}
	return most
}

// stake returns the most users that one resolver's luck decides for: its own, and those of all who depend on it.
func (s *scheduler) stake() (most int64) {
	stakes, all := make([]int64, len(s.resolvers)), int64(0)
	for i := range s.resolvers {
		stakes[i], all = s.resolvers[i].Users, all+s.resolvers[i].Users
	}
	for _, at := range slices.Backward(s.order) {
		most = max(most, stakes[at.resolver])
		for _, cache := range s.resolvers[at.resolver].Behaviours[at.behaviour].Upstreams {
			stakes[cache] = min(stakes[cache]+stakes[at.resolver], all)
		}
	}
	return most
}
