package reference

import (
	"cmp"
	"context"
	"math/bits"
	"math/rand/v2"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/overload"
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
	// Unlimited sets every capacity aside.
	Unlimited bool
	// Phases, unless zero, is how many are played. Budget, unless zero, ends the play with the last
	// phase that it pays for. Each event, each query and each second of the plan cost one.
	Phases int
	Budget int64
}

// Yardstick is a rehearsal in which every query was played.
type Yardstick struct {
	// Records is indexed by resolver, then by phase.
	Records [][]verdict.Record
	// Queries is indexed by phase, then by site.
	Queries [][][keyset.Transports]Queries

	phases    int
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
	phases := 0
	for ; phases < cmp.Or(play.Phases, len(t.Phases)) &&
		n.playPhase(ctx, t.Phases[phases].Span, play.Budget); phases++ {
		for _, a := range actors {
			a.Reach(t.Phases[phases].To)
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	y := &Yardstick{Queries: n.lottery.queries, phases: phases, resolvers: s.resolvers, accounts: accounts}
	for _, accounts := range accounts {
		records := make([]verdict.Record, phases)
		resolver.Judge(records, accounts)
		y.Records = append(y.Records, records)
	}
	return y, nil
}

// Reports judges each phase that was played by the plan's limits. They have no sites or digest, and
// all resolvers are one group.
func (y *Yardstick) Reports(frames []*judge.Frame) []report.Phase {
	frames = frames[:y.phases]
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

// Candidates returns the most that any resolver has.
func (y *Yardstick) Candidates() (most int) {
	for i := range y.resolvers {
		most = max(most, len(y.resolvers[i].Behaviours))
	}
	return most
}

// HasClients reports whether any resolver asks a shared cache.
func (y *Yardstick) HasClients() bool {
	for i := range y.resolvers {
		for k := range y.resolvers[i].Behaviours {
			if len(y.resolvers[i].Behaviours[k].Upstreams) > 0 {
				return true
			}
		}
	}
	return false
}

// Finding says of a phase that playing it breaks the limits, and names the transport that dropped most.
func (y *Yardstick) Finding(frame *judge.Frame, t *keyset.Timeline, phase int) report.Unconfirmed {
	span, most := t.Phases[phase].Span, int64(-1)
	found := report.Unconfirmed{Kind: report.PlayedWorse, At: frame.Time(span.From), Seconds: span.To - span.From}
	for site, transports := range y.Queries[phase] {
		for transport, q := range transports {
			if dropped := q.Offered - q.Served; dropped > most {
				most, found.Site = dropped, t.Sites[site].Name
				found.Transport = keyset.Transport(transport).String()
			}
		}
	}
	return found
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
	// round counts the draws, and firstRound is the first in the second now.
	round, firstRound, now int64
	// spent counts the events and the queries.
	spent int64
	// live is room for the tries of one draw.
	live []try
}

// playPhase reports whether it came to the end within the budget, and without being cancelled.
func (n *network) playPhase(ctx context.Context, phase keyset.Span, budget int64) bool {
	for now := phase.From; now < phase.To; now++ {
		n.playSecond(now)
		if budget > 0 && n.spent+now > budget || now%1024 == 0 && ctx.Err() != nil {
			return false
		}
	}
	return true
}

// playSecond holds one lottery for all that is due, and more for whatever its answers set off in the same second.
func (n *network) playSecond(now int64) {
	n.now, n.firstRound = now, n.round+1
	for {
		n.round++
		n.stepActors(now)
		floods, tries := n.floods.take(now), n.tries.take(now)
		if len(floods)+len(tries) == 0 {
			return
		}
		n.spent += int64(len(floods) + len(tries))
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
	n.spent += int64(len(ranks))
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
