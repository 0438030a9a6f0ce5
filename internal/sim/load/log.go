package load

import (
	"math/bits"
	"sort"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
)

// Log is every attempt of one shard's resolvers. With it, a worker can answer
// further questions about their load without simulating them again.
type Log []Track

// Track is the series of one period on one lane. Period is zero for single attempts.
type Track struct {
	lane   resolver.Lane
	period int64
	series []series
}

// series packs a resolver's position in its shard, a number of attempts and the second of the first.
type series uint64

const (
	firstBits, countBits, resolverBits = 28, 25, 11
	longestSeries                      = 1<<countBits - 1

	_ uint = 1<<resolverBits - population.ShardSize // a position must fit
	_ uint = longestSeries - population.MaxEvents   // and so must a regular run of restarts
)

func newSeries(resolver int, first, count int64) series {
	return series(resolver)<<(firstBits+countBits) | series(count<<firstBits|first)
}

func (s series) resolver() int { return int(s >> (firstBits + countBits)) }

func (s series) first() int64 { return int64(s & (1<<firstBits - 1)) }

func (s series) last(period int64) int64 {
	return s.first() + (int64(s>>firstBits&longestSeries)-1)*period
}

// within visits each series once for each of the spans in which it has an attempt, with the second of the first there.
func (t Track) within(spans []keyset.Span, visit func(s series, span keyset.Span, from int64)) {
	if len(spans) == 0 {
		return
	}
	earliest, latest := spans[0].From, spans[len(spans)-1].To
	for _, s := range t.series {
		first, last := s.first(), s.last(t.period)
		if last < earliest || first >= latest {
			continue
		}
		i := sort.Search(len(spans), func(i int) bool { return spans[i].To > first })
		for ; i < len(spans) && spans[i].From <= last; i++ {
			from := first
			if from < spans[i].From {
				from += (spans[i].From - first + t.period - 1) / t.period * t.period
			}
			if from < spans[i].To {
				visit(s, spans[i], from)
			}
		}
	}
}

// Len returns the number of series.
func (l Log) Len() (n int) {
	for _, t := range l {
		n += len(t.series)
	}
	return n
}

// Members is a set of positions in a shard.
type Members [(population.ShardSize + 63) / 64]uint64

// Add adds a position.
func (m *Members) Add(i int) { m[i/64] |= 1 << (i % 64) }

// Has reports whether the set holds a position.
func (m *Members) Has(i int) bool { return m[i/64]&(1<<(i%64)) != 0 }

// Len returns the number of positions.
func (m *Members) Len() (n int) {
	for _, word := range m {
		n += bits.OnesCount64(word)
	}
	return n
}

// Involved returns the resolvers that have an attempt in the spans.
func (l Log) Involved(spans Spans) (involved Members) {
	for _, t := range l {
		t.within(spans[t.lane], func(s series, _ keyset.Span, _ int64) { involved.Add(s.resolver()) })
	}
	return involved
}
