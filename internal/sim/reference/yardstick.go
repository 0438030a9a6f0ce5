package reference

import (
	"context"
	"math/bits"
	"math/rand/v2"

	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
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
	// Unlimited sets every capacity aside.
	Unlimited bool
}

// Yardstick is a rehearsal in which every query was played.
type Yardstick struct {
	// Records is indexed by resolver, then by phase.
	Records [][]verdict.Record
	// Queries is indexed by phase, then by site.
	Queries [][][keyset.Transports]Queries

	resolvers []population.Resolver
	accounts  [][]resolver.Account
}

// PlayEveryQuery is what the overload rule is measured against. It runs the same resolvers,
// but each try, retry and query of a flood enters a lottery by itself, in its own second.
// It takes as long as there are queries, so it suits only small populations.
func PlayEveryQuery(ctx context.Context, t *keyset.Timeline, roster *population.Roster, play Play) (*Yardstick, error) {
	s := scheduler{world: resolver.NewWorld(t)}
	if err := s.draw(roster); err != nil {
		return nil, err
	}
	accounts, actors := s.start(overload.Alone(t), nil)
	n := &network{
		wires: make([]wire, len(actors)), awake: make([]uint64, (len(actors)+63)/64),
		lottery: newLottery(s.world, rand.New(rand.NewPCG(play.Seed, 0)), play.Unlimited),
	}
	for _, a := range actors {
		at := s.order[a.rank]
		behaviours := s.resolvers[at.resolver].Behaviours
		b := &behaviours[at.behaviour]
		chosen := at.behaviour == min(play.Candidate, len(behaviours)-1)
		n.connect(a.actor, b.LossPPB, chosen && b.Validation != population.Off)
	}
	for now := range t.End {
		n.playSecond(now)
		if now%1024 == 0 && ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	for _, a := range actors {
		a.Finish(t.End)
	}
	y := &Yardstick{Queries: n.lottery.queries, resolvers: s.resolvers, accounts: accounts}
	for _, accounts := range accounts {
		records := make([]verdict.Record, len(t.Phases))
		resolver.Judge(records, accounts)
		y.Records = append(y.Records, records)
	}
	return y, nil
}

// Reports judges each phase by the plan's limits. They have no sites or digest, and all resolvers are one group.
func (y *Yardstick) Reports(frames []*report.Frame) []report.Phase {
	tallies := make([]report.Tally, len(frames))
	for i, r := range y.resolvers {
		var failures [][]verdict.Failure
		for _, account := range y.accounts[i] {
			failures = append(failures, account.Failures)
		}
		for phase, frame := range frames {
			tally := &tallies[phase]
			tally.Add(tally.Group(0), &y.Records[i][phase], r.Users)
			tally.AddCandidates(frame, failures, r.Users)
		}
	}
	phases := make([]report.Phase, len(frames))
	for i, frame := range frames {
		phases[i] = frame.Complete(&tallies[i], []string{"all"})
	}
	return phases
}

// network holds the queries that are on their way, by the second in which they reach the root.
type network struct {
	// wires is indexed by rank, and alarms holds ranks. awake has a bit for each that may act in the present second.
	wires   []wire
	alarms  wheel[int32]
	awake   []uint64
	tries   wheel[try]
	floods  wheel[*flood]
	lottery *lottery
	// round counts the draws.
	round int64
	// live is room for the tries of one draw.
	live []try
}

// playSecond holds one lottery for all that is due, and more for whatever its answers set off in the same second.
func (n *network) playSecond(now int64) {
	for {
		n.round++
		n.stepActors(now)
		floods, tries := n.floods.take(now), n.tries.take(now)
		if len(floods)+len(tries) == 0 {
			return
		}
		n.lottery.open(now)
		live := n.live[:0]
		for _, f := range floods {
			live = n.pour(f, now, live)
		}
		for _, t := range tries {
			if t.repeat {
				n.lottery.enterRepeat(&t)
			} else if t.from.awaits(&t) {
				live = append(live, t)
			}
		}
		n.lottery.hold(live)
		n.live = live
		for _, t := range live {
			t.from.conclude(t, now)
		}
	}
}

// stepActors handles the events of a second in the order of rank, so each cache comes before its clients.
func (n *network) stepActors(now int64) {
	ranks := n.alarms.take(now)
	if len(ranks) == 0 {
		return
	}
	for _, rank := range ranks {
		n.wake(int(rank))
	}
	for word := range n.awake {
		for n.awake[word] != 0 {
			bit := bits.TrailingZeros64(n.awake[word])
			n.awake[word] &^= 1 << bit
			n.wires[word*64+bit].step(now)
		}
	}
}

func (n *network) wake(rank int) { n.awake[rank/64] |= 1 << (rank % 64) }
