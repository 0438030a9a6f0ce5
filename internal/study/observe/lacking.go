package observe

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/holdings"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

// Lacking returns, by index, the last day on which each resolver's saved signals lacked a key against its forecast,
// unless it has signalled that or been observed since. It compares nothing anew: the lacks are those that the findings
// name, and those in the last summary.
func Lacking(ctx context.Context, run *records.Run) (map[int]time.Time, error) {
	return lackingAmong(ctx, run, "")
}

// LackedOn is Lacking for one resolver, without a pass over the others. It is zero for one that lacks nothing.
func LackedOn(ctx context.Context, run *records.Run, id string) (time.Time, error) {
	lacking, err := lackingAmong(ctx, run, id)
	for _, day := range lacking {
		return day, err
	}
	return time.Time{}, err
}

// lackingAmong takes a resolver's id, or "" for all.
func lackingAmong(ctx context.Context, run *records.Run, only string) (map[int]time.Time, error) {
	c, roster := &comparing{run: run, timeline: run.Job.Timeline()}, run.Job.Roster()
	// lackedOn has the last day of each resolver's lack, by its shard and its index.
	lackedOn := map[int]map[int]signals.Day{}
	note := func(index int, day signals.Day) {
		shard := roster.ShardOf(index)
		if lackedOn[shard] == nil {
			lackedOn[shard] = map[int]signals.Day{}
		}
		lackedOn[shard][index] = max(lackedOn[shard][index], day)
	}
	lacks := run.Whole.NamedLacks()
	sources, lackOf, err := c.inSummary(ctx)
	switch {
	case sources != nil && only == "":
		err = sources.Each(ctx, func(source int, listing *population.Shard, i int) {
			if day, lacked := lackOf(source); lacked {
				note(listing.First+i, day)
			}
		})
	case sources != nil:
		for _, source := range sources.Append(nil, []byte(only)) {
			if day, lacked := lackOf(source); lacked {
				lacks = append(lacks, report.Lack{ID: only, Day: day.Time()})
			}
		}
		err = sources.Err()
	}
	if err != nil {
		return nil, err
	}
	for _, named := range lacks {
		if only != "" && population.PlainID(named.ID) != population.PlainID(only) {
			continue
		}
		index, found, err := roster.Find(named.ID)
		if err != nil {
			return nil, err
		}
		if found {
			note(index, signals.DayOf(named.Day))
		}
	}
	var mutex sync.Mutex
	lacking, numbers := map[int]time.Time{}, slices.Collect(maps.Keys(lackedOn))
	return lacking, parallel.Each(ctx, len(numbers), func(n int) error {
		shard, err := roster.Shard(numbers[n])
		if err != nil {
			return err
		}
		var drawn population.Resolver
		for index, day := range lackedOn[numbers[n]] {
			shard.Draw(index-shard.First, &drawn)
			row := holdings.Row{ID: string(shard.AppendID(nil, index-shard.First)), ObservedAt: drawn.ObservedAt()}
			if !c.isObservedFrom(sender{Row: &row}, int64(day+1)*input.Day-c.timeline.Start.Unix()) {
				mutex.Lock()
				lacking[index] = day.Time()
				mutex.Unlock()
			}
		}
		return nil
	})
}

// inSummary returns the sources in the last summary, or nil, and the day of each one's lack. A summary also keeps those
// who lack only a key without a tag, in case it gets one, or a key that signs no more. That counts as no lack.
func (c *comparing) inSummary(ctx context.Context) (*population.Sources, func(source int) (signals.Day, bool), error) {
	summary, blobs, err := c.run.LastSummary(ctx)
	if err != nil || summary.Hash == "" {
		return nil, nil, err
	}
	c.log, err = join(ctx, blobs, []journal.SavedLog{summary})
	if err == nil {
		err = c.findKeys(namesIn(c.run.Job.Plan(), c.run.Whole.KeyTags))
	}
	if err != nil {
		return nil, nil, err
	}
	c.compareOn(dayRange{signals.DayOf(summary.Day), signals.DayOf(summary.Day)})
	c.readSets()
	c.findNeeded()
	lacks := func(s signals.Signal) bool { return c.known&c.published()&c.needed[0]&^c.sets[s.Set] != 0 }
	return c.run.Job.Roster().Sources(ctx, c.log.Sources, c.log.Find), func(source int) (signals.Day, bool) {
		sent := c.log.Of(source)
		return sent[0].Day, slices.ContainsFunc(sent, lacks)
	}, nil
}
