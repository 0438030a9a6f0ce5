package dispatch

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
)

// tally stands in for a result: it lists the shards that it counts.
type tally struct {
	shards []int
	wrong  bool
}

func tallyOf(r Range) *tally {
	t := &tally{}
	for shard := r.From; shard < r.To; shard++ {
		t.shards = append(t.shards, shard)
	}
	return t
}

func (t *tally) Join(others ...*tally) *tally {
	sum := &tally{}
	for _, part := range append(others, t) {
		sum.shards, sum.wrong = append(sum.shards, part.shards...), sum.wrong || part.wrong
	}
	return sum
}

func (t *tally) Conflicts(other *tally) bool {
	return t.wrong != other.wrong || len(t.shards) != len(other.shards)
}

// A world runs a Pool against workers that compute speed shards in each tick.
type world struct {
	t        *testing.T
	pool     *Pool[*tally]
	workers  []*fakeWorker
	assigned []Assign
	parts    map[RoundID][]*tally
	done     map[RoundID]Done[*tally]
}

type fakeWorker struct {
	id     MemberID
	speed  float64
	frozen bool
	deaf   bool // to cancellations
	shares bool // gives shards back when asked
	tasks  []fakeTask
}

type fakeTask struct {
	Assign
	left  float64
	asked bool
}

func newWorld(t *testing.T, workers, threads int, speed float64) *world {
	w := &world{t: t, pool: NewPool[*tally](), parts: map[RoundID][]*tally{}, done: map[RoundID]Done[*tally]{}}
	for range workers {
		w.join(threads, speed, false)
	}
	return w
}

func (w *world) join(threads int, speed float64, relay bool) *fakeWorker {
	worker := &fakeWorker{id: w.pool.Join(threads, relay, nil), speed: speed}
	w.workers = append(w.workers, worker)
	return worker
}

func (w *world) kill(i int) {
	w.pool.Leave(w.workers[i].id)
	w.workers = slices.Delete(w.workers, i, i+1)
}

func (w *world) deliver() {
	actions := w.pool.Actions()
	w.assigned = append(w.assigned, actions.Assign...)
	for _, worker := range w.workers {
		for _, a := range actions.Assign {
			if a.Member == worker.id {
				worker.tasks = append(worker.tasks, fakeTask{Assign: a, left: float64(a.Shards.Len())})
			}
		}
		for i, task := range worker.tasks {
			worker.tasks[i].asked = task.asked || slices.Contains(actions.AskBack, AskBack{worker.id, task.Ticket})
		}
		worker.tasks = filter(worker.tasks, func(task fakeTask) bool {
			return worker.deaf || !slices.Contains(actions.Cancel, Cancel{worker.id, task.Ticket})
		})
	}
	for _, part := range actions.Part {
		w.parts[part.Round] = append(w.parts[part.Round], part.Result)
	}
	for _, done := range actions.Done {
		if _, twice := w.done[done.Round]; twice {
			w.t.Fatalf("round %d ended twice", done.Round)
		}
		w.done[done.Round] = done
	}
}

func (w *world) tick() {
	w.deliver()
	for _, worker := range w.workers {
		if worker.frozen {
			continue
		}
		w.pool.Hear(worker.id)
		for i := range worker.tasks {
			task := &worker.tasks[i]
			if task.asked && worker.shares {
				w.giveBack(task)
			}
			w.pool.Advance(worker.id, task.Ticket, task.Shards.Len()-int(task.left))
			task.left -= worker.speed / float64(len(worker.tasks))
			if task.left <= 0 {
				w.pool.Finish(worker.id, task.Ticket, tallyOf(task.Shards))
			}
		}
		worker.tasks = filter(worker.tasks, func(task fakeTask) bool { return task.left > 0 })
	}
	w.pool.Tick()
	w.deliver()
}

func (w *world) giveBack(task *fakeTask) {
	shards := max(int(task.left)-1, 0) / 2
	task.Shards.To -= shards
	task.left -= float64(shards)
	task.asked = false
	for i, a := range w.assigned {
		if a.Ticket == task.Ticket {
			w.assigned[i].Shards = task.Shards
		}
	}
	w.pool.GivenBack(task.Member, task.Ticket, shards)
}

func (w *world) wait(ticks int) {
	for range ticks {
		w.tick()
	}
}

