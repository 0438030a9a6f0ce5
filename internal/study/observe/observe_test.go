package observe_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

// K2 appears on 11 April 2027, so a resolver that follows RFC 5011 trusts it from 11 or 12 May.
const population = `groups:
  - {name: modern, count: 300}
  - {name: stuck, count: 50, updates: manual, users: 7}
  - {name: unsure, count: 40, updates: opaque, candidates: [{updates: automatic}, {updates: manual}]}
  - {name: updated, count: 10, updates: package, installs: [{at: 2027-05-21T12:00:00Z, anchors: [K1, K2]}]}
  - {name: silent, count: 500, software: dnsmasq}
  - {name: asleep, count: 100, offline: [{at: 2027-05-16, for: 20d}]}
`

func compare(t *testing.T, log string) (*observe.Comparison, error) {
	t.Helper()
	return compareWith(t, servicetest.Plan, population, log)
}

func compareWith(t *testing.T, plan, population, log string) (*observe.Comparison, error) {
	t.Helper()
	return compareNaming(t, map[string]string{"1": "K1", "2": "K2"}, plan, population, log)
}

func compareNaming(t *testing.T, tags map[string]string, plan, population, log string) (*observe.Comparison, error) {
	t.Helper()
	cluster := servicetest.New()
	request := service.RehearseRequest{Run: "r", Plan: servicetest.Text(plan), Population: servicetest.Text(population)}
	if _, err := cluster.Rehearse(service.WithActor(t.Context(), "ada"), request); err != nil {
		t.Fatal(err)
	}
	run, err := records.Open(t.Context(), cluster, cluster.Compute(t, "r"))
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := signals.Parse("log", strings.NewReader(log))
	if err != nil {
		t.Fatal(err)
	}
	return observe.Compare(t.Context(), run, observe.Signals{Log: parsed, Tags: tags})
}

// day has 200 sources, of which some signal K2.
func day(date string, withK2 int) string {
	var log strings.Builder
	for i := range 200 {
		tags := "1"
		if i < withK2 {
			tags = "1,2"
		}
		fmt.Fprintf(&log, "%s source-%d %s\n", date, i, tags)
	}
	return log.String()
}

func TestSharesBesideTheForecast(t *testing.T) {
	result, err := compare(t, day("2026-06-01", 0)+day("2027-04-20", 60)+day("2027-05-20", 160)+day("2027-05-21", 100)+
		day("2027-05-22", 110)+"2027-05-22 source-0 1\n2027-05-22 stranger 9\n")
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, d := range result.Days {
		k2 := d.Keys[1]
		got = append(got, fmt.Sprintf("%s: %d (%d mixed) of %d+%d against %d..%d of %d %s",
			display.Time(d.Date), k2.Sources, k2.Mixed, d.Sources, d.OtherSources, k2.Least, k2.Most,
			d.Resolvers, k2.Parts))
	}
	for _, gap := range result.Gaps {
		got = append(got, gap.String())
	}
	want := []string{
		"2027-04-20: 60 (0 mixed) of 200+0 against 0..0 of 500 above",
		"2027-05-20: 160 (0 mixed) of 200+0 against 300..340 of 400 ",
		"2027-05-21: 100 (0 mixed) of 200+0 against 300..350 of 400 below",
		"2027-05-22: 110 (1 mixed) of 200+1 against 310..350 of 400 below",
		"K2 is above the forecast on 2027-04-20, by up to 30.0 points.",
		"K2 is below the forecast from 2027-05-21 to 2027-05-22, by up to 25.0 points.",
	}
	if diff := cmp.Diff(want, got); diff != "" || result.DaysOutside != 1 {
		t.Errorf("%d days outside\n%s", result.DaysOutside, diff)
	}
}

