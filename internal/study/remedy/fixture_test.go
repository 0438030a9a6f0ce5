package remedy

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

const seed = 7

// The other cases hold each search to trying every choice more often, by a gain that was not measured. They are off to
// keep go test quick. CI turns them on, and so should a change to a search. See journal/remedy.md.
var thorough = flag.Bool("thorough", false, "try every random case, and not only the first few")

// limited publishes K2 on day 10, switches on day 60, revokes K1 on day 80, and ends on day 120.
const limited = servicetest.Plan + "limits: {users_failing: 5%, after: 72h, peak: 100%}\n"

// brief ends on day 85, so that a storm on day 84 leaves little to play.
var brief = strings.Replace(limited, "end: 120d", "end: 85d", 1)

var groups = servicetest.Groups

func rows(text string) population.Source {
	return population.Source{Name: "rows.csv", Data: []byte(text)}
}

func parse(text string) *plan.Plan { return must.Have(plan.Parse("plan", []byte(text))) }

// decide rehearses files without any part of the search.
func decide(t *testing.T, p *plan.Plan, files ...population.Source) report.Report {
	t.Helper()
	return decideWith(t, seed, p, files...)
}

func decideWith(t *testing.T, seed uint64, p *plan.Plan, files ...population.Source) report.Report {
	t.Helper()
	resolvers := must.Have(population.Combine(files...))
	job := must.Have(engine.NewJob(p, resolvers.Manifest, resolvers.Chunks, seed))
	phases, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	for i, phase := range phases {
		phases[i].Limit = decidingLimit(phase)
	}
	r := report.Report{Phases: phases, Resolvers: int64(job.Roster().Len()), Users: must.Have(job.Roster().Users())}
	r.Promised = must.Have(job.Roster().Promised())
	r.Decide()
	return r
}

func find(t *testing.T, planText string, files ...population.Source) *Result {
	t.Helper()
	svc := servicetest.Eager{Cluster: servicetest.New()}
	return findFor(t, svc, svc.Start(t, service.RehearseRequest{Run: "first", Seed: seed}, planText, files...),
		parse(planText))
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
		written := planOf(o)
		r := decide(t, written, filesOf(o)...)
		if run.Actual {
			r.Phases = r.Phases[run.Saved:]
			if o.Checkpoint != nil {
				r.Phases = r.Phases[1:]
			}
			r.Decide()
		}
		if r.Decision != report.Go || r.Resolvers != run.Resolvers || r.Users != run.Users || r.Reason != o.Reason {
			t.Errorf("%s: %s for %d resolvers and %d users. %s", o.Summary, r.Decision, r.Resolvers, r.Users, r.Reason)
		}
		written.Steps = p.Steps
		written.End = p.End
		written.Sites = p.Sites
		if written.Hash() != p.Hash() {
			t.Errorf("%s: it changes more than dates and sites", o.Summary)
		}
	}
	return result
}

func newTestSearch(t *testing.T, planText string, files ...population.Source) *search {
	t.Helper()
	svc, scratch := servicetest.Eager{Cluster: servicetest.New()}, sweep.NewScratch("test")
	scratch.Service = svc
	run := svc.Start(t, service.RehearseRequest{Run: "first", Seed: seed}, planText, files...)
	s := must.Have(newSearch(t.Context(), scratch, run))
	s.begin("testing", 1)
	return s
}

// leastFor returns what one lever finds with the run's seed alone, before other seeds make it ask for more.
func leastFor(t *testing.T, name Lever, planText string, files ...population.Source) *Option {
	t.Helper()
	s := newTestSearch(t, planText, files...)
	found := must.Have(s.pull(t.Context(),
		levers[slices.IndexFunc(levers, func(l lever) bool { return l.name == name })]))
	if found == nil {
		t.Fatalf("%s finds nothing", name)
	}
	return must.Have(s.describe(t.Context(), found))
}

func planOf(o *Option) *plan.Plan { return parse(string(o.Files[0].Data)) }

func filesOf(o *Option) (files []population.Source) {
	for _, file := range o.Files[1:] {
		files = append(files, population.Source(file))
	}
	return files
}

// goes counts the seeds, of ten that the search never saw, with which an option is a go.
func goes(t *testing.T, o *Option) (count int) {
	t.Helper()
	for seed := range uint64(10) {
		if decideWith(t, 1000+seed, planOf(o), filesOf(o)...).Decision == report.Go {
			count++
		}
	}
	return count
}

// count is how many random cases to try: a few, unless -thorough is given.
func count(quick, all uint64) uint64 {
	if *thorough {
		return all
	}
	return quick
}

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
