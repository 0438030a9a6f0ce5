package engine

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/sim/judge"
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
	// Only the rehearsal changes the fields up to guesses. mu is held for that, and by any other who reads them.
	mu     sync.Mutex
	solved *solution
	// phases is nil until the records are judged. From then on, solved, byHome and stakes stay as they are.
	phases []report.Phase
	byHome map[homeTally]*judge.Tally
	trials []*trial
	// stakes holds the largest. All but the last are worth replaying.
	stakes []stake
	// No lottery drops a query before calmUntil, since that with the most load did not. Till then, lots change nothing.
	calmUntil int64
	guesses   guesses
}

func (r *Rehearsal) newConfirmation(ctx context.Context) *confirmation {
	return &confirmation{Rehearsal: r, guesses: newGuesses(ctx), calmUntil: keyset.Always}
}

// learn takes in the solution as it stands.
func (c *confirmation) learn(s solution) { c.change(func() { c.solved = &s }) }

// confirm takes back each go among the records' phases that does not stand.
func (c *confirmation) confirm(ctx context.Context, phases []report.Phase) (err error) {
	var trials []*trial
	for i := range phases {
		if p := &phases[i]; c.solved.needsLotteries(i, p) {
			if p.Played == nil {
				p.Played = &report.Played{Lotteries: 1}
			}
			trials = append(trials, &trial{phase: i, report: p})
		}
	}
	c.change(func() {
		c.phases, c.trials = phases, trials
		c.dropNeedless()
		if c.goesOn() {
			c.enter(Confirming)
			err = c.takeRecords(ctx)
		}
	})
	for err == nil && c.goesOn() {
		err = c.holdNext(ctx)
	}
	return err
}

// takeRecords finds what the trials want after those.
func (c *confirmation) takeRecords(ctx context.Context) error {
	stakes, err := c.largestStakes(ctx)
	if err == nil {
		c.stakes = stakes[:1+mostReplayed(c.Job.roster.Len())]
		err = c.want(ctx, &further{held: c.solved.held, judged: c.phases})
	}
	return c.unlessFailed(err)
}

// unlessFailed keeps any more from being begun after an error, which leaves the trials half done.
func (c *confirmation) unlessFailed(err error) error {
	if err != nil {
		c.guesses.end()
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
	f, err := c.next()
	calmUntil := c.calmUntil
	if err == nil && c.findsCalm() {
		calmUntil, err = c.firstDrop(f.held)
	}
	if err != nil {
		return err
	}
	c.change(func() {
		c.calmUntil = calmUntil
		delete(c.guesses.latest, f.lottery.Number)
		delete(c.guesses.judgings, f.lottery.Number)
		for _, t := range c.trials {
			c.take(t, f)
		}
		err = c.poolLuck(f)
		if err == nil {
			err = c.want(ctx, f)
		}
		err = c.unlessFailed(err)
	})
	return err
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
