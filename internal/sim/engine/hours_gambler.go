package engine

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A gambler is one of the resolvers that are replayed.
type gambler struct {
	stake
	job   *Job
	scene *fastforward.Scene
	drawn population.Resolver
	// replays is the most for one retiming.
	replays int64
}

// A score is how its other draws have gone in a phase.
type score struct {
	Phase, Breaks int
	// First is the first limit that they broke.
	First *report.Limit

	tally              *judge.Tally
	allowed, inquiries int
}

func (g *gamble) do(ctx context.Context, t *thread, position int) (any, error) {
	one := gambler{stake: g.Stakes[position], job: t.job, scene: t.player.Scene, replays: allHours}
	if err := t.job.drawStake(one.stake, &one.drawn); err != nil {
		return nil, err
	}
	own := shardRecords{job: t.job, player: newPlayer(ctx, one.scene), drawn: one.drawn}
	if err := own.play(); err != nil {
		return nil, err
	}
	var open []score
	for _, b := range g.atStake(one.Users) {
		if !b.Steady || !g.Pooled && own.isEventful(b.Phase) {
			open = append(open, score{Phase: b.Phase, tally: b.Tally, allowed: allHours / 100})
		}
	}
	if !g.Pooled {
		broken, err := one.brokenTooOften(ctx, open)
		if err != nil || one.drawn.Opaque {
			return broken, err
		}
		more, err := one.brokenByWitnesses(ctx, g.atStake(one.Users), g.Witnesses[one.Index])
		return append(broken, more...), err
	}
	one.replays = otherLots
	for k := range open {
		open[k].allowed = otherLots
	}
	err := one.replay(ctx, retimings[0], open)
	return slices.DeleteFunc(open, func(s score) bool { return s.Breaks == 0 }), err
}

// brokenTooOften returns those of some phases in which any retiming breaks a limit more than once in a hundred.
func (g *gambler) brokenTooOften(ctx context.Context, open []score) (broken []score, _ error) {
	for i, change := range retimings {
		if err := g.replay(ctx, change, open); err != nil {
			return nil, err
		}
		var still []score
		for _, s := range open {
			if s.Breaks > s.allowed {
				broken = append(broken, s)
				continue
			}
			if i == 0 { // The others answer only for what they add to that.
				s.allowed += s.Breaks
			}
			still = append(still, score{Phase: s.Phase, tally: s.tally, allowed: s.allowed})
		}
		open = still
	}
	return broken, nil
}

// longestTTL is how long a shared cache may keep a bad set in a phase. No later phase has a part in that.
func (g *gambler) longestTTL(phase int) (ttl int64) {
	root := g.job.root
	for i := root.Timeline.SetAt(root.Phases[phase].To - 1); g.Shared && i >= 0; i-- {
		ttl = max(ttl, root.Sets[i].TTL)
	}
	return ttl
}

// replay keeps each phase's score, until more break a limit there than are allowed to.
func (g *gambler) replay(ctx context.Context, change retiming, scores []score) error {
	if !change.suits(&g.drawn) {
		return nil
	}
	byTTL := map[int64][]*score{}
	for k := range scores {
		ttl := g.longestTTL(scores[k].Phase)
		byTTL[ttl] = append(byTTL[ttl], &scores[k])
	}
	for ttl, alike := range byTTL {
		if err := g.replayAlike(ctx, change, ttl, alike); err != nil {
			return err
		}
	}
	return nil
}

// replayAlike does so for phases with one longestTTL.
func (g *gambler) replayAlike(ctx context.Context, change retiming, ttl int64, open []*score) error {
	records := shardRecords{job: g.job, player: newPlayer(ctx, g.scene)}
	records.drawn = g.standIn(g.drawn, ttl)
	own, err := records.fortune()
	for n := int64(1); n <= g.replays && len(open) > 0 && err == nil; n++ {
		var other fortune
		t := retry{change, n}
		records.player.Scene, records.drawn = g.retimed(t, g.in(t)), g.standIn(g.in(t), ttl)
		other, err = records.fortune()
		open = slices.DeleteFunc(open, func(s *score) bool {
			frame, more := g.job.frames[s.Phase], new(judge.Tally)
			other.addBeyond(own, more, frame, g.Users)
			limit := frame.BrokenWith(s.tally, more)
			if limit != nil && s.Breaks == 0 && g.Users > g.drawn.Users && err == nil {
				more, err = g.harmBelow(ctx, t, frame)
				limit, s.inquiries = frame.BrokenWith(s.tally, more), s.inquiries+1
			}
			if limit != nil {
				s.Breaks, s.First = s.Breaks+1, cmp.Or(s.First, limit)
			}
			return s.Breaks > s.allowed || s.Breaks == 0 && (n == firstHours || s.inquiries == mostInquiries)
		})
	}
	return err
}

// in returns the gambler as it is in a replay. No start sets the hour of a cache that does not validate, which waits
// until it is asked.
func (g *gambler) in(t retry) population.Resolver {
	r := t.of(g.drawn)
	for k := range r.Behaviours {
		if b := &r.Behaviours[k]; b.Validation == population.Off && len(b.Mends) == 0 {
			b.Born, b.Restarts = keyset.Always, population.Restarts{}
			b.Installs, b.Outages = nil, nil
		}
	}
	return r
}

// standIn returns a resolver as it is played. A cache stands for its clients, so it must notice what it hands on.
func (g *gambler) standIn(r population.Resolver, ttl int64) population.Resolver {
	r.Behaviours = slices.Clone(r.Behaviours)
	for k := range r.Behaviours {
		if b := &r.Behaviours[k]; b.Validation == population.Off && g.Users > r.Users {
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
