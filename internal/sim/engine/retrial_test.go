package engine_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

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
		job.NeverPlay()
		phases, rounds := rehearseInRounds(t, job, 0)
		if phases[0].Decision != report.Go || phases[1].Decision != c.want || rounds != c.rounds {
			t.Errorf("%+v: %s after %d rounds. %s", c, phases[1].Decision, rounds, phases[1].Reason())
		}
	}
}

// rehearseInRounds sends each task as a cluster would. The blocks that are kept last must be the run's.
func rehearseInRounds(t *testing.T, job *engine.Job, firstPhase int) (phases []report.Phase, rounds int) {
	t.Helper()
	rehearsal, kept := job.Rehearse(firstPhase), map[engine.Key][][32]byte{}
	options := engine.Options{Threads: 1, Keep: func(key engine.Key, shard int, block []byte) {
		kept[key] = append(kept[key][:shard], engine.BlockHash(block))
	}}
	for task, more := rehearsal.Next(); more; task, more = rehearsal.Next() {
		var sent engine.Task
		transmit(t, task, &sent)
		result := must.Have(job.Compute(t.Context(), &sent, sent.Shards(), options))
		if err := rehearsal.Accept(t.Context(), result, nil); err != nil {
			t.Fatal(err)
		}
		rounds++
	}
	phases, _ = rehearsal.Outcome()
	if len(kept) != len(phases) {
		t.Errorf("blocks were kept for %d phases, want %d", len(kept), len(phases))
	}
	for k, phase := range phases {
		if engine.Digest(kept[job.PhaseKey(firstPhase+k)]) != phase.Digest {
			t.Errorf("the blocks that were kept for %s are not those of its report", phase.Step)
		}
	}
	return phases, rounds
}

// Under the first shares no client fails. With their surplus many do, but not for long.
func TestAGoHasTheRecordsThatPassedTheCheck(t *testing.T) {
	text := string(must.Have(os.ReadFile("testdata/surplus-plan.yaml")))
	people := must.Have(population.Read("testdata/surplus-population.yaml"))
	for _, c := range []struct {
		why, from, to string
		// want holds each phase's decision, with a plus if users fail and a star if its load is not confirmed.
		want        string
		corrections bool
	}{
		{"the limits bear it", "", "", "go go+ go ", true},
		{"they do not", "peak: 100%", "peak: 3%", "go undecided* undecided* ", true},
		{"no go is at stake", "limits:", "#", "undecided undecided* undecided* ", false},
		{"the check passes", "udp_per_second: 20", "udp_per_second: 2000", "go go go ", false},
	} {
		p := must.Have(plan.Parse("plan.yaml", []byte(strings.Replace(text, c.from, c.to, 1))))
		job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
		job.NeverPlay()
		phases, rounds := rehearseInRounds(t, job, 0)
		got := ""
		for _, phase := range phases {
			usersFail := phase.Limit != nil && phase.Limit.WorstUsers > 0
			got += fmt.Sprint(phase.Decision, map[bool]string{true: "+"}[usersFail],
				map[bool]string{true: "*"}[phase.Unconfirmed != nil], " ")
		}
		if got != c.want || (rounds > 2) != c.corrections {
			t.Errorf("%s: got %q after %d rounds, want %q", c.why, got, rounds, c.want)
		}
		for first := 1; first < len(phases); first++ {
			later, _ := rehearseInRounds(t, job, first)
			if diff := cmp.Diff(phases[first:], later); diff != "" {
				t.Errorf("%s: from phase %d (-whole +later):\n%s", c.why, first, diff)
			}
		}
	}
}

// As their second candidate the boxes lose every large reply, and flood the site. Playing shows that without a retrial.
func TestASmallRunIsPlayedIfOnlyAnotherCandidateOverloads(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", must.Have(os.ReadFile("testdata/candidate-plan.yaml"))))
	people := must.Have(population.Read("testdata/candidate-population.yaml"))
	for _, played := range []bool{false, true} {
		job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
		if !played {
			job.NeverPlay()
		}
		phases, rounds := rehearseInRounds(t, job, 4)
		if p := phases[0]; p.Decision != report.Undecided || (rounds == 2) != played {
			t.Errorf("played: %v. It is %s after %d rounds. %s", played, p.Decision, rounds, p.Reason())
		}
	}
}
