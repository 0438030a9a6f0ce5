package engine_test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/report"
)

var (
	earlyCases = flag.Uint64("early-cases", 11, "random inputs whose phases are sealed early")
	earlyFrom  = flag.Uint64("early-from", 0, "the first of them")
)

// sealedEarly asks for an interim whenever one may be given, and holds its final phases to those of a calm run.
// It returns the most that any had.
func sealedEarly(t *testing.T, job *engine.Job, first int) (most []report.Phase) {
	t.Helper()
	calm, shares, _ := rehearse(t, job, 0)
	late, interims, _ := polled(t, job, 0, func(r *engine.Rehearsal) { r.FirstPhase, r.InterimDue = first, always })
	if diff := cmp.Diff(calm[first:], late); diff != "" {
		t.Errorf("from phase %d (-calm +with interims):\n%s", first, diff)
	}
	for _, interim := range interims {
		final := len(interim.Shares)
		if diff := cmp.Diff(calm[first:][:final], interim.Phases[:final]); diff != "" {
			t.Errorf("from phase %d (-late +early):\n%s", first, diff)
		}
		if !cmp.Equal(shares[first:][:final], interim.Shares) {
			t.Errorf("from phase %d, %d early seals have other shares", first, final)
		}
		if final > len(most) {
			most = interim.Phases[:final]
		}
	}
	return most
}

// The PowerDNS gets K2 20 hours after the switch. On some seeds its copy of the old set lasts that long.
func TestAnEarlySealIsCheckedForLuck(t *testing.T) {
	p, pop := populationtest.Case{
		Plan: `{start: 2030-01-01, end: 130d, limits: {users_failing: 1%},
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}, initial: {publish: [K1], sign: [K1]},
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}},
sites: [{name: a, udp_per_second: 100000, changes: [{at: 120d, udp_per_second: 1}]}],
steps: [{id: publish, at: 10d, publish: [K2]}, {id: switch, at: 70d, sign: [K2]}, {id: revoke, at: 110d, revoke: [K1]}]}`,
		Groups: `groups: [{name: fleet, count: 200, software: unbound, restarts: [{at: 121d}]},
{name: isp, count: 1, users: 200, software: powerdns, updates: manual, installs: [{at: 70d20h, anchors: [K1, K2]}]}]`,
	}.Load(t)
	const switched = 2
	for seed := range uint64(30) {
		job := newJob(t, p, pop, seed)
		if run(t, job)[switched].LuckOf == "" {
			continue
		}
		for first := range switched + 1 {
			if early := sealedEarly(t, job, first); first+len(early) <= switched {
				t.Errorf("from phase %d, only %d are sealed early", first, len(early))
			}
		}
		return
	}
	t.Fatal("no seed is lucky")
}

func TestEarlySealsEqualLateOnes(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for i := range *earlyCases {
		seed := *earlyFrom + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := generators[seed%uint64(len(generators))](seed)
			t.Log(c)
			p, pop := c.Load(t)
			job := newJob(t, p, pop, seed)
			t.Log("sealed early:", len(sealedEarly(t, job, int(seed%3)%job.Phases())))
		})
	}
}
