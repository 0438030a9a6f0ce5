package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

const (
	day = 24 * 3600

	planText = `
start: 2027-01-01
end: 100d
zone: {dnskey_ttl: %s, signature_validity: 200d, resign_every: 10d, zsk: %s}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}, C: {algorithm: RSASHA256}}
initial: {publish: [A, B], sign: [A], published_since: {B: -200d}}
steps: [%s]
`
	populationText = `
profiles: {rsa-only: {algorithms: [RSASHA256]}}
groups:
  - {name: one, count: 1, %s}
  - {name: rsa-cache, count: 1, software: rsa-only, restarts: [{at: 0d}]}
`

	rsa     = "{algorithm: RSASHA256}"
	toECDSA = "[{algorithm: RSASHA256, until: 50d}, {algorithm: ECDSAP256SHA256, from: 20d}]"
	andBack = "[{algorithm: RSASHA256, until: 50d}, {algorithm: ECDSAP256SHA256, from: 20d}, {algorithm: RSASHA256, " +
		"from: 70d}]"
	publish = "{id: publish, at: 10d, publish: [C]}, "
	revoke  = "{id: revoke, at: 30d, sign: [B], revoke: [A]}, "
	// A restart makes the resolver fetch at once, so no case depends on a drawn cache age.
	atOnce = "restarts: [{at: 10d}, {at: 30d}, {at: 50d}]"
)

// Both schedulers drive this package, so their equality says nothing of these answers. They follow from the RFCs.
func TestTheLastPhase(t *testing.T) {
	validates := verdict.Record{Verdict: verdict.Validates}
	fails := func(cause verdict.Cause, from, until int64) verdict.Record {
		return verdict.Record{Verdict: verdict.Fails, Cause: cause, FirstFailure: from, SecondsFailing: until - from}
	}
	for _, c := range []struct {
		name, ttl, zsk, steps, fields string
		want                          verdict.Record
	}{
		{"a TTL over 30 days lengthens the hold-down", "60d", rsa, publish + "{id: switch, at: 50d, sign: [C]}", atOnce,
			fails(verdict.ShortOverlap, 50*day, 100*day)},
		{"to that TTL", "30d12h", rsa, publish + "{id: switch, at: 50d, sign: [C]}", atOnce, validates},
		{"but not in Unbound", "60d", rsa, publish + "{id: switch, at: 50d, sign: [C]}",
			atOnce + ", software: unbound", validates},

		{"revoking the key that vouched restarts a hold-down", "2d", rsa,
			publish + revoke + "{id: switch, at: 50d, sign: [C]}", atOnce,
			fails(verdict.ShortOverlap, 50*day, 100*day)},
		{"which then runs its course", "2d", rsa, publish + revoke + "{id: switch, at: 61d, sign: [C]}",
			atOnce, validates},
		{"unless another vouched too", "2d", rsa,
			"{id: publish, at: 10d, publish: [C], sign: [A, B]}, " + revoke + "{id: switch, at: 50d, sign: [C]}",
			atOnce, validates},

		{"zone data in an algorithm that it lacks", "2d", toECDSA, "{id: look, at: 10d}", "software: rsa-only",
			fails(verdict.UnsupportedAlgorithm, 50*day, 100*day)},
		{"until its own signs again", "2d", andBack, "{id: look, at: 10d}",
			"software: rsa-only, restarts: [{every: 3d}]",
			fails(verdict.UnsupportedAlgorithm, 50*day, 70*day)},
		{"a client that needs such a cache to validate", "2d", toECDSA, "{id: look, at: 60d}",
			"software: dnsmasq, upstream: rsa-cache",
			fails(verdict.UpstreamFailing, 60*day, 100*day)},
		{"zone data in an algorithm that it has", "2d", toECDSA, "{id: look, at: 10d}", "software: rfc5011", validates},

		{"restarts within the retry budget hide no failure", "2d", rsa, "{id: look, at: 99d}",
			"software: resolved, loss: 100%, restarts: [{every: 1m}]", fails(verdict.PacketLoss, 99*day, 100*day)},
	} {
		t.Run(c.name, func(t *testing.T) {
			p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, planText, c.ttl, c.zsk, c.steps)))
			people := must.Have(population.Parse("population.yaml", fmt.Appendf(nil, populationText, c.fields)))
			got := lastRecord(t, must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1)))
			got = verdict.Record{
				Verdict: got.Verdict, Cause: got.Cause, FirstFailure: got.FirstFailure,
				SecondsFailing: got.SecondsFailing,
			}
			if got != c.want {
				t.Errorf("got %+v, want %+v", got, c.want)
			}
		})
	}
}

