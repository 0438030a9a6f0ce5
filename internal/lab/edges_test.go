package lab

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/lab/labtest"
	"halvard.example/rollcall/internal/lab/rig"
)

var (
	edgeCases = flag.Uint64("edge-cases", 0, "scenarios on the knife edges to try on real programs")
	firstEdge = flag.Uint64("first-edge", 0, "the first of them")
	keepEdges = flag.String("keep-edges", "", "a folder for their files and logs")
)

// onEdge makes a short scenario in which a fault, a step, a restart and the start of a phase fall within a TTL or two.
// An early restart tells the model the hour of each timer, which it would otherwise draw.
func onEdge(release rig.Release, number uint64) Scenario {
	d := dice{rand.New(rand.NewPCG(number, 5011))}
	ttl := pick[int64](d, 12*hour, day, 2*day, 2*day)
	const moment = 4 * day
	after := func(least, most int64) string {
		return duration(moment + (least+d.Int64N(most-least+1))/hour*hour)
	}
	span := fmt.Sprintf("from: %s, for: %dh", after(-ttl/2, ttl/2), 2+d.Int64N(ttl/hour))
	var rolls, faults string
	sites := pick(d, "{name: a}", "{name: a}, {name: b}")
	switch d.IntN(8) {
	case 0, 1:
		faults = fmt.Sprintf("{%s, kind: %s}", span, pick(d, "bad-signatures", "bad-data-signatures"))
	case 2:
		rolls = fmt.Sprintf("{from: 4d, at: %s, until: 9d}", after(hour, ttl))
	case 3:
		rolls = fmt.Sprintf("{from: 1h, at: 4d, until: %s}", after(hour, ttl))
	case 4:
		sites = fmt.Sprintf("{name: a, outages: [{%s%s}]}", span, pick(d, "", ", transport: tcp")) +
			pick(d, "", ", {name: b}")
	case 5:
		sites = fmt.Sprintf("{name: a}, {name: b, frozen: [{%s}]}", span)
	}
	change := pick(d, "", "publish: [K2]", "publish: [K2], sign: [K1, K2]", "publish: [K2], sign: [K2]")
	var back string
	if change == "publish: [K2], sign: [K2]" {
		back = pick(d, "", "sign: [K1]", "revoke: [K1]", "remove: [K1]")
	}
	group := func(name, program, upstream string) string {
		return fmt.Sprintf("  - {name: %s, count: 1, software: %s, %s, restarts: [{at: %dh}, {at: %s}]%s}\n",
			name, release.Profile(program),
			pick(d, "anchors: [K1]", "anchors: [K1, K2]", "anchors: [K1, K2], updates: manual"),
			1+d.IntN(40), after(-ttl, ttl), upstream)
	}
	programs := rig.Programs()
	program, groups := programs[number%uint64(len(programs))], "groups:\n"
	var upstream string
	if d.percent(60) {
		cache := pick(d, "unbound", "bind", "knot", "powerdns", "dnsmasq")
		groups, upstream = groups+group("cache", cache, ""), ", upstream: cache"
	}
	return Scenario{
		Name: fmt.Sprintf("%s-%d", program, number), Population: groups + group("subject", program, upstream),
		Plan: fmt.Sprintf(`start: 2027-01-01
end: 11d
zone: {dnskey_ttl: %s, signature_validity: 21d, resign_every: 10d, zsk: {%s, rolls: [%s]}, faults: [%s]}
keys: {K1: {%[2]s}, K2: {%[2]s}}
initial: {publish: [K1], sign: [K1]}
sites: [%[5]s]
steps: [{id: change, at: 4d, %s}, {id: next, at: %s, %s}, {id: last, at: %s}]
`, duration(ttl), rsa2048, rolls, faults, sites, change, after(2*hour, ttl), back, after(ttl+2*hour, 2*ttl)),
	}
}

func TestScenariosOnTheEdgesAreValidAndVaried(t *testing.T) {
	verdicts := map[string]int{}
	for number := range uint64(200) {
		verdicts[must.Have(onEdge(rig.Releases[0], number).Case()).Model[2].Verdict.String()]++
	}
	if min(verdicts["validates"], verdicts["fails"], verdicts["unknown"]) < 5 {
		t.Errorf("the verdicts are %v", verdicts)
	}
}

func isMissed(p Phase) bool { return p.Model.Verdict == "validates" && p.Real.Verdict == "fails" }

// The real programs' own luck decides these, so they run only on request, and only a missed failure counts.
func TestNoFailureIsMissedOnTheEdges(t *testing.T) {
	if *edgeCases == 0 {
		t.Skip("give -edge-cases")
	}
	r := labtest.Rig(t)
	var cases []Case
	for number := range *edgeCases {
		cases = append(cases, must.Have(onEdge(r.Release(), *firstEdge+number).Case()))
	}
	report := must.Have(Run(t.Context(), r, cases, Options{Parallel: runtime.GOMAXPROCS(0), Keep: *keepEdges}))
	for i, result := range report.Results {
		if k, s := slices.IndexFunc(result.Phases, isMissed), cases[i].scenario; k >= 0 {
			t.Errorf("%s: %+v\n%s%s", result.Name, result.Phases[k], s.Plan, s.Population)
		} else if result.Error != "" {
			t.Errorf("%s: %s", result.Name, result.Error)
		}
	}
	t.Logf("%+v", report.Software)
}
