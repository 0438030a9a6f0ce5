package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

const eightBadHours = `
start: 2027-01-01
end: 8d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256},
  faults: [{from: 96h, for: 8h, kind: bad-signatures}]}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 2d, publish: [B]}]
limits: {users_failing: 1%%, except: [offline]%s}`

func TestNoGoRestsOnAFetchThatNoClientAskedFor(t *testing.T) {
	t.Parallel()
	const brief = ", peak: 100%, after: 1h, for: 12h"
	const restart, inStep = "count: 1, born: 4h, restarts: [{at: 90h}]", "software: dnsmasq, born: 4h"
	for _, c := range []struct {
		cache, clients, limits string
		mayGo                  bool
	}{
		{cache: restart, clients: inStep},
		{cache: "count: 400, born: 4h, restarts: [{at: 90h}]", clients: inStep},
		{cache: "count: 1, restarts: [{at: 90h}]", clients: "software: dnsmasq"},
		{cache: "count: 1, restarts: [{mean_gap: 30d}]", clients: "software: dnsmasq"},
		{cache: "count: 1, born: 4h, restarts: [{every: 30d, offset: 90h}]", clients: inStep},
		{cache: "count: 1, born: 4h, restarts: [{every: 1d, offset: 18h}]", clients: inStep},
		{cache: "count: 1, born: 4h, installs: [{at: 90h, anchors: [A]}]", clients: inStep},
		{cache: "count: 1, born: 4h, offline: [{at: 90h, for: 1m}]", clients: inStep},
		{cache: restart, clients: inStep + ", restarts: [{at: 89h}]"},
		{cache: restart, clients: inStep + ", restarts: [{at: 97h}]"},
		{cache: "count: 1, born: 90h", clients: "software: dnsmasq, born: 97h"},
		{cache: restart, clients: inStep, limits: brief},
		{cache: restart, clients: inStep, limits: ", peak: 100%, for: 3d", mayGo: true},
	} {
		p := must.Have(plan.Parse("plan", fmt.Appendf(nil, eightBadHours, c.limits)))
		sound := must.Have(plan.Parse("plan", fmt.Appendf(nil, strings.Replace(eightBadHours, "96h", "96d", 1), c.limits)))
		for _, software := range []string{"knot", "unbound", "bind"} {
			people := must.Have(population.Parse("people.yaml", fmt.Appendf(nil, `groups:
- {name: isp, users: 0, software: %s, validation: 'off', %s}
- {name: box, count: 800, upstream: isp, %s}`, software, c.cache, c.clients)))
			if got := report.Decisive(run(t, newJob(t, p, people, 1))); (got.Decision == report.Go) != c.mayGo {
				t.Errorf("%s, %+v: %s. %s", software, c, got.Decision, got.Reason())
			}
			got := report.Decisive(run(t, newJob(t, sound, people, 1)))
			if got.Decision != report.Go && !strings.Contains(c.cache, "offline") {
				t.Errorf("%s, %+v, without the fault: %s. %s", software, c, got.Decision, got.Reason())
			}
		}
	}
}

// A plain cache that starts may have fetched at any hour. If one such hour fails a client, it must not validate.
func TestNoClientValidatesByTheHourOfAPlainCachesStart(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	failures := 0
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(texts ...string) string { return texts[random.IntN(len(texts))] }
		at, length := 960+random.IntN(48), 1+random.IntN(30)
		trouble := fmt.Sprintf("[{from: %dh, for: %dh", at, length)
		var zone, site string
		steps := fmt.Sprintf(", {id: look, at: %dh}", at+1+random.IntN(60))
		switch random.IntN(4) {
		case 0:
			zone = ", faults: " + trouble + ", kind: bad-signatures}]"
		case 1:
			site = ", outages: " + trouble + "}]"
		default:
			steps = fmt.Sprintf(", {id: change, at: %dh, sign: %s}, {id: next, at: %dh%s}",
				at, pick("[B]", "[A, B]"), at+length, pick("", ", sign: [A]"))
		}
		p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 50d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 1024}%s}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a%s}]
