package observe

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

// reviewedLogs is about how many of the newest logs are judged day by day. Of the others, only the lacks count.
const reviewedLogs = 32

// Review is a service.Reviewer.
func Review(ctx context.Context, svc service.Service, run, judged journal.Run) (*report.Signals, error) {
	history, err := svc.Journal(ctx, run.Name)
	var otherInputs, otherResolvers bool
	for _, entry := range history.Entries {
		otherInputs = otherInputs || entry.Logs != nil && entry.Inputs != run.Inputs
		otherResolvers = otherResolvers || entry.Logs != nil && entry.Population != run.Population
	}
	logs := newestFirst(slices.DeleteFunc(history.Logs(), func(log journal.SavedLog) bool { return log.Covers > 0 }))
	if !otherInputs || len(logs) == 0 || judged.Name != run.Name && !logs[0].Day.After(run.Phases[run.Saved+1].From) {
		return nil, err
	}
	recent, _, err := signals.NewBuilder().Log().Join(fetch(ctx, svc, logs[:min(len(logs), reviewedLogs)]), 0, 0)
	if err != nil {
		return nil, err
	}
	opened, err := records.Open(ctx, svc, judged)
	if err != nil {
		return nil, err
	}
	found, err := compareSignals(ctx, opened, Signals{Log: recent, Tags: run.KeyTags, SaveIn: svc, reviewed: &run})
	switch {
	case err == nil:
		return found.Signals, nil
	case fault.KindOf(err) == fault.BadInput && run.KeyTags == nil && !otherResolvers:
		return nil, nil // Earlier releases did not keep the names of the tags.
	}
	return nil, err
}

func newestFirst(logs []journal.SavedLog) []journal.SavedLog {
	slices.SortStableFunc(logs, func(a, b journal.SavedLog) int { return b.Day.Compare(a.Day) })
	return logs
}