func TestAForwarderRejectsASetThatItsCacheKeptPastItsSignature(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2027-01-01
end: 3d
zone: {dnskey_ttl: 1h, signature_validity: 2d, resign_every: 1d, inception_offset: 0s, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: look, at: 1d}]`)))
	people := must.Have(population.Parse("population.yaml", []byte(`
profiles: {patient: {bogus_ttl: 30d}}
groups:
  - {name: client, count: 1, updates: manual, upstream: hoarder}
  - {name: hoarder, count: 1, software: patient, updates: manual, anchors: [B], forwarding: pass, restarts: [{at: 1h}]}`)))
	job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
	got := lastRecord(t, job)
	if got.Cause != verdict.SignatureExpired || got.FirstFailure != 2*day+1 {
		t.Errorf("got %+v, want it to fail a second after the first signature expires", got)
	}
}

// lastRecord returns the first resolver's record of the last phase, on which both schedulers must agree.
func lastRecord(t *testing.T, job *engine.Job) verdict.Record {
	t.Helper()
	_, shares, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	last := job.Phases() - 1
	got := must.Have(job.Records(0, must.Have(job.Block(t.Context(), shares, last, 0))))[0]
	if slow := must.Have(reference.Rehearse(t.Context(), job.Timeline(), job.Roster())).Records[0][last]; got != slow {
		t.Errorf("the engine gives %+v, the plain scheduler %+v", got, slow)
	}
	return got
}

// In the lab, such a client validated from the second of each signing.
func TestADnsmasqCacheHandsOnANewSetAtOnce(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(2), "{publish: [A], sign: [A]}",
		"{id: signed, at: 97h}, {id: old, at: 100h}")
	_, records := verdictsOf(t, text, "groups: [{name: c, count: 1, software: dnsmasq, restarts: [{at: 95h}]}, "+
		"{name: g, count: 1, software: dnsmasq, upstream: c, clock_offset: 19d}]")
	if got := records["signed"][1]; got.Verdict != verdict.Validates {
		t.Errorf("an hour after the signing, its client has %+v", got)
	}
}

// In the lab, such a client failed from its restart, while the caches validated with their own copies.
func TestADnsmasqCacheHidesNoBadSignatures(t *testing.T) {
	text := withZone(fmt.Sprintf(propertyPlan, date(0), date(1), "{publish: [A], sign: [A]}", "{id: bad, at: 50h}"),
		", faults: [{from: 50h, for: 2h, kind: bad-signatures}]")
	for client, want := range map[string]verdict.Verdict{
		"upstream: c1": verdict.Fails, "upstream: c2": verdict.Fails, "upstream: c3": verdict.Validates,
	} {
		_, records := verdictsOf(t, text, `groups:
  - {name: c1, count: 1, software: dnsmasq, restarts: [{at: 49h}]}
  - {name: c2, count: 1, software: dnsmasq, restarts: [{at: 49h}], upstream: c1}
  - {name: c3, count: 1, software: powerdns, restarts: [{at: 49h}]}
  - {name: g, count: 1, software: unbound, restarts: [{at: 51h}], `+client+"}")
		if got := records["bad"]; got[0].Verdict != verdict.Validates || got[3].Verdict != want {
			t.Errorf("with %s they have %+v", client, got)
		}
	}
}

func TestADnsmasqCacheHidesNoOutageOfTheRoot(t *testing.T) {
	const out = "{name: a, outages: [{from: 50h, for: 2h}]}"
	for _, c := range []struct {
		sites, upstream string
		want            verdict.Verdict
	}{
		{out, "c1", verdict.Fails},
		{out, "c2", verdict.Fails},
		{out, "[c1, c3]", verdict.Validates},
		{out + ", {name: b}", "c1", verdict.Validates},
	} {
		text := fmt.Sprintf(propertyPlan, date(0), date(1), "{publish: [A], sign: [A]}", "{id: out, at: 50h}")
		_, records := verdictsOf(t, text+"sites: ["+c.sites+"]", `groups:
  - {name: c1, count: 1, software: dnsmasq, restarts: [{at: 49h}]}
  - {name: c2, count: 1, software: dnsmasq, restarts: [{at: 49h}], upstream: c1}
  - {name: c3, count: 1, software: powerdns, restarts: [{at: 49h}]}
  - {name: g, count: 1, software: unbound, restarts: [{at: 51h}], upstream: `+c.upstream+"}")
		if got := records["out"]; got[0].Verdict != verdict.Validates || got[3].Verdict != c.want {
			t.Errorf("%+v: they have %+v", c, got)
		}
	}
}

// Each probe brings a whole TTL, so the set outlasts a fault of less than half of that.
func TestProbesThroughADnsmasqCacheRenewTheSet(t *testing.T) {
	text := withZone(fmt.Sprintf(propertyPlan, date(0), date(1), "{publish: [A], sign: [A]}", "{id: bad, at: 50h}"),
		", faults: [{from: 50h, for: 1h, kind: bad-signatures}, {from: 77h, for: 1h, kind: bad-signatures}]")
	_, records := verdictsOf(t, text,
		"groups: [{name: c, count: 1, software: dnsmasq, restarts: [{at: 49h}, {at: 76h}]}, "+
			"{name: g, count: 50, software: rfc5011, upstream: c}]")
	for _, got := range records["bad"] {
		if got.Verdict != verdict.Validates {
			t.Fatalf("got %+v", got)
		}
	}
}

// The cache's own copy lasts until five hours after the switch. The real one checks what it passes on by the keys in
// that copy, whatever its anchors.
func TestADnsmasqCacheRefusesASetWhoseSignerItsCopyLacks(t *testing.T) {
	const early, sudden = "{publish: [A, B], sign: [A], published_since: {B: -60d}}", "{publish: [A], sign: [A]}"
	for _, c := range []struct {
		initial, cache, client string
		atOnce, later          verdict.Verdict
	}{
		{early, "anchors: [A]", "dnsmasq, upstream: c", verdict.Validates, verdict.Fails},
		{sudden, "anchors: [A]", "dnsmasq, upstream: c", verdict.Fails, verdict.Fails},
		{sudden, "anchors: [A, B]", "dnsmasq, upstream: c", verdict.Fails, verdict.Validates},
		{sudden, "anchors: [A, B]", "dnsmasq, upstream: relay", verdict.Fails, verdict.Validates},
		{sudden, "anchors: [A, B], validation: off", "dnsmasq, upstream: c", verdict.Validates, verdict.Validates},
		{sudden, "anchors: [A, B]", "powerdns, upstream: c", verdict.Validates, verdict.Validates},
		{sudden, "anchors: [A, B], forwarding: strict", "powerdns, upstream: c", verdict.Fails, verdict.Validates},
	} {
		publish := ""
		if c.initial == sudden {
			publish = "publish: [B], "
		}
		text := fmt.Sprintf(propertyPlan, date(0), date(1), c.initial,
			"{id: switch, at: 50h, "+publish+"sign: [B]}, {id: wait, at: 53h}, {id: late, at: 60h}")
		_, records := verdictsOf(t, text, `groups:
  - {name: c, count: 1, software: dnsmasq, restarts: [{at: 49h}], `+c.cache+`}
  - {name: relay, count: 1, software: dnsmasq, validation: off, upstream: c}
  - {name: g, count: 1, anchors: [A, B], restarts: [{at: 51h}], software: `+c.client+"}")
		atOnce, later := records["switch"][1], records["late"][1]
		if atOnce.Verdict != c.atOnce || later.Verdict != c.later {
			t.Errorf("%+v: it has %+v, and then %+v", c, atOnce, later)
		}
	}
}
