package lead

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

const (
	model     = "test"
	resolvers = 2_000_000
	threads   = 32
)

// A world runs machines against a real ledger. Writes are answered at once and computing takes a fixed time.
type world struct {
	t      *testing.T
	ledger *journal.Ledger
	nodes  []*node
	takes  int  // ticks for a computation
	split  bool // the coordinators cannot hear each other
	// distinct counts the runs of a sweep that have nothing in common.
	distinct int
	// abandoned holds the runs for which nobody waits.
	abandoned map[string]bool
	// solving has the computations spend their time where they are not displaced.
	solving bool
	// tooLarge makes the journal turn every seal away.
	tooLarge bool
}

type node struct {
	*Machine
	frozen, noJournal bool
	deaf              bool // to its peers
	threads           int
	computing         []computation
}

type computation struct {
	run  journal.Run
	left int
}

func newWorld(t *testing.T, coordinators int) *world {
	w := &world{t: t, ledger: journal.NewLedger(), takes: 40, distinct: 1000, abandoned: map[string]bool{}}
	for i := range coordinators {
		w.nodes = append(w.nodes, &node{
			Machine: New(fmt.Sprint("coordinator-", i), model, coordinators-1), threads: threads,
		})
	}
	w.wait(2)
	return w
}

func outline(plan string) journal.Outline {
	return journal.Outline{
		Inputs: journal.Inputs{Plan: plan, Model: model}, Resolvers: resolvers,
		Phases: []journal.Phase{{Step: journal.Baseline, Key: "shared"}, {Step: "publish", Key: plan}},
	}
}

func sealsOf(run journal.Run) (seals []journal.Seal) {
	for i, phase := range run.Phases {
		counts := report.Phase{
			Step: phase.Step, Complete: true, Digest: "of " + phase.Key, Counts: report.Counts{Validates: resolvers},
		}
		seals = append(seals, journal.Seal{Phase: i, Key: phase.Key, Report: counts})
	}
	return seals
}

func (w *world) apply(command journal.Command) (journal.Run, error) {
	encoded, err := command.Encode()
	if err != nil {
		w.t.Fatal(err)
	}
	outcome := w.ledger.Apply(encoded).(journal.Outcome)
	return outcome.Run, outcome.Err
}

func (w *world) must(command journal.Command) {
	w.t.Helper()
	if _, err := w.apply(command); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) register(name string, background bool) {
	w.must(journal.Command{
		Run: name, Register: &journal.Register{Outline: outline("plan"), Target: 1, Background: background},
	})
}

func (w *world) run(name string) journal.Run {
	run, _ := w.ledger.Run(name)
	return run
}

func (w *world) leader(name string) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == w.run(name).Coordinator })]
}

func (w *world) wait(ticks int) {
	for range ticks {
		for _, n := range w.nodes {
			if !n.frozen {
				w.tick(n)
			}
		}
	}
}

func (w *world) tick(n *node) {
	n.Tick(n.threads)
	if n == w.nodes[len(w.nodes)-1] || w.split {
		for _, run := range must.Have(w.ledger.Changes(0)).Runs {
			if !w.abandoned[run.Name] {
				n.Await(run.Name)
			}
		}
	}
	for _, other := range w.nodes {
		if other != n && !other.frozen && !other.deaf && !w.split {
			other.Hear(n.name, n.Standing())
		}
	}
	if !n.noJournal {
		n.See(must.Have(w.ledger.Changes(n.Version())))
	}
	actions := n.Actions()
	var going []computation
	for _, c := range n.computing {
		c.left--
		switch {
		case slices.Contains(actions.Displace, c.run.Name) && !w.solving:
			n.Computed(c.run.Name, nil, context.Canceled)
		case c.left > 0 && !slices.Contains(actions.Abandon, c.run.Name):
			going = append(going, c)
		default:
			n.Computed(c.run.Name, sealsOf(c.run), nil)
		}
	}
	for _, run := range actions.Compute {
		going = append(going, computation{run.Run, w.takes})
	}
	n.computing = going
	w.write(n, actions)
}

