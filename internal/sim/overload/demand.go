package overload

import (
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// A Counter is told all that a resolver asks of the root.
type Counter interface {
	// Wants reports whether a resolver is in the sample at any time.
	Wants(m *Member) bool
	// Demand and Spell are each told of every second of a resolver's life once, in order of time.
	Demand(m *Member, d *Demand, span keyset.Span)
	Spell(m *Member, s *Spell)
}

// Class is the resolvers that fetch in the same way.
type Class struct {
	Route
	// Period is the seconds from an answer to the next fetch. It is zero for those that fail whatever the root answers.
	Period int32
	// Jitter is the width of the range from which the first such gap after a start is drawn.
	Jitter int32
	// Pause is the mean seconds from the end of a fetch that got no answer to the next.
	Pause int32
	// Grace is zero, unless its regular fetches are probes that leave the cache alone if they fail. Then it is
	// how much longer the cache lasts, and Probes.Pause is the mean seconds until the next probe.
	Grace int32
	// Probes has no Period, unless it makes them beside its regular fetches, because its cache expires sooner.
	Probes Probes
	// Loss is the percentage of replies that never arrive, and are asked for again. Get it from LossOf.
	Loss uint8
	// Fragmented is how many tries it loses to fragmentation, whenever the reply is larger than its Buffer.
	Fragmented uint8
	// Busyness keeps apart those whose Demand.Busy differs much, and loud floods that come by chance.
	// Get it from BusynessOf.
	Busyness uint8
}

// Probes is the rhythm of a class's probes. Period, Jitter and Pause are as in a Class.
type Probes struct {
	Period, Jitter, Pause int32
	// Resume is set if they begin anew when a client's fetch ends a failure.
	Resume bool
}

// LossOf rounds a chance, in parts per billion, to the nearest of the few that classes tell apart.
func LossOf(ppb int64) uint8 {
	steps := [...]uint8{0, 2, 5, 10, 15, 20, 25, 30, 35, 40, 45, 50, 55, 60, 65, 70, 75, 80, 85, 90, 95}
	i := 0
	for i+1 < len(steps) && ppb > int64(steps[i]+steps[i+1])*draw.Billion/200 {
		i++
	}
	return steps[i]
}

// BusynessOf goes up by one as a rate grows fourfold, from one query in 16 seconds.
func BusynessOf(busy Rate) uint8 { return uint8(bits.Len64(uint64(16*busy/PerSecond))+1) / 2 }

// busiest returns more than any rate of its Busyness.
func (c *Class) busiest() float64 { return times(power(4, int64(c.Busyness)), 1.0/16) }

// path returns the part of a class that says where the tries of a fetch go.
func (c *Class) path() Class { return Class{Route: c.Route, Loss: c.Loss, Fragmented: c.Fragmented} }

func (c *Class) loss() float64 { return float64(c.Loss) / 100 }

// roundedBuffer returns the next size below a buffer that classes tell apart, which errs towards TCP.
func roundedBuffer(size int32) int32 {
	sizes := [...]int32{0, 1, 512, 1024, 1216, 1232, 1400, 1432, 1472, 2048, 3072, 4096}
	above, _ := slices.BinarySearch(sizes[:], size+1)
	return sizes[above-1]
}

// Rate is events in a second, of PerSecond.
type Rate int64

const (
	// PerSecond is one event in each second.
	PerSecond Rate = 1 << 26
	// MostQueries is the most that one resolver can send. The largest population at that rate fits a Rate.
	MostQueries = 2048 * PerSecond
)

func (r Rate) perSecond() float64 { return times(float64(r), 1/float64(PerSecond)) }

func rateOf(perSecond float64) Rate { return Rate(rounded(times(perSecond, float64(PerSecond)))) }

// Demand is what one resolver asks of the root for some time. The zero value is nothing.
type Demand struct {
	Class
	// Restarts is how often it starts afresh. Cycle is the shortest fixed gap at which it does, or zero.
	Restarts Rate
	Cycle    int64
	// Busy is what its users would add to its own tries, if overload made it fail. Without a Period, they do.
	// They stop at the first answer, so they are no part of what is served.
	Busy Rate
	// Flood and InTurn are what it sends besides its fetches, answered or not.
	// Flood goes to its home site. Each round of Turns of the others goes from site to site.
	Flood, InTurn Rate
	Turns         uint8
	// Unanswered is the rate of its own tries while an outage cuts it off.
	Unanswered Rate
	// ByChance is set if it began with a lost packet or a restart at random, and so in no certain second.
	ByChance bool
	Doubt    Doubt
}

// Doubt is the most that a resolver may be sending besides, while it is not known how it fares.
// It counts for what a site needs, but not for the shares. The fields are as in a Demand.
type Doubt struct {
	Route
	Flood, InTurn Rate
	Turns         uint8
	Elsewhere     Elsewhere
}

// Elsewhere is a flood that may go to any of some sites, and so counts at each.
type Elsewhere struct {
	// Sites has a bit for each.
	Sites uint64
	Flood Rate
	// Buffer is as in a Route, and Roams is set unless that is Pinned.
	Buffer int32
	Roams  bool
}

// Floods yields each that a doubt stands for. Its route has as many Tries as the flood has turns.
func (d *Doubt) Floods(yield func(Route, Rate) bool) {
	own := Demand{Class: Class{Route: d.Route}, Flood: d.Flood, InTurn: d.InTurn, Turns: d.Turns}
	for class, rate := range own.floods {
		if !yield(class.Route, rate) {
			return
		}
	}
	e := &d.Elsewhere
	for sites := e.Sites; sites != 0 && e.Flood > 0; sites &= sites - 1 {
		route := Route{Home: uint8(bits.TrailingZeros64(sites)), Pinned: !e.Roams, Tries: 1, Buffer: e.Buffer}
		if !yield(route, e.Flood) {
			return
		}
	}
}

// Brief is so few seconds that a failure which began by chance also ends by chance.
const Brief = 1 << 12

// between returns the rate of the fetches that come a period after another, which a restart may forestall.
func (d *Demand) between(period int32) float64 {
	if period == 0 || d.Cycle == 0 || d.Restarts > 2*PerSecond/Rate(d.Cycle) {
		return between(period, d.Restarts)
	}
	return float64((d.Cycle-1)/int64(period)) / float64(d.Cycle)
}

// between is the same for restarts at random.
func between(period int32, restarts Rate) float64 {
	rate := restarts.perSecond()
	switch lasts := decay(times(rate, float64(period))); {
	case period == 0:
		return 0
	case lasts == 1:
		return 1 / float64(period)
	default:
		return times(rate, lasts) / (1 - lasts)
	}
}

// once is the Period of a series of one fetch.
const once = 1 << 29

// A Spell is a time in which a resolver's timers keep their rhythm. Whatever breaks that begins the next.
type Spell struct {
	keyset.Span
	Class
	// Opening is the fetch that was answered in its first second, if any.
	Opening Opening
	// Runs holds the regular fetches that follow, and then the Probes.
	Runs [2]Run
	// Restart is the first restart that repeats. It ends both runs, and from then on each start is like the last.
	Restart  int64
	Restarts *population.Restarts
	// AtRandom is set for each of the Runs whose place in its period was drawn for this resolver alone, and evenly.
	AtRandom [2]bool
}

// Opening is the first fetch of a Spell.
type Opening struct {
	Answer
	// Regular is set if the next of the regular fetches comes a Period later, and Start if it is the first of a series.
	Regular, Start bool
	// Extra is set if it is none of the fetches that the Class stands for.
	Extra bool
	// Fruitless is set if its reply leads nowhere, or not within its phase. Only what a site needs has it.
	Fruitless bool
	// AtRandom is set if its second was drawn for this resolver alone.
	AtRandom bool
}

// Answer says where a fetch got through. The zero value is nowhere.
type Answer struct {
	Site uint8
	// Way is as for the smallest reply. A larger one may need TCP as well.
	Way Way
}

// A Run is fetches that are answered at First and once in each Period from then on, before End.
// The zero value is none.
type Run struct {
	Answer
	First, Period, End int64
}

// within returns the part of a run that lies in a span, and whether there is any.
func (r Run) within(span keyset.Span) (Run, bool) {
	if r.Period == 0 {
		return r, false
	}
	r.First, r.End = population.Cycle{First: r.First, Every: r.Period}.From(span.From), min(r.End, span.To)
	return r, r.First < r.End
}