steps: [{id: publish, at: 1d, publish: [B]}%s]`, zone, site, steps)))
		cache := "software: " + pick("unbound", "bind", "knot", "powerdns") + pick("", "", ", tcp: false")
		client := "software: " + pick("unbound", "bind", "knot", "powerdns", "dnsmasq") +
			pick("", ", anchors: [A, B]", ", updates: manual") + pick("", "", ", tcp: false", ", validation: permissive")
		rehearse := func(start string) []report.Phase {
			return run(t, newJob(t, p, must.Have(population.Parse("people.yaml", fmt.Appendf(nil, `groups:
- {name: isp, count: 1, validation: 'off', %s, %s}
- {name: box, count: 1, upstream: isp, %s}`, cache, start, client))), seed))
		}
		got := rehearse(fmt.Sprintf("restarts: [{at: %dh}]", at-1-random.IntN(100)))
		for hour := 0; hour < 48; hour += 4 {
			for k, other := range rehearse(fmt.Sprintf("restarts: [{at: %dh}]", 800+hour)) {
				if other.Fails < 2 { // The cache itself always fails, for it does not validate.
					continue
				}
				failures++
				if got[k].Validates > 0 {
					t.Fatalf("seed %d: it validates in %s, but fails if the cache fetches at hour %d", seed, other.Step, hour)
				}
			}
		}
	}
	if failures < 100 {
		t.Errorf("only %d phases had a failure", failures)
	}
}

func TestAProgramWithFurtherProbesIsInDoubtThroughAFault(t *testing.T) {
	const backOut = ", {id: switch, at: 40d, sign: [B]}, {id: back, at: 40d3h, sign: [A]}"
	const fault = ", faults: [{from: 20d, for: 3h, kind: bad-signatures}]"
	const static, restart = "software: knot, updates: manual, ", "restarts: [{at: 19d12h}, {at: 39d13h}]"
	for _, c := range []struct {
		zone, steps, fields string
		inDoubt             bool
	}{
		{zone: fault, fields: "software: bind, " + restart, inDoubt: true},
		{zone: fault, fields: "software: bind, restarts: [{every: 1d, offset: 12h}]", inDoubt: true},
		{zone: fault, fields: "software: bind, born: 12h"},
		{zone: fault, fields: "software: bind, state: lost, " + restart},
		{zone: fault, fields: static + restart, inDoubt: true},
		{zone: fault, fields: "software: powerdns, " + restart},
		{steps: backOut, fields: static + restart, inDoubt: true},
		{steps: backOut, fields: static + "anchors: [A, B], " + restart},
		{steps: backOut, fields: "software: bind, " + restart},
	} {
		p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 50d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}%s}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 1d, publish: [B]}%s]`, c.zone, c.steps)))
		people := must.Have(population.Parse("people.yaml", []byte("groups: [{name: isp, count: 1, "+c.fields+"}]")))
		phases := run(t, newJob(t, p, people, 1))
		if slices.ContainsFunc(phases[1:], func(p report.Phase) bool { return p.Validates == 0 }) != c.inDoubt ||
			slices.ContainsFunc(phases, func(p report.Phase) bool { return p.Fails > 0 }) {
			t.Errorf("%+v: %+v", c, phases)
		}
	}
}

