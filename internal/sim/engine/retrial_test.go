package engine_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// The boxes lack the new key. As BIND they then send 26 queries a minute each, 217 a second in all, and as PowerDNS
// next to none. At a capacity of 150 a fetch of five tries is seldom lost, and at 5 mostly.
func TestAnotherCandidatesLoadCountsOnlyIfItTurnsTheDecision(t *testing.T) {
	const quiet, loud = "{software: powerdns, updates: manual}", "{software: bind, updates: manual}"
	for _, c := range []struct {
		capacity      int
		first, second string
		want          report.Decision
		rounds        int
	}{
		{1000, quiet, loud, report.Go, 2},
		{150, quiet, loud, report.Go, 4},
		{5, quiet, loud, report.Undecided, 4},
		{5, loud, quiet, report.NoGo, 2},
	} {
		p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, `
start: 2030-01-01
end: 8h
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -100d}}
sites: [{name: a, udp_per_second: %d}]
steps: [{id: switch, at: 2h, sign: [K2]}]
limits: {users_failing: 1%%}`, c.capacity)))
		people := must.Have(population.Parse("population.yaml", fmt.Appendf(nil, `
groups:
  - {name: isp, count: 2000, software: unbound}
  - {name: box, count: 500, users: 0, updates: opaque, candidates: [%s, %s]}`, c.first, c.second)))
		job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
		rehearsal := job.Rehearse(0)
		rounds := 0
		blocks := 0
		options := engine.Options{Threads: 1, Keep: func(engine.Key, int, []byte) { blocks++ }}
		for task, more := rehearsal.Next(); more; task, more = rehearsal.Next() {
			var sent engine.Task
			if err := sent.UnmarshalBinary(must.Have(task.MarshalBinary())); err != nil {
				t.Fatal(err)
			}
			result := must.Have(job.Compute(t.Context(), &sent, sent.Shards(), options))
			if err := rehearsal.Accept(t.Context(), result, nil); err != nil {
				t.Fatal(err)
			}
			rounds++
		}
		phases, _ := rehearsal.Outcome()
		if phases[0].Decision != report.Go || phases[1].Decision != c.want || rounds != c.rounds {
			t.Errorf("%+v: %s after %d rounds. %s", c, phases[1].Decision, rounds, phases[1].Reason())
		}
		if want := job.Phases() * job.Shards(); blocks != want {
			t.Errorf("%+v: %d blocks were kept, want %d", c, blocks, want)
		}
	}
}