// await returns the ticks until a round ends, and checks that it counted each shard once.
func (w *world) await(id RoundID, shards Range) (ticks int) {
	w.t.Helper()
	for ; w.done[id].Round == 0; ticks++ {
		if ticks > 20000 {
			w.t.Fatalf("round %d never ended", id)
		}
		w.tick()
	}
	for _, parts := range [][]*tally{w.done[id].Parts, w.parts[id]} {
		counted := slices.Sorted(slices.Values(new(tally).Join(parts...).shards))
		if err := w.done[id].Err(); err != nil || !slices.Equal(counted, tallyOf(shards).shards) {
			w.t.Fatalf("round %d over %v counted %v, error %v", id, shards, counted, err)
		}
	}
	return ticks
}

var thousand = Range{0, 1000}

func (w *world) start() RoundID { return w.pool.Start(Round{Task: "task", Shards: thousand}) }

// storm runs random rounds under random faults, heals the cluster and requires them all to end.
func storm(t *testing.T, seed uint64, urgent bool) []Assign {
	random := rand.New(rand.NewPCG(seed, 0))
	w := newWorld(t, random.IntN(6), 2, 1)
	for urgent && len(w.workers) < 20 {
		worker := w.join(2, 1, false)
		worker.shares = seed%2 == 0
		w.pool.Engage(worker.id, 2*random.IntN(2))
	}
	var ids []RoundID
	var ranges []Range
	for range 300 {
		w.tick()
		switch event, n := random.IntN(30), len(w.workers); {
		case event == 0:
			shards := Range{3, 4 + random.IntN(3)*20}
			ranges = append(ranges, shards)
			ids = append(ids, w.pool.Start(Round{
				Task: "task", Shards: shards, Priority: Priority(random.IntN(3)), Local: random.IntN(3) == 0,
				Job: string(rune('a' + len(ids)%5)), Urgent: urgent, Aside: urgent && len(ids)%2 == 0,
			}))
		case event == 1:
			worker := w.join(1+random.IntN(8), 0.05+random.Float64(), random.IntN(4) == 0)
			worker.deaf, worker.shares = random.IntN(2) == 0, seed%2 == 0
			w.pool.Update(worker.id, 1+random.IntN(8), Holdings{"task": {{3 + 7*n, 13 + 7*n}}})
		case event == 2 && n > 0:
			w.kill(random.IntN(n))
		case event == 3 && n > 0:
			w.workers[random.IntN(n)].frozen = random.IntN(2) == 0
		case event == 4 && n > 0:
			w.pool.Update(w.workers[random.IntN(n)].id, random.IntN(4), nil)
		case event < 8 && len(w.assigned) > 0:
			a := w.assigned[random.IntN(len(w.assigned))]
			w.pool.Finish(a.Member, a.Ticket, tallyOf(a.Shards))
		}
	}
	w.join(4, 4, false)
	for i, id := range ids {
		w.await(id, ranges[i])
	}
	if len(w.pool.pieces) > 0 ||
		slices.ContainsFunc(w.pool.members, func(m *member) bool { return m.loadUpTo(Unattended) != 0 }) {
		t.Fatalf("seed %d: work is left on the books after the last round", seed)
	}
	return w.assigned
}

func TestEachShardCountsOnceUnderRandomFaults(t *testing.T) {
	testsize.Long(t)
	for seed := range uint64(1000) {
		if assigned := storm(t, seed, false); seed < 50 && !slices.Equal(assigned, storm(t, seed, false)) {
			t.Fatalf("seed %d does not replay", seed)
		}
		if seed < 200 {
			storm(t, seed, true)
		}
	}
}

func TestSplitFollowsThreads(t *testing.T) {
	w := newWorld(t, 1, 1, 100)
	w.join(3, 300, false)
	w.await(w.start(), thousand)
	for i, want := range []Range{{0, 250}, {250, 1000}} {
		if a := w.assigned[i]; a.Shards != want || a.Member != w.workers[i].id {
			t.Errorf("assignment %d is %+v, want %v", i, a, want)
		}
	}
}

// Eight workers need 40 ticks without a fault, and seven need 6 more for the eighth's share.
func TestCostOfOneFaultAtTheWorstMoment(t *testing.T) {
	for name, test := range map[string]struct {
		fault func(*world)
		ticks int
	}{
		"death":    {func(w *world) { w.kill(3) }, 40 + 7},
		"freeze":   {func(w *world) { w.workers[3].frozen = true }, 40 + Silence + 7},
		"slowness": {func(w *world) { w.workers[3].speed = 0.001 }, 40 + patience + 40/4 + 7},
	} {
		w := newWorld(t, 8, 4, 3.125)
		id := w.start()
		w.wait(39)
		test.fault(w)
		if ticks := 39 + w.await(id, thousand); ticks > test.ticks {
			t.Errorf("%s: took %d ticks, want at most %d", name, ticks, test.ticks)
		}
		if ticks := w.await(w.start(), thousand); ticks > 47 {
			t.Errorf("%s: the next round took %d ticks, so it waited for the same worker again", name, ticks)
		}
	}
}

