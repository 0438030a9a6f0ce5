package service

import (
	"context"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

// splitSeeds returns the run's own seed and the others.
func (r RehearseRequest) splitSeeds() (own uint64, others []uint64, err error) {
	switch {
	case len(r.Seeds) == 0:
		return r.Seed, nil, nil
	case r.Seed > 1 && r.Seed != r.Seeds[0]: // 0 and 1 are the defaults of the API and of the command.
		return 0, nil, fault.BadInputf("the seed is %d, but the first of the seeds is %d", r.Seed, r.Seeds[0]).
			WithFix("give either seed or seeds")
	case len(r.Seeds) > journal.MaxSeeds:
		return 0, nil, fault.BadInputf("a run has at most %d seeds", journal.MaxSeeds).
			WithFix("try more with `rollcall sweep`")
	case len(slices.Compact(slices.Sorted(slices.Values(r.Seeds)))) < len(r.Seeds):
		return 0, nil, fault.BadInputf("a seed is given twice")
	}
	return r.Seeds[0], r.Seeds[1:], nil
}

// addOtherSeeds outlines a draft that has been checked on its other seeds. What the decision rests on with any of them
// goes into the run's basis, since it needs a go on all.
func (l *Local) addOtherSeeds(ctx context.Context, d draft, outline *journal.Outline) error {
	if len(d.seeds) == 0 {
		return nil
	}
	seeds, bases := make([]journal.OtherSeed, len(d.seeds)), make([]report.Basis, len(d.seeds))
	err := parallel.Each(ctx, len(seeds), func(i int) error {
		job, err := l.newJob(ctx, d, d.seeds[i])
		if err != nil {
			return err
		}
		seeds[i] = journal.OtherSeed{Seed: d.seeds[i], Phases: phasesOf(job)}
		seeds[i].Users, err = job.Users()
		if err == nil {
			bases[i], err = l.basis(ctx, d, job, d.seeds[i], seeds[i].Users)
		}
		return err
	})
	outline.Seeds = seeds
	for _, basis := range bases {
		outline.Promised = outline.Promised || basis.Promised
		if basis.LastObserved.After(outline.LastObserved) {
			outline.LastObserved = basis.LastObserved
		}
	}
	return err
}

// Shown returns a run as its readers should see it. Only a seed's run differs: see journal.Run.Following.
func Shown(ctx context.Context, s Service, run journal.Run) (journal.Run, error) {
	if run.SeedOf == "" {
		return run, nil
	}
	owner, err := s.Run(ctx, run.SeedOf)
	if fault.KindOf(err) == fault.NotFound {
		return run, nil
	} else if err != nil {
		return run, err
	}
	return run.Following(owner), nil
}

// pastOf returns the run in which a run's first steps are saved. For a seed's run, that is the one which it follows.
func (l *Local) pastOf(ctx context.Context, run journal.Run, steps int) (journal.Run, error) {
	shown, err := Shown(ctx, l, run)
	if err != nil || steps <= run.Saved || steps > shown.Saved {
		return run, err
	}
	return l.store.Run(ctx, run.SeedOf)
}

// ByName indexes some runs.
func ByName(runs []journal.Run) map[string]journal.Run {
	byName := make(map[string]journal.Run, len(runs))
	for _, run := range runs {
		byName[run.Name] = run
	}
	return byName
}

// ShownAmong is Shown for each of a whole list of runs.
func ShownAmong(runs []journal.Run) []journal.Run {
	byName := ByName(runs)
	shown := append([]journal.Run{}, runs...)
	for i, run := range runs {
		if owner, ok := byName[run.SeedOf]; ok {
			shown[i] = run.Following(owner)
		}
	}
	return shown
}

func (l *Local) shownRun(ctx context.Context, name string) (journal.Run, error) {
	run, err := l.store.Run(ctx, name)
	if err != nil {
		return run, err
	}
	return Shown(ctx, l, run)
}

// judgeOnSeeds adds a run's other seeds to its report, over the phases that it shows on its own.
func (l *Local) judgeOnSeeds(ctx context.Context, run journal.Run, result *report.Report) (err error) {
	if len(run.Seeds) == 0 {
		return nil
	}
	numbers, runs := []uint64{run.Seed}, []string{run.Name}
	others := make([][]report.Phase, len(result.Phases)+len(result.Forecast))
	for _, s := range run.Seeds {
		numbers, runs = append(numbers, s.Seed), append(runs, s.Run)
		for i, phase := range s.Phases[:len(others)] {
			var sealed report.Phase
			if phase.Forecast != nil {
				sealed, err = l.SealedReport(ctx, phase.Forecast.Report)
			}
			if err != nil {
				return err
			}
			others[i] = append(others[i], sealed)
		}
	}
	result.JudgeOnSeeds(numbers, runs, others)
	return nil
}

// onAllSeeds turns the progress of a run's own seed into the mean of all. A coordinator that is slow to answer
// leaves only the finished seeds to count.
func (l *Local) onAllSeeds(ctx context.Context, run journal.Run, own float64) float64 {
	if len(run.Seeds) == 0 {
		return own
	}
	if !run.Pending() {
		own = 1
	}
	const patience, atOnce = 200 * time.Millisecond, 8
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	fractions := make([]float64, len(run.Seeds))
	_ = parallel.Limited(ctx, len(run.Seeds), atOnce, func(_ context.Context, i int) error {
		fractions[i] = 1
		if slices.ContainsFunc(run.Seeds[i].Phases, func(p journal.Phase) bool { return p.Forecast == nil }) {
			headway, _ := l.compute.Progress(asking, run.Seeds[i].Run)
			fractions[i] = headway.Fraction
		}
		return nil
	})
	for _, fraction := range fractions {
		own += fraction
	}
	return own / float64(1+len(fractions))
}
