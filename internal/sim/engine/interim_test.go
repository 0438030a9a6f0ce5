package engine_test

import (
	"context"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func always() bool { return true }

// polled rehearses a job with a poll after every round of its play, from some share of that on.
// It counts the other rounds by their kind.
func polled(
	t *testing.T, job *engine.Job, from float64, options ...func(*engine.Rehearsal),
) (phases []report.Phase, interims []engine.Interim, rounds map[string]int) {
	t.Helper()
	rounds = map[string]int{}
	due := false
	rehearsal := engine.Rehearsal{Job: job, Threads: 2, Due: always, PollDue: func(float64) bool { return due }}
	rehearsal.Progress = func(_ engine.Stage, share float64) { due = share >= from }
	rehearsal.Interim = func(interim engine.Interim) { interims = append(interims, interim) }
	rehearsal.Round = func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
		rounds[task.String()]++
		return job.Compute(ctx, task, task.Shards(), engine.Options{Threads: 2})
	}
	for _, set := range options {
		set(&rehearsal)
	}
	phases, _, err := rehearsal.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return phases, interims, rounds
}

func TestANoGoIsToldOnceAndAGoHasNoInterim(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const stuck = "\n  - {name: stuck, count: 20000, users: 3, software: powerdns, updates: manual, anchors: [K1]}"
	for name, c := range map[string]struct {
		storm
		// most is that of the interims. Harm that grows slowly may raise a false alarm on its way.
		most int
	}{
		"a go":                 {bearable, 0},
		"a no-go in any case":  {storm{sites: bearable.sites, step: "sign: [K2]", groups: bearable.groups + stuck}, 1},
		"a no-go for overload": {storm{sites: withCapacity(3), groups: bearable.groups}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			phases, interims, _ := polled(t, c.job(), 0)
			if len(interims) > c.most || len(interims) == 0 && c.most > 0 {
				t.Fatalf("there are %d interims. %s", len(interims), phases[1].Reason())
			}
			for k, interim := range interims {
				i := slices.IndexFunc(interim.Phases, isNoGo)
				if (i >= 0) != (k == len(interims)-1) || i >= 0 && phases[i].Decision != report.NoGo {
					t.Errorf("interim %d has a no-go in phase %d. %s", k, i, phases[1].Reason())
				}
			}
		})
	}
}

func TestAClearGoOutrunsItsBudgetWithoutARound(t *testing.T) {
	t.Parallel()
	_, _, usual := polled(t, bearable.job(), 0)
	phases, _, rounds := polled(t, must.Have(bearable.job().WithBudget(1)), 0)
	if p := phases[1]; p.Decision != report.Go || p.Played.Events < 2 || rounds["decisions"] != usual["decisions"] {
		t.Errorf("it is %s with %+v after the rounds %v, and usually %v", p.Decision, p.Played, rounds, usual)
	}
}

func TestPollsChangeNothingWhereTheBudgetEndsAPlay(t *testing.T) {
	t.Parallel()
	s := storm{sites: withCapacity(2), groups: bearable.groups}
	job := must.Have(s.job().WithBudget(run(t, s.job())[1].Played.Events * 9 / 10))
	phases, _, _ := polled(t, job, 0.7)
	if diff := cmp.Diff(run(t, job), phases); diff != "" || phases[1].PlayedUntil.IsZero() {
		t.Errorf("it was played until %v (-without polls +with):\n%s", phases[1].PlayedUntil, diff)
	}
}

func TestAFewShardsShowAClearBreachAtTheBudget(t *testing.T) {
	const stuck = "\n  - {name: stuck, count: 20000, users: 100, software: powerdns, updates: manual, anchors: [K1]}"
	job := must.Have(storm{sites: bearable.sites, step: "sign: [K2]", groups: bearable.groups + stuck}.job().WithBudget(1))
	judged := 0
	phases, _, _ := polled(t, job, 0, func(r *engine.Rehearsal) {
		round := r.Round
		r.PollDue, r.Round = nil, func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
			if task.String() == "decisions" {
				judged += task.Shards().To
			}
			return round(ctx, task)
		}
	})
	if p := phases[1]; p.Decision != report.NoGo || p.PlayedUntil.IsZero() || judged == 0 || 2*judged > job.Shards() {
		t.Errorf("it is %s until %v, after %d of %d shards", p.Decision, p.PlayedUntil, judged, job.Shards())
	}
}

