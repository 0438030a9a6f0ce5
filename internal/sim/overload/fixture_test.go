package overload_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// calendarOf returns that of a plan of two days, whose second phase begins after one.
func calendarOf(sites string) *overload.Calendar { return calendarUntil("2d", sites) }

func calendarUntil(end, sites string) *overload.Calendar { return calendarWithStep("1d", end, sites) }

func calendarWithStep(step, end, sites string) *overload.Calendar {
	p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, `
name: small
start: 2030-01-01
end: %s
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 1024}}
keys: {K1: {algorithm: RSASHA256, bits: 1024}}
initial: {publish: [K1], sign: [K1]}
sites: [%s]
steps: [{id: later, at: %s}]
`, end, sites, step)))
	return overload.NewCalendar(must.Have(keyset.Build(p)), 1000, nil)
}

var (
	threeTries = overload.Route{Tries: 3, Gap: 2}
	// patient fetches so seldom that its steady load is next to nothing.
	patient = overload.Demand{Class: overload.Class{Route: threeTries, Period: 1 << 24, Pause: 900}}
)

// census enters made-up resolvers in a count.
type census struct {
	*overload.Census
	overload.Count
	calendar *overload.Calendar
	member   overload.Member
}

func newCensus(calendar *overload.Calendar) *census {
	c := &census{calendar: calendar, member: overload.NewMember(0, 0, 0, 0)}
	c.Census = overload.NewCensus(calendar, &c.Count)
	return c
}

func (c *census) flood(perSecond overload.Rate, from int64) {
	demand := overload.Demand{Class: overload.Class{Route: threeTries}, Flood: perSecond * overload.PerSecond}
	c.Demand(&c.member, &demand, keyset.Span{From: from, To: c.calendar.End})
}

// steady enters resolvers that fetch in no certain second.
func (c *census) steady(demand overload.Demand, count int) {
	for range count {
		c.Demand(&c.member, &demand, keyset.Span{To: c.calendar.End})
	}
}

// fleet enters resolvers that all start in one second, and again in any cycles.
func (c *census) fleet(demand overload.Demand, count int, at int64, cycles ...population.Cycle) {
	c.steady(demand, count)
	for range count {
		c.Spell(&c.member, spellOf(demand.Class, keyset.Span{From: at, To: c.calendar.End}, cycles...))
	}
}

func spellOf(class overload.Class, span keyset.Span, cycles ...population.Cycle) *overload.Spell {
	restarts, period := &population.Restarts{Cycles: cycles}, int64(class.Period)
	answer := overload.Answer{Site: class.Home, Way: overload.OverUDP}
	return &overload.Spell{
		Span: span, Class: class, Restarts: restarts, Restart: restarts.NextOfCycles(span.From + 1),
		Opening: overload.Opening{Answer: answer, Regular: true, Start: true},
		Runs:    [2]overload.Run{{Answer: answer, First: span.From + period, Period: period, End: span.To}},
	}
}

func solve(t *testing.T, calendar *overload.Calendar, count *overload.Count) (*overload.Shares, [][]report.Site) {
	t.Helper()
	solution, err := overload.Solve(t.Context(), calendar, count, nil)
	if err != nil {
		t.Fatal(err)
	}
	return solution.Shares, solution.Loads
}

func shareAt(shares *overload.Shares, site int, second int64) float64 {
	var row overload.Row
	shares.At(second, &row)
	return float64(row.Share(site, overload.OverUDP)) / float64(overload.All)
}
