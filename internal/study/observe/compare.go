package observe

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/holdings"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
)

// comparing is a Comparison in the making.
type comparing struct {
	run      *records.Run
	timeline *keyset.Timeline
	log      *signals.Log
	// keys has one bit for each of the comparison's keys, and known has them all.
	keys  []keyset.Keys
	known keyset.Keys
	// unnamed has the keys published so far whose tags are not known. Any unknown tag may be theirs.
	unnamed keyset.Keys
	// retags is set if the command changes a tag's name, and unsure if a posted lag may have had other names.
	retags, unsure bool
	// inherited is set if another release saved a lag. It may have changed names without keeping that.
	inherited bool
	// needed has, for each compared day, the keys that sign on it or later, or all if their names are in doubt.
	needed []keyset.Keys
	// keyOf has the key that each of the log's tags stands for, if any.
	keyOf map[uint16]keyset.Keys
	// sets holds the known keys in each of the log's sets, and the unnamed ones if it has another tag.
	sets []keyset.Keys
	// sealed counts the phases that have a report. playedUntil is set if the play of overload ended within them.
	sealed      int
	playedUntil time.Time
	// reach is the days that can be compared, and given those of them that the command's own log spans.
	reach, given dayRange
	// The days compared run from first. With saved logs, they may be more than the given ones.
	first signals.Day
	days  int
	// summed has the days for whose end the lacks are to be saved.
	summed []signals.Day
	// unreached says why they lack the last days of a log that is to be saved.
	unreached error
	// listsContradictions is set unless only the finding is wanted.
	listsContradictions bool
	// slack is how much sooner or later a real hold-down may begin and end, since a resolver's timers are drawn.
	slack int64
	// relays gives each cache by its id.
	relays map[string]*relay
	// sources matches the log's to the resolvers.
	sources *population.Sources
	// shared is sharedSources, which few comparisons need.
	shared func() map[string]bool
	// spare is that of the gate.Margin.
	spare int64
	// awaited has, for each resolver for which a lag waits, the second from which anything is news of it.
	awaited map[string]int64
	// lagsFrom has the start of the day of its first.
	lagsFrom map[string]int64
	// postedPrefixes has those for which a posted lag waits. None is heard until a log shows who lacks.
	postedPrefixes map[string]bool
	// contradicted has the users of each lag that registered resolvers have made, by its day.
	contradicted map[signals.Day]int64
}

// Compare sets signals beside the complete phases of a run. Captures need not hold any.
func Compare(ctx context.Context, run *records.Run, given Signals) (*Comparison, error) {
	result := &Comparison{
		Run: run.Name, Keys: []string{}, Days: []Day{}, Gaps: []Gap{},
		Contradictions: []Contradiction{}, Caveat: Caveat,
	}
	var err error
	if given.Sites == nil || len(given.Log.Holders()) > 0 {
		result, err = compareSignals(ctx, run, given)
	}
	if err == nil && given.Sites != nil {
		result.Load, err = compareLoad(ctx, run, given.Sites)
	}
	if err == nil {
		result.Inputs = run.Inputs
		result.PlayedUntil, err = run.PlayedUntil(ctx, []int{max(run.Reported()-1, 0)})
	}
	return result, err
}

