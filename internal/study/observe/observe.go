// Package observe sets real RFC 8145 key-tag signals beside a run's forecast.
//
// The forecast of who holds which key is not stored, so every resolver is replayed, under the
// run's sealed shares, up to the last day of the signals.
package observe

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// Caveat goes with every comparison.
const Caveat = "Signalling sources are not a random sample of resolvers. Only some software signals, " +
	"several resolvers " +
	"can share an address, and one can have many. So a gap may come from who signals, " +
	"and agreement says nothing about those that do not."

// Signals is a log, and the names of its tags where the plan's keys are not real ones.
type Signals struct {
	Log  *signals.Log
	Tags map[string]string
	// Sites is set if there are captures.
	Sites []traffic.Site
	// SaveIn is set if the finding is to be saved. The log is then joined with the run's own of the same days.
	// It is refused if its last days cannot be compared, unless another lags: older good news is not saved for them.
	SaveIn service.Service
	// reviewed is set to the run whose own log this is. Its days count as far as they can be compared.
	reviewed *journal.Run
}

// Comparison is signals beside the forecast.
type Comparison struct {
	Run string `json:"run"`
	// Keys are those of the plan whose tags are known.
	Keys []string `json:"keys"`
	// Days has each day with a signal, within the run's complete phases or on the day of its next step.
	// DaysOutside counts the rest.
	Days        []Day `json:"days"`
	DaysOutside int   `json:"days_outside"`
	// PlayedUntil is present if the play of overload ended early. Only the days before it are compared.
	PlayedUntil time.Time `json:"played_until,omitzero"`
	// Gaps has each stretch of those days on which a key's share parts from the forecast, the widest first.
	Gaps []Gap `json:"gaps"`
	// Sources counts the log's, and Registered those whose name is a resolver's id.
	Sources    int `json:"sources"`
	Registered int `json:"registered"`
	// Contradictions has the resolver with the most users first.
	Contradictions []Contradiction `json:"contradictions"`
	Caveat         string          `json:"caveat"`
	// Load has each site of which there are captures.
	Load []SiteLoad `json:"sites,omitempty"`
	// Signals is the finding that can be saved in the run. It is nil if no day could be compared.
	Signals *report.Signals `json:"signals,omitempty"`
	// Unreached is set if that is a lag to be saved, and says why the log's last days could not be compared.
	Unreached error `json:"-"`

	save toSave
	// lacks holds those of the registered resolvers, the largest first.
	lacks []lasting
	// findings has one for each day that counts.
	findings []report.Signals
	// disproved has the days whose saved lags await only resolvers that have been observed since.
	disproved []time.Time
}

// Day is one day in UTC.
type Day struct {
	Date time.Time `json:"date"`
	// Sources counts those that signalled what may be a key of the plan, and OtherSources the rest.
	Sources      int64 `json:"sources"`
	OtherSources int64 `json:"other_sources"`
	// Resolvers counts those that the forecast has running with some key of the plan, and able to signal.
	// A cache and those that signal through it count as one.
	Resolvers int64 `json:"resolvers"`
	// Keys is in the order of Comparison.Keys.
	Keys []Share `json:"keys"`

	witnesses []witness
}

// Share is who holds one key on one day.
type Share struct {
	Key string `json:"key"`
	// Sources signalled it. Mixed counts those of them that also signalled without it.
	Sources int64 `json:"sources"`
	Mixed   int64 `json:"mixed"`
	// Least resolvers hold it all day, whichever candidate they are. Most may hold it at some time.
	Least int64 `json:"forecast_least"`
	Most  int64 `json:"forecast_most"`
	// UsersLacking are those of the registered resolvers that lack it against their forecast, if it has yet to sign.
	// Each counts by its latest signal, and a cache with its clients' users.
	UsersLacking int64 `json:"users_lacking"`
	// These three are Sources, Least and Most as fractions.
	Signalled    float64 `json:"signalled_share"`
	ForecastLow  float64 `json:"forecast_low_share"`
	ForecastHigh float64 `json:"forecast_high_share"`
	// Parts is Below or Above if chance does not explain the difference.
	Parts string `json:"parts,omitempty"`
}

// The ways in which signals can part from the forecast.
const (
	Below = "below"
	Above = "above"
)