func TestAPlainCacheKeepsABadSetForARaisedTTL(t *testing.T) {
	text := strings.NewReplacer("dnskey_ttl: 48h", "dnskey_ttl: 1h", "at: 2d,", "at: 4h, dnskey_ttl: 48h,").
		Replace(fmt.Sprintf(eightBadHours, ", peak: 100%, after: 1h, for: 12h"))
	people := must.Have(population.Parse("people.yaml", []byte(`groups:
- {name: isp, count: 1, users: 0, software: bind, validation: 'off', born: 5h, restarts: [{at: 90h}]}
- {name: box, count: 20, upstream: isp, software: dnsmasq, born: 5h}`)))
	for seed := range uint64(2) {
		job := newJob(t, must.Have(plan.Parse("plan", []byte(text))), people, seed)
		if report.Decisive(run(t, job)).Decision == report.Go {
			t.Errorf("seed %d is a go", seed)
		}
	}
}

func TestACacheWhoseValidationChangesIsReplayedWithItsInstalls(t *testing.T) {
	p := must.Have(plan.Parse("plan", []byte(`
start: 2021-01-01
end: 330d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256},
  faults: [{from: 3091h, for: 30h, kind: bad-signatures}]}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 10d, publish: [B]}, {id: switch, at: 129d, sign: [B]}, {id: revoke, at: 255d, revoke: [A]}]
limits: {users_failing: 1%}`)))
	people := must.Have(population.Parse("people.yaml", []byte(`groups:
- {name: cache, count: 1, users: 0, software: dnsmasq, validation: 'off', installs: [{at: 0d, anchors: [A, B]}],
   anchors: [A, B], settings_before: [{at: 3d, changed_by: 25d, software: bind}]}
- {name: mid, count: 1, users: 0, software: dnsmasq, validation: 'off', installs: [{at: 0d, anchors: [A, B]}],
   upstream: cache, restarts: [{at: 3104h}, {at: 301d}], offline: [{at: 371d, for: 5d}],
   settings_before: [{at: 3d, changed_by: 25d, validation: enforcing}]}
- {name: cl, count: 1, users: 10, software: bind, anchors: [A, B], upstream: mid}`)))
	for seed := range uint64(2) {
		if phases := run(t, newJob(t, p, people, seed)); !phases[3].Complete {
			t.Errorf("seed %d ends with %+v", seed, phases[3])
		}
	}
}

func TestAClientIsInDoubtIfItsPlainCacheMayNotHaveFetchedYet(t *testing.T) {
	p := must.Have(plan.Parse("plan", fmt.Appendf(nil, eightBadHours, "")))
	people := must.Have(population.Parse("people.yaml", []byte(`groups:
- {name: isp, count: 1, users: 0, software: bind, validation: 'off', restarts: [{at: 4h}, {at: 90h}]}
- {name: box, count: 20, upstream: isp, software: dnsmasq, restarts: [{at: 4h}]}`)))
	if got := run(t, newJob(t, p, people, 1))[1]; got.Unknown != 20 {
		t.Errorf("%d clients are unknown", got.Unknown)
	}
}

// rollover has B published on the first day, and an end on the 80th.
func rollover(zone, steps, limits string) *plan.Plan {
	return must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 80d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}%s}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 1d, publish: [B]}%s]
