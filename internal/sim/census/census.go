// Package census finds the load on the root from a sample of the resolvers. Against a root that drops nothing, that
// says what each site needs, and which phases must be played. No verdict and no share ever rests on it.
//
// A [Taker] notes what the sample sends, shard by shard, on any machine. [Tally] adds that up by the second.
package census

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A Census is the load of a whole plan.
type Census struct {
	// Sites holds each phase's figures, unless the census has Views.
	Sites [][]report.Site
	// ShortFrom holds, for the past and then for each phase, the first second in which a site may lack capacity for the
	// load that the records rest on, or keyset.Never. MostFrom does for the most that anybody could send, and OverFrom
	// for when the sample leaves little doubt of it.
	ShortFrom, MostFrom, OverFrom []int64
	// Doubts holds, likewise, what Sharpen has to look at. Unsure holds all that keeps a phase from having room for the
	// most, if a closer look could still show that it has.
	Doubts, Unsure []View
	// Doubtful is set from the first phase by whose end the load could have been another.
	Doubtful []bool
	// Exact says of each phase whether nobody was left out.
	Exact []bool
	// Candidates is the most that any resolver has.
	Candidates int
	// LeastBuffer is a size of reply that reaches everybody over UDP.
	LeastBuffer int
	// Denials holds each phase's, or is nil if none needs TCP. Tally leaves it to its caller.
	Denials []Crowding
	load.Terms
	// MostLeftOpen is LeftOpen for the most that anybody could send.
	MostLeftOpen [][]load.Shortfall
}

// BeginAt takes back each shortage before a second.
func (c *Census) BeginAt(s *load.Schedule, second int64) {
	c.AmpleUntil = second
	clear(c.Unsure)
	for _, from := range [][]int64{c.ShortFrom, c.MostFrom, c.OverFrom} {
		TakeBack(from, s, second)
	}
}

// TakeBack does so in one list like ShortFrom.
func TakeBack(from []int64, s *load.Schedule, second int64) {
	for i := range from {
		from[i] = max(from[i], second)
		if from[i] >= s.SpanOf(i-1).To {
			from[i] = keyset.Never
		}
	}
}

// MostBehind returns the most load for which a site is said to need some capacity.
func MostBehind(needed int64) int64 { return 2 * needed / 3 }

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
	// AmpleUntil, unless nil, is that of the census before the play.
	AmpleUntil *int64
	// Helpers share the adding up. They must have the same Schedule, and know of no AmpleUntil.
	Helpers []Helper
}

// Tally adds them up.
func Tally(ctx context.Context, sheets Sheets) (*Census, error) {
	s, t := sheets.Schedule, newTally(sheets)
	columns := make([][][]byte, 2*len(s.Sites))
	for _, data := range sheets.Shards {
		if err := t.read(data, columns); err != nil {
			return nil, err
		}
	}
	if half := len(s.Sites); sheets.Played && sheets.Views != nil { // In a play, all that counts is load alike.
		for i := range half {
			columns[i], columns[half+i] = append(columns[i], columns[half+i]...), nil
		}
	}
	if err := t.addUpAll(ctx, columns); err != nil {
		return nil, err
	}
	c, doubtful := &Census{Candidates: t.candidates, LeastBuffer: usualBuffer - t.narrowing}, t.opaque
	c.AmpleUntil = keyset.Always
	for phase := load.Past; phase < len(s.Phases); phase++ {
		doubtful = c.add(t, phase) || doubtful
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
	views  []View
	// cells holds each column's, for the past and then for each phase.
	cells [][]cell
	// past holds what the sites need in that. The first phase answers for it.
	past []report.Site
}

func newTally(sheets Sheets) *tally {
	s := sheets.Schedule
	t := &tally{Sheets: sheets, gauged: s, grains: sheets.grains(s.Timeline), views: sheets.views(s)}
	if t.isAmple() {
		t.gauged = load.NewAmpleSchedule(s.Timeline)
	}
	return t
}

// isAmple reports whether every query is taken to be answered. Only the whole load of a play gives its drops.
func (t *tally) isAmple() bool { return !t.Played || t.Views != nil }

// add appends the next phase, and reports whether any of its load is in doubt.
func (c *Census) add(t *tally, phase int) (doubtful bool) {
	view, sites := t.views[1+phase], make([]report.Site, len(t.grains))
	short := shortage{shortFrom: keyset.Never, mostFrom: keyset.Never, overFrom: keyset.Never}
	for i := range sites {
		known, inDoubt := &t.cells[i][1+phase], &t.cells[len(sites)+i][1+phase]
		if phase != load.Past && t.Views == nil {
			sites[i] = known.gauge.Figures(phase)
		}
		for transport := range keyset.Transports {
			l := lane{known, inDoubt, i, transport, t.Schedule.LeastCapacity(i, transport, view.Span)}
			if !view.has(i, transport) || t.firstUse(&l) == keyset.Never {
				continue
			}
			peak, more := known.gauge.Peak(phase, transport), inDoubt.gauge.Peak(phase, transport)
			var unknown load.Rate
			if peak+more > 0 { // Those without a behaviour can harm nobody on a lane that nobody uses.
				unknown = t.unknown
			}
			needed := most(peak+more+unknown, known.grain) + l.hidden()
			if needed > l.capacity {
				short.add(t, &l, unknown)
			}
			doubtful = doubtful || more+unknown > 0
			if figures := load.LaneOf(&sites[i], transport); needed > 0 {
				figures.Needed, figures.NeededAt = needed+(needed+1)/2, figures.PeakAt
				figures.WhenNeeded = t.Schedule.Above(l.capacity, i, transport, figures.NeededAt)
			}
		}
	}
	for i := 0; i < len(sites) && phase == 0; i++ {
		for transport := range keyset.Transports {
			own, before := load.LaneOf(&sites[i], transport), load.LaneOf(&t.past[i], transport)
			if before.Needed > own.Needed {
				own.Needed = before.Needed
				own.NeededAt = t.Schedule.Time(t.cells[i][0].gauge.Meters[0][transport].PeakAt)
				least := t.Schedule.LeastCapacity(i, transport, view.Span)
				own.WhenNeeded = t.Schedule.Above(least, i, transport, own.NeededAt)
			}
		}
	}
	if phase == load.Past {
		t.past = sites
	} else {
		sampled := slices.ContainsFunc(t.cells, func(cells []cell) bool { return cells[1+phase].grain > 1 })
		c.Sites, c.Exact = append(c.Sites, sites), append(c.Exact, !sampled)
	}
	c.addShortage(t, &short)
	return doubtful
}
