package remedy

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

// A rollover is a rehearsal, unless it is actual. Only then may steps have been performed.
type rollover struct {
	plan, population string
	performed        int
	actual           bool
}

func drawRollover(r *rand.Rand) (c rollover) {
	c.plan, _, _ = strings.Cut(servicetest.Plan, "steps:")
	c.plan += "limits: {users_failing: 5%}\nsites: [{name: only, udp_per_second: 3, tcp_per_second: 50}]\nsteps:\n"
	actions := [][]string{{"sign: K2", "revoke: K1"}, {"sign: K2", "sign: K1", "sign: K2"}}[r.IntN(2)]
	at := 1 + r.IntN(9)
	c.plan += fmt.Sprintf("  - {id: publish, at: %dd, publish: K2}\n", at)
	at += 20 + r.IntN(25)
	for i, action := range actions {
		at += 1 + r.IntN(15)
		c.plan += fmt.Sprintf("  - {id: s%d, at: %dd%dh, %s}\n", i, at, r.IntN(24), action)
	}
	c.performed = r.IntN(1 + len(actions))
	c.population = "groups:\n  - {name: sound, count: 1, users: 100}\n"
	for i := range 1 + r.IntN(2) {
		c.population += fmt.Sprintf("  - {name: g%d, %s}\n", i, fmt.Sprintf([]string{
			"count: 2, updates: manual, users: %d",
			"count: 2, users: 9, updates: package, installs: {at: %dd, anchors: [K1, K2]}",
			"count: 1, state: lost, restarts: {every: 9d}, users: %d",
			"count: 1, users: 20, born: %dd",
			"count: 1, tcp: false, users: %d",
			"count: 25, restarts: {at: %dd}",
		}[r.IntN(6)], 10+r.IntN(80)))
	}
	c.actual = c.performed > 0 || r.IntN(2) == 0
	return c
}

func (c rollover) start(t *testing.T, svc servicetest.Eager, name string) journal.Run {
	t.Helper()
	p, request := parse(c.plan), service.RehearseRequest{Run: name, Seed: seed, Actual: c.actual}
	run := svc.Start(t, request, c.plan, groups(c.population))
	for _, step := range p.Steps[:c.performed] {
		run = must.Have(svc.Step(t.Context(), stepRequest(run, step.ID, p.Time(step.At))))
	}
	return run
}

// follow takes up some files as Result.Next says, and demands a go in all that is not past.
func (c rollover) follow(t *testing.T, checkpoint *Checkpoint, planText string, resolvers population.Source) {
	t.Helper()
	svc := servicetest.Eager{Cluster: servicetest.New()}
	if !c.actual {
		svc.Start(t, service.RehearseRequest{Run: "next", Seed: seed}, planText, resolvers)
	} else {
		c.start(t, svc, "next")
		run, err := svc.Amend(t.Context(), service.AmendRequest{
			Run: "next", Plan: servicetest.Text(planText), Population: servicetest.Text(string(resolvers.Data)),
		})
		if err == nil && checkpoint != nil {
			c.performed++
			_, err = svc.Step(t.Context(), stepRequest(run, checkpoint.Step, checkpoint.At))
		}
		if err != nil {
			t.Fatalf("%v, with\n%s%s", err, planText, resolvers.Data)
		}
		svc.Compute(t, "next")
	}
	ahead := report.Together(must.Have(svc.Report(t.Context(), "next")).Rulings()[c.performed:])
	if ahead.Decision != report.Go {
		t.Errorf("%s With\n%s%s", ahead.Reason, planText, resolvers.Data)
	}
}

func TestFollowingAnOptionOrASizeGivesAGo(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for n := range count(6, 500) {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			c, svc := drawRollover(rand.New(rand.NewPCG(n, 61))), servicetest.Eager{Cluster: servicetest.New()}
			run := c.start(t, svc, "first")
			options := must.Have(Find(t.Context(), scratchOn(svc), run, Query{})).Options
			for _, o := range options {
				c.follow(t, o.Checkpoint, string(o.Files[0].Data), filesOf(o)[0])
			}
			sized := must.Have(Size(t.Context(), scratchOn(svc), run)).Plan
			if sized != "" {
				c.follow(t, nil, sized, groups(c.population))
			}
			t.Logf("performed %d, options %d, sized %t", c.performed, len(options), sized != "")
		})
	}
}

func TestASizeAmendsARolloverBeforeItsFirstStep(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	c := rollover{actual: true, population: "groups: [{name: fleet, count: 25, restarts: {at: 20d}}]"}
	c.plan, _, _ = strings.Cut(servicetest.Plan, "steps:")
	c.plan += "limits: {users_failing: 5%}\nsites: [{name: only, udp_per_second: 9000}]\n" +
		"steps: [{id: publish, at: 5d, publish: K2}]\n"
	svc := servicetest.Eager{Cluster: servicetest.New()}
	sized := must.Have(Size(t.Context(), scratchOn(svc), c.start(t, svc, "first")))
	c.follow(t, nil, sized.Plan, groups(c.population))
}