// Gap is a stretch of days on which a key's share parts from the forecast in one way.
type Gap struct {
	Key   string    `json:"key"`
	Parts string    `json:"parts"`
	From  time.Time `json:"from"`
	To    time.Time `json:"to"`
	Days  int       `json:"days"`
	// Widest is the largest difference, in percentage points.
	Widest float64 `json:"widest_points"`
}

// Contradiction is a registered resolver whose signals are not what its own forecast allows.
type Contradiction struct {
	records.Resolver
	// Lacks are keys that it should have signalled, and Holds keys that it should not have had.
	Lacks []string  `json:"lacks"`
	Holds []string  `json:"holds"`
	From  time.Time `json:"from"`
	To    time.Time `json:"to"`
	Days  int       `json:"days"`
}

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
	// sets holds the known keys in each of the log's sets, and the unnamed ones if it has another tag.
	sets []keyset.Keys
	// playedUntil is set if the play of overload ended within the sealed phases.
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
	// slack is how much sooner or later a real hold-down may begin and end, since a resolver's timers are drawn.
	slack int64
	// relays gives each cache by its index.
	relays map[int]*relay
	// sources matches the log's to the resolvers.
	sources *population.Sources
	// spare is how many more users could fail for good.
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

// A dayRange includes both its ends.
type dayRange struct{ first, last signals.Day }

func (r dayRange) has(day signals.Day) bool { return r.first <= day && day <= r.last }

func (r dayRange) hasAny(sent []signals.Signal) bool {
	return slices.ContainsFunc(sent, func(s signals.Signal) bool { return r.has(s.Day) })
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
		result.PlayedUntil, err = run.PlayedUntil(ctx, []int{max(run.Reported()-1, 0)})
	}
	return result, err
}

func compareSignals(ctx context.Context, run *records.Run, given Signals) (*Comparison, error) {
	if err := jobs.CheckModel(run.Inputs); err != nil {
		return nil, err
	}
	c := &comparing{run: run, timeline: run.Job.Timeline(), log: given.Log}
	if given.reviewed != nil {
		run.Whole = *given.reviewed // The logs, lags and margins are its own, even if the forecast is a branch's.
	}
	names, err := c.chooseNames(given)
	if err != nil {
		return nil, err
	}
	bits, err := c.nameKeys(names)
	if err != nil {
		return nil, err
	}
	shares, err := run.Shares(ctx)
	if err == nil {
		c.playedUntil, err = run.PlayedUntil(ctx, []int{len(shares) - 1})
	}
	if err != nil {
		return nil, err
	}
	outside, err := c.chooseDays(len(shares), given.SaveIn != nil && given.reviewed == nil)
	var save toSave
	if err == nil && given.SaveIn != nil {
		save, err = c.joinSaved(ctx, given.SaveIn)
		save.tags, save.retags = given.Tags, c.retags
	}
	if err == nil && c.log != given.Log {
		bits, err = c.nameKeys(names)
	}
	if err != nil {
		return nil, err
	}
	c.readSets(bits)
	c.findAwaited(save.history.Entries)
	if given.SaveIn != nil && given.reviewed == nil {
		err = c.checkNames(ctx, given, save.history)
	}
	if err == nil && given.SaveIn != nil && c.retags {
		save.rivalTag, err = c.hasRivalTag(ctx, given, save.history)
	}
	if err == nil {
		c.spare, err = c.usersToSpare(ctx)
	}
	if err != nil {
		return nil, err
	}
	tallies, err := c.forecast(ctx, shares)
	if err != nil {
		return nil, err
	}
	result := &Comparison{
		Run: run.Name, Keys: c.timeline.Names(c.known), DaysOutside: outside,
		Contradictions: []Contradiction{}, Caveat: Caveat, save: save,
	}
	result.Days, result.Sources = c.countSources()
	result.save.summaries = c.summaries(tallies)
	for _, t := range tallies {
		t.fill(result.Days)
		result.Registered += t.registered
		result.lacks = append(result.lacks, t.lasting...)
		result.Contradictions = append(result.Contradictions, t.contradictions...)
	}
	result.Days = slices.DeleteFunc(result.Days, func(day Day) bool { return day.Sources+day.OtherSources == 0 })
	result.Days = c.toJudge(result.Days)
	result.judge()
	result.Unreached = c.unreached
	result.Signals = result.standing(c)
	if c.unreached != nil && result.Signals == nil {
		return nil, c.unreached
	}
	if result.Signals != nil && given.SaveIn == nil {
		nameLog(result.Signals, given.Log)
	}
	slices.SortFunc(result.Contradictions, func(a, b Contradiction) int {
		return cmp.Or(cmp.Compare(b.Users, a.Users), strings.Compare(a.ID, b.ID))
	})
	return result, nil
}