func TestNobodyIsRacedWhileResultsKeepComing(t *testing.T) {
	w := newWorld(t, 0, 0, 0)
	for i := range 1000 {
		w.join(1, 1/(2+float64(i)/5), false)
	}
	w.await(w.start(), thousand)
	if stats := w.pool.Stats(); stats != (Stats{}) {
		t.Errorf("a hundredfold spread of finishing times caused %+v", stats)
	}
}

func TestRoundWaitsForWorkersAndSpreadsAsTheyReturn(t *testing.T) {
	w := newWorld(t, 0, 0, 0)
	id := w.start()
	w.wait(500)
	for range 8 {
		w.join(4, 3.125, false)
	}
	if ticks := w.await(id, thousand); ticks > 42 {
		t.Errorf("took %d ticks; eight workers need 40", ticks)
	}
}

func TestIdleWorkersHelpBusyOnes(t *testing.T) {
	w := newWorld(t, 4, 1, 4)
	id := w.start()
	w.workers[0].speed = 2
	w.wait(10)
	w.join(1, 4, false)
	for _, worker := range w.workers {
		worker.shares = true
	}
	if ticks := 10 + w.await(id, thousand); ticks > 66 {
		t.Errorf("took %d ticks; an even cut needs 58, and the slow worker alone 125", ticks)
	}
	if stats := w.pool.Stats(); stats.GivenBack == 0 || stats.Raced > 0 {
		t.Errorf("got %+v, want shards given back and none computed twice", stats)
	}
}

func TestHelpDoesNotWaitForAHeartbeat(t *testing.T) {
	w := newWorld(t, 2, 1, 0)
	w.start()
	w.deliver()
	quick, slow := w.assigned[0], w.assigned[1]
	w.pool.Finish(quick.Member, quick.Ticket, tallyOf(quick.Shards))
	if got, want := w.pool.Actions().AskBack, []AskBack{{slow.Member, slow.Ticket}}; !slices.Equal(got, want) {
		t.Errorf("asked %v for shards, want %v", got, want)
	}
}

func TestAnIdleRelayHelpsTheLeadersWorkers(t *testing.T) {
	w := newWorld(t, 1, 1, 2)
	w.workers[0].shares = true
	w.join(1, 10, true)
	if ticks := w.await(w.start(), thousand); ticks > 100 || w.pool.Stats().Raced > 0 {
		t.Errorf("took %d ticks with %+v; an even cut needs 84, and the slow worker alone 250", ticks, w.pool.Stats())
	}
}

func TestWorkersThatJoinARelayEarlyAreUsed(t *testing.T) {
	w := newWorld(t, 0, 0, 0)
	w.join(10, 5, true)
	growing := w.join(2, 1, true)
	id := w.start()
	w.wait(5)
	w.pool.Update(growing.id, 10, nil)
	growing.speed = 5
	if ticks := 5 + w.await(id, thousand); ticks > 108 {
		t.Errorf("took %d ticks; an even cut needs 100, and the first cut 167", ticks)
	}
}

func TestLostRelaysWorkersAreAwaited(t *testing.T) {
	w := newWorld(t, 0, 0, 0)
	w.join(4, 12.5, true)
	w.join(4, 12.5, false)
	id := w.start()
	w.tick()
	w.kill(0)
	w.tick()
	w.join(4, 12.5, false)
	if ticks := w.await(id, thousand); ticks > 40+regroup {
		t.Errorf("took %d ticks; with the worker that moved here, the two need 40", ticks)
	}
	if ticks := w.await(w.start(), thousand); ticks > 40 {
		t.Errorf("the next round took %d ticks, so it is lopsided", ticks)
	}
}

func TestTheLastFewOfALostRelaysWorkersAreHardlyAwaited(t *testing.T) {
	w := newWorld(t, 10, 1, 1)
	w.join(10, 10, true)
	w.kill(10)
	for range 9 {
		w.join(1, 1, false)
	}
	w.pool.Start(Round{Shards: thousand})
	w.wait(regroup / 3)
	if len(w.assigned) != 19 {
		t.Errorf("%d of 19 workers have begun", len(w.assigned))
	}
}

func TestWorkersThatDieWithARelayAreNotAwaited(t *testing.T) {
	w := newWorld(t, 10, 1, 1)
	w.join(4, 4, true)
	for _, lost := range []int{10, 0, 1, 2} {
		w.kill(lost)
	}
	for range 4 {
		w.join(1, 1, false)
	}
	if w.pool.Regrouping() {
		t.Error("all of the relay's workers are back, and the pool still waits")
	}
}

