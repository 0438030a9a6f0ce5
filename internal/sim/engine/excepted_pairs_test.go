package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

var (
	pairCases = flag.Uint64("pair-cases", 100, "random inputs to rehearse with an excepted fault and without")
	pairFrom  = flag.Uint64("pair-from", 0, "the first of them")
)

// Each trait is some fields for a place: the zone, the site, the cache or the boxes. %s stands for a span of time.
type trait struct{ cause, place, fields string }

var faultTraits = []trait{
	{"bad-signatures", "zone", "faults: [{from: %s, kind: bad-signatures}]"},
	{"bad-signatures", "zone", "faults: [{from: %s, kind: bad-data-signatures}]"},
	{"signature-expired", "zone", "faults: [{from: %s, kind: signer-stopped}]"},
	{"signature-expired", "site", "frozen: [{from: %s}]"},
	{"root-outage", "site", "outages: [{from: %s}]"},
	{"root-outage", "site", "outages: [{from: %s, transport: tcp}]"},
	{"upstream-down", "cache", "offline: [{at: %s}]"},
	{"upstream-failing", "cache", "loss: 100%"},
	{"upstream-failing", "cache", "tcp: false"},
	{"upstream-failing", "cache", "updates: manual"},
	{"offline", "box", "offline: [{at: 60d, for: 40d}]"},
	{"offline", "box", "offline: [{at: 10d, for: 50d}]"},
	{"clock-error", "box", "clock_offset: 400d"},
	{"clock-error", "box", "clock_offset: -4d"},
	{"packet-loss", "box", "loss: 100%"},
	{"response-too-large", "box", "tcp: false"},
	{"fragments-lost", "box", "fragments: false, mtu: 1280"},
	{"read-only-state", "box", "read_only_from: 20d"},
	{"lost-state", "box", "state: lost"},
	{"late-start", "box", "born: 45d"},
}

// harmTraits also has what is no fault, and may do good: fixed anchors need no disk, and a box that is off cannot fail.
var harmTraits = append([]trait{{"", "box", "updates: manual"}, {"", "box", "offline: [{at: %s}]"}}, faultTraits...)

// exceptedPair returns a plan and a population in one text, and the same with one more fault, whose cause both except.
func exceptedPair(seed uint64) (plain, faulty string) {
	r := rand.New(rand.NewPCG(seed, 58))
	pick := func(options ...string) string { return options[r.IntN(len(options))] }
	add := func(text string, t trait) string {
		span := fmt.Sprintf("%dd, for: %dd", r.IntN(90), 1+r.IntN(100))
		name, _, _ := strings.Cut(t.fields, " ")
		before, after, _ := strings.Cut(text, "<"+t.place+">")
		if strings.Contains(before[strings.LastIndex(before, "\n"):], name) {
			return text
		}
		return before + ", " + strings.Replace(t.fields, "%s", span, 1) + "<" + t.place + ">" + after
	}
	programs := []string{"unbound", "bind", "knot", "powerdns", "dnsmasq"}
	fault := faultTraits[r.IntN(len(faultTraits))]
	plain = fmt.Sprintf(`start: 2027-01-01
end: 100d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}<zone>}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a, max_reply: %s<site>}]
steps: [{id: publish, at: 10d, publish: [B]}, {id: switch, at: 60d, sign: [B]}, {id: revoke, at: 80d, revoke: [A]}]
limits: {users_failing: 1%%, except: [%s]}
groups:
  - {name: cache, count: 1, users: 0, software: %s, anchors: [%s]<cache>}
  - {name: box, count: 3, software: %s, anchors: [%s]%s%s<box>}`,
		pick("1232", "4096"), fault.cause, pick(programs...), pick("A", "A, B"), pick(programs...), pick("A", "A, B"),
		pick("", ", upstream: cache"), pick("", ", restarts: [{every: 7d}]")+pick("", ", edns: 4096"))
	for range 1 + r.IntN(2) {
		if harm := harmTraits[r.IntN(len(harmTraits))]; harm.cause != fault.cause {
			plain = add(plain, harm)
		}
	}
	unmark := strings.NewReplacer("<zone>", "", "<site>", "", "<cache>", "", "<box>", "")
	return unmark.Replace(plain), unmark.Replace(add(plain, fault))
}

func TestAddingAnExceptedFaultMakesNoGo(t *testing.T) {
	t.Parallel()
	decisive := func(text string) report.Phase {
		planText, groups, _ := strings.Cut(text, "groups:")
		people := must.Have(population.Parse("people.yaml", []byte("groups:"+groups)))
		job := newJob(t, must.Have(plan.Parse("plan", []byte(planText))), people, 1)
		return report.Decisive(run(t, job))
	}
	gos := 0
	seeds := []uint64{10576} // A slow clock leaves that one only in doubt.
	for n := range *pairCases {
		seeds = append(seeds, *pairFrom+n)
	}
	for _, seed := range seeds {
		if plain, faulty := exceptedPair(seed); decisive(faulty).Decision == report.Go {
			gos++
			if p := decisive(plain); p.Decision != report.Go {
				t.Errorf("case %d is a go only with its excepted fault. %s\n%s", seed, p.Reason(), faulty)
			}
		}
	}
	if gos == 0 {
		t.Error("no case is a go")
	}
}