// usersToSpare returns how many more could fail for good: what the limits allow, or the thinnest margin of any go
// from the current phase on. Looser limits than a real rollover has had give no more.
func (c *comparing) usersToSpare(ctx context.Context) (int64, error) {
	p, whole := c.run.Job.Plan(), c.run.Whole
	spare := c.run.UsersAllowedBy(p)
	for phase := whole.Saved; p.Limits != nil && phase < len(whole.Phases); phase++ {
		for _, sealed := range whole.ReportsFor(phase) {
			if sealed == nil || sealed.Decision != report.Go {
				continue
			}
			judged, err := c.run.ReportOf(ctx, sealed)
			if err != nil {
				return 0, err
			}
			spare = min(spare, max(judged.Limit.Margin, 0))
		}
	}
	gained, err := c.run.UsersGained(ctx)
	return max(spare-gained, 0), err
}

// nameKeys sets the keys to compare, and returns the key that each of the log's tags stands for, if any.
func (c *comparing) nameKeys(names importer.KeyNames) (map[uint16]keyset.Keys, error) {
	if err := names.CheckCounts(c.log); err != nil {
		return nil, err
	}
	tags, bits := importer.CommonFirst(c.log.Holders()), map[uint16]keyset.Keys{}
	for _, tag := range tags {
		name, err := names.OfTag(tag)
		if err != nil {
			return nil, err
		}
		bits[tag] = c.timeline.Named(name)
		c.known |= bits[tag]
	}
	if c.known == 0 {
		return nil, names.NoneNamed(tags)
	}
	// That nobody signals a key is news too, if we would have recognised it.
	for name, key := range names.Plan.Keys {
		if key.Real() {
			c.known |= c.timeline.Named(name)
		}
	}
	for _, name := range names.Tags {
		c.known |= c.timeline.Named(name)
	}
	c.keys = nil
	for _, name := range c.timeline.Names(c.known) {
		c.keys = append(c.keys, c.timeline.Named(name))
	}
	return bits, nil
}

// readSets turns the log's tags into keys. A source that signals only an unnamed key lacks the named ones, so it
// must count against them.
func (c *comparing) readSets(bits map[uint16]keyset.Keys) {
	c.unnamed = c.published() &^ c.known
	c.sets = make([]keyset.Keys, len(c.log.Sets))
	for i, set := range c.log.Sets {
		for _, tag := range set {
			c.sets[i] |= cmp.Or(bits[tag], c.unnamed)
		}
	}
}

// published returns the keys that have been so by the last day compared.
func (c *comparing) published() (keys keyset.Keys) {
	for _, set := range c.timeline.Sets {
		if set.From < c.second(c.days) {
			keys |= set.Published
		}
	}
	return keys
}

// chooseDays sets the days to compare, and counts the days with signals that the sealed phases do not reach.
func (c *comparing) chooseDays(sealed int, toSave bool) (outside int, err error) {
	p, end := c.run.Job.Plan(), c.timeline.Phases[sealed-1].To
	earliest, latest := signals.DayOf(p.Start), signals.DayOf(p.Time(end-1))
	switch {
	case !c.playedUntil.IsZero():
		end = c.playedUntil.Unix() - p.Start.Unix()
		latest = signals.DayOf(c.playedUntil) - 1
	case sealed <= c.run.Saved: // A report is missing, and would have a say in the day on which its phase begins.
		latest = signals.DayOf(p.Time(end)) - 1
	case sealed <= len(p.Steps): // A step that is planned for midnight still has a morning before its ceremony.
		latest = signals.DayOf(p.Time(end))
	}
	c.reach = dayRange{earliest, latest}
	given, others := c.daysWithSignals()
	newest := slices.Max(append(others, latest))
	if newest > latest && (toSave || given.first > given.last && !c.playedUntil.IsZero()) {
		c.unreached = c.outOfReach(sealed, newest)
	}
	if given.first > given.last && c.unreached != nil {
		return 0, c.unreached
	}
	if given.first > given.last {
		return 0, fault.BadInputf("no signal is from the time that run %s has computed, %s to %s",
			c.run.Name, display.Time(p.Start), display.Time(p.Time(end))).
			WithFix("give signals of those days, or another run")
	}
	c.given = given
	c.compareOn(given)
	return len(others), nil
}