func (w *world) write(n *node, actions Actions) {
	var commands []journal.Command
	for _, claim := range actions.Claim {
		commands = append(commands, journal.Command{Run: claim.Run, Claim: &claim})
	}
	for _, sealing := range actions.Seal {
		if w.tooLarge {
			n.Written(sealing.Run, journal.Run{}, fault.BadInputf("the report is too large"))
			continue
		}
		offer, _ := sealing.Pack()
		commands = append(commands, journal.Command{Run: sealing.Run, Sealing: offer})
	}
	for _, alarm := range actions.Alarm {
		commands = append(commands, journal.Command{Run: alarm.Run, Alarm: &alarm})
	}
	for _, halt := range actions.Halt {
		commands = append(commands, journal.Command{Run: halt.Run, Halt: &halt})
	}
	for _, command := range commands {
		if !n.noJournal {
			state, err := w.apply(command)
			n.Written(command.Run, state, err)
		}
	}
}

// finish requires a run to be sealed to its end within some ticks and claims.
func (w *world) finish(name string, ticks int, epoch uint64) {
	w.t.Helper()
	w.wait(ticks)
	if run := w.run(name); run.FirstUnsealed() != len(run.Phases) || run.Epoch != epoch {
		w.t.Fatalf("after %d ticks, want the run sealed in epoch %d: %+v", ticks, epoch, run)
	}
}

func TestRunsAreSpreadAndEachIsClaimedOnce(t *testing.T) {
	w := newWorld(t, 3)
	for i := range 9 {
		w.register(fmt.Sprint("run-", i), false)
	}
	leaders := map[*node]bool{}
	for i := range 9 {
		w.finish(fmt.Sprint("run-", i), 44, 1)
		leaders[w.leader(fmt.Sprint("run-", i))] = true
	}
	if len(leaders) < 2 || slices.ContainsFunc(w.nodes, func(n *node) bool { return len(n.runs) > 0 }) {
		t.Errorf("%d coordinators led, or one still remembers a finished run", len(leaders))
	}
}

func TestALeaderKnowsWhoWillFollowIt(t *testing.T) {
	w := newWorld(t, 6)
	w.register("run", false)
	w.wait(5)
	first := w.leader("run")
	unable := first.Succession("run")[0]
	w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == unable })].threads = 0
	w.wait(2)
	for _, next := range first.Succession("run")[:4] {
		w.leader("run").frozen = true
		w.wait(dispatch.Silence + 4)
		if got := w.run("run").Coordinator; got != next {
			t.Fatalf("%s took over, want %s", got, next)
		}
	}
}

func TestAnotherCoordinatorTakesOver(t *testing.T) {
	for name, test := range map[string]struct {
		fault func(*node)
		ticks int
	}{
		"frozen":          {func(n *node) { n.frozen = true }, dispatch.Silence},
		"without workers": {func(n *node) { n.threads = 0 }, 1},
		"without journal": {func(n *node) { n.noJournal = true }, outOfTouch},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			w.register("run", false)
			w.wait(5)
			old := w.leader("run")
			test.fault(old)
			w.finish("run", test.ticks+w.takes+4, 2)
			head := w.run("run").Head
			old.frozen = false
			w.wait(100)
			if w.run("run").Head != head {
				t.Error("the old leader wrote to the run")
			}
		})
	}
}

func TestAClaimIsSupersededOnlyByAnothersLaterOne(t *testing.T) {
	w := newWorld(t, 3)
	w.takes = 300
	w.register("run", false)
	w.wait(5)
	old := w.leader("run")
	old.frozen = true
	w.wait(dispatch.Silence + 4)
	next := w.leader("run")
	for claim, want := range map[journal.Claim]bool{
		{Run: "run", Coordinator: old.name}: true, {Run: "run", Coordinator: old.name, After: 1}: true,
		{Run: "run", Coordinator: old.name, After: 2}: false, {Run: "run", Coordinator: next.name, After: 1}: false,
		{Coordinator: old.name}: false,
	} {
		if next.Superseded(claim) != want {
			t.Errorf("for %+v, want %t", claim, want)
		}
	}
}