limits: {users_failing: 1%%%s}`, zone, steps, limits)))
}

func TestTheDoubtOfATimerReachesAllWhomItCouldFail(t *testing.T) {
	const (
		switched = ", {id: switch, at: 40d, sign: [B]}"
		backOut  = switched + ", {id: back, at: 40d3h, sign: [A]}"
		look     = switched + ", {id: look, at: 41d}"
		fault    = ", faults: [{from: 20d, for: 3h, kind: bad-signatures}]"
		static   = "software: knot, updates: manual, restarts: [{at: 39d13h}]"
		nightly  = "software: bind, restarts: [{every: 1d, offset: 12h}]"
		plain    = "validation: 'off', restarts: [{at: 39d13h}]"
		box      = "software: dnsmasq, anchors: [A, B]"
	)
	for _, c := range []struct {
		zone, steps, isp, mid, box string
		inDoubt                    bool
	}{
		{steps: backOut, isp: static, box: box, inDoubt: true},
		{steps: backOut, isp: static + ", anchors: [A, B]", box: box},
		{steps: backOut, isp: static, box: "software: bind"},
		{steps: backOut, isp: static + ", forwarding: strict", box: "software: bind", inDoubt: true},
		{steps: backOut, isp: plain, mid: "software: powerdns", box: box, inDoubt: true},
		{steps: backOut, isp: plain, box: "state: lost, restarts: [{at: 40d1h}]", inDoubt: true},
		{steps: look, isp: plain, mid: "software: unbound", box: box},
		{steps: look, isp: nightly, box: box},
		{zone: fault, steps: switched, isp: nightly, box: box, inDoubt: true},
		{zone: fault, steps: switched, isp: nightly + ", anchors: [A, B]", box: box, inDoubt: true}, // It stored only A.
		{zone: fault, steps: switched, isp: nightly + ", anchors: [A, B], born: 2d", box: box},
		{zone: fault, steps: switched, isp: nightly + ", observed_at: 38d, learned: [A, B]", box: box},
		{zone: fault, steps: ", {id: switch, at: 55d, sign: [B]}", isp: nightly, box: box},
	} {
		groups, upstream := "- {name: isp, count: 1, "+c.isp+"}\n", "isp"
		if c.mid != "" {
			groups, upstream = groups+"- {name: mid, count: 1, upstream: isp, "+c.mid+"}\n", "mid"
		}
		groups += "- {name: box, count: 1, upstream: " + upstream + ", " + c.box + "}"
		people := must.Have(population.Parse("people.yaml", []byte("groups:\n"+groups)))
		got := run(t, newJob(t, rollover(c.zone, c.steps, ""), people, 1))[2].Groups
		last := got[slices.IndexFunc(got, func(g report.Group) bool { return g.Name == "box" })]
		if last.Fails > 0 || (last.Unknown > 0) != c.inDoubt {
			t.Errorf("%+v: %+v", c, last)
		}
	}
}

// Each cache has a dated start, and by luck misses a fault or meets a revocation.
func TestNoGoRestsOnTheHourOfALargePlainCache(t *testing.T) {
	const (
		fault  = ", faults: [{from: 20d, for: 3h, kind: bad-signatures}]"
		stolen = ", {id: switch, at: 40d, sign: [B]}, {id: revoke, at: 45d, compromise: [A], revoke: [A]}, " +
			"{id: remove, at: 46d20h, remove: [A]}"
	)
	for _, c := range []struct{ zone, steps, isp string }{
		{zone: fault, isp: "software: knot, restarts: [{at: 30d}]"},
		{steps: stolen, isp: "software: bind, restarts: [{at: 43d12h}]"},
		{steps: stolen, isp: "software: bind, born: -12h"},
		{steps: stolen, isp: "software: bind, offline: [{at: 43d12h, for: 1m}]"},
	} {
		people := must.Have(population.Parse("people.yaml", fmt.Appendf(nil, `groups:
- {name: isp, count: 1, users: 0, validation: 'off', %s}
- {name: box, count: 3, upstream: isp, software: knot}`, c.isp)))
		got := report.Decisive(run(t, newJob(t, rollover(c.zone, c.steps, ", peak: 100%, after: 1h, for: 2h"), people, 1)))
		if got.Decision != report.Undecided || got.LuckOf != "isp-1" {
			t.Errorf("%+v: %s. %s", c, got.Decision, got.Reason())
		}
	}
}

func TestAnExceptedCauseHidesNoDoubtOfATimer(t *testing.T) {
	p := rollover(", faults: [{from: 20d, for: 3h, kind: bad-signatures}]", "", ", except: [validation-off]")
	people := must.Have(population.Parse("people.yaml", []byte(`groups:
- {name: isp, count: 400, users: 0, software: bind, restarts: [{every: 1d, offset: 12h}]}
- {name: box, count: 800, upstream: isp, software: dnsmasq, validation: 'off'}`)))
	if got := run(t, newJob(t, p, people, 1))[1]; got.Decision != report.Undecided {
		t.Errorf("%s. %s", got.Decision, got.Reason())
	}
}

// The caches start in step, so their hour decides how late all their clients see the new key. They are too many to be
// replayed. The plan passes check from a wait of 32 days on.
func TestNoGoRestsOnTheHourOfSmallPlainCachesInStep(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	failures := 0
	for _, client := range []string{"rfc5011", "unbound", "bind", "knot"} {
		for wait := 32 * 24; wait <= 35*24; wait += 12 {
			p := rollover("", fmt.Sprintf(", {id: switch, at: %dh, sign: [B]}", 24+wait), "")
			var goes, noGoes []int
			for hour := -23; hour < 24; hour += 9 {
				people := must.Have(population.Parse("people.yaml", fmt.Appendf(nil, `groups:
- {name: isp, count: 300, users: 0, software: bind, validation: 'off', restarts: [{at: %dh}, {at: %dh1m}]}
- {name: box, count: 600, upstream: isp, software: %s}`, hour, 24+wait, client)))
				phases := run(t, newJob(t, p, people, 1))
				if report.Decisive(phases).Decision == report.Go {
					goes = append(goes, hour)
				} else if phases[2].Fails > 300 {
					noGoes = append(noGoes, hour)
				}
			}
			failures += len(noGoes)
			if len(goes) > 0 && len(noGoes) > 0 || len(goes) == 0 && wait == 35*24 {
				t.Errorf("%s after %d hours: a go at the hours %v, and failures at %v", client, wait, goes, noGoes)
			}
		}
	}
	if failures == 0 {
		t.Error("no hour fails anybody")
	}
}

// The root is frozen at the publication, so every hold-down begins late. A restart of the cache at the switch leaves
// no old set by which one could still end.
func TestAHoldDownThatBeginsLateNeedsItsLeewayToo(t *testing.T) {
	t.Parallel()
	const pair = `
- {name: isp-%s, count: 1, software: bind, updates: manual, anchors: [A, B], restarts: [{at: %dh1m}],
   settings_before: [{%s, edns: 4000}]}