func TestNoGoodNewsIsSavedWithoutTheReportsOfItsLastDays(t *testing.T) {
	cluster, ctx := servicetest.New(), t.Context()
	must.Have(cluster.Rehearse(ctx, service.RehearseRequest{
		Run: "r", Plan: servicetest.Text(servicetest.Plan), Through: "publish",
		Population: servicetest.Text(population),
	}))
	cluster.Compute(t, "r")
	stepped := must.Have(cluster.Step(ctx, service.StepRequest{Run: "r", Step: "switch"}))
	run := must.Have(records.Open(ctx, cluster, stepped))
	p := run.Job.Plan()
	saveUpTo := func(second int64) error {
		log := day("2027-05-20", 160) + day(p.Date(second), 0)
		_, err := observe.Compare(ctx, run, observe.Signals{
			Log:  must.Have(signals.Parse("log", strings.NewReader(log))),
			Tags: map[string]string{"2": "K2"}, SaveIn: cluster,
		})
		return err
	}
	switched := p.Steps[1].At
	if err := saveUpTo(switched - input.Day); err != nil {
		t.Errorf("up to the day before the switch: %v", err)
	}
	if err := saveUpTo(switched); fault.KindOf(err) != fault.Unavailable {
		t.Errorf("while the report is to come: %v", err)
	}
	run.Halted = "it was cancelled"
	if err := saveUpTo(switched); fault.KindOf(err) != fault.Refused {
		t.Errorf("once the run has stopped: %v", err)
	}
}

func TestWhoContradictsTheirOwnForecast(t *testing.T) {
	result, err := compare(t, `
2027-04-20 modern-1 1
2027-05-21 modern-1 1,2
2027-05-12 modern-2 1
2027-05-21 modern-3 1
2027-05-26 modern-3 1
2027-05-21 stuck-1 1,2
2027-05-21 unsure-1 1
2027-05-21 unsure-2 1,2
2027-05-21 modern-4 9
2027-05-21 elsewhere 1`)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, c := range result.Contradictions {
		got = append(got, c.ID+" "+c.Claim())
	}
	want := []string{
		"stuck-1 holds K2 on 2027-05-21", "modern-3 lacks K2 from 2027-05-21 to 2027-05-26",
		"modern-4 lacks K1 and K2 on 2027-05-21",
	}
	if diff := cmp.Diff(want, got); diff != "" || result.Registered != 7 {
		t.Errorf("%d registered\n%s", result.Registered, diff)
	}
}

func TestSignalsComeFromTheLastCache(t *testing.T) {
	result, err := compareWith(t, servicetest.Plan, `groups:
  - {name: outer, count: 1, software: powerdns, updates: manual, anchors: [K1, K2]}
  - {name: inner, count: 1, software: dnsmasq, updates: manual, anchors: [K1, K2], upstream: outer}
  - {name: stuck, count: 30, updates: manual, upstream: inner}
  - {name: campus, count: 1}
  - {name: desk, count: 30, upstream: campus}
  - {name: silent, count: 30, software: dnsmasq, upstream: campus}
`, "2027-05-25 outer-1 1\n2027-05-25 campus-1 1\n")
	if err != nil {
		t.Fatal(err)
	}
	if day := result.Days[0]; day.Resolvers != 2 || day.Keys[1].Least != 1 || day.Keys[1].Most != 1 {
		t.Errorf("got %+v", day)
	}
	if found := result.Contradictions; len(found) != 1 || found[0].ID != "campus-1" || result.Registered != 2 {
		t.Errorf("got %+v", found)
	}
}

func TestOnlyKnotMayLeaveOutAMissingKey(t *testing.T) {
	const plan = `
name: unrevoked
start: 2027-01-01
end: 60d
zone: {dnskey_ttl: 24h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1, K2], sign: [K1, K2]}
steps: [{id: drop, at: 20d, sign: [K2], remove: [K1]}]`
	result, err := compareWith(t, plan,
		"groups: [{name: knot, count: 2, software: knot-5.7}, {name: bind, count: 1, software: bind-9.18}]",
		"2027-01-05 knot-1 2\n2027-02-01 knot-2 2\n2027-02-01 bind-1 2\n")
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, c := range result.Contradictions {
		got = append(got, c.ID)
	}
	if diff := cmp.Diff([]string{"bind-1", "knot-1"}, got); diff != "" {
		t.Error(diff)
	}
}