func TestACoordinatorThatWasCutOffListensBeforeItClaims(t *testing.T) {
	const away = 40
	for _, leaderIsWell := range []bool{true, false} {
		w := newWorld(t, 3)
		w.takes = 300
		w.register("run", false)
		w.wait(5)
		leader := w.leader("run")
		others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == leader })
		cut := others[0]
		cut.deaf, cut.noJournal = true, true
		w.wait(away)
		if cut.byName["run"].claiming {
			t.Fatal("it has sent a claim, which will arrive when the partition heals")
		}
		cut.noJournal = false
		if !leaderIsWell {
			leader.frozen, others[1].frozen = true, true
			w.finish("run", outOfTouch+w.takes+4, 2)
			continue
		}
		w.wait(away / 2)
		cut.deaf = false
		w.finish("run", w.takes, 1)
	}
}

// duel returns a world whose coordinators cannot hear each other, and have contested a run for some time.
func duel(t *testing.T, coordinators, takes int) *world {
	w := newWorld(t, coordinators)
	w.split, w.takes = true, takes
	w.wait(dispatch.Silence)
	w.register("run", false)
	w.wait(4 * shortestTerm)
	return w
}

func TestCoordinatorsWhoCannotHearEachOtherFinishARunOfAnyLength(t *testing.T) {
	for _, coordinators := range []int{2, 3, 10} {
		for _, takes := range []int{10, 300, 6000} {
			w := duel(t, coordinators, takes)
			w.wait(takes)
			if run := w.run("run"); run.Pending() || run.Epoch > uint64(40+takes/100) {
				t.Errorf("%d coordinators, %d ticks: pending %t in epoch %d", coordinators, takes, run.Pending(), run.Epoch)
			}
		}
	}
}

func TestATruceEndsWhenTheRivalCannotCompute(t *testing.T) {
	for name, fault := range map[string]func(*node){
		"frozen":          func(n *node) { n.frozen = true },
		"without workers": func(n *node) { n.threads = 0 },
		"without journal": func(n *node) { n.noJournal = true },
	} {
		w := duel(t, 2, 10_000)
		w.wait(1000)
		winner := w.leader("run")
		fault(winner)
		w.wait(longestTerm + 2)
		for range 1000 {
			if w.leader("run") == winner {
				t.Fatalf("a coordinator that is %s leads the run", name)
			}
			w.wait(1)
		}
	}
}

func TestLeadersThatFreezeInTurnAreEachReplacedAsSoonAsTheFirst(t *testing.T) {
	w := newWorld(t, 2)
	w.takes = 10_000
	w.register("run", false)
	for freeze := range 2*excusedPerDefeat - 1 {
		w.wait(300)
		old := w.leader("run")
		old.frozen = true
		w.wait(dispatch.Silence + 2)
		if w.leader("run") == old {
			t.Fatalf("the leader is not replaced after %d earlier freezes", freeze)
		}
		old.frozen = false
	}
}

func TestCoordinatorsWhoseLinkComesAndGoesFinishALongRun(t *testing.T) {
	w := newWorld(t, 2)
	w.takes = 3000
	w.register("run", false)
	for range 40 {
		w.split = false
		w.wait(10)
		w.split = true
		w.wait(90)
	}
	if run := w.run("run"); run.Pending() {
		t.Errorf("it is pending in epoch %d", run.Epoch)
	}
}

func TestADeposedLeaderTakesOverAtOnceFromASuccessorThatCrashes(t *testing.T) {
	w := newWorld(t, 2)
	w.takes = 300
	w.register("run", false)
	w.wait(2)
	first := w.leader("run")
	first.frozen = true
	w.wait(dispatch.Silence + 2)
	second := w.leader("run")
	first.frozen = false
	w.wait(2)
	second.frozen = true
	first.Lose(second.name)
	w.wait(2)
	if first == second || w.leader("run") != first {
		t.Errorf("%s led, then %s, and now %s", first.name, second.name, w.run("run").Coordinator)
	}
}

func TestACoordinatorThatOutlivesARecoveryGoesByWhatWasRecovered(t *testing.T) {
	w := newWorld(t, 2)
	w.register("lost-seals", true)
	w.finish("lost-seals", w.takes+4, 1)
	w.register("lost-run", false)
	w.wait(5)
	w.ledger = journal.NewLedger()
	w.register("lost-seals", true)
	w.must(journal.Command{Recover: true})
	w.register("new", false)
	w.finish("new", w.takes+4, 1)
	w.finish("lost-seals", w.takes+4, 1)
	if slices.ContainsFunc(w.nodes, func(n *node) bool { return len(n.runs) > 0 }) {
		t.Error("a coordinator still knows of the run that was lost")
	}
}

