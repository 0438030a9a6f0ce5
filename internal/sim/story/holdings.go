package story

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
)

// A Holding is the keys that a resolver trusts, from one second until that of the next Holding.
type Holding struct {
	From    int64
	Trusts  keyset.Keys
	Running bool
}

// AppendHoldings replays one behaviour up to a second, and appends a Holding for the plan's start and for each change.
func (s Setting) AppendHoldings(holdings []Holding, key draw.Key, b *population.Behaviour, until int64) []Holding {
	last := Holding{From: -1}
	for c := range s.replay(key, b, new(resolver.Account)) {
		if c.now >= until {
			break
		}
		now := Holding{c.now, c.after.Anchors.Trusted, c.after.On}
		if last.From < 0 || now.Trusts != last.Trusts || now.Running != last.Running {
			holdings, last = append(holdings, now), now
		}
	}
	return holdings
}
