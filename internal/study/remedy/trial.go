package remedy

import (
	"cmp"
	"context"
	"crypto/sha256"
	"math"
	"slices"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A search is the state of one call to Find, or of one lever in it: see fork.
type search struct {
	scratch *sweep.Scratch
	run     journal.Run
	// seeds are the run's, with the deciding one first. A change must be a go on all.
	seeds []uint64
	// plan is the one that the levers change: planned, or that with a checkpoint.
	plan, planned *plan.Plan
	manifest      *population.Manifest
	unchanged     inputs
	mendable      [verdict.Causes]bool
	// fixed counts the steps that may not move, and past the phases that need not be a go.
	fixed, past int
	// performed counts the steps that have really been taken.
	performed int
	// now is the latest second that the run knows to have come, by a fixed step, an observation or signals.
	now int64

	// strained is set if a site is short in the run as it is, and onlyOverload if it has no other trouble.
	strained, onlyOverload bool
	// dearPlay is the events above which a go's other seeds may go unplayed.
	dearPlay int64
	// hopeful is set while a go against a root that drops nothing passes for one.
	hopeful bool
	// oneIn says how small a part of the population screens dates. It is zero if none does.
	oneIn int64
	// Polls of dates have dateGrain, and those of other seeds seedGrain.
	dateGrain, seedGrain grain
	// bars are what a change must meet beyond a go on the run's seeds.
	bars          []bar
	trials        map[inputs]*trial
	base, closest *trial
	// reports holds that of each rehearsal so far, by whichever lever.
	reports *memo.Memo[rehearsal, report.Report]
	// tallies holds the owners in trouble, by the name of a rehearsal.
	tallies *memo.Memo[string, map[string]analysis.Tally]
	// latest is the last go on the run's seeds, if only against a root that drops nothing. It may be nil.
	latest *trial
	// hope is a lever's answer that only overload has undone. It may be nil.
	hope *trial
	// paid marks the changes that have been counted against an allowance, or screened.
	paid  map[inputs]bool
	ahead *lookAhead
	// lesson is the margin that the run's own seed would have needed, for a lever's first answer to
	// be safe from chance.
	lesson *bar

	// A pull of the lever in use may make allowance trials, and has left of them.
	allowance, left int
	// Its purse is empty when the bill comes to emptyAt. At stopAt the pull ends its trials, but for the few that it
	// examines: those lead to a generous go.
	bill                   *bill
	purse, emptyAt, stopAt int64
	// It may still hold earlier trials to new bars, which keeps its answer near the last. As a lastResort it may not.
	lastResort bool
	// cutShort is set once it has asked for more.
	cutShort bool
	progress progress
}

func newSearch(ctx context.Context, scratch *sweep.Scratch, run journal.Run) (*search, error) {
	job, err := jobs.Load(ctx, scratch.Service, run.Inputs)
	if err != nil {
		return nil, err
	}
	s := &search{scratch: scratch, run: run, plan: job.Plan(), planned: job.Plan(), trials: map[inputs]*trial{}}
	s.reports, s.paid = memo.New[rehearsal, report.Report](math.MaxInt32), map[inputs]bool{}
	s.bill, s.tallies = newBill(), memo.New[string, map[string]analysis.Tally](math.MaxInt32)
	s.ahead = newLookAhead(ctx, scratch.Threads)
	s.progress.whole, s.progress.options = new(atomic.Int64), new(atomic.Int64)
	if s.plan.Limits == nil {
		return nil, fault.BadInputf("the plan of run %s has no limits, so nothing can make it a go", run.Name).
			WithFix("add some, such as limits: {users_failing: 0.5%%}, and rehearse it again")
	}
	s.seeds, err = records.DecidingFirst(ctx, scratch.Service, run)
	if err != nil {
		return nil, err
	}
	s.mendable = mendableCauses(s.plan.Limits.Except)
	s.allowance, s.dearPlay = fewestRehearsals, 20_000_000
	// A rehearsal that has run to its end is a what-if as a whole. Any other run goes on from its saved steps.
	if run.Actual || run.Saved < len(s.plan.Steps) {
		s.fixed = run.Saved
	}
	s.performed = run.Past()
	s.fixed, s.past = max(s.fixed, s.performed), s.performed
	s.now, err = job.Roster().LastObserved()
	if err != nil {
		return nil, err
	}
	if s.fixed > 0 {
		s.now = max(s.now, s.plan.Steps[s.fixed-1].At)
	}
	history, err := scratch.Service.Journal(ctx, cmp.Or(run.SeedOf, run.Name))
	if err != nil {
		return nil, err
	}
	if last := history.LastSignals(); !last.IsZero() {
		s.now = max(s.now, last.Add(day).Unix()-1-s.plan.Start.Unix())
	}
	s.manifest, err = jobs.Manifest(ctx, scratch.Service, run.Population)
	if err != nil {
		return nil, err
	}
	s.unchanged = inputs{s.plan.Hash(), s.manifest.Hash()}
	s.begin("rehearsing the plan as it is", 0)
	s.base, err = s.examine(ctx, change{plan: s.plan})
	if err != nil {
		return nil, err
	}
	s.setBudget()
	return s, s.findStrain(ctx)
}

// present is the moment before which no step may be put.
func (s *search) present() int64 {
	if s.fixed == 0 && !s.run.Actual {
		return 0
	}
	return max(s.firstDay().Unix()-s.plan.Start.Unix(), 0)
}

// A change is a plan to follow in place of the run's, and the owners who do their tasks.
type change struct {
	plan   *plan.Plan
	owners []string
	// tasks may also have those of owners who are not asked. It is replaced, never changed.
	tasks map[string][]task
}

func (c change) withPlan(p *plan.Plan) change {
	c.plan = p
	return c
}

// inputs tells changes apart, by the hashes of their plan and population.
type inputs struct {
	plan       string
	population [sha256.Size]byte
}

// A trial is a change and how it came out.
type trial struct {
	change
	key      inputs
	manifest *population.Manifest
	// own is the report on the worst of the run's seeds. Report is that or a bar's, whichever is blocked first.
	own report.Report
	report.Report
	// goes counts the other seeds with which it is a go, once they have been tried. See Option.Rough for rough.
	goes  int
	rough bool
	// roomy is set if they stand for Option.SeedsWithRoom.
	roomy bool
	// hoped is set if it was judged against a root that drops nothing.
	hoped bool
}

// try judges a change, once only. It returns nil if the change is not allowed or the allowance is spent.
func (s *search) try(ctx context.Context, c change) (*trial, error) {
	return s.tryBy(ctx, sweep.Manner{}, c)
}

// examine is try for a change whose records will be read.
func (s *search) examine(ctx context.Context, c change) (*trial, error) {
	return s.tryBy(ctx, sweep.Manner{Keep: true}, c)
}

func (s *search) tryBy(ctx context.Context, by sweep.Manner, c change) (*trial, error) {
	if !s.allows(c.plan) {
		return nil, nil
	}
	manifest, err := s.mended(c)
	if err != nil || manifest == nil {
		return nil, err
	}
	t := &trial{change: c, key: inputs{c.plan.Hash(), manifest.Hash()}, manifest: manifest}
	if known := s.trials[t.key]; known != nil {
		return known, nil
	}
	spent := !by.Keep && s.bill.total() >= s.stopAt
	if s.paid[t.key] && s.lastResort && spent || !s.paid[t.key] && (s.left == 0 || spent) {
		s.cutShort = true
		return nil, nil
	}
	if !s.paid[t.key] {
		s.show(1-float64(s.left)/float64(s.allowance), s.progress.doing)
		s.paid[t.key] = true
		s.left--
	}
	screened := func(ctx context.Context, seed uint64) (report.Report, error) { return s.screened(ctx, by, t, seed) }
	if err := s.judge(ctx, t, screened); err != nil {
		return nil, err
	}
	s.trials[t.key] = t
	if s.bars == nil && (!s.hopeful || !t.isGo()) {
		s.noteClosest(t)
	}
	t.hoped = s.hopeful
	if t.own.Decision == report.Go {
		s.latest = t
	} else if s.latest != nil && s.latest.key == t.key {
		s.latest = nil
	}
	return t, nil
}

func (s *search) noteClosest(t *trial) {
	if s.closest == nil || shortfall(t.own) < shortfall(s.closest.own) {
		s.closest = t
	}
}

type bySeed func(ctx context.Context, seed uint64) (report.Report, error)

// judge fills in a trial's reports.
func (s *search) judge(ctx context.Context, t *trial, on bySeed) (err error) {
	t.own, err = s.onWorstSeed(ctx, on)
	if err != nil {
		return err
	}
	t.Report = t.own
	for _, b := range slices.Backward(s.bars) {
		other, err := on(ctx, b.seed)
		if err != nil {
			return err
		}
		other = cushioned(other, b.cushion)
		if cmp.Or(cmp.Compare(firstBlocked(other), t.blocked()),
			cmp.Compare(shortfall(t.Report), shortfall(other))) < 0 {
			t.Report = other
		}
	}
	return nil
}

// onWorstSeed returns a report that has the decision on all of the run's seeds.
func (s *search) onWorstSeed(ctx context.Context, rehearse bySeed) (report.Report, error) {
	reports, decision, err := sweep.UntilDecided(ctx, s.seeds, rehearse)
	if err != nil {
		return report.Report{}, err
	}
	reports = slices.DeleteFunc(reports, func(r report.Report) bool { return r.Decision != decision })
	return slices.MinFunc(reports, func(a, b report.Report) int {
		return cmp.Or(cmp.Compare(firstBlocked(a), firstBlocked(b)), cmp.Compare(s.margin(a), s.margin(b)))
	}), nil
}

// margin is the least room in any phase that counts.
func (s *search) margin(r report.Report) int64 {
	least := int64(math.MaxInt64)
	for _, phase := range r.Phases[s.past:] {
		least = min(least, room(phase))
	}
	return least
}

// eachSeed visits a trial as it was judged, and then on the run's other seeds, for as long as visit wants more.
func (s *search) eachSeed(ctx context.Context, t *trial, visit func(*trial) (more bool, err error)) error {
	more, err := visit(t)
	for _, seed := range s.seeds {
		if err != nil || !more || seed == t.Seed {
			continue
		}
		other := *t
		other.Report, err = s.screened(ctx, sweep.Manner{}, t, seed)
		if err == nil {
			more, err = visit(&other)
		}
	}
	return err
}

type rehearsal struct {
	inputs
	seed   uint64
	polled grain
}

// rehearse is safe for concurrent use, and does each rehearsal once.
func (s *search) rehearse(
	ctx context.Context, p *plan.Plan, m *population.Manifest, seed uint64,
) (report.Report, error) {
	return s.rehearseBy(ctx, sweep.Manner{}, p, m, seed)
}

func (s *search) rehearseBy(
	ctx context.Context, by sweep.Manner, p *plan.Plan, m *population.Manifest, seed uint64,
) (report.Report, error) {
	key := rehearsal{inputs{p.Hash(), m.Hash()}, seed, 0}
	r, err := s.reports.Await(ctx, key, func() (report.Report, error) {
		by.Effort = s.effortFor(key.inputs)
		if p.Limits == nil { // It only asks how long the play is.
			by.Effort = journal.Effort{StopEarly: true}
		}
		r, err := s.scratch.Rehearse(ctx, by, p, m, seed)
		if err != nil || p.Limits == nil {
			return r, err
		}
		for i, phase := range r.Phases {
			r.Phases[i].Limit = decidingLimit(phase)
		}
		return sweep.Ahead(r, s.past), nil
	})
	if err == nil {
		s.bill.add(key, r)
	}
	return r, err
}

// decidingLimit is the harder of a phase's two. Where the play had ended, the unknown say nothing of what is lacking.
func decidingLimit(p report.Phase) *report.Limit {
	if p.Limit == nil || p.PlayedUntil.IsZero() {
		return cmp.Or(p.Stressed, p.Limit)
	}
	known := *p.Limit
	known.Margin += known.UsersUnknown
	known.UsersUnknown = 0
	if p.Decision != report.NoGo {
		known.Margin = max(known.Margin, 0)
	}
	return &known
}

// allows reports whether a plan is valid, leaves alone what the run has saved, and moves no step into the past.
func (s *search) allows(p *plan.Plan) bool {
	for _, step := range p.Steps[s.fixed:] {
		if i := s.planned.StepIndex(step.ID); step.At < s.present() && (i < 0 || step.At != s.planned.Steps[i].At) {
			return false
		}
	}
	if s.fixed > 0 || s.run.Actual {
		return plan.CheckAmendment(s.planned, p, s.fixed) == nil
	}
	_, err := p.Validated()
	return err == nil
}

// isGo is false for a change that was not rehearsed.
func (t *trial) isGo() bool { return t != nil && t.Decision == report.Go }

// blocked returns the first phase that keeps it from being a go, or the number of phases.
func (t *trial) blocked() int { return firstBlocked(t.Report) }

func firstBlocked(r report.Report) (phase int) {
	if atFault := sweep.AtFault(r); len(atFault) > 0 {
		return atFault[0]
	}
	for phase < len(r.Phases) && r.Phases[phase].Decision == report.Go {
		phase++
	}
	return phase
}

func (t *trial) breaksRules() bool { return breaksRules(t.Report) }

func breaksRules(r report.Report) bool {
	return slices.ContainsFunc(r.Phases, func(p report.Phase) bool { return len(p.CheckErrors) > 0 })
}

// room is how many more users could fail in a phase that is a go, or else minus how many are too many.
func room(p report.Phase) int64 {
	if p.Limit == nil { // It is past, or has too many users to add up.
		return 0
	}
	return p.Limit.Margin
}

// shortfall says how far a report is from a go: the users too many in its worst phase, or more if
// it breaks a timing rule.
func shortfall(r report.Report) (users int64) {
	for _, p := range r.Phases {
		users = max(users, -room(p))
	}
	if breaksRules(r) {
		users += math.MaxInt64 / 2
	}
	return users
}

// hasCause leaves out the causes that the limits do not count.
func hasCause(p report.Phase, causes []verdict.Cause) bool {
	return slices.ContainsFunc(causes, func(c verdict.Cause) bool {
		cause := c.String()
		return p.Causes[cause]+p.UnknownCauses[cause] > 0 && (p.Limit == nil || !slices.Contains(p.Limit.Except, cause))
	})
}

func (s *search) open(ctx context.Context, t *trial) (*records.Run, error) {
	return records.OpenNamed(ctx, s.scratch.Service, t.Run)
}