func TestAmendmentRestartsTheComputation(t *testing.T) {
	w := newWorld(t, 1)
	w.register("run", false)
	w.wait(30)
	w.must(journal.Command{
		Run: "run", Amend: &journal.Amend{Outline: outline("later"), After: w.run("run").Position()},
	})
	w.finish("run", w.takes+4, 1)
	if digest := w.run("run").Phases[1].Seal.Digest; digest != "of later" {
		t.Errorf("sealed the digest %q", digest)
	}
}

func TestForegroundDoesNotQueueBehindASweep(t *testing.T) {
	for threads, atOnce := range map[int]int{8: 2, 32: 4} {
		w := newWorld(t, 1)
		w.nodes[0].SetStaff(Staff{Workers: 1, Threads: threads, Memory: 64 << 30})
		for i := range 100 {
			w.register(fmt.Sprint("sweep-", i), true)
		}
		w.wait(10)
		if n := len(w.nodes[0].computing); n != atOnce {
			t.Errorf("%d large background runs are computing at once on %d threads", n, threads)
		}
		w.register("run", false)
		w.finish("run", w.takes+4, 1)
		w.finish("sweep-99", 50*(w.takes+4), 1)
	}
}

func TestConflictStopsTheRun(t *testing.T) {
	w := newWorld(t, 1)
	w.register("run", false)
	w.wait(5)
	w.nodes[0].Computed("run", nil, dispatch.ErrConflict)
	w.wait(100)
	if !strings.Contains(w.run("run").Alarm, "two different results") || w.run("run").FirstUnsealed() != 0 {
		t.Errorf("got %+v", w.run("run"))
	}
}

func TestRunOfAnotherModelIsLeftAlone(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[0].model = "newer"
	w.register("run", false)
	w.wait(100)
	if w.run("run").Epoch != 0 {
		t.Error("it was claimed")
	}
}

func TestWriteThatIsNoLongerRepeatedIsForgotten(t *testing.T) {
	m := New("a", model, 0)
	m.See(journal.Changes{Version: 2, Runs: []journal.Run{{
		Name: "run", Version: 2, Inputs: outline("plan").Inputs, Phases: outline("plan").Phases, Coordinator: "b",
	}}})
	if claims := m.Actions().Claim; len(claims) != 1 {
		t.Fatalf("claimed %v", claims)
	}
	m.Written("run", journal.Run{}, fault.Unavailablef("no quorum"))
	for range 2 * outOfTouch {
		m.Hear("b", Standing{Able: true, Version: 2})
		m.See(journal.Changes{Version: 2})
		m.Tick(threads)
	}
	if !m.InTouch() {
		t.Error("it still thinks itself cut off, and so offers nobody its workers")
	}
}

func TestComputingBeginsWithTheClaim(t *testing.T) {
	w := newWorld(t, 1)
	n := w.nodes[0]
	w.register("run", false)
	n.See(must.Have(w.ledger.Changes(n.Version())))
	if actions := n.Actions(); len(actions.Claim) != 1 || len(actions.Compute) != 1 {
		t.Fatalf("got %+v", actions)
	}
	n.Written("run", journal.Run{}, fault.Refusedf("another was quicker"))
	if actions := n.Actions(); len(actions.Abandon) != 1 {
		t.Errorf("after a refusal: %+v", actions)
	}
}

func TestNothingQueuesBehindAbandonedRuns(t *testing.T) {
	for _, background := range []bool{false, true} {
		w := newWorld(t, 2)
		w.takes = 10_000
		for i := range 40 {
			w.abandoned[fmt.Sprint("slow-", i)] = true
			w.register(fmt.Sprint("slow-", i), i%2 == 0)
		}
		w.wait(2 * attention)
		w.register("run", background)
		w.wait(4)
		n := w.leader("run")
		if !slices.ContainsFunc(n.computing, func(c computation) bool { return c.run.Name == "run" }) ||
			len(n.computing) > 1+maxUnattended {
			t.Errorf("background %t: %d runs are computing, and the awaited one must be among them",
				background, len(n.computing))
		}
	}
}

