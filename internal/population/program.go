package population

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// program holds values bound to a plan, ready to draw from.
type program struct {
	// terms[0] is absent, so the zero ref is a field that was not written.
	terms []term
	// Terms refer to these by position.
	texts  []string
	zipfs  []*zipf
	ranges []keyset.Span
}

// term is one value. The children of a list, record or draw lie side by side from first.
type term struct {
	op    value.Op
	count uint16
	first ref
	value int64
}

// ref is the position of a term.
type ref int32

// recipe says how to draw each field of a resolver.
type recipe [value.FieldCount]ref

// place is a term with the key that addresses its draws. Each child has a key of
// its own, made from its position alone, so no value shifts the draws of another.
type place struct {
	*term
	key draw.Key
}

func (p place) given() bool { return p.op > value.OpNull }

// at follows any mixes at r down to the value that they choose.
func (p *program) at(r ref, key draw.Key) place {
	t := &p.terms[r]
	for t.op == value.OpMix {
		left, branch := key.Below(0, t.value), t.first
		for ; ; branch++ {
			left -= p.terms[p.terms[branch].first+value.BranchShare].value
			if left < 0 {
				break
			}
		}
		t, key = &p.terms[p.terms[branch].first+value.BranchValue], draw.Key(key.At(1))
	}
	return place{t, key}
}

// child returns the i-th item of a list, field of a record or argument of a draw.
func (p *program) child(parent place, i int) place {
	r := parent.first + ref(i)
	if t := &p.terms[r]; t.op <= value.OpNumber {
		return place{term: t}
	}
	return p.at(r, draw.Key(parent.key.At(int64(i+2))))
}

// number draws a number, or returns otherwise if there is none.
func (p *program) number(v place, otherwise int64) int64 {
	if v.op == value.OpNumber {
		return v.value
	}
	return p.drawNumber(v, otherwise)
}

func (p *program) drawNumber(v place, otherwise int64) int64 {
	switch v.op {
	case value.OpUniform:
		low, high := p.child(v, value.UniformLow), p.child(v, value.UniformHigh)
		if low.given() && high.given() {
			a, b := p.number(low, 0), p.number(high, 0)
			return min(a, b) + v.key.Below(0, max(a, b)-min(a, b)+1)
		}
	case value.OpLognormal:
		if l, ok := p.lognormal(v); ok {
			return l.draw(v.key)
		}
	case value.OpZipf:
		return p.zipfs[v.value].pick(v.key)
	}
	return otherwise
}

// A lognormal is a draw whose arguments have been drawn.
type lognormal struct {
	median, plus, least, most int64
	sigma                     draw.Fixed
}

func (p *program) lognormal(v place) (_ lognormal, given bool) {
	median, bounds := p.child(v, value.LognormalMedian), p.ranges[v.value]
	return lognormal{
		median: p.number(median, 0), plus: p.number(p.child(v, value.LognormalPlus), 0),
		sigma: draw.FromBillionths(p.number(p.child(v, value.LognormalSigma), 0)), least: bounds.From, most: bounds.To,
	}, median.given()
}

// plainLognormal returns the one at r, if that is one whose arguments are the same for any key.
func (p *program) plainLognormal(r ref) (_ lognormal, ok bool) {
	t := &p.terms[r]
	drawn := func(argument ref) bool { return p.terms[t.first+argument].op > value.OpNumber }
	if t.op != value.OpLognormal || drawn(value.LognormalMedian) || drawn(value.LognormalSigma) ||
		drawn(value.LognormalPlus) {
		return lognormal{}, false
	}
	return p.lognormal(place{term: t})
}

func (l *lognormal) draw(key draw.Key) int64 {
	return min(max(key.Lognormal(0, l.median, l.sigma)+l.plus, l.least), l.most)
}

// options calls visit with each value that the mixes at r, if any, can choose.
func (p *program) options(r ref, visit func(*term)) {
	t := &p.terms[r]
	if t.op != value.OpMix {
		visit(t)
		return
	}
	for branch := t.first; branch < t.first+ref(t.count); branch++ {
		if fields := p.terms[branch].first; p.terms[fields+value.BranchShare].value > 0 {
			p.options(fields+value.BranchValue, visit)
		}
	}
}

// items calls visit with each record that the list at r can hold.
func (p *program) items(r ref, visit func(*term)) {
	p.options(r, func(list *term) {
		for i := range ref(list.count) {
			p.options(list.first+i, func(item *term) {
				if item.op == value.OpRecord {
					visit(item)
				}
			})
		}
	})
}

// least returns about the lowest number that r gives, or otherwise if it gives none.
// For a lognormal that is three sigmas down.
func (p *program) least(r ref, otherwise int64) int64 {
	least := keyset.Never
	p.options(r, func(t *term) {
		switch t.op {
		case value.OpNumber:
			least = min(least, t.value)
		case value.OpUniform:
			least = min(least, p.least(t.first+value.UniformLow, otherwise),
				p.least(t.first+value.UniformHigh, otherwise))
		case value.OpLognormal:
			const threeLog2E = 4328 * draw.One / 1000
			spread := draw.FromBillionths(p.least(t.first+value.LognormalSigma, 0)).Mul(threeLog2E)
			n := draw.Scale(p.least(t.first+value.LognormalMedian, 0), -spread) +
				p.least(t.first+value.LognormalPlus, 0)
			least = min(least, max(n, p.ranges[t.value].From))
		default:
			least = min(least, otherwise)
		}
	})
	return least
}

// most returns about the highest number that r gives, or zero if it gives none. For a lognormal that is four sigmas up.
func (p *program) most(r ref) (most int64) {
	p.options(r, func(t *term) {
		switch t.op { //nolint:exhaustive // No other gives a duration.
		case value.OpNumber:
			most = max(most, t.value)
		case value.OpUniform:
			most = max(most, p.most(t.first+value.UniformLow), p.most(t.first+value.UniformHigh))
		case value.OpLognormal:
			const fourLog2E = 5771 * draw.One / 1000
			spread := draw.FromBillionths(p.most(t.first + value.LognormalSigma)).Mul(fourLog2E)
			n := draw.Scale(p.most(t.first+value.LognormalMedian), spread) + p.most(t.first+value.LognormalPlus)
			most = max(most, n)
		}
	})
	return most
}
