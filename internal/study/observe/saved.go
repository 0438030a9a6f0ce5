package observe

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// One day's signals come in several logs, such as one from each root site. Other sources are no news about those that
// lack a key. So a run keeps the signals that were saved in it, and each finding is of all that it has of that day.

// toSave is what a comparison needs in order to be saved.
type toSave struct {
	inputs  journal.Inputs
	history journal.History
	// fresh holds the signals of the compared days that the run lacks.
	fresh []signals.List
}

// joinSaved adds to the log what the run has saved of the compared days.
func (c *comparing) joinSaved(ctx context.Context, svc service.Service) (save toSave, err error) {
	save.inputs = c.run.Inputs
	save.history, err = svc.Journal(ctx, c.run.Name)
	if err != nil {
		return save, err
	}
	logs := slices.DeleteFunc(save.history.Logs(), func(log journal.SavedLog) bool {
		return log.Day.Before(c.date(0)) || !log.Day.Before(c.date(c.days))
	})
	saved := make([]signals.List, len(logs))
	err = parallel.Each(ctx, len(logs), func(i int) (err error) {
		saved[i].Day = signals.DayOf(logs[i].Day)
		saved[i].Data, err = svc.Blob(ctx, logs[i].Hash)
		return err
	})
	if err == nil {
		c.log, save.fresh, err = c.log.Join(saved, c.first, c.first+signals.Day(c.days-1))
	}
	return save, err
}

// summarize is report.Summarize, but also keeps each day of which the run has another finding.
func (s toSave) summarize(days []report.Signals) *report.Signals {
	summary, saved := report.Summarize(days), map[int64]report.Signals{}
	for _, entry := range s.history.Entries {
		if entry.Signals != nil {
			saved[entry.Signals.Day.Unix()] = *entry.Signals
		}
	}
	days = slices.DeleteFunc(slices.Clone(days), func(day report.Signals) bool {
		was, known := saved[day.Day.Unix()]
		return (!known || was.Equal(day)) && !slices.ContainsFunc(summary.Each(), day.Equal)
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
	}
	for _, list := range c.save.fresh {
		if err := svc.PutBlobs(ctx, [][]byte{list.Data}); err != nil {
			return journal.Run{}, err
		}
		request.Logs = append(request.Logs, journal.SavedLog{Day: list.Day.Time(), Hash: journal.Hash(list.Data)})
	}
	return svc.SaveSignals(ctx, request)
}