// hiddenWithdrawal has its site starved for the hour in which K2 is withdrawn, so that few hold-downs restart.
// An earlier shortage begins the play.
func hiddenWithdrawal(t *testing.T, switched, groups string) *engine.Job {
	t.Helper()
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2027-01-01
end: 36d
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
sites:
  - name: a
    udp_per_second: 100000
    changes:
      - {at: 2d, udp_per_second: 3}
      - {at: 2d1h, udp_per_second: 100000}
      - {at: 20d, udp_per_second: 1}
      - {at: 20d1h, udp_per_second: 100000}
steps:
  - {id: publish, at: 1d, publish: [K2]}
  - {id: pull, at: 20d, remove: [K2]}
  - {id: again, at: 20d1h, publish: [K2]}
  - {id: switch, at: `+switched+`, sign: [K2]}
limits: {users_failing: 30%, peak: 60%, except: [overload]}`)))
	groups = "groups: [" + groups + "]"
	return newJob(t, p, must.Have(population.Parse("population.yaml", []byte(groups))), 1)
}

func isNoGo(p report.Phase) bool { return p.Decision == report.NoGo }

const learners = "{name: learner, count: 15000}, "

func TestANoGoThatDropsMayAvertIsNotTold(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	// No poll raises an alarm, so an interim is also asked for after each phase.
	phases, interims, _ := polled(t, hiddenWithdrawal(t, "35d", learners), 0, func(r *engine.Rehearsal) {
		r.InterimDue = always
	})
	const pull = 2
	if slices.ContainsFunc(phases, isNoGo) || len(interims) == 0 || len(interims[0].Shares) >= pull {
		t.Fatalf("after %d interims: %s", len(interims), phases[len(phases)-1].Reason())
	}
	for k, interim := range interims {
		if slices.ContainsFunc(interim.Phases, isNoGo) {
			t.Errorf("interim %d has a no-go", k)
		}
	}
}

func TestAPlayThatEndsEarlyBlamesNobodyWhomDropsWouldSpare(t *testing.T) {
	t.Parallel()
	// The unknown users rule out a go, so the budget applies.
	job := hiddenWithdrawal(t, "35d", learners+"{name: box, count: 1, users: 8000, updates: opaque}")
	if slices.ContainsFunc(run(t, job), isNoGo) {
		t.Fatal("the whole play is a no-go")
	}
	if slices.ContainsFunc(run(t, must.Have(job.WithBudget(1))), isNoGo) {
		t.Error("it is a no-go, which the whole play is not")
	}
}

func TestThoseWhomNoDropCouldSpareFailAnyway(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const fleet = "{name: fleet, count: 100, users: 1000, "
	for name, c := range map[string]struct {
		switched, groups string
		fails            int64
	}{
		"static anchors":       {"35d", fleet + "updates: manual}", 100},
		"too short an overlap": {"25d", "", 15000},
		"lost state":           {"35d", fleet + "state: lost, software: knot, restarts: [{every: 7d}]}", 100},
		"a late start":         {"35d", fleet + "software: unbound, born: 10d}", 100},
		"missed sightings":     {"35d", fleet + "offline: [{at: 12h, for: 10d}]}", 100},
		"their cache's state": {"35d", fleet + "software: dnsmasq, anchors: [K1, K2], upstream: cache}, " +
			"{name: cache, count: 1, forwarding: strict, state: lost, restarts: [{every: 7d}]}", 101},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := hiddenWithdrawal(t, c.switched, learners+c.groups)
			interim := firstInterim(t, job)
			if last := interim.Phases[4]; len(interim.Shares) > 1 || !isNoGo(last) || last.Fails != c.fails {
				t.Errorf("%d fail once %d phases are played. %s", last.Fails, len(interim.Shares), last.Reason())
			}
		})
	}
}

// firstInterim polls a rehearsal until it has one.
func firstInterim(t *testing.T, job *engine.Job) (first engine.Interim) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	rehearsal := engine.Rehearsal{Job: job, Threads: 2, Due: always}
	rehearsal.PollDue = func(float64) bool { return first.Phases == nil }
	rehearsal.Interim = func(interim engine.Interim) {
		first = interim
		cancel()
	}
	rehearsal.Round = func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
		return job.Compute(ctx, task, task.Shards(), engine.Options{Threads: 2})
	}
	if _, _, err := rehearsal.Run(ctx); first.Phases == nil {
		t.Fatalf("it ended without an interim: %v", err)
	}
	return first
}
