package engine

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// The records come from one lottery, with the load that is known. A go must also stand with the most that anybody
// unknown could send, and in further lotteries where its margin is thin. Those change no record.

// A trial is a phase that is a go by its records, and in or before which a site may be short.
type trial struct {
	phase  int
	report *report.Phase
	// wanted is in how many lotteries it must stand, the records' included.
	wanted int
	// unlucky counts the replays that have broken a limit, for each of the largest.
	unlucky [mostPooled]int
}

const mostPooled = 16

func (t *trial) open() bool {
	return t.report.Decision == report.Go && t.report.Played.Lotteries < t.wanted
}

// confirmation holds the further lotteries of one rehearsal.
type confirmation struct {
	*Rehearsal
	solved  *solution
	guesses guesses
	// mu is held while a lottery is taken into phases and trials, and by a guess that reads them.
	mu     sync.Mutex
	phases []report.Phase
	trials []*trial
	// stakes holds the largest. All but the last are worth replaying.
	stakes []stake
	// No lottery drops a query before calmUntil, since that with the most load did not. Till then, lots change nothing.
	calmUntil int64
}

func (r *Rehearsal) newConfirmation(s *solution) *confirmation {
	all := guesses{latest: map[int]*guess{}, group: parallel.NewGroup()}
	return &confirmation{Rehearsal: r, solved: s, guesses: all, calmUntil: keyset.Always}
}

// confirm takes back each go among the records' phases that does not stand.
func (c *confirmation) confirm(ctx context.Context, phases []report.Phase) error {
	r, s := c.Rehearsal, c.solved
	c.phases = phases
	for i := range phases {
		if p := &phases[i]; s.needsLotteries(i, p) {
			if p.Played == nil {
				p.Played = &report.Played{Lotteries: 1}
			}
			c.trials = append(c.trials, &trial{phase: i, report: p})
		}
	}
	c.dropNeedless()
	if !c.goesOn() {
		return nil
	}
	r.enter(Confirming)
	c.beginEarly(ctx) // A new leader may have had too few workers before.
	stakes, err := r.largestStakes(ctx)
	if err == nil {
		c.stakes = stakes[:1+mostReplayed(r.Job.roster.Len())]
		err = c.want(ctx, &further{held: s.held, judged: phases})
	}
	for err == nil && c.goesOn() {
		err = c.holdNext(ctx)
	}
	return err
}

// goesOn reports whether a phase that is wanted has a trial. Earlier ones are only there for how far a lottery goes.
func (c *confirmation) goesOn() bool {
	return len(c.trials) > 0 && c.trials[len(c.trials)-1].phase >= c.FirstPhase
}

// loads is how many kinds the lotteries take in turn: that of the records, the most, and each further candidate's.
// Those count too, since more load can do less harm: it may scatter resolvers that would else have stayed in step.
func (s *solution) loads() int { return 1 + max(s.Census.Candidates, 1) }

// holdNext takes one more lottery.
func (c *confirmation) holdNext(ctx context.Context) error {
	f, err := c.next(ctx)
	if err == nil && c.findsCalm() {
		c.calmUntil, err = c.firstDrop(f.held)
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, t := range c.trials {
		c.take(t, f)
	}
	if err := c.poolLuck(f); err != nil {
		return err
	}
	return c.want(ctx, f)
}

// findsCalm reports whether the next lottery is the first with more load than the records'.
func (c *confirmation) findsCalm() bool {
	last := c.trials[len(c.trials)-1]
	return last.report.Played.Lotteries == 1 && c.solved.Census.Doubtful[last.phase]
}

// firstDrop returns the second of a lottery's, or else its end.
func (c *confirmation) firstDrop(f held) (int64, error) {
	shares, err := load.Decode(c.Job.schedule, f.Shares...)
	if err != nil {
		return 0, err
	}
	return min(shares.NextDropAnywhere(keyset.Always), c.Job.schedule.SpanOf(len(f.Shares)-1).To, f.Until), nil
}

func (c *confirmation) take(t *trial, f *further) {
	p, judged := t.report, &f.judged[t.phase]
	p.Played.Lotteries++
	if judged.Limit.Margin < cmp.Or(p.Stressed, p.Limit).Margin {
		p.Stressed = judged.Limit
	}
	p.Limit.NotePossible(judged.Limit.MostUsers())
	switch {
	case judged.Limit.Margin < 0:
		p.Decision = report.Undecided
	case f.Until < c.Job.root.Phases[t.phase].To:
		p.Decision, p.Played.Unfinished = report.Undecided, true
	}
}

// dropNeedless gives up all trials once any phase is no go, if it matters only whether the run is one.
func (c *confirmation) dropNeedless() {
	needless := c.Job.stopsEarly && report.Decisive(c.phases).Decision != report.Go
	c.trials = slices.DeleteFunc(c.trials, func(t *trial) bool {
		if needless {
			t.report.Decision, t.report.Played.Unfinished = report.Undecided, true
		}
		return t.report.Decision != report.Go
	})
}