func TestOnlyAwaitedRunsAreComputedInsideACommand(t *testing.T) {
	w := newWorld(t, 0)
	w.abandoned["other"] = true
	w.register("other", false)
	w.register("named", false)
	w.nodes = []*node{{Machine: New("embedded", model, 0), threads: threads}}
	w.nodes[0].OnlyAwaited = true
	w.finish("named", w.takes+4, 1)
	if w.run("other").Epoch != 0 {
		t.Error("it took up a run that nobody named")
	}
}

func TestWaitingForARunKeepsItsOtherSeedsComputing(t *testing.T) {
	m := New("embedded", model, 0)
	m.OnlyAwaited = true
	o := outline("plan")
	m.See(journal.Changes{Version: 1, Runs: []journal.Run{{
		Name: "run-seed-2", SeedOf: "run", Background: true, Inputs: o.Inputs, Phases: o.Phases, Version: 1,
	}}})
	for range 3 * attention {
		m.Await("run")
		m.Tick(threads)
	}
	if actions := m.Actions(); len(actions.Compute) != 1 || len(actions.Abandon) > 0 {
		t.Errorf("it began %d computations, and abandoned %v", len(actions.Compute), actions.Abandon)
	}
}

func TestRepeatedErrorHaltsTheRunUntilItIsAskedFor(t *testing.T) {
	w := newWorld(t, 1)
	n := w.nodes[0]
	w.takes = 10_000
	w.register("run", false)
	fail := func(times int, err error) {
		for range times {
			w.wait(retryFailure << 6)
			n.computing = nil
			n.Computed("run", nil, err)
		}
		w.wait(1)
	}
	fail(5, fault.Unavailablef("no quorum"))
	if !w.run("run").Pending() {
		t.Fatal("the journal's absence was held against the run")
	}
	fail(maxFailures, errors.New("panic: index out of range"))
	if !strings.Contains(w.run("run").Halted, "index out of range") {
		t.Fatalf("got %+v", w.run("run"))
	}
	w.takes = 10
	w.register("run", false)
	w.finish("run", 20, 1)
}

func TestAReportThatTheJournalTurnsAwayHaltsItsRun(t *testing.T) {
	w := newWorld(t, 2)
	w.tooLarge = true
	w.register("run", false)
	w.wait(100)
	if halted := w.run("run").Halted; !strings.Contains(halted, "too large") {
		t.Errorf("the run is halted by %q", halted)
	}
}

// poll registers some runs, and asks about one after the other, each when the last question has been forgotten.
func (w *world) poll(runs, questions int) {
	for i := range runs {
		w.abandoned[fmt.Sprint("run-", i)] = true
		w.register(fmt.Sprint("run-", i), false)
	}
	for i := range questions {
		w.wait(attention + 10)
		w.nodes[0].Await(fmt.Sprint("run-", i%runs))
	}
}

func TestRunsThatArePolledInTurnKeepTheirSolves(t *testing.T) {
	w := newWorld(t, 1)
	w.solving, w.takes = true, 4*attention
	w.poll(2, 4)
	if w.run("run-0").Pending() || w.run("run-1").Pending() {
		t.Error("they have not finished in the time that they take")
	}
}

func TestARunThatIsPolledKeepsItsPlace(t *testing.T) {
	w := newWorld(t, 1)
	w.takes = 10_000
	const runs = 2 * maxUnattended
	w.poll(runs, 4*runs)
	w.wait(4)
	if len(w.nodes[0].computing) != runs {
		t.Errorf("%d of %d runs are computing", len(w.nodes[0].computing), runs)
	}
}

func TestTheJournalsReturnEndsAPauseThatItsAbsenceCaused(t *testing.T) {
	w := newWorld(t, 1)
	w.register("run", false)
	w.wait(3)
	m := w.nodes[0].Machine
	for failures := 0; failures < 8; m.Tick(threads) {
		if m.byName["run"].computing != nil {
			m.Computed("run", nil, fault.Unavailablef("no quorum"))
			failures++
		}
	}
	m.Actions()
	m.See(journal.Changes{Version: m.Version()})
	if len(m.Actions().Compute) != 1 {
		t.Errorf("the run waits for %d more ticks", m.byName["run"].notBefore-m.now)
	}
}
