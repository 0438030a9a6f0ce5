package fastforward

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// PlayWindow shows a behaviour to a Watch just before some time, and then through it. A resolver that is watched
// cannot use the automaton, so it gets there unwatched.
func (p *Player) PlayWindow(
	key draw.Key, b *population.Behaviour, window keyset.Span, watch func(int64, *resolver.Resolver),
) error {
	p.Watch = nil
	if err := p.Start(key, b); err != nil {
		return err
	}
	if err := p.Run(window.From); err != nil {
		return err
	}
	p.Watch = watch
	p.enrol(window.From)
	p.show(window.From - 1)
	return p.Run(window.To)
}
