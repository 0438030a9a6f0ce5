package overload

import (
	"context"
	"encoding"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/population/populationtest/storm"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/engine/enginetest"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/plan"
)

// sent returns a value as another process gets it.
func sent[T any, P interface {
	*T
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}](value P) P {
	got := P(new(T))
	return must.Have(got, got.UnmarshalBinary(must.Have(value.MarshalBinary())))
}

// apart rehearses a job from a phase on as a wide cluster does: all tasks travel, and so many plays go abreast.
// It returns the lottery of each cast too.
func apart(t *testing.T, job *engine.Job, first int, shelf engine.Shelf, abreast int) (rehearsal, []load.Lottery) {
	t.Helper()
	var mu sync.Mutex
	var casts []load.Lottery
	round := func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
		result, err := job.Compute(ctx, sent(task), task.Shards(), engine.Options{})
		if err != nil {
			return nil, err
		}
		return sent(result), nil
	}
	cast := func(c engine.Casting) engine.Company {
		mu.Lock()
		defer mu.Unlock()
		casts = append(casts, c.Lottery)
		return job.Alone(c, 1)
	}
	r := engine.Rehearsal{Job: job, FirstPhase: first, Round: round, Shelf: shelf}
	r.Abreast = func(bool) int { return abreast }
	r.Play = func(ctx context.Context, p *engine.Play, audience engine.Audience) (*engine.Play, error) {
		exchanges := 0
		c := engine.Rehearsal{Job: job, Round: round, Cast: cast}
		c.Due = func() bool {
			exchanges++
			return exchanges&(exchanges-1) == 0
		}
		p, err := c.Conduct(ctx, sent(p), engine.Audience{Tell: func(p *engine.Play) { audience.Tell(sent(p)) }})
		if err != nil {
			return nil, err
		}
		return sent(p), nil
	}
	phases, shares, err := r.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	mu.Lock()
	defer mu.Unlock()
	return rehearsal{job, phases, shares}, slices.Clone(casts)
}

// amended returns a plan with its later steps moved, dropped or added to.
func amended(p *plan.Plan, random *rand.Rand) *plan.Plan {
	other := *p
	other.Steps = slices.Clone(p.Steps)
	from, by := random.IntN(len(p.Steps)+1), 1+random.Int64N(p.End/8+1)
	other.End += by
	switch random.IntN(5) {
	case 0:
		other.Steps = other.Steps[:from]
	case 2: // A checkpoint changes nothing at the root.
		if from > 0 {
			other.Steps = slices.Insert(other.Steps, from, plan.Step{ID: "added", At: p.Steps[from-1].At + by})
		}
	case 3:
		if from < len(p.Steps) {
			other.Steps[from].At += by - p.End/16
		}
	case 1:
		other.Steps = append(other.Steps, plan.Step{ID: "added", At: p.End})
	default:
		for i := from; i < len(other.Steps); i++ {
			other.Steps[i].At += by
		}
	}
	return &other
}

func TestReuseAndSideBySidePlaysChangeNoByte(t *testing.T) {
	draw := func(seed uint64) populationtest.Case {
		if seed%2 == 0 {
			return storm.Moved(seed)
		}
		return randomCase(seed)
	}
	eachOf(t, draw, checkReuse)
}

func TestATrailMayHaveCrowdsBeyondItsPhasesNewEnd(t *testing.T) { checkReuse(t, randomCase(49), 49) }

// Each change builds on the last, so a play follows trails that were themselves left along trails.
func TestStepsThatMoveBackAndForthChangeNoByte(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for seed := *firstCase; seed < *firstCase+*cases/3; seed++ {
		t.Log("case", seed)
		p, people := storm.Sized(seed, 60).Reshaped(seed).Load(t)
		random, plans := rand.New(rand.NewPCG(seed, 2)), []*plan.Plan{p}
		for range 3 * min(len(p.Steps), 1) {
			p = must.Have(p.Validated())
			by := 1 + random.Int64N([]int64{2, 600, p.End/8 + 1}[random.IntN(3)])
			p.Steps[random.IntN(len(p.Steps))].At += by * int64(2*random.IntN(2)-1)
			if _, err := p.Validated(); err == nil {
				plans = append(plans, p)
			}
			p = plans[len(plans)-1]
		}
		checkInTurn(t, plans, people, seed, 1<<14)
	}
}

