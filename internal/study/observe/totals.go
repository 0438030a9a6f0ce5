package observe

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/table"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
)

// MostTotalsBytes limits a table of totals. That is a row for each day of the longest plan, and a dozen to a day.
const MostTotalsBytes = 1 << 20

// What a total can count: addresses that signal (RFC 8145), or users whose resolvers answer a sentinel (RFC 8509).
const (
	UnitSources = "sources"
	UnitUsers   = "users"
)

const totalsCaveat = "Published shares are of those who signal or answer a test, who are no random sample. " +
	"So a difference may come from who was counted, and no row is tested against chance."

// Published is a table of totals, as it was saved.
type Published struct {
	// File is only for messages.
	File string `json:"file"`
	Text []byte `json:"text"`
	// Tags is as in Signals. The run's own apply too.
	Tags map[string]string `json:"tags,omitempty"`
}

// Totals is published shares beside the forecast.
type Totals struct {
	Run string `json:"run"`
	// Totals has the rows of the days that the run has computed, in order. RowsOutside counts the rest.
	Totals      []Total `json:"totals"`
	RowsOutside int     `json:"rows_outside"`
	// PlayedUntil is as in a Comparison.
	PlayedUntil time.Time `json:"played_until,omitzero"`
	Caveat      string    `json:"caveat"`
}

// A Total is the share of some unit that had a key on one day.
type Total struct {
	Date time.Time `json:"date"`
	Key  string    `json:"key"`
	Unit string    `json:"unit"`
	// With and Of are absent if only the share was published.
	With     *int64  `json:"with,omitempty"`
	Of       int64   `json:"of,omitempty"`
	Measured float64 `json:"measured_share"`
	// Forecast is nil if it has nobody whom such a measurement would count on that day.
	*Forecast
}

// A Forecast is the range of a Total's share.
type Forecast struct {
	// Low is the share that has the key all day, and High the share that may have it at some time.
	Low  float64 `json:"forecast_low_share"`
	High float64 `json:"forecast_high_share"`
	// Points is by how many percentage points the measured share is above that range, or below it if negative.
	Points float64 `json:"points"`
}

// Compare sets the table beside the complete phases of a run. At a coordinator its workers replay the resolvers.
// A command gives nil, and does that itself.
func (p Published) Compare(ctx context.Context, run *records.Run, node Coordinator) (*Totals, error) {
	c := &comparing{run: run, timeline: run.Job.Timeline(), log: signals.NewBuilder().Log()}
	names, err := c.chooseNames(p.Tags, true)
	if err := cmp.Or(jobs.CheckModel(run.Inputs), err); err != nil {
		return nil, err
	}
	all, err := p.read(names)
	if err != nil {
		return nil, err
	}
	var shares []engine.Shares
	var workers round
	switch {
	case run.FirstUnsealed() == 0:
		missing := fault.Unavailablef("run %s has no report yet", run.Name).WithFix("try again")
		err = cmp.Or(run.Stopped(), error(missing))
	case node == nil:
		shares, err = run.Shares(ctx)
	default:
		workers = roundAt(node, run)
		shares, err = sharesAt(ctx, node, run)
	}
	if err == nil {
		err = c.findReach(ctx, len(shares))
	}
	if err != nil {
		return nil, err
	}
	rows := slices.DeleteFunc(slices.Clone(all), func(t Total) bool { return !c.reach.has(signals.DayOf(t.Date)) })
	if len(rows) == 0 {
		return nil, fault.BadInputf("no row is from the days that run %s has computed, %s to %s",
			run.Name, display.Time(c.reach.first.Time()), display.Time(c.reach.last.Time())).At(p.File, 0).
			WithFix("give totals of those days, or another run")
	}
	result := &Totals{
		Run: run.Name, Totals: rows, RowsOutside: len(all) - len(rows),
		PlayedUntil: c.playedUntil, Caveat: totalsCaveat,
	}
	return result, c.forecastTotals(ctx, rows, shares, workers)
}

