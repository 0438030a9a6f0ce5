package overload_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// calendarOf returns that of a plan of two days, whose second phase begins after one.
func calendarOf(sites string) *overload.Calendar {
	p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, `
name: small
start: 2030-01-01
end: 2d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 1024}}
keys: {K1: {algorithm: RSASHA256, bits: 1024}}
initial: {publish: [K1], sign: [K1]}
sites: [%s]
steps: [{id: later, at: 1d}]
`, sites)))
	return overload.NewCalendar(must.Have(keyset.Build(p)))
}

var (
	threeTries = overload.Route{Tries: 3, Gap: 2}
	// patient fetches so seldom that its steady load is next to nothing.
	patient = overload.Demand{Class: overload.Class{Route: threeTries, Period: 1 << 24, Pause: 900}}
)

func flood(census *overload.Census, perSecond overload.Rate, from int64) {
	entry := census.Entry(overload.Demand{Class: overload.Class{Route: threeTries}, Queries: perSecond * overload.PerSecond})
	census.Steady(&entry, from, 1)
}

// fleet enters resolvers that all fetch in one second.
func fleet(census *overload.Census, demand overload.Demand, count int, at int64) {
	entry := census.Entry(demand)
	for range count {
		census.Steady(&entry, 0, 1)
		census.InStep(&entry, at, keyset.Never, 0)
	}
}

func solve(t *testing.T, calendar *overload.Calendar, census *overload.Census) (*overload.Shares, [][]report.Site) {
	t.Helper()
	shares, loads, err := overload.Solve(t.Context(), calendar, census)
	if err != nil {
		t.Fatal(err)
	}
	return shares, loads
}

func shareAt(shares *overload.Shares, site int, second int64) float64 {
	var row overload.Row
	shares.At(second, &row)
	return float64(row.Share(site, overload.OverUDP)) / float64(overload.All)
}