- {name: box-%[1]s, count: 1, upstream: isp-%[1]s%[4]s}`
	failures := 0
	for _, seen := range []string{"", ", observed_at: 20d, learned: [A, {key: B, pending_since: 6d1h}]"} {
		for switched := 36*24 + 6; switched < 44*24; switched += 12 {
			p := rollover("", fmt.Sprintf(", {id: switch, at: %dh, sign: [B]}, {id: look, at: 50d}", switched),
				"}\nsites:\n- {name: n, frozen: [{from: 12h, for: 5d12h}]")
			groups := "groups:" + fmt.Sprintf(pair, "gap", switched, "at: 0s, changed_by: 2d", seen)
			for hour := 5; hour < 48; hour += 6 {
				exact := fmt.Sprintf("at: %dh, changed_by: %[1]dh1s", hour)
				groups += fmt.Sprintf(pair, fmt.Sprint("at", hour), switched, exact, seen)
			}
			look := run(t, newJob(t, p, must.Have(population.Parse("people.yaml", []byte(groups))), 1))[3]
			gap := look.Groups[slices.IndexFunc(look.Groups, func(g report.Group) bool { return g.Name == "box-gap" })]
			failures += int(look.Fails)
			if gap.Validates > 0 && look.Fails > 0 || gap.Validates == 0 && switched > 43*24 {
				t.Errorf("with a switch after %d hours%s, %d fail, and the gap has %+v", switched, seen, look.Fails, gap)
			}
		}
	}
	if failures == 0 {
		t.Error("no hour fails anybody")
	}
}

func TestASightingJustBeforeABreakIsNoSureOne(t *testing.T) {
	t.Parallel()
	const (
		box = "\n- {name: %s, count: 1, settings_before: [{%s, edns: 4000}]%s}"
		// It closes the zone, and leaves the last change open.
		narrow = "}\nsites:\n- name: a\n  changes:\n  - {at: 1d6h, max_reply: 600}\n  - {at: 30d, max_reply: 1232"
		late   = ", faults: [{from: 36d, for: 5d, kind: bad-signatures}]"
	)
	for _, c := range []struct {
		zone, life string
		mayFail    bool
	}{
		{"", ", offline: [{at: 1d6h, for: 30d}]", true},
		{"", ", offline: [{at: 31d6h, for: 21d}]", true},
		{", faults: [{from: 1d6h, for: 25d, kind: bad-signatures}]", "", true},
		{late, ", software: bind, offline: [{at: 1d6h, for: 7d}]", true},
		{late, ", offline: [{at: 1d6h, for: 7d}]", false},
		{narrow, ", tcp: false", true},
		{narrow, "", false},
		{"", ", offline: [{at: 1d6h, for: 9d}]", false},
		{"", ", offline: [{at: 9d, for: 30d}]", false},
		{"", ", offline: [{at: 40d, for: 12d}]", false},
		{"", ", offline: [{at: 1d6h, for: 30d}], observed_at: 40d, learned: [A, B]", false},
	} {
		p := rollover(c.zone, ", {id: switch, at: 50d, sign: [B]}, {id: look, at: 60d}", "")
		groups := "groups:" + fmt.Sprintf(box, "gap", "at: -71h, changed_by: 2h", c.life)
		for hour := 1; hour < 24; hour += 3 {
			groups += fmt.Sprintf(box, fmt.Sprint("at", hour), fmt.Sprintf("at: %dh, changed_by: %[1]dh1s", hour), c.life)
		}
		look := run(t, newJob(t, p, must.Have(population.Parse("people.yaml", []byte(groups))), 1))[3]
		gap := look.Groups[slices.IndexFunc(look.Groups, func(g report.Group) bool { return g.Name == "gap" })]
		if (look.Fails > 0) != c.mayFail || (gap.Validates == 0) != c.mayFail {
			t.Errorf("%+v: %d fail, and the gap has %+v", c, look.Fails, gap)
		}
	}
}

func TestASettingIsABreakLikeAnOutage(t *testing.T) {
	const box = "\n- {name: %s, count: 1, software: %s, settings_before: [{%s, edns: 4000}, " +
		"{at: 1d6h, changed_by: 1d6h1s, %s: %s}, {at: %s, changed_by: %[6]s1s, %[4]s: %[7]s}]}"
	for _, c := range []struct {
		software, setting, good, until, bad string
		mayFail                             bool
	}{
		{"bind", "loss", "0%", "31d6h", "100%", true},
		{"knot", "clock_offset", "0s", "31d6h", "400d", true},
		{"bind", "loss", "0%", "9d", "100%", false},
	} {
		p := rollover("", ", {id: switch, at: 50d, sign: [B]}, {id: look, at: 60d}", "")
		group := func(name, change string) string {
			return fmt.Sprintf(box, name, c.software, change, c.setting, c.good, c.until, c.bad)
		}
		groups := "groups:" + group("gap", "at: -71h, changed_by: 2h")
		for hour := -70; hour < 0; hour += 5 {
			groups += group(fmt.Sprint("at", hour), fmt.Sprintf("at: %dh, changed_by: %ds", hour, hour*3600+1))
		}
		look := run(t, newJob(t, p, must.Have(population.Parse("people.yaml", []byte(groups))), 1))[3]
		gap := look.Groups[slices.IndexFunc(look.Groups, func(g report.Group) bool { return g.Name == "gap" })]
		if (look.Fails > 0) != c.mayFail || (gap.Validates == 0) != c.mayFail {
			t.Errorf("%+v: %d fail, and the gap has %+v", c, look.Fails, gap)
		}
	}
}
