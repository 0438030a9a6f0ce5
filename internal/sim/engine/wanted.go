package engine

import (
	"context"
	"math"
	"slices"

	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// want raises what each trial wants to what one of its lotteries calls for, and drops those that are settled.
func (c *confirmation) want(ctx context.Context, f *further) error {
	for _, t := range c.trials {
		t.wanted = max(t.wanted, c.lotteriesAfter(t, f, swing{}))
		if !c.needsSwings(t, f) {
			continue
		}
		if err := c.findSwings(ctx, f); err != nil {
			return err
		}
		t.wanted = max(t.wanted, c.lotteriesAfter(t, f, f.swings[t.phase]))
	}
	c.trials = slices.DeleteFunc(c.trials, func(t *trial) bool { return !t.open() })
	c.dropNeedless()
	return nil
}

// needsSwings reports whether those of a lottery could make a trial want more.
func (c *confirmation) needsSwings(t *trial, f *further) bool {
	least, most := c.lotteriesAfter(t, f, swing{}), c.lotteriesAfter(t, f, swing{math.MaxInt64, math.MaxInt64})
	return t.report.Decision == report.Go && max(t.wanted, least) < most
}

// leastStake returns the largest of those who are not replayed.
func (c *confirmation) leastStake() int64 { return c.stakes[len(c.stakes)-1].Users }

// lotteriesAfter returns how many a go must stand in, given one. If that dropped queries, it says little where the
// margin is no more than the luck of a handful of resolvers, or a few times the harm of overload.
// Cheap ones are held more often, and few are for the sake of large resolvers whose luck does not swing.
func (c *confirmation) lotteriesAfter(t *trial, f *further, s swing) int {
	const handful, fewTimes = 6, 4
	judged, played := &f.judged[t.phase], f.Played[t.phase]
	affordable, loads := c.affordable(played.events()), 1
	if c.solved.Census.Doubtful[t.phase] {
		loads = 2
	}
	if !played.dropped() {
		return loads
	}
	if loads > 1 && affordable >= c.solved.loads() {
		loads = c.solved.loads()
	}
	margin := min(judged.Limit.Margin, t.report.Limit.Margin)
	wanted := loads
	if harm := max(unlucky(judged), unlucky(t.report), t.report.Limit.Margin-margin); harm > margin/fewTimes {
		wanted = max(wanted, min(max(affordable, 2), 8))
	}
	if c.stakes[0].Users <= margin/handful {
		return wanted
	}
	if c.leastStake() > margin/handful || s.threatens(judged.Limit) || s.threatens(t.report.Limit) {
		return max(wanted, min(max(affordable, 4), 16))
	}
	return max(wanted, min(affordable/4, 16)) // Other luck could still give other shares.
}

// affordable returns how many lotteries of so many events are cheap.
func (c *confirmation) affordable(events int64) int {
	const eventsPerResolver, eventsInAll = 40, 100_000_000
	return int(eventsInAll / max(eventsPerResolver*int64(c.Job.roster.Len())+events, 1))
}

// unlucky returns the users whose failure in a phase a lottery may be behind.
func unlucky(p *report.Phase) int64 {
	return p.UsersByCause[verdict.Overload.String()] + p.UsersByCause[verdict.UpstreamFailing.String()]
}
