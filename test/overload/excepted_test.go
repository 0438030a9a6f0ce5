package overload

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/report"
)

// From the second hour on no query is answered, so in the whole play nobody gets a set to reject.
const starvedSwitch = `
start: 2027-01-01
end: 4h
zone: {dnskey_ttl: 5m, signature_validity: 1h, resign_every: 30m, zsk: {algorithm: ED25519}, faults: [%s]}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -35d}}
sites: [{name: a, udp_per_second: 100000, changes: [{at: 2h, udp_per_second: 0, tcp_per_second: 0}]}]
steps: [{id: cut, at: 2h}, {id: switch, at: 3h, sign: [K2]}]
limits: {users_failing: 30%%, peak: 60%%, except: [overload]}`

func TestAnExceptedOverloadHidesNoFailureThatWouldComeAnyway(t *testing.T) {
	const stale, sound = "updates: manual, anchors: [K1]", "updates: manual, anchors: [K1, K2]"
	for _, c := range []struct {
		fault, fleet string
		want         report.Decision
	}{
		{"", sound, report.Go},
		{"", stale, report.NoGo},
		{"", stale + ", repair_after: 3h", report.NoGo},
		{"", stale + ", repair_after: 20m", report.NoGo},
		{"", "software: unbound, offline: [{at: -36d, for: 30d}]", report.NoGo},
		{"{from: 200m, for: 20m, kind: bad-signatures}", sound, report.NoGo},
		{"{from: 200m, for: 2m, kind: bad-signatures}", sound, report.Undecided},
		{"{from: 140m, for: 80m, kind: signer-stopped}", sound, report.NoGo},
	} {
		job := jobOf(t, populationtest.Case{
			Plan: fmt.Sprintf(starvedSwitch, c.fault), Groups: "groups: [{name: fleet, count: 200, " + c.fleet + "}]",
		}, 1)
		whole, cut := playAll(t, job).phases[2].Decision, rehearse(t, must.Have(job.WithBudget(1))).phases[2].Decision
		if whole != c.want || cut != whole && cut != report.Undecided {
			t.Errorf("%+v: the decision is %s, and %s with the least budget", c, whole, cut)
		}
	}
}
