package reference_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// unplayedAndPlayed returns the reports of an input that is decided like one too large to play, and those of a play.
func unplayedAndPlayed(t *testing.T, in inputs) (records, played []report.Phase) {
	t.Helper()
	p, people := in.parse()
	job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
	job.NeverPlay()
	records, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	frames := must.Have(judge.NewFrames(p, job.Timeline()))
	return records, play(t, job.Timeline(), job.Roster(), reference.Play{Seed: 1}).Reports(frames)
}

// These have a late cache, a change of the TTL and an outage of TCP, each at a site that is short.
func TestANoGoThatIsNotPlayedHoldsInAPlay(t *testing.T) {
	for seed, phase := range map[uint64]int{7700291: 0, 7702851: 1, 7700216: 3} {
		records, played := unplayedAndPlayed(t, generate(seed))
		if records[phase].Decision == report.NoGo && played[phase].Decision == report.Go {
			t.Errorf("in input %d, %s is a go when it is played", seed, played[phase].Step)
		}
	}
}

// The site is at 70% of its capacity, and twice that would be a storm.
func TestARiseOfTheTTLAddsNoLoad(t *testing.T) {
	c := trial{ttl: "20m", end: "2h", sites: oneSite(8), groups: list("count: 6700, " + static + "software: powerdns")}
	plan := strings.Replace(c.plan(), "at: 1h", "at: 1h, dnskey_ttl: 4h", 1)
	records, played := unplayedAndPlayed(t, inputs{plan, c.population()})
	cause := verdict.Overload.String()
	if got, want := records[1].Causes[cause], played[1].Causes[cause]; got > want+20 {
		t.Errorf("overload fails %d resolvers, but %d when played", got, want)
	}
}

// A flood keeps the site's UDP full, while every reply needs the TCP that is out.
// Some were waiting for an answer when it went out, and the others had a set.
func TestThoseWhomAnOutageCutsOffDoNotFailOfOverload(t *testing.T) {
	c := trial{
		ttl: "10m", end: "2h", large: true,
		sites: list("name: a, udp_per_second: 3, outages: [{from: 30m, for: 2h, transport: tcp}]"),
		groups: list("count: 1000, "+static+"software: unbound",
			"count: 10, users: 3000, software: dnsmasq, updates: manual, anchors: [K3]"),
	}
	plan := c.plan() + "limits: {users_failing: 1%, except: [root-outage, stale-anchor]}\n"
	records, played := unplayedAndPlayed(t, inputs{plan, c.population()})
	if records[0].Limit.WorstUsers == 0 {
		t.Error("overload failed nobody before the outage")
	}
	if got, want := records[1].Limit.WorstUsers, played[1].Limit.WorstUsers; got != 0 || want != 0 {
		t.Errorf("in the outage, overload fails %d users, and %d when played", got, want)
	}
	if got, want := records[1].Fails, played[1].Fails; got != want || got < 1000 {
		t.Errorf("in the outage, %d resolvers fail, and %d when played", got, want)
	}
}
