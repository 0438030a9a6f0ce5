package observe

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// One day's signals come in several logs, such as one from each root site. Other sources are no news about those that
// lack a key. So a run keeps the signals that were saved in it, and each finding is of all that it has of that day.

// toSave is what a comparison needs in order to be saved.
type toSave struct {
	inputs  journal.Inputs
	history journal.History
	tags    map[string]string
	from    time.Time
	// retags and rivalTag are as in journal.Observe.
	retags, rivalTag bool
	// fresh holds the signals of the given days that the run lacks, and summaries the lacks that are carried on.
	fresh, summaries []signals.List
	// anyForecast is set if the last of the summaries, which is of the day before the given ones, is for any forecast.
	anyForecast bool
}

// joinSaved adds to the log what the run has saved of the given days, the lacks that are carried into them, and the
// later days into which theirs may be carried. It widens the compared days to all of those.
func (c *comparing) joinSaved(ctx context.Context, svc service.Service) (save toSave, err error) {
	save.inputs, save.from = c.run.Inputs, c.given.first.Time()
	save.history, err = svc.Journal(ctx, c.run.Whole.Name)
	if err != nil {
		return save, err
	}
	logs := c.reachable(sinceSummary(c.usable(save.history), c.given.first))
	posted := postedLists(c.log, save.history.Entries)
	past, err := c.pastOf(ctx, logs)
	if err == nil {
		c.log, save.fresh, err = c.log.Join(fetch(ctx, svc, newestFirst(logs)), past, c.given.last)
	}
	if err != nil {
		return save, err
	}
	for _, list := range posted {
		isIt := func(fresh signals.List) bool { return fresh.Day == list.Day && bytes.Equal(fresh.Data, list.Data) }
		if c.given.has(list.Day) && !slices.ContainsFunc(save.fresh, isIt) {
			save.fresh = append(save.fresh, list)
		}
	}
	c.compareWholeLog()
	c.summed = []signals.Day{c.last()}
	// A summary for any forecast is far larger, so it is saved only once it spares the next comparison many logs.
	const manyLogs = 12
	isPartial := func(log journal.SavedLog) bool { return log.Covers > 0 && !log.AnyForecast }
	save.anyForecast = c.isAtGate() && countWhole(logs, c.given.first-1) >= manyLogs &&
		!slices.ContainsFunc(logs, isPartial)
	// If each log adds to the last day of the one before, only this summary stays of use.
	if slices.ContainsFunc(logs, func(log journal.SavedLog) bool { return isWholeBy(log, c.given.first-1) }) {
		c.summed = append(c.summed, c.given.first-1)
	}
	return save, nil
}

// pastOf returns the time before the given days. The shared sources are only looked for if it has several of some logs.
func (c *comparing) pastOf(ctx context.Context, logs []journal.SavedLog) (past signals.Past, err error) {
	past.Before = c.given.first
	isGiven := func(log journal.SavedLog) bool { return signals.DayOf(log.Day) >= past.Before }
	if len(slices.DeleteFunc(slices.Clone(logs), isGiven)) > 1 {
		past.Shared, err = c.run.Job.Roster().SharedSources(ctx)
	}
	return past, err
}

func (c *comparing) isAtGate() bool { return c.run.Whole.Actual && c.run.Whole.Approval != "" }

// usable returns a run's logs. Most summaries know only the lacks against the forecast of their time, so before an
// irreversible step, those of other inputs are left out. One for any forecast needs only the same keys and names.
func (c *comparing) usable(history journal.History) (logs []journal.SavedLog) {
	for _, entry := range history.Entries {
		sameKeys := entry.Plan == c.run.Plan && entry.Seq > c.run.Whole.Retagged && !c.retags
		for _, log := range entry.Logs {
			log.AnyForecast = log.AnyForecast && sameKeys
			if log.Covers == 0 || !c.isAtGate() || entry.Inputs == c.run.Inputs || log.AnyForecast {
				logs = append(logs, log)
			}
		}
	}
	return logs
}

// reachable drops the logs that are too late to be compared.
func (c *comparing) reachable(logs []journal.SavedLog) []journal.SavedLog {
	return slices.DeleteFunc(logs, func(log journal.SavedLog) bool { return signals.DayOf(log.Day) > c.reach.last })
}

func join(ctx context.Context, blobs jobs.Blobs, logs []journal.SavedLog) (*signals.Log, error) {
	return signals.NewBuilder().Log().With(fetch(ctx, blobs, logs), signals.Past{})
}

// fetch yields some logs. It asks for many at a time, since each request costs a round with the quorum.
func fetch(ctx context.Context, blobs jobs.Blobs, logs []journal.SavedLog) iter.Seq2[signals.List, error] {
	const atOnce = 48
	return func(yield func(signals.List, error) bool) {
		for some := range slices.Chunk(logs, atOnce) {
			lists := make([]signals.List, len(some))
			err := parallel.Each(ctx, len(some), func(i int) (err error) {
				lists[i].Day = signals.DayOf(some[i].Day)
				lists[i].Data, err = blobs.Blob(ctx, some[i].Hash)
				return err
			})
			for _, list := range lists {
				if !yield(list, cmp.Or(err, ctx.Err())) {
					return
				}
			}
		}
	}
}

// summarize is report.Summarize, but also keeps each day of which the run has another finding,
// and the last on which each of some resolvers is heard.
func (s toSave) summarize(days []report.Signals, awaited []string) *report.Signals {
	summary, saved := report.Summarize(days), map[int64]report.Signals{}
	for _, entry := range s.history.Entries {
		if entry.Signals != nil {
			saved[entry.Signals.Day.Unix()] = *entry.Signals
		}
	}
	heardOn := make([]time.Time, len(awaited))
	for _, day := range days {
		for _, id := range day.Heard {
			if i := slices.Index(awaited, id); i >= 0 {
				heardOn[i] = day.Day
			}
		}
	}
	days = slices.DeleteFunc(slices.Clone(days), func(day report.Signals) bool {
		was, known := saved[day.Day.Unix()]
		return (!known || was.Equal(day)) && !slices.ContainsFunc(summary.Each(), day.Equal) &&
			!slices.ContainsFunc(heardOn, day.Day.Equal)
	})
	if len(days) > 1 {
		summary = report.Standing(days)
		summary.Parts = days
	}
	return summary
}

// Save enters the finding in the run, with the signals that the run lacks. Signals.SaveIn must have been the service.
func (c *Comparison) Save(ctx context.Context, svc service.Service, note string) (journal.Run, error) {
	request := service.SignalsRequest{
		Run: c.Run, Inputs: c.save.inputs, Signals: *c.Signals, Note: note, KnownLogs: len(c.save.history.Logs()),
		From: c.save.from, Tags: c.save.tags, Retags: c.save.retags, RivalTag: c.save.rivalTag,
	}
	var blobs [][]byte
	for i, list := range slices.Concat(c.save.fresh, c.save.summaries) {
		blobs = append(blobs, list.Data)
		log := journal.SavedLog{Day: list.Day.Time(), Hash: journal.Hash(list.Data)}
		if i >= len(c.save.fresh) {
			log.Covers = countWhole(append(c.save.history.Logs(), request.Logs...), list.Day)
			log.AnyForecast = c.save.anyForecast && list.Day < signals.DayOf(c.save.from)
		}
		request.Logs = append(request.Logs, log)
	}
	return service.SendingFirst(ctx, svc, blobs, func() (journal.Run, error) { return svc.SaveSignals(ctx, request) })
}
