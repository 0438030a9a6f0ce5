package observe

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

// A finding that is posted without its log names its lacks. They add up with those of the kept logs, and news from
// either side, or an observation, ends them.

// sumLacks takes a run's newest kept signals, and their comparison.
func sumLacks(
	ctx context.Context, run *records.Run, history journal.History, recent *signals.Log, kept *Comparison,
) (*journal.Lacking, error) {
	roster, latest := run.Job.Roster(), map[string]signals.Day{}
	sources := roster.Sources(ctx, recent.Sources, recent.Find)
	c := comparing{run: run, log: recent, sources: sources}
	for _, lack := range run.Whole.Lacks {
		isNews := func(sent signals.Signal) bool { return isKeptNews(history, sent.Day, lack) }
		if !slices.ContainsFunc(c.sentBy(c.sourcesOf(lack.ID)), isNews) {
			latest[lack.ID] = signals.DayOf(lack.Day)
		}
	}
	if posted, err := usersNotSeenSince(ctx, run, latest); posted == 0 {
		return new(journal.Lacking), cmp.Or(sources.Err(), err)
	}
	for _, lack := range journal.Unheard(kept.unended, history.Entries) {
		latest[lack.ID] = max(latest[lack.ID], signals.DayOf(lack.Day))
	}
	users, err := usersNotSeenSince(ctx, run, latest)
	spare, unread := c.usersToSpare(ctx)
	return &journal.Lacking{Users: users, Spare: spare}, cmp.Or(sources.Err(), err, unread)
}

// isKeptNews reports whether the kept signals of some day are news since a lack.
func isKeptNews(history journal.History, day signals.Day, lack report.Lack) bool {
	ofDay := func(log journal.SavedLog) bool { return log.Covers == 0 && signals.DayOf(log.Day) == day }
	return slices.ContainsFunc(history.Entries, func(e journal.Entry) bool {
		return e.BringsNews(day.Time(), lack) && slices.ContainsFunc(e.Logs, ofDay)
	})
}

// usersNotSeenSince counts those behind the resolvers that have not been observed after their days.
func usersNotSeenSince(ctx context.Context, run *records.Run, days map[string]signals.Day) (int64, error) {
	senders, err := run.Senders(ctx, slices.Collect(maps.Keys(days)))
	if err != nil {
		return 0, err
	}
	lacked := map[*records.Sender]signals.Day{}
	for name, sender := range senders {
		lacked[sender] = max(lacked[sender], days[name])
	}
	var behind records.Headcount
	var shard *population.Shard
	var drawn population.Resolver
	roster := run.Job.Roster()
	byIndex := func(a, b *records.Sender) int { return a.Index - b.Index }
	for _, s := range slices.SortedFunc(maps.Keys(lacked), byIndex) {
		if shard == nil || s.Index >= shard.First+shard.Len() {
			shard, err = roster.Shard(roster.ShardOf(s.Index))
			if err != nil {
				return 0, err
			}
		}
		shard.Draw(s.Index-shard.First, &drawn)
		if observedAt(&drawn) < lacked[s].Time().Unix()+input.Day-run.Job.Plan().Start.Unix() {
			behind.Add(s.Served)
		}
	}
	return behind.Users, nil
}