func TestSignalsThatDoNotFitTheRun(t *testing.T) {
	for log, want := range map[string]string{"2020-01-01 a 1": "no signal is from the time",
		"2027-04-05 a 9": "none of these keys: 9"} {
		if _, err := compare(t, log); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", log, err)
		}
	}
}

func TestNamingOneKeyHidesNoLag(t *testing.T) {
	for withK2, lags := range map[int]bool{100: true, 160: false} {
		both, err := compare(t, day("2027-05-21", withK2))
		if err != nil {
			t.Fatal(err)
		}
		one, err := compareNaming(t, map[string]string{"2": "K2"}, servicetest.Plan, population, day("2027-05-21", withK2))
		if err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff(both.Days[0].Keys[1], one.Days[0].Keys[0]); diff != "" || one.Signals.Lags() != lags {
			t.Errorf("with %d of 200 sources, %s\n%s", withK2, one.Signals, diff)
		}
	}
}

func TestALaterObservationHidesNoLag(t *testing.T) {
	const later = "learned: [K1, K2], observed_at: 2027-05-25"
	for fields, want := range map[string]string{
		"users: 1": "100% true",
		later:      "100% true",
		later + ", seen_before: [{at: 2027-05-15, learned: [K1, K2]}]": "100% true",
		"learned: [K1], observed_at: 2027-05-25":                       "0% false",
		"updates: manual, anchors: [K1, K2], observed_at: 2027-05-25":  "0% to 100% false",
	} {
		result := must.Have(compareWith(t, servicetest.Plan, "groups: [{name: all, count: 500, "+fields+"}]",
			day("2027-05-21", 40)))
		if got := fmt.Sprint(result.Days[0].Forecast(result.Days[0].Keys[1]), " ", result.Signals.Lags()); got != want {
			t.Errorf("%s: got %s, want %s", fields, got, want)
		}
	}
}

func TestOnlyBetterNewsLiftsALag(t *testing.T) {
	const sure = "groups: [{name: all, count: 500}]"
	const doubtful = "groups: [{name: all, count: 500, updates: opaque, candidates: [{software: bind}, {updates: manual}]}]"
	days := func(withK2 int) (log string) {
		for i := 15; i <= 30; i++ {
			log += day(fmt.Sprint("2027-05-", i), withK2)
		}
		return log
	}
	lucky := strings.Replace(days(194), day("2027-05-20", 194), day("2027-05-20", 200), 1)
	lag := must.Have(compareWith(t, servicetest.Plan, sure, day("2027-05-15", 194))).Signals
	for name, c := range map[string]struct {
		population, log string
		lifts           bool
	}{
		"a longer log":                {sure, days(194), false},
		"a lucky day":                 {sure, lucky, false},
		"a partial last day":          {sure, days(200) + "2027-05-31 source-0 1,2\n", true},
		"a bad morning":               {sure, days(200) + "2027-05-31 source-0 1\n", true},
		"a better log":                {sure, days(200), true},
		"a wider forecast":            {doubtful, day("2027-05-16", 100), false},
		"the top of a wider forecast": {doubtful, day("2027-05-16", 200), true},
	} {
		news := must.Have(compareWith(t, servicetest.Plan, c.population, c.log)).Signals
		if !lag.Lags() || news.Lags() || report.Standing([]report.Signals{*lag, *news}).Lags() == c.lifts {
			t.Errorf("%s: %s, and then %s", name, lag, news)
		}
	}
}

func TestAnInconclusiveDayTakesBackALuckyOne(t *testing.T) {
	var log string
	var saved []report.Signals
	for i, withK2 := range []int{194, 200, 194, 194, 194, 194, 194, 194, 200} {
		log += day(fmt.Sprint("2027-05-", 15+i), withK2)
		saved = append(saved, *must.Have(compareWith(t, servicetest.Plan, "groups: [{name: all, count: 500}]", log)).Signals)
		if standing := report.Standing(saved); standing.Lags() != (withK2 < 200) {
			t.Errorf("after %d days, %s", i+1, standing)
		}
	}
}
