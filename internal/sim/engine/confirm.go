package engine

import (
	"cmp"
	"context"
	"math"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// The records come from one lottery, with the load that is known. A go must also stand with the most that anybody
// unknown could send, and in further lotteries where its margin is thin. Those change no record.

// A trial is a phase that is a go by its records, and in or before which a site may be short.
type trial struct {
	phase  int
	report *report.Phase
	// wanted is in how many lotteries it must stand, the records' included.
	wanted int
}

func (t *trial) open() bool {
	return t.report.Decision == report.Go && t.report.Played.Lotteries < t.wanted
}

// confirmation holds the further lotteries of one rehearsal.
type confirmation struct {
	*Rehearsal
	solved *solution
	phases []report.Phase
	trials []*trial
	// stakes holds the largest. All but the last are worth replaying.
	stakes []stake
	// No lottery drops a query before calmUntil, since that with the most load did not. Till then, lots change nothing.
	calmUntil int64
}

func (r *Rehearsal) confirm(ctx context.Context, solved *solution, phases []report.Phase) (err error) {
	c := confirmation{Rehearsal: r, solved: solved, phases: phases, calmUntil: keyset.Always}
	for i := max(slices.Index(solved.shortOfMost(), true)-1, 0); i < len(phases); i++ {
		if p := &phases[i]; p.Decision == report.Go {
			if p.Played == nil {
				p.Played = &report.Played{Lotteries: 1}
			}
			if r.Job.stopsEarly && report.Decisive(phases[:i+1]).Decision != report.Go {
				p.Decision, p.Played.Unfinished = report.Undecided, true
				continue
			}
			c.trials = append(c.trials, &trial{phase: i, report: p})
		}
	}
	if len(c.trials) == 0 {
		return nil
	}
	r.enter(Confirming)
	c.stakes, err = r.Job.stakes(ctx, 1+mostReplayed(r.Job.roster.Len()))
	if err == nil {
		err = c.want(ctx, phases, &solved.held, load.Lottery{})
	}
	for number := 1; err == nil; number++ {
		c.trials = slices.DeleteFunc(c.trials, func(t *trial) bool { return !t.open() })
		if len(c.trials) == 0 {
			break
		}
		err = c.holdAnother(ctx, c.lottery(number))
	}
	return err
}

// loads is how many kinds the lotteries take in turn: that of the records, the most, and each further candidate's.
// Those count too, since more load can do less harm: it may scatter resolvers that would else have stayed in step.
func (c *confirmation) loads() int { return 1 + max(c.solved.Census.Candidates, 1) }

func (c *confirmation) lottery(number int) load.Lottery {
	kind := number % c.loads()
	return load.Lottery{Number: number, Most: kind == 1, Candidate: max(kind-1, 0)}
}

func (c *confirmation) holdAnother(ctx context.Context, lottery load.Lottery) error {
	phases := c.trials[len(c.trials)-1].phase + 1
	holding := holding{Rehearsal: c.Rehearsal, lottery: lottery, shortFrom: c.shortFrom()[:1+phases]}
	holding.mayGo = func(judged []report.Phase) bool {
		for i := range judged {
			if c.phases[i].Decision != report.Go || judged[i].Limit.Margin < 0 {
				return false
			}
		}
		return true
	}
	h, err := holding.run(ctx, c.Job.unheld(phases))
	if err == nil && lottery.Most {
		c.calmUntil, err = c.firstDrop(ctx, &h, lottery)
	}
	if err != nil {
		return err
	}
	judged := c.phases
	if slices.ContainsFunc(slices.Concat(h.Played, c.solved.Played[:phases]), (*playedPhase).dropped) {
		judged, err = c.judge(ctx, c.Job.provisionalTask(h.Shares, lottery))
	}
	if err != nil {
		return err
	}
	for _, t := range c.trials {
		c.take(t, &judged[t.phase], &h)
	}
	return c.want(ctx, judged, &h, lottery)
}

// shortFrom returns from when a further lottery has to be played, in the past and in each phase.
func (c *confirmation) shortFrom() []int64 {
	from := c.solved.mostFrom()
	for i := range from {
		from[i] = max(from[i], c.calmUntil)
		if from[i] >= c.Job.schedule.SpanOf(i-1).To {
			from[i] = keyset.Never
		}
	}
	return from
}

// firstDrop returns the second of a lottery's, or else its end.
func (c *confirmation) firstDrop(ctx context.Context, h *held, lottery load.Lottery) (int64, error) {
	scene, err := c.Job.sceneOf(ctx, c.Job.provisionalTask(h.Shares, lottery))
	if err != nil {
		return 0, err
	}
	return min(scene.Shares.NextDropAnywhere(keyset.Always), scene.Until, h.Until), nil
}

func (p *playedPhase) dropped() bool { return p != nil && p.Dropped }

func (c *confirmation) take(t *trial, judged *report.Phase, h *held) {
	p := t.report
	p.Played.Lotteries++
	if judged.Limit.Margin < cmp.Or(p.Stressed, p.Limit).Margin {
		p.Stressed = judged.Limit
	}
	p.Limit.NotePossible(judged.Limit.MostUsers())
	switch {
	case judged.Limit.Margin < 0:
		p.Decision = report.Undecided
	case h.Until < c.Job.root.Phases[t.phase].To:
		p.Decision, p.Played.Unfinished = report.Undecided, true
	}
}

// want raises what each trial wants to what one of its lotteries calls for.
func (c *confirmation) want(ctx context.Context, judged []report.Phase, h *held, lottery load.Lottery) (err error) {
	var swings []swing
	replayed := c.stakes[:slices.IndexFunc(c.stakes, func(s stake) bool { return s.users == c.leastStake() })]
	for _, t := range c.trials {
		after := func(s swing) int { return c.lotteriesAfter(t, &judged[t.phase], h.Played[t.phase], s) }
		t.wanted = max(t.wanted, after(swing{}))
		if t.report.Decision != report.Go || t.wanted >= after(swing{math.MaxInt64, math.MaxInt64}) {
			continue
		}
		if swings == nil {
			swings, err = c.Job.swings(ctx, h.Shares, lottery, replayed)
		}
		if err != nil {
			return err
		}
		t.wanted = max(t.wanted, after(swings[t.phase]))
	}
	return nil
}

// leastStake returns the largest of those who are not replayed.
func (c *confirmation) leastStake() int64 { return c.stakes[len(c.stakes)-1].users }

// lotteriesAfter returns how many a go must stand in, given one. If that dropped queries, it says little where the
// margin is no more than the luck of a handful of resolvers, or a few times the harm of overload.
// Cheap ones are held more often, and few are for the sake of large resolvers whose luck does not swing.
func (c *confirmation) lotteriesAfter(t *trial, judged *report.Phase, played *playedPhase, s swing) int {
	const handful, fewTimes, eventsPerResolver, eventsInAll = 6, 4, 40, 100_000_000
	cost := eventsPerResolver * int64(c.Job.roster.Len())
	if played != nil {
		cost += played.Events
	}
	affordable, loads := int(eventsInAll/max(cost, 1)), 1
	if c.solved.Census.Doubtful[t.phase] {
		loads = 2
	}
	if !played.dropped() {
		return loads
	}
	if loads > 1 && affordable >= c.loads() {
		loads = c.loads()
	}
	margin := min(judged.Limit.Margin, t.report.Limit.Margin)
	wanted := loads
	if harm := max(unlucky(judged), unlucky(t.report), t.report.Limit.Margin-margin); harm > margin/fewTimes {
		wanted = max(wanted, min(max(affordable, 2), 8))
	}
	if c.stakes[0].users <= margin/handful {
		return wanted
	}
	if c.leastStake() > margin/handful || s.threatens(judged.Limit) || s.threatens(t.report.Limit) {
		return max(wanted, min(max(affordable, 4), 16))
	}
	return max(wanted, min(affordable/4, 16)) // Other luck could still give other shares.
}

// unlucky returns the users whose failure in a phase a lottery may be behind.
func unlucky(p *report.Phase) int64 {
	return p.UsersByCause[verdict.Overload.String()] + p.UsersByCause[verdict.UpstreamFailing.String()]
}
