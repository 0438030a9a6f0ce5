package engine

import (
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

// player simulates one resolver after another without allocating. Use one for each goroutine.
type player struct {
	*scene
	// network and meter receive the load within the measured span, unless they are nil.
	network  resolver.Network
	meter    resolver.Meter
	measured keyset.Span
	// division is nil for a whole pass.
	half     half
	division *divisionMemo
	// paused is the state of a first behaviour at the fence. The first half appends it, and the second starts from it.
	paused []byte

	drawn    population.Resolver
	resolver resolver.Resolver
	env      resolver.Surroundings
	fence    fence
	accounts []resolver.Account
}

// playLoad simulates the drawn resolver for its load alone.
func (p *player) playLoad() {
	if addsLoad(&p.drawn) {
		p.playBehaviour(0, nil)
	}
}

// judge simulates the drawn resolver, and fills in its record for each phase.
// It returns false for one that is left to the second half.
func (p *player) judge(records []verdict.Record) (judged bool) {
	behaviours := len(p.drawn.Behaviours)
	for len(p.accounts) < behaviours {
		p.accounts = append(p.accounts, resolver.Account{})
	}
	for i := range behaviours {
		if !p.playBehaviour(i, &p.accounts[i]) {
			return false
		}
	}
	resolver.Judge(records, p.accounts[:behaviours])
	return true
}

func (p *player) playBehaviour(i int, account *resolver.Account) (ended bool) {
	b, r, end := &p.drawn.Behaviours[i], &p.resolver, p.end
	belowTouched := p.half != wholePass && p.division.touchesCache(p.scene, b.Upstream)
	if belowTouched && p.half == firstHalf {
		return false
	}
	p.env = p.surround(b)
	p.env.Account = account
	resumed := i == 0 && p.half == secondHalf && len(p.paused) > 0
	if resumed {
		r.Restore(&p.env, p.drawn.Key, b, p.paused)
	} else {
		r.Start(&p.env, p.drawn.Key, b)
	}
	// A first behaviour that met no fence was metered in the first half.
	if i == 0 && p.meter != nil && (p.half != secondHalf || resumed || belowTouched) {
		r.Run(p.measured.From)
		p.env.Network, p.env.Meter, end = p.network, p.meter, p.measured.To
	}
	if p.half == firstHalf {
		p.fence.enclose(&p.env, p.division.watched)
	}
	if ended = r.Run(end); ended {
		r.Finish(end)
	} else if i == 0 {
		p.paused = r.Save(p.paused)
	}
	return ended
}
