package service

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// The ledger sees a turn only if the bad news comes before the amendment that makes up for it. For the other order, the
// record is judged again without each amendment that is not exempt, and with all the others.

// addResetting saves whose behaviour an amendment changes. To store a population anew for a model changes nobody's.
func (l *Local) addResetting(ctx context.Context, stakes *journal.Stakes, c change, d population.Difference) error {
	storesAnew := c.from.Model != c.to.Model && !c.after.manifest.Revises(c.before.manifest)
	if len(d.Resettings) == 0 && !d.Profiles || storesAnew {
		return nil
	}
	roster, err := l.roster(ctx, c.after, c.to.Seed)
	if err != nil {
		return err
	}
	list, users, err := roster.Largest(d.Resettings, triedResolvers)
	if err != nil {
		return err
	}
	stakes.Resettings = append(stakes.Resettings,
		journal.Resetting{From: c.from.Population, To: c.to.Population, List: journal.Hash(list), Users: users})
	return l.store.PutBlobs(ctx, [][]byte{list})
}

// addHelped finds the steps whose go needs an earlier amendment. Those that need an earlier end are loosened too.
func (l *Local) addHelped(ctx context.Context, run journal.Run, found *journal.Found) error {
	history, err := l.Journal(ctx, run.Name)
	if err != nil {
		return err
	}
	before := history.Entries
	before = before[:1+slices.IndexFunc(before, func(e journal.Entry) bool { return e.Hash == run.Head })]
	for len(before) > 0 && before[len(before)-1].Inputs == run.Inputs {
		before = before[:len(before)-1]
	}
	if len(before) == 0 {
		return nil
	}
	key := runHead{run.Created, fmt.Sprint(run.Saved, len(before))}
	more, err := l.helps.Await(ctx, key, func() (journal.Found, error) {
		return guarded(ctx, l.turns, run.Resolvers > smallItems, func(ctx context.Context) (journal.Found, error) {
			h := hindsight{Local: l, run: run, needed: make([]bool, len(run.Phases))}
			return h.find(ctx, before, found.Loosened)
		})
	})
	if err == nil {
		found.Helped, found.Loosened = more.Helped, more.Loosened
	}
	return err
}

// A hindsight judges a run without one amendment after another.
type hindsight struct {
	*Local
	run     journal.Run
	present draft
	// plans holds the present one, and what it would be without some amendments.
	plans []*plan.Plan
	// needed is set for each phase whose go needs one of them.
	needed []bool
	// spare is the thinnest margin of any go, in users.
	spare int64
}

// find takes the entries before the last change of inputs, and the steps that are known to be loosened.
func (h *hindsight) find(ctx context.Context, before []journal.Entry, loosened []string) (f journal.Found, err error) {
	h.present, err = h.savedDraft(ctx, h.run.Inputs)
	if err == nil {
		err = h.recallPlans(ctx, before)
	}
	if err != nil {
		return f, err
	}
	var longer, others []*plan.Plan
	for _, p := range h.plans[1:] {
		switch is := h.plans[0]; {
		case p.End > is.End && asksSameRoot(p, is):
			longer = append(longer, p)
		case loosened != nil || !asksSameRoot(p, is):
			others = append(others, p)
		}
	}
	err = h.judge(ctx, h.present, longer)
	f.Loosened = h.neededOr(loosened)
	if err == nil {
		err = h.withoutResettings(ctx, before[len(before)-1].Population)
	}
	if err == nil {
		err = h.judge(ctx, h.present, others)
	}
	f.Helped = h.neededOr(nil)
	return f, err
}

// neededOr lists, in order, the steps that are needed or among some others.
func (h *hindsight) neededOr(others []string) (steps []string) {
	for i, phase := range h.run.Phases {
		if h.needed[i] || slices.Contains(others, phase.Step) {
			steps = append(steps, phase.Step)
		}
	}
	return steps
}

// isSettled reports whether no go is left to doubt.
func (h *hindsight) isSettled() bool {
	for i := h.run.Saved; i < len(h.needed); i++ {
		if !h.needed[i] && h.run.DecisionOf(i) == report.Go {
			return false
		}
	}
	return true
}

// unlessImpossible passes over inputs that do not fit together, since no order of the amendments leads to those.
func unlessImpossible(err error) error {
	if fault.KindOf(err) == fault.BadInput {
		return nil
	}
	return err
}

// recallPlans finds those since the last irreversible step, and the latest end to which the run is held.
func (h *hindsight) recallPlans(ctx context.Context, before []journal.Entry) error {
	h.plans = []*plan.Plan{h.present.plan}
	is, passed := h.present.plan, false
	read, tried := h.run.Plan, map[string]bool{is.SpelledOut().Hash(): true}
	add := func(other plan.Plan, was *plan.Plan) {
		other.End = max(was.End, is.End)
		if p, err := other.Validated(); err == nil && !tried[p.SpelledOut().Hash()] {
			h.plans, tried[p.SpelledOut().Hash()] = append(h.plans, p), true
		}
	}
	var since []rescheduling
	next := is
	for _, entry := range slices.Backward(before) {
		passed = passed || entry.Kind == journal.KindStep && entry.Step == h.run.Phases[h.run.LastIrreversible()].Step
		if entry.Plan == read || entry.Seq < h.run.TermsSince {
			continue
		}
		read = entry.Plan
		was, err := jobs.Plan(ctx, h.store, entry.Plan)
		if err != nil {
			return err
		}
		if passed {
			add(*is, was)
			continue
		}
		if reschedules(was, next) {
			since = append(since, rescheduling{was, next})
		}
		for _, other := range withAndWithout(since, was, is, h.run.Saved) {
			add(other, was)
		}
		next = was
	}
	return nil
}

