package observe

import (
	"cmp"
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
func Review(ctx context.Context, svc service.Service, of service.Reviewed, review *journal.Review) error {
	run := of.Run
	history, err := svc.Journal(ctx, run.Name)
	if err != nil {
		return err
	}
	review.Unlogged = firstUnlogged(history.Entries)
	logs := wholeLogs(history)
	outdated := len(of.MostUsers) > 0 || run.Retagged > 0 || run.Signals.Lags() && run.Signals.Users > 0
	for _, entry := range history.Entries {
		outdated = outdated || hasLogs(entry) && entry.Inputs != run.Inputs
	}
	if !outdated || len(logs) == 0 || of.Judged.Name != run.Name && !logs[0].Day.After(run.Phases[run.Saved+1].From) {
		return nil
	}
	opened, err := records.Open(ctx, svc, of.Judged)
	if err != nil {
		return err
	}
	opened.MostUsers = of.MostUsers
	recent, err := join(ctx, svc, logs[:min(len(logs), reviewedLogs)])
	if err != nil {
		return err
	}
	found, err := compareSignals(ctx, opened, Signals{Log: recent, SaveIn: svc, reviewed: &run})
	switch {
	case fault.KindOf(err) == fault.BadInput && run.KeyTags == nil && !hasOtherResolvers(history.Entries, hasLogs):
		return nil // Earlier releases did not keep the names of the tags.
	case err != nil || ctx.Err() != nil:
		return cmp.Or(err, ctx.Err())
	}
	lagged := slices.ContainsFunc(history.Entries, func(e journal.Entry) bool { return e.Signals.Lags() })
	lags := slices.ContainsFunc(found.findings, func(day report.Signals) bool { return day.Lags() })
	if lagged || lags {
		review.Days, review.Disproved = found.findings, found.disproved
	}
	return nil
}

func hasLogs(entry journal.Entry) bool { return entry.Logs != nil }

// hasOtherResolvers reports whether the population has changed since any of some entries. An amendment whose one
// change is the model only stores it anew.
func hasOtherResolvers(entries []journal.Entry, since func(journal.Entry) bool) bool {
	logged := map[string]bool{}
	var last journal.Entry
	for _, entry := range entries {
		if entry.Model != last.Model && len(entry.Changes)+len(entry.Loosens) == 1 && logged[last.Population] {
			delete(logged, last.Population)
			logged[entry.Population] = true
		}
		if since(entry) {
			logged[entry.Population] = true
		}
		last = entry
	}
	delete(logged, last.Population)
	return len(logged) > 0
}

func newestFirst(logs []journal.SavedLog) []journal.SavedLog {
	slices.SortStableFunc(logs, func(a, b journal.SavedLog) int { return b.Day.Compare(a.Day) })
	return logs
}

// wholeLogs returns those that are no summaries, the newest first.
func wholeLogs(history journal.History) []journal.SavedLog {
	return newestFirst(slices.DeleteFunc(history.Logs(), func(log journal.SavedLog) bool { return log.Covers > 0 }))
}

func join(ctx context.Context, svc service.Service, logs []journal.SavedLog) (*signals.Log, error) {
	joined, _, err := signals.NewBuilder().Log().Join(fetch(ctx, svc, logs), 0, 0)
	return joined, err
}
