package engine_test

import (
	"cmp"
	"encoding/json"
	"os"
	"slices"
	"syscall"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
)

func coreSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

// BenchmarkBackOuts rehearses the eight branches of many-steps apart and forked, and counts the reports that differ.
func BenchmarkBackOuts(b *testing.B) {
	const folder, threads = "../../../bench/cases/many-steps/", 6
	p := must.Have(plan.Read(folder + "plan.yaml"))
	pop := must.Have(population.Read(cmp.Or(os.Getenv("POPULATION"), folder+"population.yaml")))
	newJob := func(p *plan.Plan) *engine.Job { return must.Have(engine.NewJob(p, pop.Manifest, pop.Chunks, 1)) }
	_, shares, err := newJob(p).Run(b.Context(), engine.Options{Threads: threads})
	if err != nil {
		b.Fatal(err)
	}
	trunk := newJob(p)
	begin := func() (branches []engine.Branch, rehearsals []*engine.Rehearsal) {
		for i, step := range p.Steps {
			if len(step.Revoke) == 0 {
				continue
			}
			for _, signers := range [][]string{nil, step.Revoke} {
				other := *p
				other.Steps = append(slices.Clone(p.Steps[:i]), plan.Step{ID: "back-out", At: step.At, Sign: signers})
				branch := engine.Branch{Job: newJob(&other)}
				for branch.Job.PhaseKey(branch.Shared) == trunk.PhaseKey(branch.Shared) {
					branch.Shared++
				}
				branches, rehearsals = append(branches, branch), append(rehearsals, branch.Job.Rehearse(branch.Shared))
			}
		}
		return branches, rehearsals
	}
	rehearse := func(unit string, compute func([]engine.Branch) []*engine.Result) (reports [][]byte) {
		began := coreSeconds()
		branches, rehearsals := begin()
		for range 2 {
			for i, r := range rehearsals {
				branches[i].Task, _ = r.Next()
			}
			for i, result := range compute(branches) {
				if err := rehearsals[i].Accept(b.Context(), result, nil); err != nil {
					b.Fatal(err)
				}
			}
		}
		b.ReportMetric(coreSeconds()-began, unit)
		for _, r := range rehearsals {
			phases, _ := r.Outcome()
			reports = append(reports, must.Have(json.Marshal(phases)))
		}
		return reports
	}
	apart := rehearse("core-s-apart", func(branches []engine.Branch) (results []*engine.Result) {
		for _, one := range branches {
			options := engine.Options{Threads: threads}
			results = append(results, must.Have(one.Job.Compute(b.Context(), one.Task, one.Task.Shards(), options)))
		}
		return results
	})
	forked := rehearse("core-s-forked", func(branches []engine.Branch) []*engine.Result {
		return must.Have(trunk.ComputeBranches(b.Context(), shares, branches, threads))
	})
	differing := 0
	for i := range apart {
		if !slices.Equal(apart[i], forked[i]) {
			differing++
		}
	}
	b.ReportMetric(float64(differing), "reports-differ")
}
