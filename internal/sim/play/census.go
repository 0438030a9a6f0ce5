package play

import (
	"context"
	"math"
	"math/big"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A Census is the load on a root that drops nothing. Only that is ever sampled, and never a verdict or a share.
type Census struct {
	// Sites holds each phase's figures.
	Sites [][]report.Site
	// Short says of the past, and then of each phase, whether a site may lack capacity for the load that the records
	// rest on. ShortOfMost says the same for the most that anybody could send.
	Short, ShortOfMost []bool
	// Doubtful is set from the first phase by whose end the load could have been another.
	Doubtful []bool
	// Candidates is the most that any resolver has.
	Candidates int
}

// A sample counts one resolver in 1<<shift, and lets it stand for as many. A nil one counts everybody.
// It depends on no capacity, so neither does what a site needs.
type sample struct{ shift uint8 }

// A sample has at least so many resolvers, and fewer than twice that.
const sampleBits = 17

var purposeSample = draw.NewPurpose("load sample")

// has reports whether a behaviour is counted, and with which shift. The louder its floods, the denser the sample.
func (s *sample) has(key draw.Key, b *population.Behaviour) (shift uint8, counted bool) {
	const ordinary = 2 * load.PerSecond
	if s == nil || s.shift == 0 {
		return 0, true
	}
	shift = uint8(max(int(s.shift)-log2(resolver.Loudest(b)/ordinary), 0))
	return shift, key.For(purposeSample).At(0)&(1<<shift-1) == 0
}

// most returns a load that is all but surely no lower than the real one, given the sample's.
func (s *sample) most(counted load.Rate) int64 {
	const deviations, unseen = 4, 10
	if s.shift == 0 {
		return counted.Whole()
	}
	variance := big.NewInt(counted.Whole() << s.shift)
	return counted.Whole() + deviations*variance.Sqrt(variance).Int64() + unseen<<s.shift
}

// Count takes a census, of everybody or of a sample. It tells progress each second that it has reached.
func Count(ctx context.Context, stage Stage, everybody bool, progress func(second int64)) (*Census, error) {
	p := &Play{
		Stage: stage, Shares: load.NewShares(load.NewAmpleSchedule(stage.Schedule.Timeline)),
		sample: new(sample),
	}
	p.Shares.Lottery.Most = true
	if !everybody {
		p.sample.shift = uint8(log2(stage.Roster.Len() >> sampleBits))
	}
	if err := p.open(ctx, stage.Root.Origin); err != nil {
		return nil, err
	}
	if err := p.Advance(ctx, stage.Root.End, math.MaxInt64, progress); err != nil {
		return nil, err
	}
	c, doubtful := &Census{Candidates: p.candidates}, p.opaque
	for phase := load.Past; phase < len(p.Root.Phases); phase++ {
		doubtful = c.add(p, phase) || doubtful
		if phase != load.Past {
			c.Doubtful = append(c.Doubtful, doubtful)
		}
	}
	return c, nil
}

// add appends the next phase, and reports whether any of its load is in doubt.
func (c *Census) add(p *Play, phase int) (doubtful bool) {
	span, sites := p.Schedule.SpanOf(phase), make([]report.Site, len(p.Root.Sites))
	if phase != load.Past {
		sites = p.Figures(phase)
		c.Sites = append(c.Sites, sites)
	}
	var short, shortOfMost bool
	for i := range sites {
		known, inDoubt := p.sites[i].gauge, p.sites[len(sites)+i].gauge
		for transport, figures := range map[keyset.Transport]*report.Load{keyset.UDP: &sites[i].UDP, keyset.TCP: &sites[i].TCP} {
			peak, more := known.Peak(phase, transport), inDoubt.Peak(phase, transport)
			if span.From == span.To {
				continue
			}
			if peak == 0 && more == p.unknown { // Those without a behaviour can harm nobody on a lane that nobody uses.
				more = 0
			}
			most, capacity := p.sample.most(peak+more), p.Schedule.LeastCapacity(i, transport, span)
			short, shortOfMost = short || p.sample.most(peak) > capacity, shortOfMost || most > capacity
			doubtful = doubtful || more > 0
			if most > 0 {
				figures.Needed, figures.NeededAt = most+(most+1)/2, figures.PeakAt
			}
		}
	}
	c.Short, c.ShortOfMost = append(c.Short, short), append(c.ShortOfMost, shortOfMost)
	return doubtful
}
