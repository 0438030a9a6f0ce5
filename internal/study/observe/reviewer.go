package observe

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/gate"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/records"
)

// reviewedLogs is about how many of the newest logs are judged day by day. Of the others, only the lacks count.
const reviewedLogs = 32

// A Coordinator is what a Reviewer needs of the node that it is part of.
type Coordinator interface {
	jobs.Blobs
	service.Compute
	// Job returns that of some inputs, and Round has the workers do one of its tasks.
	Job(context.Context, journal.Inputs) (*engine.Job, error)
	Round(context.Context, journal.Inputs, *engine.Task) (*engine.Result, error)
}

// A Reviewer answers Questions. It keeps the last joined log of each run and its last forecast on each seed, and builds
// on those where that gives just what it would find afresh. It is safe for concurrent use.
type Reviewer struct {
	node Coordinator
	// turn lets one question be answered at a time, since the next can mostly build on it.
	turn      chan struct{}
	answers   *memo.Memo[string, Answer]
	forecasts *memo.Memo[string, keptForecast]
	logs      *memo.Memo[string, keptLog]
}

// NewReviewer returns one that has kept nothing yet.
func NewReviewer(node Coordinator) *Reviewer {
	const answers, forecasts, runs = 256, 16, 4
	return &Reviewer{
		node: node, turn: make(chan struct{}, 1),
		answers:   memo.NewShared[string](answers, memo.AsJSON[Answer]),
		forecasts: memo.NewDear[string](forecasts, func(k keptForecast) int { return k.Bytes() }),
		logs:      memo.NewDear[string](runs, func(k keptLog) int { return k.Bytes() }),
	}
}

// Answer fails if another coordinator, or a later try, may do better.
func (r *Reviewer) Answer(ctx context.Context, q Question) (Answer, error) {
	text, err := json.Marshal(q)
	if err := cmp.Or(err, jobs.CheckModel(q.Judged.Inputs)); err != nil {
		return Answer{}, err
	}
	answer, err := r.answers.Await(ctx, journal.Hash(text), func() (answer Answer, err error) {
		select {
		case r.turn <- struct{}{}:
			defer func() { <-r.turn }()
		case <-ctx.Done():
			return answer, ctx.Err()
		}
		comparing := memory.Task{Doing: "a coordinator compared the saved logs", Fix: "give the step a reason"}
		err = memory.Answer(ctx, comparing, func(ctx context.Context) (err error) {
			answer, err = r.review(ctx, q)
			return cmp.Or(ctx.Err(), err)
		})
		return answer, err
	})
	if kind := fault.KindOf(err); kind == fault.BadInput || kind == fault.Refused || kind == fault.NotFound {
		return Answer{Refusal: fault.From(err)}, nil
	}
	return answer, err
}

// review compares the logs as if they were all saved again at once.
func (r *Reviewer) review(ctx context.Context, q Question) (Answer, error) {
	if q.Luck != nil {
		return r.reviewLuck(ctx, q.Judged, *q.Luck)
	}
	c, err := r.begin(ctx, q)
	if err != nil {
		return Answer{}, err
	}
	history := journal.History{Run: q.Run.Name, Entries: q.Findings}
	logs := wholeLogs(history)
	recent := logs[:min(len(logs), reviewedLogs)]
	if _, err := c.chooseDays(daysOf(recent), false); err != nil {
		return Answer{}, err
	}
	logs = slices.Concat(recent, c.reachable(logs[len(recent):]))
	past, err := c.pastOf(ctx, logs)
	if err == nil {
		c.log, err = r.joined(ctx, q.Run.Name, logs, past)
	}
	if err != nil {
		return Answer{}, err
	}
	c.compareWholeLog()
	if err := c.nameKeys(namesIn(c.run.Job.Plan(), q.Run.KeyTags)); err != nil {
		return Answer{}, err
	}
	c.readSets()
	c.findAwaited(q.Findings)
	// A run's own forecast goes on to the next step, so that it serves the logs of the days to come too.
	days := dayRange{max(signals.DayOf(logs[len(logs)-1].Day), c.reach.first), c.last()}
	if q.Judged.Name == q.Run.Name {
		days.last = c.reach.last
	}
	forecast, err := r.forecast(ctx, c.run, c.window(days))
	if err != nil {
		return Answer{}, err
	}
	found, err := c.compare(ctx, forecast, toSave{history: history})
	if err != nil {
		return Answer{}, err
	}
	return Answer{Days: found.findings, Disproved: found.disproved}, nil
}

// begin opens the judged run. The logs and lags are those of the real one, even if the forecast is a branch's.
func (r *Reviewer) begin(ctx context.Context, q Question) (*comparing, error) {
	job, err := r.node.Job(ctx, q.Judged.Inputs)
	if err != nil {
		return nil, err
	}
	run := records.Choice{Run: q.Judged, Whole: q.Run}.With(job, r.node, r.node)
	run.MostUsers, err = gate.MostUsers(ctx, r.node, q.Falls)
	if err != nil {
		return nil, err
	}
	c := &comparing{run: run, timeline: job.Timeline(), spare: q.Spare}
	return c, c.findReach(ctx, run.FirstUnsealed())
}

func daysOf(logs []journal.SavedLog) (days []signals.Day) {
	for _, log := range logs {
		days = append(days, signals.DayOf(log.Day))
	}
	return slices.Compact(days)
}

// takeOver returns what a memo has for a run, if anything.
func takeOver[V any](kept *memo.Memo[string, V], run string) (value V, found bool) {
	value, err := kept.Get(run, func() (none V, _ error) { return none, errors.ErrUnsupported })
	return value, err == nil
}

// A keptLog has the signals of some saved logs, as far as they are needed.
type keptLog struct {
	*signals.Log
	of   []journal.SavedLog
	past signals.Past
}

// joined returns that of some logs, which come from the newest.
func (r *Reviewer) joined(
	ctx context.Context, run string, logs []journal.SavedLog, past signals.Past,
) (*signals.Log, error) {
	kept, found := takeOver(r.logs, run)
	if !found || kept.past.Before > past.Before || !maps.Equal(kept.past.Shared, past.Shared) ||
		len(journal.Without(kept.of, logs)) > 0 {
		kept = keptLog{Log: signals.NewBuilder().Log()}
	}
	fresh := journal.Without(logs, kept.of)
	if len(fresh) == 0 && kept.past.Before == past.Before {
		return kept.Log, nil
	}
	log, err := kept.With(fetch(ctx, r.node, fresh), past)
	if err == nil {
		r.logs.Replace(run, keptLog{log, logs, past})
	}
	return log, err
}
