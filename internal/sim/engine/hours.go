package engine

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// No input gives the hour at which a resolver fetches the key set, so that is drawn. The counts of many small resolvers
// are right all the same. But one that could break a limit alone may miss a brief fault by luck. So each of the largest
// is replayed with other draws, and a phase is no go if more than one in a hundred breaks a limit. No record changes.
// It meets the shares of the play, so its luck with drops is tried too.

const (
	mostGamblers = 256
	// A resolver is replayed firstHours times, and up to allHours if any of those breaks a limit.
	firstHours, allHours = 256, 1024
	// A cache counts with its clients' users, once a replay of them all has shown that they do share its fate.
	mostInquiries = 8
)

// A gamble holds some phases from the first on, with their tallies.
type gamble struct {
	job     *Job
	scene   *fastforward.Scene
	first   int
	phases  []report.Phase
	tallies []*judge.Tally
	// played holds all phases, from the plan's first.
	played []*playedPhase
	// replays is the most of one resolver.
	replays int
}

// tryOtherHours takes back each go that rests on one resolver's luck.
func (j *Job) tryOtherHours(
	ctx context.Context, solved *solution, first int, phases []report.Phase, tallies []*judge.Tally,
) (err error) {
	g := gamble{job: j, first: first, phases: phases, tallies: tallies, played: solved.Played, replays: allHours}
	if len(g.atStake(judge.MaxUsers)) == 0 {
		return nil
	}
	g.scene, err = j.sceneOf(ctx, j.provisionalTask(solved.Shares, load.Lottery{}))
	if err != nil {
		return err
	}
	stakes, err := j.stakes(ctx, mostGamblers)
	if err != nil {
		return err
	}
	const atOnce = 16
	for some := range slices.Chunk(stakes, atOnce) {
		broken := make([][]*report.Limit, len(some))
		err := parallel.Each(ctx, len(some), func(i int) (err error) {
			broken[i], err = g.brokenBy(ctx, some[i])
			return err
		})
		for i := 0; i < len(some) && err == nil; i++ {
			err = g.takeBack(some[i], broken[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// atStake returns the places of the phases that are a go, and whose limits the luck of so many users could break.
func (g *gamble) atStake(users int64) (places []int) {
	for k, p := range g.phases {
		unsteady := g.job.root.IsUnsteadyBefore(g.job.root.Phases[g.first+k].To) ||
			slices.ContainsFunc(g.played[:g.first+k+1], (*playedPhase).dropped)
		if p.Decision != report.Go || !unsteady {
			continue
		}
		if l := p.Limit; users > l.Margin || l.Exposed != nil && users > l.Exposed.Allowed-l.Exposed.Users {
			places = append(places, k)
		}
	}
	return places
}

func (g *gamble) takeBack(s stake, broken []*report.Limit) (err error) {
	for k := 0; k < len(broken) && err == nil; k++ {
		if p := &g.phases[k]; broken[k] != nil && p.Decision == report.Go {
			err = g.job.blameLuck(p, s, broken[k])
		}
	}
	return err
}

func (j *Job) blameLuck(p *report.Phase, s stake, broken *report.Limit) (err error) {
	p.Decision, p.Stressed = report.Undecided, broken
	p.LuckOf, err = j.roster.ID(s.index)
	return err
}

// brokenBy returns, for each phase, a limit that one resolver's other draws break too often, or nil.
func (g *gamble) brokenBy(ctx context.Context, s stake) ([]*report.Limit, error) {
	broken := make([]*report.Limit, len(g.phases))
	allowed := slices.Repeat([]int{allHours / 100}, len(g.phases))
	for i, change := range retimings {
		open := slices.DeleteFunc(g.atStake(s.users), func(k int) bool { return broken[k] != nil })
		counts, err := g.replay(ctx, s, change, open, allowed)
		if err != nil {
			return nil, err
		}
		for k, c := range counts {
			if c.breaks > allowed[k] {
				broken[k] = c.first
			} else if i == 0 { // The others answer only for what they add to that.
				allowed[k] += c.breaks
			}
		}
	}
	return broken, nil
}

// longestTTL is how long a shared cache may keep a bad set in a phase. No later phase has a part in that.
func (g *gamble) longestTTL(s stake, k int) (ttl int64) {
	root := g.job.root
	for i := root.Timeline.SetAt(root.Phases[g.first+k].To - 1); s.shared && i >= 0; i-- {
		ttl = max(ttl, root.Sets[i].TTL)
	}
	return ttl
}

// replay keeps each open phase's score, until more break a limit there than are allowed to.
func (g *gamble) replay(ctx context.Context, s stake, change retiming, open, allowed []int) ([]score, error) {
	counts, byTTL := make([]score, len(g.phases)), map[int64][]int{}
	for _, k := range open {
		ttl := g.longestTTL(s, k)
		byTTL[ttl] = append(byTTL[ttl], k)
	}
	for _, alike := range byTTL {
		if err := g.replayAlike(ctx, s, change, alike, allowed, counts); err != nil {
			return nil, err
		}
	}
	return counts, nil
}

// replayAlike does so for phases with one longestTTL.
func (g *gamble) replayAlike(ctx context.Context, s stake, change retiming, open, allowed []int, counts []score) error {
	gambler := shardRecords{job: g.job, player: newPlayer(ctx, g.scene)}
	shard, err := g.job.roster.Shard(g.job.roster.ShardOf(s.index))
	if err != nil {
		return err
	}
	var drawn population.Resolver
	shard.Draw(s.index-shard.First, &drawn)
	if !change.suits(&drawn) {
		return nil
	}
	ttl := g.longestTTL(s, open[0])
	gambler.drawn = g.standIn(s, drawn, ttl)
	own, err := gambler.fortune()
	for n := int64(1); n <= int64(g.replays) && len(open) > 0 && err == nil; n++ {
		var other fortune
		gambler.drawn = g.standIn(s, retry{change, n}.of(drawn), ttl)
		other, err = gambler.fortune()
		open = slices.DeleteFunc(open, func(k int) bool {
			c, frame := &counts[k], g.job.frames[g.first+k]
			more := new(judge.Tally)
			other.addBeyond(own, more, frame, s.users)
			limit := frame.BrokenWith(g.tallies[k], more)
			if limit != nil && c.breaks == 0 && s.users > gambler.drawn.Users && err == nil {
				more, err = g.harmBelow(ctx, s.index, retry{change, n}, frame)
				limit, c.inquiries = frame.BrokenWith(g.tallies[k], more), c.inquiries+1
			}
			if limit != nil {
				c.breaks, c.first = c.breaks+1, cmp.Or(c.first, limit)
			}
			return c.breaks > allowed[k] || c.breaks == 0 && (n == firstHours || c.inquiries == mostInquiries)
		})
	}
	return err
}

// A score is how one resolver's other draws have gone in a phase.
type score struct {
	breaks, inquiries int
	first             *report.Limit
}

// standIn returns a resolver as it is played. A cache stands for its clients, so it must notice what it hands on.
func (g *gamble) standIn(of stake, r population.Resolver, ttl int64) population.Resolver {
	r.Behaviours = slices.Clone(r.Behaviours)
	for k := range r.Behaviours {
		if b := &r.Behaviours[k]; b.Validation == population.Off && of.users > r.Users {
			p := new(*b.Profile)
			p.BogusTTL = p.CappedTTL(ttl) // It keeps a bad set as long as any other.
			p.MayProbeWhenStatic = false  // That doubt would hide its luck, and its clients do not have it.
			*b = population.Behaviour{
				Profile: p, Updates: population.Manual, Anchors: g.job.root.OtherKey() - 1,
				Born: b.Born, Restarts: b.Restarts, Outages: b.Outages, ReadOnlyFrom: keyset.Always,
				EDNS: b.EDNS, TCP: b.TCP, Fragments: b.Fragments, MTU: b.MTU, LossPPB: b.LossPPB,
				Upstreams: b.Upstreams, Meets: b.Meets, Only: b.Only, Site: b.Site, ForwardFirst: b.ForwardFirst,
			}
		}
	}
	return r
}

// A fortune is when a resolver may fail of a cause that counts, and the stolen keys that it may trust in the end.
type fortune struct {
	failing []keyset.Span
	stolen  keyset.Keys
}

// addBeyond tallies as doubt what it has that another has not.
func (f fortune) addBeyond(other fortune, t *judge.Tally, frame *judge.Frame, users int64) {
	t.AddDoubts(frame, keyset.Without(f.failing, other.failing), users)
	if other.stolen == 0 && frame.LimitsExposure() {
		t.AddExposure(0, f.stolen, users)
	}
}

// fortune plays the resolver at hand.
func (s *shardRecords) fortune() (f fortune, err error) {
	if err := s.play(); err != nil {
		return f, err
	}
	accounts, last := s.accounts[:len(s.drawn.Behaviours)], s.job.Phases()-1
	for k := range accounts {
		f.failing = append(f.failing, s.job.frames[0].CountedSpans(accounts[k].Failures)...)
	}
	if end := &s.job.root.Phases[last]; s.player.Scene.Until >= end.To {
		f.stolen = resolver.MayTrust(accounts, last) & end.Stolen
	}
	return fortune{keyset.Merge(f.failing), f.stolen}, nil
}