// forecastTotals fills in that of each row. They are in order of their days.
func (c *comparing) forecastTotals(ctx context.Context, rows []Total, shares []engine.Shares, workers round) error {
	days := dayRange{signals.DayOf(rows[0].Date), signals.DayOf(rows[len(rows)-1].Date)}
	c.compareOn(days)
	names := c.timeline.Names(^keyset.Keys(0))
	for _, name := range names {
		c.known, c.keys = c.known|c.timeline.Named(name), append(c.keys, c.timeline.Named(name))
	}
	forecast, err := c.run.Job.Holdings(ctx, shares, c.window(days), workers)
	if err != nil {
		return err
	}
	tallies, err := c.tally(ctx, forecast)
	if err != nil {
		return err
	}
	counts := map[string][]Day{}
	counts[UnitSources], _ = c.countSources()
	for _, t := range tallies {
		t.fill(counts[UnitSources])
	}
	var tested []int
	for _, row := range rows {
		if row.Unit == UnitUsers {
			tested = append(tested, int(signals.DayOf(row.Date)-c.first))
		}
	}
	counts[UnitUsers], err = c.countUsers(ctx, forecast, slices.Compact(tested))
	if err != nil {
		return err
	}
	for i, row := range rows {
		if day := counts[row.Unit][signals.DayOf(row.Date)-c.first]; day.Resolvers > 0 {
			share := day.Keys[slices.Index(names, row.Key)]
			low, high := float64(share.Least)/float64(day.Resolvers), float64(share.Most)/float64(day.Resolvers)
			off := row.Measured - min(max(row.Measured, low), high)
			rows[i].Forecast = &Forecast{low, high, math.Round(1e6*off) / 1e4}
		}
	}
	return nil
}

// read returns the rows in an order that does not depend on the file's.
func (p Published) read(names importer.KeyNames) (rows []Total, _ error) {
	format := table.Format{
		Headings: []string{"date", "key", "unit", "with", "of"}, Example: "2027-04-01,K2,sources,9610,10000",
		IsData: func(cell string) bool { return unitOf(cell) != "" },
	}
	err := format.Read(p.File, p.Text, func(_ int, cells []string) error {
		if i := slices.Index(cells[:4], ""); i >= 0 {
			return fault.BadInputf("the row has nothing under %q", format.Headings[i]).
				WithFix("fill it in, or remove it")
		}
		row := Total{Unit: unitOf(cells[2])}
		if row.Unit == "" {
			return input.Unknown("unit", cells[2], []string{UnitSources, UnitUsers})
		}
		date, dateErr := input.ParseDate(cells[0])
		key, keyErr := keyNamed(names, cells[1])
		row.Date, row.Key = date.Truncate(24*time.Hour), key
		shareErr := row.readShare(cells[3], cells[4])
		rows = append(rows, row)
		return cmp.Or(dateErr, keyErr, shareErr)
	})
	if err == nil && len(rows) == 0 {
		err = fault.BadInputf("there is no row under the headings").At(p.File, 0).
			WithFix("add one like %s", format.Example)
	}
	slices.SortFunc(rows, func(a, b Total) int {
		return cmp.Or(a.Date.Compare(b.Date), strings.Compare(a.Unit, b.Unit), strings.Compare(a.Key, b.Key),
			cmp.Compare(a.Measured, b.Measured), cmp.Compare(a.Of, b.Of))
	})
	return rows, err
}

func unitOf(cell string) string {
	if unit := strings.TrimSuffix(strings.ToLower(cell), "s") + "s"; unit == UnitSources || unit == UnitUsers {
		return unit
	}
	return ""
}

// keyNamed takes a key's name or its tag. Another letter case will do if only one name has those letters.
func keyNamed(names importer.KeyNames, cell string) (string, error) {
	all := names.Plan.KeyNames()
	if slices.Contains(all, cell) {
		return cell, nil
	}
	alike := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return !strings.EqualFold(name, cell) })
	if len(alike) == 1 {
		return alike[0], nil
	}
	tag, err := input.ParseInt(cell)
	if err != nil || tag != int64(uint16(tag)) {
		return "", input.Unknown("key", cell, all)
	}
	name, err := names.OfTag(uint16(tag))
	if err == nil && name == "" {
		err = names.NoneNamed([]uint16{uint16(tag)})
	}
	return name, err
}

// readShare takes two counts, or a percentage that needs no second one.
func (t *Total) readShare(with, of string) (err error) {
	isShare := strings.HasSuffix(with, "%")
	if of != "" || !isShare {
		t.Of, err = input.ParseInt(of)
		if err != nil || t.Of <= 0 {
			return notCount("of", of, err)
		}
	}
	if isShare {
		share, err := input.ParseShare(with)
		t.Measured = float64(share) / float64(input.Whole)
		return err
	}
	count, err := input.ParseInt(with)
	if err != nil || count < 0 {
		return notCount("with", with, err)
	}
	if count > t.Of {
		return fault.BadInputf("more have the key than were counted: %d of %d", count, t.Of).
			WithFix(`put those that have it under "with", and all under "of"`)
	}
	t.With, t.Measured = &count, float64(count)/float64(t.Of)
	return nil
}

func notCount(heading, cell string, err error) error {
	cause := input.Quote(cell) + " is too small"
	if err != nil {
		cause = fault.From(err).Message
	}
	return fault.BadInputf("under %s, %s", strconv.Quote(heading), cause).
		WithFix(`give two counts in digits, or a share like 99.93%% under "with"`)
}
