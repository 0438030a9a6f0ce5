package fastforward

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A window is a time in which somebody asks what a resolver holds.
type window struct {
	keyset.Span
	tell func(from int64, held resolver.Holding)
	// told is set once its lulls have answered that.
	told bool
}

// PlayWindow tells what a behaviour holds just before some time, and then after each second of it in which that may
// have changed. Most resolvers coast through it. The others are watched, and so cannot use the automaton there.
func (p *Player) PlayWindow(
	key draw.Key, b *population.Behaviour, span keyset.Span, tell func(from int64, held resolver.Holding),
) error {
	p.Watch, p.window = nil, window{Span: span, tell: tell}
	defer func() { p.window = window{} }()
	if err := p.start(key, b, span.From, true); err != nil {
		return err
	}
	if err := p.Run(span.From); err != nil || p.window.told {
		return err
	}
	p.Watch = func(now int64, r *resolver.Resolver) { tell(now, r.Holding()) }
	p.enrol(span.From)
	p.show(span.From - 1)
	return p.Run(span.To)
}

// coastsUntil returns how far a resolver may look ahead.
func (p *Player) coastsUntil() int64 {
	if p.window.tell != nil {
		return p.window.To
	}
	return p.end
}

// enterWindow tells of the legs, if they cover the window and leave no doubt. Otherwise it ends them where that begins.
func (p *Player) enterWindow(covered bool) {
	w := &p.window
	first := slices.IndexFunc(p.legs, func(l leg) bool { return l.To >= w.From })
	if first < 0 {
		return
	}
	w.told = covered && !slices.ContainsFunc(p.legs[first:], func(l leg) bool { return l.lull.varied })
	if !w.told {
		p.legs, p.legs[first].To = p.legs[:first+1], w.From
		return
	}
	for _, l := range p.legs[first:] {
		if l.From < l.To {
			w.tell(max(l.From, w.From-1), l.lull.shape.State().Holding())
		}
	}
}
