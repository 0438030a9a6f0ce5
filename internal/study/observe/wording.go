package observe

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// Finding says in a sentence whether the signals part from the forecast.
func (c *Comparison) Finding() string {
	var compared, parted int
	for _, day := range c.Days {
		if day.Sources > 0 && day.Resolvers > 0 {
			compared++
		}
		if day.Parts() {
			parted++
		}
	}
	switch {
	case compared == 0:
		return "There are no shares to compare: on those days, the forecast has no resolver that would signal."
	case parted == 0 && c.Signals.Lags():
		return "Registered resolvers with more users than the margin lack a key, against their forecast."
	case parted == 0:
		return "The signals differ from the forecast by no more than chance explains."
	}
	return fmt.Sprintf("The signals part from the forecast by more than chance explains on %s of %s.",
		display.Count(parted), display.Plural(compared, "day"))
}

// standing returns how the signals stand against the forecast after the last day, or nil if no day was compared.
// Without the log's last days, only those that lag count.
func (c *Comparison) standing(from *comparing) *report.Signals {
	slices.SortFunc(c.lacks, func(a, b lasting) int {
		return cmp.Or(cmp.Compare(b.Users, a.Users), strings.Compare(a.ID, b.ID))
	})
	awaited := slices.Collect(maps.Keys(from.awaited))
	held := c.heldLags(from)
	for _, day := range c.Days {
		found := c.findingOf(day, from)
		if lag, is := held[day.Date.Unix()]; is && !isWithin(lag.Lagging, found.Lagging) {
			found = lag
		}
		from.noteLag(found)
		if found.Lags() || c.Unreached == nil && day.Sources > 0 && day.Resolvers > 0 {
			c.findings = append(c.findings, found)
		}
	}
	return c.save.summarize(c.findings, awaited)
}

func (c *Comparison) findingOf(day Day, from *comparing) report.Signals {
	found := report.Signals{
		Day: day.Date, Sources: cmp.Or(day.Sources, day.OtherSources), Keys: c.Keys, AllLogs: c.save.history.Run != "",
	}
	var contradicted keyset.Keys
	lacks := from.lacksOn(day.Date, c.lacks)
	for k, share := range day.Keys {
		if from.lacksTooMany(share) {
			contradicted |= from.keys[k]
			found.Users = max(found.Users, share.UsersLacking)
		}
		if share.Parts == Below || from.lacksTooMany(share) {
			found.Lagging = append(found.Lagging, share.Key)
		} else if !day.clears(share) || from.isOwed(from.keys[k], lacks) {
			found.Inconclusive = append(found.Inconclusive, share.Key)
		}
	}
	found.Awaited, found.Heard = from.name(day.witnesses, contradicted)
	if !found.AllLogs && contradicted == 0 {
		for _, l := range display.First(lacks, report.MaxLacks) {
			l.Day = from.date(l.day)
			found.Lacks, found.Spare = append(found.Lacks, l.Lack), from.spare
		}
	}
	return found
}

// Parts reports whether any key's share parts from the forecast.
func (d Day) Parts() bool {
	return slices.ContainsFunc(d.Keys, func(share Share) bool { return share.Parts != "" })
}

// Forecast words the forecast for one of the day's keys: "94.0%", or "12.5% to 60.1%".
func (d Day) Forecast(share Share) string {
	low, high := display.Percent(share.Least, d.Resolvers), display.Percent(share.Most, d.Resolvers)
	switch {
	case d.Resolvers == 0:
		return "none"
	case low == high:
		return low
	}
	return low + " to " + high
}

func (g Gap) String() string {
	return fmt.Sprintf("%s is %s the forecast %s, by up to %.1f points.",
		g.Key, g.Parts, period(g.From, g.To), g.Widest)
}

// Claim says what the resolver signalled against its forecast, and when.
func (c Contradiction) Claim() string {
	var claims []string
	if len(c.Lacks) > 0 {
		claims = append(claims, "lacks "+strings.Join(c.Lacks, " and "))
	}
	if len(c.Holds) > 0 {
		claims = append(claims, "holds "+strings.Join(c.Holds, " and "))
	}
	return strings.Join(claims, ", ") + " " + period(c.From, c.To)
}

func period(from, to time.Time) string {
	if from.Equal(to) {
		return "on " + display.Time(from)
	}
	return "from " + display.Time(from) + " to " + display.Time(to)
}
