package observe

import (
	"context"
	"maps"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/holdings"
	"halvard.example/rollcall/internal/study/records"
)

// Lacking returns the index of each resolver whose saved signals lacked a key against its forecast, and which has
// neither signalled it nor been observed since. It compares nothing anew: the lacks are those that the findings name,
// and those in the last summary.
func Lacking(ctx context.Context, run *records.Run) (map[int]bool, error) {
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
	for _, named := range run.Whole.NamedLacks() {
		index, found, err := roster.Find(named.ID)
		if err != nil {
			return nil, err
		}
		if found {
			note(index, signals.DayOf(named.Day))
		}
	}
	if err := c.eachSummed(ctx, note); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	lacking, numbers := map[int]bool{}, slices.Collect(maps.Keys(lackedOn))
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
				lacking[index] = true
				mutex.Unlock()
			}
		}
		return nil
	})
}

// eachSummed visits the resolvers in the last summary. That also keeps those who lack only a key without a tag, in case
// it gets one, or a key that signs no more. They are left out.
func (c *comparing) eachSummed(ctx context.Context, visit func(index int, day signals.Day)) error {
	summary, blobs, err := c.run.LastSummary(ctx)
	if err != nil || summary.Hash == "" {
		return err
	}
	c.log, err = join(ctx, blobs, []journal.SavedLog{summary})
	if err == nil {
		err = c.findKeys(namesIn(c.run.Job.Plan(), c.run.Whole.KeyTags))
	}
	if err != nil {
		return err
	}
	c.compareOn(dayRange{signals.DayOf(summary.Day), signals.DayOf(summary.Day)})
	c.readSets()
	c.findNeeded()
	lacks := func(s signals.Signal) bool { return c.known&c.published()&c.needed[0]&^c.sets[s.Set] != 0 }
	sources := c.run.Job.Roster().Sources(ctx, c.log.Sources, c.log.Find)
	return sources.Each(ctx, func(source int, listing *population.Shard, i int) {
		if sent := c.log.Of(source); slices.ContainsFunc(sent, lacks) {
			visit(listing.First+i, sent[0].Day)
		}
	})
}