// onPresentDates returns an earlier plan with all that is exempt or only known better in the present one.
// A step that has been added since, such as a checkpoint or a back-out, stays.
func onPresentDates(was, is *plan.Plan, saved int) plan.Plan {
	other := *is
	other.Zone, other.Sites = was.Zone, was.Sites
	if was.Limits != nil {
		other.Limits = was.Limits
	}
	other.Steps = slices.Clone(is.Steps)
	for _, step := range was.Steps {
		switch i := is.StepIndex(step.ID); {
		case i >= saved:
			step.At = is.Steps[i].At
			other.Steps[i] = step
		case i < 0 && (saved == 0 || step.At > is.Steps[saved-1].At):
			other.Steps = append(other.Steps, step)
		}
	}
	slices.SortStableFunc(other.Steps, func(a, b plan.Step) int { return int(a.At - b.At) })
	return other
}

// judge notes each go of the run that is none with a draft's population under any of some plans.
func (h *hindsight) judge(ctx context.Context, other draft, plans []*plan.Plan) error {
	for _, other.plan = range plans {
		for _, seed := range h.run.AllSeeds() {
			if h.isSettled() {
				return nil
			}
			if err := unlessImpossible(h.judgeOnSeed(ctx, other, seed)); err != nil {
				return err
			}
		}
	}
	return nil
}

// note lets the last phase answer for a step that was dropped.
func (h *hindsight) note(phases []report.Phase) {
	for _, phase := range phases {
		i, kept := h.run.Find(phase.Step)
		if !kept {
			i = len(h.needed) - 1
		}
		h.needed[i] = h.needed[i] || phase.Decision != report.Go && h.run.DecisionOf(i) == report.Go
	}
}

// judgeOnSeed plays only a small run's overload, since it is the work of a replica.
// After a turn it plays none, since the gate has that objection already.
func (h *hindsight) judgeOnSeed(ctx context.Context, other draft, seed uint64) error {
	job, err := h.newJob(ctx, other, seed)
	if err != nil {
		return err
	}
	phases, err := job.Unloaded(ctx, onHalfTheCores())
	h.note(phases)
	if err != nil || h.isSettled() || h.run.Resolvers > smallItems || len(h.run.Turned) > 0 {
		return err
	}
	phases, err = guarded(ctx, h.turns, true, func(ctx context.Context) ([]report.Phase, error) {
		return h.play(ctx, job)
	})
	h.note(phases)
	return err
}

// play ends once some go is lost, which is enough to need a reason. It leaves out the phases that stay undecided so.
func (h *hindsight) play(ctx context.Context, job *engine.Job) ([]report.Phase, error) {
	brief, err := job.StoppingEarly()
	if err != nil {
		return nil, err
	}
	phases, err := h.runJob(ctx, brief)
	first := slices.IndexFunc(phases, func(p report.Phase) bool { return p.Decision != report.Go })
	switch {
	case first < 0:
	case first < h.run.Saved: // A past phase needs no reason.
		phases, err = h.runJob(ctx, job)
	default:
		later := slices.DeleteFunc(phases[first+1:], func(p report.Phase) bool { return p.Decision != report.NoGo })
		phases = phases[:first+1+len(later)]
	}
	return phases, err
}

func (h *hindsight) runJob(ctx context.Context, job *engine.Job) ([]report.Phase, error) {
	if h.probe.plays != nil {
		h.probe.plays(job)
	}
	phases, _, err := job.Run(ctx, onHalfTheCores())
	return phases, err
}

// A probe tells tests of a hindsight's costly work, which its answers do not show.
type probe struct {
	plays func(*engine.Job)
	omits func(population.Omission)
}

// bears reports whether it is sure to cost no go if so many more users are harmed under a plan.
func (h *hindsight) bears(p *plan.Plan, harmed int64) bool {
	return harmed == 0 || harmed <= h.spare && p.Hash() == h.run.Plan
}

func onHalfTheCores() engine.Options {
	const threadBytes = 16 << 20
	return engine.Options{Threads: parallel.Affordable(threadBytes, (runtime.GOMAXPROCS(0)+1)/2)}
}

// usersHarmed bounds those who fare worse with a draft's population than with the present one, under its plan.
func (h *hindsight) usersHarmed(ctx context.Context, other draft, seed uint64) (int64, error) {
	job, err := h.newJob(ctx, other, seed)
	if err != nil {
		return 0, err
	}
	present := h.present
	present.plan = other.plan
	own, err := h.newJob(ctx, present, seed)
	if err != nil {
		return 0, err
	}
	return job.UsersHarmed(ctx, own, onHalfTheCores())
}

func (h *hindsight) findSpare(ctx context.Context) error {
	h.spare = math.MaxInt64
	for i := h.run.Saved; i < len(h.run.Phases); i++ {
		for _, sealed := range h.run.ReportsFor(i) {
			shown, err := h.SealedReport(ctx, sealed.Report)
			switch {
			case err != nil:
				return err
			case sealed.Decision != report.Go:
			case shown.Limit == nil:
				h.spare = 0
			default:
				h.spare = min(h.spare, shown.Limit.LeastMargin())
			}
		}
	}
	return nil
}