func compareSignals(ctx context.Context, run *records.Run, given Signals) (*Comparison, error) {
	if err := jobs.CheckModel(run.Inputs); err != nil {
		return nil, err
	}
	c := &comparing{run: run, timeline: run.Job.Timeline(), log: given.Log, listsContradictions: true}
	names, err := c.chooseNames(given.Tags, given.SaveIn != nil)
	if err == nil {
		err = c.nameKeys(names)
	}
	if err != nil {
		return nil, err
	}
	shares, err := run.Shares(ctx)
	if err == nil {
		err = c.findReach(ctx, len(shares))
	}
	if err != nil {
		return nil, err
	}
	outside, err := c.chooseDays(c.log.Days(), given.SaveIn != nil)
	var save toSave
	if err == nil && given.SaveIn != nil {
		save, err = c.joinSaved(ctx, given.SaveIn)
		save.tags, save.retags = given.Tags, c.retags
	}
	if err == nil && c.log != given.Log {
		err = c.nameKeys(names)
	}
	if err != nil {
		return nil, err
	}
	c.readSets()
	c.findAwaited(save.history.Entries)
	if given.SaveIn != nil {
		err = c.checkNames(ctx, given, save.history)
	}
	if err == nil && given.SaveIn != nil && c.retags {
		save.rivalTag, err = c.hasRivalTag(ctx, given, save.history)
	}
	if err != nil {
		return nil, err
	}
	margin, err := run.Margin(ctx)
	if err != nil {
		return nil, err
	}
	c.spare = margin.Spare
	forecast, err := c.forecastFor(ctx, given, shares)
	if err != nil {
		return nil, err
	}
	result, err := c.compare(ctx, forecast, save)
	if err != nil {
		return nil, err
	}
	result.DaysOutside = outside
	if result.Signals != nil && given.SaveIn == nil {
		nameLog(result.Signals, given.Log)
	}
	return result, c.describe(ctx, result.Contradictions)
}

// compare sets the log beside a forecast, once its days and keys are chosen.
func (c *comparing) compare(ctx context.Context, forecast *holdings.Forecast, save toSave) (*Comparison, error) {
	tallies, err := c.tally(ctx, forecast)
	if err != nil {
		return nil, err
	}
	result := &Comparison{
		Run: c.run.Name, Keys: c.timeline.Names(c.known), Contradictions: []Contradiction{}, Caveat: Caveat, save: save,
	}
	result.Days, result.Sources = c.countSources()
	result.save.anyForecast = save.anyForecast && c.unnamed == 0 // A later name may show another lack.
	result.save.summaries = c.summaries(tallies, result.save.anyForecast)
	firsts := []int{0}
	for i, t := range tallies {
		firsts = append(firsts, firsts[i]+t.rows)
		t.fill(result.Days)
		result.Registered += t.registered
		result.lacks = append(result.lacks, t.lasting...)
		result.Contradictions = append(result.Contradictions, t.contradictions...)
	}
	if rows := firsts[len(tallies)]; rows != c.run.Job.Roster().Len() {
		return nil, fmt.Errorf("the forecast has %d of the run's %d resolvers", rows, c.run.Job.Roster().Len())
	}
	for i := range result.Contradictions {
		found := &result.Contradictions[i]
		found.index = firsts[found.place.sheet] + found.place.row
	}
	result.Days = slices.DeleteFunc(result.Days, func(day Day) bool { return day.Sources+day.OtherSources == 0 })
	result.Days = c.toJudge(result.Days)
	result.judge()
	result.Unreached = c.unreached
	result.Signals = result.standing(c)
	if c.unreached != nil && result.Signals == nil {
		return nil, c.unreached
	}
	return result, nil
}

// describe completes the resolvers of some contradictions, and puts those with the most users first.
func (c *comparing) describe(ctx context.Context, all []Contradiction) error {
	byShard := make([][]*Contradiction, c.run.Job.Shards())
	for i := range all {
		number := c.run.Job.Roster().ShardOf(all[i].index)
		byShard[number] = append(byShard[number], &all[i])
	}
	err := parallel.Each(ctx, len(byShard), func(number int) error {
		if len(byShard[number]) == 0 {
			return nil
		}
		listing, err := c.run.Job.Roster().Listing(number)
		for i := 0; err == nil && i < len(byShard[number]); i++ {
			found := byShard[number][i]
			found.Resolver = c.run.Describe(listing, found.index-listing.First)
		}
		return err
	})
	slices.SortFunc(all, func(a, b Contradiction) int {
		return cmp.Or(cmp.Compare(b.Users, a.Users), strings.Compare(a.ID, b.ID))
	})
	return err
}
