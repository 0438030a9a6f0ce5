package engine_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

var (
	gapCases = flag.Uint64("gap-cases", 200, "random histories to hold against exact days of change")
	gapFrom  = flag.Uint64("gap-from", 0, "the first of them")
)

// gapFinds holds histories that once validated by the hour of their change.
var gapFinds = []uint64{2270, 2487, 2825, 3162, 3811, 4149, 5872}

const gapPlan = `name: gaps
start: 2021-01-01
end: 330d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 2048}}
keys: {K1: {algorithm: RSASHA256, bits: 2048}, K2: {algorithm: RSASHA256, bits: 2048}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: north%s}, {name: south%[1]s}]
steps: [{id: publish, at: %dd, publish: [K2]}, %s, {id: revoke, at: 255d, revoke: [K1]}]`

var gapPlans = map[string]string{
	"plain": fmt.Sprintf(gapPlan, "", 10, "{id: switch, at: 129d, sign: [K2]}"),
	"tight": fmt.Sprintf(gapPlan, "", 100, "{id: switch, at: 134d, sign: [K2]}"),
	"back-out": fmt.Sprintf(gapPlan, "", 10,
		"{id: switch, at: 100d, sign: [K2]}, {id: back, at: 106d, sign: [K1]}, {id: again, at: 200d, sign: [K2]}"),
	"outage": fmt.Sprintf(gapPlan, ", outages: [{from: 120d, for: 25d, transport: tcp}]", 10,
		"{id: look, at: 150d}, {id: switch, at: 170d, sign: [K2]}"),
	"brief outages": fmt.Sprintf(gapPlan, ", outages: [{from: 90d3h, for: 18h}, {from: 160d5h, for: 14h}]", 10,
		"{id: switch, at: 129d, sign: [K2]}"),
	"knife-edge": fmt.Sprintf(gapPlan, "", 100, "{id: switch, at: 130d12h, sign: [K2]}"),
	"bad signatures": strings.Replace(fmt.Sprintf(gapPlan, "", 60, "{id: switch, at: 129d, sign: [K2]}"),
		"resign_every", "faults: [{from: 80d4h, for: 9h, kind: bad-signatures}], resign_every", 1),
	"brief": fmt.Sprintf(gapPlan, "", 10,
		"{id: switch, at: 100d2h, sign: [K2]}, {id: back, at: 100d20h, sign: [K1]}, {id: again, at: 200d, sign: [K2]}"),
}

// gapValues has some for every setting that can change, with the default first.
var gapValues = map[string][]string{
	"software":        {"unbound", "bind", "knot", "powerdns", "dnsmasq"},
	"updates":         {"automatic", "manual", "package"},
	"validation":      {"enforcing", "off", "permissive"},
	"state":           {"kept", "lost", "read-only"},
	"clock_offset":    {"0s", "1s", "5d", "-5d", "60d"},
	"clock_drift_ppm": {"0", "50", "-200000"},
	"clock_set_after": {"null", "10m"},
	"tcp":             {"true", "false", "disabled"},
	"fragments":       {"true", "false"},
	"loss":            {"0%", "100%"},
	"repair_after":    {"null", "3d"},
	"edns":            {"1232", "512", "4096"},
	"mtu":             {"1500", "900"},
	"anchor_form":     {"dnskey", "ds"},
	"installs":        {"[]", "[{at: 150d, anchors: [K1, K2]}]", "[{at: 60d, anchors: [K1]}]"},
	"read_only_from":  {"null", "30d", "180d"},
	"born":            {"null", "70d"},
	"restarts":        {"[]", "[{every: 40d}]", "[{every: 7d}]"},
	"offline":         {"[]", "[{at: 20d, for: 60d}]"},
	"site":            {"null", "south"},
	"forward_first":   {"false", "true"},
	"forwarding":      {"pass", "strict"},
	"anchor_refresh":  {"null", "{at_start: true}"},
	"max_ttl":         {"1d", "1h"},
	"max_reply":       {"1232", "4096"},
}

// gapHistory returns a resolver with some changes between two dates, and a client of it. Unless day is 0, each change
// is instead in a second of its own within those dates. The ids, and so the draws, stay the same.
func gapHistory(seed uint64, day int) string {
	r, days := rand.New(rand.NewPCG(seed, 68)), rand.New(rand.NewPCG(seed, uint64(day)))
	pick := func(options ...string) string { return options[r.IntN(len(options))] }
	names, now := slices.Sorted(maps.Keys(gapValues)), map[string]string{}
	row := fmt.Sprintf(`{"id": "r%d", "anchors": %q`, seed, pick("K1", "K1", "K1 K2"))
	often := []string{"software", "state", "updates", "validation", "installs", "restarts", "clock_offset", "edns"}
	for _, name := range names {
		now[name] = gapValues[name][0]
		if name == "software" || r.IntN(12) == 0 || slices.Contains(often, name) && r.IntN(4) == 0 {
			now[name] = pick(gapValues[name]...)
		}
		if now[name] != "null" {
			row += fmt.Sprintf(", %q: %q", name, now[name])
		}
	}
	if r.IntN(4) == 0 {
		row += fmt.Sprintf(`, "observed_at": "%dd", "learned": %q`, r.IntN(320), pick("K1", "K1 K2", "K1 K2"))
	}
	var entries []string
	var first, last int
	for i := range 1 + r.IntN(3) {
		if i == 0 || r.IntN(3) == 0 {
			first = 1 + r.IntN(240)
			last = min(first+5+r.IntN(195), 320)
		}
		name := pick(pick(names...), pick(often...))
		if now[name] == "" {
			continue
		}
		was := pick(slices.DeleteFunc(slices.Clone(gapValues[name]), func(v string) bool { return v == now[name] })...)
		now[name] = ""
		at, by := fmt.Sprint(first, "d"), fmt.Sprint(last, "d")
		if day > 0 {
			on := []int{first, last - 1, first + days.IntN(last-first)}[min(days.IntN(8), 2)]
			second := days.Int64N(input.Day - 1)
			at, by = fmt.Sprintf("%dd%ds", on, second), fmt.Sprintf("%dd%ds", on, second+2)
		}
		entries = append(entries, fmt.Sprintf("{at: %s, changed_by: %s, %s: %s}", at, by, name, was))
	}
	return fmt.Sprintf(`%s, "settings_before": "[%s]"}
{"id": "c%d", "software": %q, "anchors": %q, "upstream": "r%[3]d"}
`, row, strings.Join(entries, ", "), seed, pick(gapValues["software"]...), pick("K1", "K1 K2"))
}