func TestShardsGoToThoseWhoHoldThem(t *testing.T) {
	w := newWorld(t, 0, 0, 0)
	want := map[Range]MemberID{}
	join := func(relay bool, held ...Range) {
		id := w.pool.Join(1, relay, Holdings{"task": held, "another": {thousand}})
		w.workers = append(w.workers, &fakeWorker{id: id, speed: 1000})
		for _, shards := range held {
			want[shards] = id
		}
	}
	w.join(3, 0, true) // the old leader
	join(false, Range{200, 400}, Range{500, 600})
	join(true, Range{600, 900})
	w.kill(0)
	id := w.start()
	w.wait(regroup / 2)
	join(false, Range{0, 200}) // Two more of the old leader's workers never come.
	if ticks := w.await(id, thousand); ticks > regroup {
		t.Errorf("took %d ticks", ticks)
	}
	for _, a := range w.assigned {
		if want[a.Shards] == a.Member {
			delete(want, a.Shards)
		}
	}
	if len(want) > 0 {
		t.Errorf("%v were not given to their holders: %v", want, w.assigned)
	}
}

func TestADeadWorkersInstalmentsCount(t *testing.T) {
	w := newWorld(t, 2, 1, 0)
	id := w.start()
	w.deliver()
	first := w.assigned[0]
	w.pool.GivenBack(first.Member, first.Ticket, 100)
	w.pool.Finish(first.Member, first.Ticket, tallyOf(Range{0, 400}))
	w.kill(0)
	w.workers[0].speed = 10
	if ticks := w.await(id, thousand); ticks > 62 {
		t.Errorf("took %d ticks; the 600 shards that are left need 60", ticks)
	}
}

func TestOneTasksFailuresDoNotIdleAWorker(t *testing.T) {
	w := newWorld(t, 2, 1, 10)
	broken := w.pool.Start(Round{Shards: Range{0, 1}})
	w.deliver()
	w.pool.Fail(w.assigned[0].Member, w.assigned[0].Ticket, errors.New("panic"))
	w.pool.Abandon(broken)
	if ticks := w.await(w.start(), thousand); ticks > 51 {
		t.Errorf("took %d ticks; the two need 50", ticks)
	}
}

func TestDifferentResultsForOneRangeEndTheRound(t *testing.T) {
	w := newWorld(t, 3, 1, 10)
	w.workers[0].frozen, w.workers[2].speed = true, 1
	id := w.pool.Start(Round{Shards: Range{0, 300}})
	w.wait(Silence + 1)
	late := w.assigned[0]
	for _, part := range w.assigned[3:] {
		w.pool.Finish(part.Member, part.Ticket, tallyOf(part.Shards))
	}
	wrong := tallyOf(late.Shards)
	wrong.wrong = true
	w.pool.Finish(late.Member, late.Ticket, wrong)
	w.wait(100)
	if err := w.done[id].Err(); !errors.Is(err, ErrConflict) {
		t.Errorf("got %v, want a conflict", err)
	}
}

func TestFailingRangeMovesOnAndThenEndsTheRound(t *testing.T) {
	w := newWorld(t, 4, 1, 0)
	id := w.pool.Start(Round{Shards: Range{0, 1}})
	broken := errors.New("broken")
	for i := range maxFailures {
		w.deliver()
		if a := w.assigned[i]; a.Member == w.workers[i].id {
			w.pool.Fail(a.Member, a.Ticket, broken)
		}
	}
	w.deliver()
	if err := w.done[id].Err(); !errors.Is(err, broken) {
		t.Errorf("got %v after %+v", err, w.assigned)
	}
}

func TestPollMakesDoWithThoseWhoAnswer(t *testing.T) {
	w := newWorld(t, 4, 1, 1)
	w.workers[0].frozen, w.workers[1].speed = true, 0
	id := w.pool.Start(Round{Shards: Range{0, 1}, Poll: true})
	w.wait(patience + 2)
	if done := w.done[id]; done.Err() != nil || len(done.Parts) != 2 {
		t.Errorf("got %+v, want two answers", done)
	}
}

func TestTheLastShardsOfASlowWorkerAreSoonComputedElsewhereToo(t *testing.T) {
	w := newWorld(t, 32, 8, 8)
	for _, worker := range w.workers {
		worker.shares = true
	}
	w.workers[0].speed = 0.01
	if ticks := w.await(w.pool.Start(Round{Shards: thousand}), thousand); ticks > patience+6 {
		t.Errorf("it took %d ticks", ticks)
	}
	if !w.pool.trusted(w.pool.byID[w.workers[0].id]) {
		t.Error("the worker is shunned")
	}
}