func (c *comparing) compareOn(r dayRange) { c.first, c.days = r.first, int(r.last-r.first)+1 }

// daysWithSignals returns the range of those within reach, and all the others.
func (c *comparing) daysWithSignals() (within dayRange, outside []signals.Day) {
	within = dayRange{c.reach.last + 1, c.reach.first - 1}
	others := map[signals.Day]bool{}
	for i := range c.log.Sources {
		for _, signal := range c.log.Of(i) {
			if c.reach.has(signal.Day) {
				within = dayRange{min(within.first, signal.Day), max(within.last, signal.Day)}
			} else {
				others[signal.Day] = true
			}
		}
	}
	return within, slices.Collect(maps.Keys(others))
}

// outOfReach says why the sealed phases end before the log's newest day, and what would let it be saved.
func (c *comparing) outOfReach(sealed int, newest signals.Day) error {
	p := c.run.Job.Plan()
	reach := "the signals go up to " + display.Time(newest.Time())
	switch {
	case !c.playedUntil.IsZero():
		return fault.BadInputf("%s, and overload was played only until %s", reach, display.Time(c.playedUntil)).
			WithFix("compare them with a run that `rollcall rehearse --play-all` has made")
	case sealed <= c.run.Saved:
		missing := fault.Unavailablef("%s, and phase %s has no report yet", reach, c.run.Phases[sealed].Step).
			WithFix("see whether coordinators and workers are up with `rollcall status`, and repeat the command")
		return cmp.Or(c.run.Stopped(), error(missing))
	case sealed <= len(p.Steps):
		next := p.Steps[sealed-1]
		return fault.BadInputf("%s, and the next step, %s, is planned for %s", reach, next.ID, p.Date(next.At)).
			WithFix("if it was performed, save it first with `rollcall step`; " +
				"if it has slipped, move it to that day or later with `rollcall amend`")
	}
	return fault.BadInputf("%s, and the plan ends on %s", reach, p.Date(p.End)).
		WithFix("put off its `end` with `rollcall amend`, or give a log without the later days")
}

// second returns the second of the plan at which a compared day begins.
func (c *comparing) second(day int) int64 {
	return (int64(c.first)+int64(day))*input.Day - c.timeline.Start.Unix()
}

func (c *comparing) date(day int) time.Time { return (c.first + signals.Day(day)).Time() }

// eachDay visits the compared days on which a source signalled, with the keys
// in all of that day's signals and those in any. Signals without a known key add nothing.
func (c *comparing) eachDay(own []signals.Signal, visit func(day int, held standing)) {
	for len(own) > 0 {
		today, held := own[0].Day, standing{always: c.known}
		for ; len(own) > 0 && own[0].Day == today; own = own[1:] {
			if keys := c.sets[own[0].Set]; keys != 0 {
				held.add(keys, keys)
			}
		}
		if day := int(today - c.first); day >= 0 && day < c.days {
			visit(day, held)
		}
	}
}

// countSources also returns how many signalled on any of the given days.
func (c *comparing) countSources() (_ []Day, given int) {
	days, names := make([]Day, c.days), c.timeline.Names(c.known)
	for i := range days {
		days[i].Date = c.date(i)
		for _, name := range names {
			days[i].Keys = append(days[i].Keys, Share{Key: name})
		}
	}
	for source := range c.log.Sources {
		if c.given.hasAny(c.log.Of(source)) {
			given++
		}
		c.eachDay(c.log.Of(source), func(i int, held standing) {
			day := &days[i]
			if held.ever == 0 {
				day.OtherSources++
				return
			}
			day.Sources++
			for k, key := range c.keys {
				if held.ever&key != 0 {
					day.Keys[k].Sources++
				}
				if held.ever&^held.always&key != 0 {
					day.Keys[k].Mixed++
				}
			}
		})
	}
	return days, given
}