// gapRecords returns those of all the histories on one day, by id and step.
func gapRecords(t *testing.T, planText string, day int) map[[2]string]verdict.Record {
	t.Helper()
	var rows strings.Builder
	for _, seed := range gapFinds {
		if seed-*gapFrom >= *gapCases {
			rows.WriteString(gapHistory(seed, day))
		}
	}
	for n := range *gapCases {
		rows.WriteString(gapHistory(*gapFrom+n, day))
	}
	people := must.Have(population.Combine(population.Source{Name: "rows.jsonl", Data: []byte(rows.String())}))
	job := newJob(t, must.Have(plan.Parse("plan", []byte(planText))), people, 1)
	_, shares, err := job.Run(t.Context(), engine.Options{})
	if err != nil {
		t.Fatal(err)
	}
	all := map[[2]string]verdict.Record{}
	for number := range job.Shards() {
		shard := must.Have(job.Roster().Shard(number))
		for phase, block := range must.Have(job.Blocks(t.Context(), shares, number)) {
			for i, record := range must.Have(job.Records(number, block)) {
				all[[2]string{string(shard.AppendID(nil, i)), job.Timeline().Phases[phase].Step}] = record
			}
		}
	}
	return all
}

func TestNoDayOfChangeFailsAResolverThatValidatesInItsGap(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for _, f := range slices.Concat(value.Changeable[:], value.Setup[:]) {
		if len(gapValues[value.FieldNames[f]]) < 2 {
			t.Errorf("%s never changes", value.FieldNames[f])
		}
	}
	for name, planText := range gapPlans {
		open := gapRecords(t, planText, 0)
		needless := maps.Clone(open)
		maps.DeleteFunc(needless, func(_ [2]string, r verdict.Record) bool { return r.Verdict != verdict.Unknown })
		for day := 1; day <= 8; day++ {
			for which, exact := range gapRecords(t, planText, day) {
				if exact.Verdict != verdict.Validates {
					delete(needless, which)
				}
				// A restart moves the timers, which can cost some minutes at any step.
				if open[which].Verdict == verdict.Validates && exact.SecondsFailing >= 2*input.Hour {
					var seed uint64
					_, _ = fmt.Sscan(which[0][1:], &seed)
					t.Errorf("%s: %v validates, but fails of %s for %d s as\n%swhich lies within\n%s",
						name, which, exact.Cause, exact.SecondsFailing, gapHistory(seed, day), gapHistory(seed, 0))
					delete(open, which)
				}
			}
		}
		t.Logf("%s: %d of %d verdicts are unknown, although it validates on every day", name, len(needless), len(open))
	}
}

// The key is revoked for ten days. A later restart brings it back from the image, and so does a start that fails.
func TestARestartInAGapMayBringAStolenKeyBack(t *testing.T) {
	t.Parallel()
	p := rollover("", ", {id: theft, at: 40d, compromise: [A], sign: [B], revoke: [A]}, {id: gone, at: 50d, remove: [A]}", "")
	const fixed, before = "updates: manual, ", "settings_before: [{at: 20d, changed_by: "
	for settings, want := range map[string]int64{
		fixed + before + "90d, edns: 1400}]":                              1,
		fixed + before + "30d, edns: 1400}]":                              1,
		before + "30d, validation: 'off'}]":                               0,
		before + "90d, validation: 'off'}]":                               1,
		"observed_at: 70d, learned: [B], " + before + "70d, edns: 1400}]": 0,
		fixed + "validation: 'off', state: lost, read_only_from: 10d, " +
			before + "90d, validation: enforcing, state: read-only}]": 1,
	} {
		people := must.Have(population.Parse("people.yaml",
			[]byte("groups: [{name: a, count: 1, software: bind, anchors: [A, B], "+settings+"}]")))
		phases := run(t, newJob(t, p, people, 1))
		if got := phases[len(phases)-1].Exposed; got.Resolvers != 0 || got.Unknown != want {
			t.Errorf("with %s: %+v", settings, got)
		}
	}
}
