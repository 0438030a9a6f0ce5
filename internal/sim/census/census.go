// Package census finds the load on the root from a sample of the resolvers. Against a root that drops nothing, that
// says what each site needs, and which phases must be played. No verdict and no share ever rests on it.
//
// A [Taker] notes what the sample sends, shard by shard, on any machine. [Tally] adds that up by the second.
package census

import (
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A Census is the load of a whole plan.
type Census struct {
	// Sites holds each phase's figures.
	Sites [][]report.Site
	// ShortFrom holds, for the past and then for each phase, the first second in which a site may lack capacity for the
	// load that the records rest on, or keyset.Never. ShortOfMost says whether one may for the most that anybody could
	// send.
	ShortFrom   []int64
	ShortOfMost []bool
	// Close holds, likewise, a Sample.Closer for the sites that have by then been short only for want of a denser
	// sample, before any really was.
	Close []uint64
	// Doubtful is set from the first phase by whose end the load could have been another.
	Doubtful []bool
	// Exact says of each phase whether nobody was left out.
	Exact []bool
	// Candidates is the most that any resolver has.
	Candidates int
}

// Shares returns those against which a census finds what the sites need.
func Shares(t *keyset.Timeline) *load.Shares {
	shares := load.NewShares(load.NewAmpleSchedule(t))
	shares.Lottery.Most = true
	return shares
}

// Sheets is all that the Takers have noted of a population.
type Sheets struct {
	// Schedule is the plan's. Played is set if they were taken against a play's shares, in place of those of Shares.
	Schedule *load.Schedule
	Played   bool
	Sample
	Shards [][]byte
}

// Tally adds them up.
func Tally(ctx context.Context, sheets Sheets) (*Census, error) {
	s := sheets.Schedule
	t := tally{Sheets: sheets, gauged: s, grains: sheets.grains(s.Timeline)}
	if !sheets.Played {
		t.gauged = load.NewAmpleSchedule(s.Timeline)
	}
	t.counts.New = func() any { return new(load.Count) }
	columns := make([][][]byte, 2*len(s.Sites))
	for _, data := range sheets.Shards {
		if err := t.read(data, columns); err != nil {
			return nil, err
		}
	}
	t.cells = make([][]cell, len(columns))
	if err := parallel.Each(ctx, len(columns), func(i int) error { return t.addUp(ctx, i, columns[i]) }); err != nil {
		return nil, err
	}
	c, doubtful := &Census{Candidates: t.candidates}, t.opaque
	for phase := load.Past; phase < len(s.Phases); phase++ {
		doubtful = c.add(&t, phase) || doubtful
		if phase != load.Past {
			c.Doubtful = append(c.Doubtful, doubtful)
		}
	}
	return c, nil
}

type tally struct {
	Sheets
	heading
	gauged *load.Schedule
	grains []int64
	// cells holds each column's, for the past and then for each phase.
	cells  [][]cell
	counts sync.Pool
	// over is set once the sample itself has been over a capacity. closer is the latest of Census.Close.
	over   bool
	closer uint64
}

// add appends the next phase, and reports whether any of its load is in doubt.
func (c *Census) add(t *tally, phase int) (doubtful bool) {
	span, sites := t.Schedule.SpanOf(phase), make([]report.Site, len(t.grains))
	shortFrom, shortOfMost := keyset.Never, false
	var short uint64
	for i := range sites {
		known, inDoubt := &t.cells[i][1+phase], &t.cells[len(sites)+i][1+phase]
		if phase != load.Past {
			sites[i] = known.gauge.Figures(phase)
		}
		if from := known.shortFrom(span); from < span.To {
			shortFrom, short = min(shortFrom, from), short|sampledWith(t.Schedule.Timeline, i)
		}
		for transport := keyset.UDP; transport < keyset.Transports && span.From < span.To; transport++ {
			peak, more := known.gauge.Peak(phase, transport), inDoubt.gauge.Peak(phase, transport)
			if peak+more > 0 { // Those without a behaviour can harm nobody on a lane that nobody uses.
				more += t.unknown
			}
			needed, capacity := most(peak+more, known.grain), t.Schedule.LeastCapacity(i, transport, span)
			needed += (known.hidden[transport] + inDoubt.hidden[transport]).Whole()
			t.over, shortOfMost = t.over || peak.Whole() > capacity, shortOfMost || needed > capacity
			doubtful = doubtful || more > 0
			if figures := load.LaneOf(&sites[i], transport); needed > 0 {
				figures.Needed, figures.NeededAt = needed+(needed+1)/2, figures.PeakAt
			}
		}
	}
	if phase != load.Past {
		sampled := slices.ContainsFunc(t.cells, func(cells []cell) bool { return cells[1+phase].grain > 1 })
		c.Sites, c.Exact = append(c.Sites, sites), append(c.Exact, !sampled)
	}
	if !t.over {
		t.closer |= short
	}
	c.Close = append(c.Close, t.closer)
	c.ShortFrom, c.ShortOfMost = append(c.ShortFrom, shortFrom), append(c.ShortOfMost, shortOfMost)
	return doubtful
}
