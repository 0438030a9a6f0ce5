package remedy

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/service/sweep"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/report"
)

const seed = 7

// limited publishes K2 on day 10, switches on day 60, revokes K1 on day 80, and ends on day 120.
const limited = servicetest.Plan + "limits: {users_failing: 5%, after: 72h, peak: 100%}\n"

var groups = servicetest.Groups

func rows(text string) population.Source {
	return population.Source{Name: "rows.csv", Data: []byte(text)}
}

func parse(text string) *plan.Plan { return must.Have(plan.Parse("plan", []byte(text))) }

// decide rehearses files without any part of the search.
func decide(t *testing.T, p *plan.Plan, files ...population.Source) report.Report {
	t.Helper()
	resolvers := must.Have(population.Combine(files...))
	job := must.Have(engine.NewJob(p, resolvers.Manifest, resolvers.Chunks, seed))
	phases, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	r := report.Report{Phases: phases, Resolvers: int64(job.Roster().Len()), Users: must.Have(job.Roster().Users())}
	r.Decide()
	return r
}

func find(t *testing.T, planText string, files ...population.Source) *Result {
	t.Helper()
	svc := servicetest.Eager{Cluster: servicetest.New()}
	return findFor(t, svc, svc.Start(t, service.RehearseRequest{Run: "first", Seed: seed}, planText, files...), parse(planText))
}

// findFor also holds every option to what is promised of all: its files are a
// go with the same limits, resolvers and users, and the search leaves no runs.
func findFor(t *testing.T, svc servicetest.Eager, run journal.Run, p *plan.Plan) *Result {
	t.Helper()
	scratch := sweep.NewScratch("test")
	scratch.Service = svc
	result := must.Have(Find(t.Context(), scratch, run, Query{}))
	if err := scratch.Discard(t.Context()); err != nil {
		t.Fatal(err)
	}
	if runs := must.Have(svc.Runs(t.Context())); len(runs) != 1 || runs[0].Head != run.Head {
		t.Errorf("there are %d runs afterwards, or the first has changed", len(runs))
	}
	for _, o := range result.Options {
		var files []population.Source
		for _, file := range o.Files[1:] {
			files = append(files, population.Source(file))
		}
		written := planOf(o)
		r := decide(t, written, files...)
		if r.Decision != report.Go || r.Resolvers != run.Resolvers || r.Users != run.Users || !strings.HasPrefix(o.Reason, r.Reason) {
			t.Errorf("%s: %s for %d resolvers and %d users. %s", o.Summary, r.Decision, r.Resolvers, r.Users, r.Reason)
		}
		if written.Steps, written.End, written.Sites = p.Steps, p.End, p.Sites; written.Hash() != p.Hash() {
			t.Errorf("%s: it changes more than dates and sites", o.Summary)
		}
	}
	return result
}

func planOf(o *Option) *plan.Plan { return parse(string(o.Files[0].Data)) }

// option returns a lever's, or nil.
func (r *Result) option(lever Lever) *Option {
	for _, o := range r.Options {
		if o.Lever == lever {
			return o
		}
	}
	return nil
}

func names(owners []Owner) (names []string) {
	for _, owner := range owners {
		names = append(names, owner.Name)
	}
	return names
}
