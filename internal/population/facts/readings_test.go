package facts_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// K2 is published on day 10, and signs from day 100. K1 is revoked on day 180. An Unbound probes twice a day.
func TestTheWorstReadingOfALookCounts(t *testing.T) {
	t.Parallel()
	const (
		bind, stuck = "id,software\na,bind", "unknown unknown"
		byHand      = "id,updates\na,manual"
		image       = "id,observed_at,anchors\na,"
		traffic     = "id,source,observed_at,"
	)
	for _, c := range []struct {
		name, registered string
		updates          []string
		want             string
	}{
		{"a key that is added on the day of the switch", byHand, []string{image + "100d,K1 K2"}, "unknown validates"},
		{"on the day before", byHand, []string{image + "99d,K1 K2"}, healthy},
		{"an install on the day of a look", "id,updates,installs\na,manual,at 60d10h anchors K1 K2",
			[]string{image + "60d,K1"}, stuck},
		{"after its hour", "id,updates,installs\na,manual,at 60d10h anchors K1 K2", []string{image + "60d9h,K1"}, healthy},

		{"an old key that went before its revocation", unbound,
			[]string{state + "60d,K1 K2", state + "110d,K2"}, "unknown unknown validates"},
		{"that alone", unbound, []string{state + "110d,K2"}, "unknown unknown validates"},
		{"one that went after it", unbound, []string{state + "60d,K1 K2", state + "190d,K2"}, healthy},

		{"a key that is not noticed after a day", unbound, []string{state + "11d,K1"}, healthy},
		{"after two", unbound, []string{state + "12d,K1"}, stuck},
		{"by a BIND, which probes once a day", bind, []string{state + "12d,K1"}, healthy},
		{"after three", bind, []string{state + "13d,K1"}, stuck},
		{"after an outage", "id,software,offline\na,bind,at 5d for 7d", []string{state + "13d,K1"}, healthy},
		{"after short ones", "id,software,offline\na,bind,every 1d for 1h", []string{state + "14d,K1"}, stuck},
		{"and is pending later", unbound, []string{state + "12d,K1", state + "20d,K1 K2@15d"}, healthy},
		{"and is trusted only after the switch", unbound,
			[]string{state + "12d,K1", state + "110d,K1 K2"}, "unknown validates"},
		{"a hold-down that has just ended", unbound, []string{state + "42d,K1 K2@11d"}, healthy},
		{"one that ended days ago", unbound, []string{state + "44d,K1 K2@11d"}, stuck},
		{"a signal just after the hold-down", unbound, []string{signal + "41d,K1"}, healthy},
		{"days after it", unbound, []string{signal + "44d,K1"}, stuck},
		{"after a harmless change of buffer", unbound,
			[]string{traffic + "edns\na,traffic,44d,1400", traffic + "edns\na,traffic,51d,1232", signal + "54d,K1"}, stuck},
		{"after one that let the set through", "id,software,tcp\na,unbound,false",
			[]string{traffic + "edns\na,traffic,44d,512", traffic + "edns\na,traffic,51d,4096", signal + "54d,K1"},
			"unknown validates fails"}, // Without TCP, it cannot get the larger set of the revocation.
		{"the operator's own row", unbound, []string{image + "44d,K1"}, stuck},
	} {
		pop := after(t, c.registered, c.updates...)
		for _, pop := range []*population.Population{pop, after(t, written(t, pop))} {
			got := verdicts(t, pop)
			if phasesOf(t, pop)[1].Validates == 0 {
				got = "unknown " + got
			}
			if got != c.want {
				t.Errorf("%s: it %s, as\n%s", c.name, got, written(t, pop))
			}
		}
	}
}

func TestAResolverThatKeepsARevokedKeyMayBeExposed(t *testing.T) {
	t.Parallel()
	p := must.Have(plan.Parse("plan.yaml", []byte(strings.Replace(string(must.Have(rollover.YAML())),
		"sign: [K2]", "sign: [K2], compromise: [K1]", 1)+"limits: {users_failing: 1%}")))
	for row, want := range map[string]report.Decision{
		"unbound,180d12h,K1 K2": report.Go, "unbound,185d,K2": report.Go,
		"unbound,185d,K1 K2": report.Undecided, "bind,185d,K1 K2": report.Undecided, "knot,185d,K1 K2": report.Undecided,
	} {
		pop := after(t, "id,software,observed_at,learned\na,"+row)
		phases, _, err := must.Have(engine.NewJob(p, pop.Manifest, pop.AllChunks(), 1)).Run(t.Context(), engine.Options{Threads: 1})
		if got := must.Have(phases, err)[3].Decision; got != want {
			t.Errorf("%s: the last phase is %s", row, got)
		}
	}
}

func TestARepeatOfALookKeepsTheDoubtOfTheOnesBefore(t *testing.T) {
	t.Parallel()
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2021-01-01
end: 200d
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
steps:
  - {id: publish, at: 9d8h, publish: [K2]}
  - {id: switch, at: 54d19h, sign: [K2]}
  - {id: revoke, at: 75d4h, revoke: [K1]}
  - {id: remove, at: 125d23h, remove: [K1]}
  - {id: seen, at: 160d12h}`)))
	validating := func(last string) int64 {
		rows := "id,software,tcp,learned,seen_before,observed_at"
		for i := range 50 {
			rows += fmt.Sprintf("\nr%d,bind,false,K1 K2,\"[{at: 54d12h, learned: [K1, K2]}]\",%s", i, last)
		}
		pop := after(t, rows)
		job := must.Have(engine.NewJob(p, pop.Manifest, pop.AllChunks(), 1))
		phases, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
		return must.Have(phases, err)[4].Validates
	}
	if was, is := validating("111d12h"), validating("160d12h"); is > was {
		t.Errorf("%d validated in remove, and %d do once they are seen again", was, is)
	}
}
