package reference_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/report"
)

// Exact timers gather the losers of lasting overload into clumps, which the solver's shares lack.
func TestRecordsOfLastingOverloadTooLargeToMeasureAgreeWithPlaying(t *testing.T) {
	c := named("a starved site spills, with fixed pauses")
	p, people := inputs{c.plan(), c.population()}.parse()
	job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
	job.NeverPlay()
	phases, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	var played harm
	played.add(play(t, job.Timeline(), job.Roster(), reference.Play{Seed: 1}).Records)
	var wrong error
	if got, want := float64(overloadSeconds(phases)), played.seconds[0]; got < want*3/4 {
		wrong = fmt.Errorf("the records have %.0f seconds of failure, and playing has %.0f", got, want)
	}
	known.Issue(t, wrong)
}

// A fleet restarts at once, and needs TCP of a site that has almost none. The play is over that before the last phase.
func TestAnOverloadThatIsNotPlayedEndsAsSoonAsInAPlay(t *testing.T) {
	records, played := unplayedAndPlayed(t, inputs{`start: 2030-01-01
end: 6h
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d12h, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}, K3: {algorithm: RSASHA256}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -100d}}
sites:
  - {name: a, share: 85%, udp_per_second: 90, tcp_per_second: 62, propagation: 7s}
  - {name: b, share: 15%, tcp_per_second: 3}
steps:
  - {id: s1, at: 3821s, publish: [K3]}
  - {id: s2, at: 10443s, dnskey_ttl: 15m}
  - {id: s3, at: 14203s, dnskey_ttl: 1h}
  - {id: tail, at: 21540s}
limits: {users_failing: 1%, after: 10m}`, `profiles: {flooder: {base: unbound, flood_when_revoked: 10s}}
groups:
  - name: g0
    count: 22204
    users: {lognormal: {median: 5, sigma: 2}}
    software: flooder
    anchors: [K1, K2]
    restarts: {every: 6h, offset: 9504s}`})
	var wrong error
	if last := 3; records[last].Decision == report.NoGo && played[last].Decision == report.Go {
		wrong = fmt.Errorf("%s is a no-go, but a go when it is played", played[last].Step)
	}
	known.Issue(t, wrong)
}
