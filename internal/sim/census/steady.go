package census

import (
	"math/big"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// With a short TTL nearly all tries are in long series of a few periods, and adding those up by the second would be
// most of the work. But whether any are in step shows in their phases. So in each epoch a sample's series are counted
// by the second only where a phase is crowded. The others are a steady load, and their fullest phase is a margin.

const epochSeconds = 1 << 20

// A rhythm is counted by the second all the same, unless it has a series for one phase in sparsest.
const sparsest = 4

// A rhythm has no padding, which would slow a map down.
type rhythm struct{ period, way int32 }

type series struct {
	weight             load.Rate
	first, last, phase int32
}

// tries returns those of a series, each with the least weight.
func (r rhythm) tries(s *series) load.Tries {
	return load.Tries{First: s.first, Last: s.last, Period: r.period, Weight: 1, Way: load.Way(r.way)}
}

// setAside keeps a long series for spread, and reports whether it is one.
func (c *cell) setAside(t *load.Tries, times int64) bool {
	const longestPeriod, fewestTries = 1 << 17, 4
	length := min(t.Last, int32(c.agenda.To-1)) - t.First
	if !c.spreads || t.Period == 0 || t.Period > longestPeriod || length < fewestTries*t.Period {
		return false
	}
	of := rhythm{t.Period, int32(t.Way)}
	p := c.long[of]
	if p == nil {
		p = new(pile[series])
		c.long[of] = p
	}
	p.add(series{load.Rate(t.Weight) * load.Rate(times), t.First, t.Last, (t.First%t.Period + t.Period) % t.Period})
	return true
}

func (c *cell) epochOf(second int64) int {
	return int((second - c.agenda.From&-load.PageSeconds) / epochSeconds)
}

// spread enters the series that were set aside.
func (c *cell) spread(w *workspace) {
	span := c.agenda.Span
	c.steady = make([]load.Traffic, c.epochOf(span.To)+1)
	hidden, beginning := make([]load.Traffic, len(c.steady)), make([]pile[*series], len(c.steady))
	for of, list := range c.long {
		clear(beginning)
		for s := range list.all {
			if sparsest*list.count < int(of.period) {
				c.agenda.Add(new(of.tries(s)), s.weight)
			} else {
				beginning[c.epochOf(max(int64(s.first), span.From))].add(s)
			}
		}
		w.going = w.going[:0]
		for epoch := range c.steady {
			from := span.From&-load.PageSeconds + int64(epoch)*epochSeconds
			part := keyset.Span{From: max(from, span.From), To: min(from+epochSeconds, span.To)}
			w.going = slices.DeleteFunc(w.going, func(s series) bool { return int64(s.last) < part.From })
			for s := range beginning[epoch].all {
				w.going = append(w.going, **s)
			}
			mean, fullest := c.spreadRhythm(w, of, part)
			c.steady[epoch][of.way-1] += mean
			hidden[epoch][of.way-1] += max(fullest-mean, 0)
		}
	}
	for _, ofEpoch := range hidden {
		for transport, rate := range ofEpoch.Lanes(load.All) {
			c.hidden[transport] = max(c.hidden[transport], rate)
		}
	}
	c.long = nil
}

// spreadRhythm takes the series that are going in a span, and returns the load of those that it has not put on the
// agenda.
func (c *cell) spreadRhythm(w *workspace, of rhythm, span keyset.Span) (mean, fullest load.Rate) {
	const deviations = 5
	if len(w.going) == 0 {
		return 0, 0
	}
	w.phases = append(w.phases, make([]load.Rate, max(int(of.period)-len(w.phases), 0))...)
	phases, going := w.phases, w.going
	var total load.Rate
	for _, s := range going {
		phases[s.phase] += s.weight
		total += s.weight
	}
	var crowded load.Rate
	if usual := (total / load.Rate(of.period)).Whole(); sparsest*usual > c.grain {
		variance := big.NewInt(usual * c.grain)
		crowded = load.Rate(usual+deviations*(variance.Sqrt(variance).Int64()+c.grain)) * load.PerSecond
	}
	for _, s := range going {
		t := of.tries(&s)
		t.First, t.Last = int32(t.From(span.From)), min(t.Last, int32(span.To-1))
		if phases[s.phase] > crowded {
			c.agenda.Add(&t, s.weight)
		} else if t.First <= t.Last {
			mean, fullest = mean+s.weight*load.Rate((t.Last-t.First)/t.Period+1)/load.Rate(span.To-span.From),
				max(fullest, phases[s.phase])
		}
	}
	for _, s := range going {
		phases[s.phase] = 0
	}
	return mean, fullest
}
