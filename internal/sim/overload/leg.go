package overload

import (
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
)

// Bumps wear down, so only a cycle of restarts can keep a solver busy for a whole plan. But each turn of a cycle
// replaces the last, so little of it is remembered. A plan with short cycles is therefore solved in legs, side by side.
//
//	scout    ─────┬───────────┬───────────┬──────      takes the short cycles' starts as a rate
//	leg 1    ━━━━━┿━━┫        │           │
//	leg 2         ╰──┣━━━━━━━━┿━━┫        │            ── warms up, ━━ counts
//	leg 3                     ╰──┣━━━━━━━━┿━━┫
//
// Two legs have both played the day before their seam. If they disagree on it, then more was remembered after all.
// The later one is thrown away, and the earlier goes on in its place. Nothing depends on the number of cores.

const (
	// legSeconds is the time from one seam to the next, before each is put off to the end of a day.
	legSeconds = 1 << 21
	// longestShortCycle is the longest gap between restarts that a scout leaves out.
	longestShortCycle = 7 * input.Day
	// ticksAlone is how many a solver plays before legs are worth their while.
	ticksAlone = 1 << 12
)

// A leg is a solver whose findings count from one seam to the next.
type leg struct {
	*solver
	from, to int64
	// warmedUp holds its sites as they were at the first.
	warmedUp []site
}

// solve plays the whole plan. It tells played, from any goroutine, how many more seconds are solved.
func (s *solver) solve(ctx context.Context, played func(seconds int64)) error {
	for s.now < s.calendar.End && (s.ticks < ticksAlone || !s.surges.cycling) {
		if err := s.playDays(ctx, s.now+1, played); err != nil {
			return err
		}
	}
	later, err := s.playLegs(ctx, played)
	if err != nil {
		return err
	}
	return s.joinLegs(ctx, later, played)
}

// playLegs plays on to the next seam, and returns the legs from there on.
func (s *solver) playLegs(ctx context.Context, played func(int64)) (later []*leg, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	start := func(play func() error) { group.Go(func() error { return parallel.Catch(play) }) }
	first := (s.now+longestShortCycle+2*input.Day)/legSeconds*legSeconds + legSeconds
	scout := s.fork()
	scout.openWindows(longestShortCycle + 1)
	start(func() error { return s.playDays(ctx, first, played) })
	for seam := first; seam < scout.calendar.End; seam += legSeconds {
		if err := scout.playDays(ctx, seam-scout.input.longestCycleBefore(seam)-input.Day, nil); err != nil {
			return nil, errors.Join(err, group.Wait())
		}
		next := &leg{solver: scout.fork(), from: seam, to: seam + legSeconds}
		later = append(later, next)
		start(func() error { return next.play(ctx, played) })
	}
	return later, group.Wait()
}

// longestCycleBefore returns the longest of the short cycles that may have made a surge before a second.
func (in *solverInput) longestCycleBefore(at int64) (longest int64) {
	for _, w := range in.windows {
		if w.crowdedFrom < at && w.every <= longestShortCycle {
			longest = max(longest, w.every)
		}
	}
	return longest
}

func (p *leg) play(ctx context.Context, played func(int64)) error {
	p.openWindows(0)
	if err := p.playDays(ctx, p.from, nil); err != nil {
		return err
	}
	p.from, p.warmedUp = p.now, slices.Clone(p.sites)
	p.gauge = p.gauge.fresh()
	return p.playDays(ctx, p.to, played)
}

// joinLegs adds the findings of the later legs to the solver's own.
func (s *solver) joinLegs(ctx context.Context, later []*leg, played func(int64)) error {
	var counted []*leg
	last := s
	for _, next := range later {
		if slices.EqualFunc(last.sites, next.warmedUp, agree) {
			counted, last = append(counted, next), next.solver
			continue
		}
		played(next.from - next.now)
		last.recorder.limit = min(last.recorder.limit+mostInLeg, mostServices)
		if err := last.playDays(ctx, next.to, played); err != nil {
			return err
		}
	}
	for _, next := range counted {
		s.recorder.join(next.recorder.upTo(next.now), next.from)
		s.gauge.join(next.gauge)
	}
	return nil
}

// agree reports whether about as many of a site's fetches went unanswered in the day before a seam by both legs.
// The later one, whose bumps have had less time to wear down, may be a little gloomier.
func agree(earlier, later site) bool {
	more := later.unanswered - earlier.unanswered
	return -more <= earlier.weight+times(earlier.unanswered, 1.0/64) &&
		more <= earlier.weight+times(earlier.unanswered, 1.0/8)
}