func checkReuse(t *testing.T, c populationtest.Case, seed uint64) {
	t.Helper()
	p, people := c.Load(t)
	random := rand.New(rand.NewPCG(seed, 1))
	budget := []int64{1 << 8, 1 << 14, 1 << 24}[random.IntN(3)]
	checkInTurn(t, []*plan.Plan{amended(p, random), p, amended(p, random)}, people, seed, budget)
}

// checkInTurn rehearses some plans with one shelf, and holds each to a fresh run.
func checkInTurn(t *testing.T, plans []*plan.Plan, people *population.Population, seed uint64, budget int64) {
	t.Helper()
	shelf, known := new(enginetest.Shelf), map[engine.Key]bool{}
	for _, p := range plans {
		p, err := p.Validated()
		if err != nil || people.Check(p) != nil {
			continue
		}
		job, first := must.Have(newJob(p, people, seed).WithBudget(budget)), 0
		for first < job.Phases()-1 && known[job.PhaseKey(first)] {
			first++
		}
		want := rehearse(t, job)
		got, _ := apart(t, job, first, shelf, 4)
		text := func(value ...any) string { return string(must.Have(json.MarshalIndent(value, "", " "))) }
		if diff := cmp.Diff(text(want.phases[first:], want.stored[first:]), text(got.phases, got.stored)); diff != "" {
			t.Fatalf("from phase %d, with a budget of %d (-fresh +reused):\n%s", first, budget, diff)
		}
		for phase := range job.Phases() {
			known[job.PhaseKey(phase)] = true
		}
	}
}

func TestAMovedDateAfterTheStormsCastsNobody(t *testing.T) {
	t.Parallel()
	p, people := twoStorms(500).Load(t)
	job, shelf := newJob(p, people, 1), new(enginetest.Shelf)
	if first, casts := apart(t, job, 0, shelf, 4); len(casts) < 4 || !first.dropped() {
		t.Fatalf("the first rehearsal had the casts %v", casts)
	}
	later := *p
	later.End += input.Day
	moved := newJob(must.Have(later.Validated()), people, 1)
	want := rehearse(t, moved)
	_, needed := apart(t, moved, 0, new(enginetest.Shelf), 1)
	for _, abreast := range []int{1, 4} {
		got, casts := apart(t, moved, job.Phases()-1, enginetest.ShelfOf(shelf.History()), abreast)
		if abreast > 1 { // Idle threads may begin lotteries that prove needless.
			casts = slices.DeleteFunc(casts, func(l load.Lottery) bool { return !slices.Contains(needed, l) })
		}
		if diff := cmp.Diff(want.phases[job.Phases()-1:], got.phases); diff != "" || len(casts) > 0 {
			t.Errorf("with %d abreast, it had the casts %v (-fresh +reused):\n%s", abreast, casts, diff)
		}
	}
}

// The phase before a moved step has another key, and here it holds both storms and the calms between them.
func TestAMovedStepSparesTheStormsBeforeIt(t *testing.T) {
	t.Parallel()
	p, people := twoStorms(500).Load(t)
	first := watch(t, newJob(p, people, 1))
	for _, by := range []int64{input.Hour, -input.Day} {
		other, calm := *p, p.StepIndex("calm")
		other.Steps = slices.Clone(p.Steps)
		other.Steps[calm].At += by
		moved := newJob(must.Have(other.Validated()), people, 1)
		got := watch(t, moved, first.shelf.History()...)
		if diff := cmp.Diff(rehearse(t, moved).phases, got.phases); diff != "" || len(got.casts) > 0 || !got.dropped() {
			t.Errorf("moved by %d s, it had the casts %v (-fresh +reused):\n%s", by, got.casts, diff)
		}
	}
}

func TestATrailIsNotFollowedWithoutItsWholeLeg(t *testing.T) {
	t.Parallel()
	p, people := twoStorms(500).Load(t)
	items, calm := watch(t, newJob(p, people, 1)).shelf.History(), p.StepIndex("calm")
	for _, item := range slices.Backward(items) { // Each leg of the storms' phase is replaced by its beginning.
		var leg struct {
			Until int64
			Next  struct{ Phase int }
		}
		if json.Unmarshal(item.Data, &leg) == nil && leg.Next.Phase == calm && leg.Until < p.End {
			items = append(items, item)
		}
	}
	p.Steps[calm].At += input.Hour
	moved := newJob(must.Have(p.Validated()), people, 1)
	got := watch(t, moved, items...)
	if diff := cmp.Diff(rehearse(t, moved).phases, got.phases); diff != "" || len(got.casts) == 0 {
		t.Errorf("it had the casts %v (-fresh +reused):\n%s", got.casts, diff)
	}
}
