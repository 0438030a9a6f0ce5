package console

import (
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/sensitivity"
	"halvard.example/rollcall/internal/study/sweep"
)

const healthy = "groups: [{name: town, count: 2, users: 10}]\n"

func TestStudiesSayWhatHasBecomeOfTheirRun(t *testing.T) {
	cluster, ctx := servicetest.Eager{Cluster: servicetest.New()}, t.Context()
	address := serve(t, cluster)
	rehearse(t, cluster.Cluster, "first", limited, healthy)
	submit(t, address+"what-if", "run=first&name=branch&at-2=%2B1d", "")
	var studies []string
	for _, form := range []string{"dates=", "step=switch&dates=%2B0d..%2B1d/1d&draws=2"} {
		name := strings.Fields(swept(t, address, "run=first&seeds=4711&"+form))[0]
		studies = append(studies, link("sweep", "name", name))
	}
	submit(t, address+"what-if", "run=branch&name=further&at-2=%2B1d", "")
	ofBranch := strings.Fields(swept(t, address, "run=branch&seeds=4711&dates="))[0]
	studies = append(studies, "run?run=branch", "brief?run=branch", "run?run=further", link("sweep", "name", ofBranch))
	each := func(check func(*testing.T, string, string, ...string), words ...string) {
		t.Helper()
		for _, page := range studies {
			check(t, page, wordsOf(get(t, address+page)), words...)
		}
		scope := must.Have(cluster.Report(ctx, "branch")).Scope
		check(t, "the branch's report", strings.Join(scope, " "), words...)
	}
	each(forbid, "has changed", "deleted", "leaves out")

	must.Have(cluster.Amend(ctx, service.AmendRequest{
		Run: "first", Population: servicetest.Text(slowBank), Reason: "a new count",
	}))
	each(demand, "Run first has changed since")
	demand(t, "the sweep", wordsOf(get(t, address+studies[0])), "as planned go , for the run as it was")
	demand(t, "the list", wordsOf(get(t, address)), "first (since changed)")

	must.Have(cluster.Delete(ctx, service.RunRequest{Run: "first"}))
	each(demand, "a run first that has been deleted")
	rehearse(t, cluster.Cluster, "first", limited, healthy)
	each(demand, "a run first that has been deleted")
	for _, page := range []string{"", "run?run=branch"} {
		demand(t, "the branch", wordsOf(get(t, address+page)), "branch of first (since deleted)")
	}
}

func TestAResultIsNotKeptWithANamesakeOnOtherSeeds(t *testing.T) {
	cluster, ctx := servicetest.New(), t.Context()
	studied := rehearse(t, cluster, "first", limited, healthy)
	must.Have(cluster.Delete(ctx, service.RunRequest{Run: "first"}))
	register(t, cluster, service.RehearseRequest{Run: "first", Seeds: []uint64{4711, 2}}, limited, healthy)
	finish(t, cluster, "first")
	if service.KeepResult(ctx, cluster, studied, sensitivity.Study, sensitivity.Result{}) == nil {
		t.Error("it was kept")
	}
}

func TestStudiesNameTheSeedsThatTheyLeaveOut(t *testing.T) {
	cluster := servicetest.Eager{Cluster: servicetest.New()}
	address := serve(t, cluster)
	register(t, cluster, service.RehearseRequest{Run: "first", Seeds: []uint64{1, 2, 3}}, limited, healthy)
	finish(t, cluster.Cluster, "first")
	demand(t, "the sweep", swept(t, address, "run=first&dates=&seeds=1,9"),
		"seeds that this leaves out: 2,3", "go , but not tried on all")
	forbid(t, "the whole sweep", swept(t, address, "run=first&dates=&seeds=1..4"), "leaves out", "not tried on all")
	swept(t, address, "run=first&seeds=1&step=switch&dates=%2B0d..%2B1d&draws=2")
	demand(t, "the one page", wordsOf(get(t, address+"brief?run=first")), "2 of 2 draws", "leaves out: 2,3")
	must.Have(cluster.Branch(t.Context(), service.BranchRequest{Run: "first", At: "switch", Name: "b", Rehearse: true}))
	demand(t, "the branch", wordsOf(get(t, address+"run?run=b")), "seeds that this leaves out: 2,3")
	forbid(t, "a seed's run", wordsOf(get(t, address+"run?run=first-seed-2")), "leaves out", "was made from")
}

// The bank fails the switch, and has its key before the review.
func TestNoStudyHidesAPastThatWasNoGo(t *testing.T) {
	for _, seeds := range [][]uint64{{1}, {1, 2}} {
		cluster := servicetest.Eager{Cluster: servicetest.New()}
		address := serve(t, cluster)
		register(t, cluster, service.RehearseRequest{Run: "real", Actual: true, Seeds: seeds},
			strings.Replace(limited, "  - {id: revoke", "  - {id: review, at: 75d}\n  - {id: revoke", 1), slowBank)
		for i, step := range []string{"publish", "switch", "review"} {
			finish(t, cluster.Cluster, "real")
			at := time.Date(2027, 4, 1+[]int{10, 60, 75}[i], 0, 0, 0, 0, time.UTC)
			must.Have(cluster.Step(t.Context(), service.StepRequest{Run: "real", Step: step, Note: "done", PerformedAt: at}))
		}
		run := finish(t, cluster.Cluster, "real")
		const past, leftOut = "past was no-go at switch", "leaves out the phases before review"
		for _, pair := range [][2]string{{"real", "x"}, {"x", "y"}} {
			submit(t, address+"what-if", "users_failing=100%25&peak=100%25&run="+pair[0]+"&name="+pair[1], "")
			finish(t, cluster.Cluster, pair[1])
			page := wordsOf(get(t, address+"run?run="+pair[1]))
			demand(t, "the trial", page, past)
			forbid(t, "the trial", page, "No-go at")
			demand(t, "its sweep", swept(t, address, "dates=&run="+pair[1]), past, leftOut)
		}
		must.Have(cluster.Branch(t.Context(), service.BranchRequest{Run: "real", At: "switch", Name: "early"}))
		forbid(t, "a branch from before", wordsOf(get(t, address+"run?run=early")), past)

		if err := service.KeepResult(t.Context(), cluster, run, sensitivity.Study, sensitivity.Result{
			Seeds: []sensitivity.Seed{{}},
		}); err != nil {
			t.Fatal(err)
		}
		demand(t, "the sensitivity", wordsOf(get(t, address+"sensitivity?run=real")), past, leftOut)
	}
}

func TestAScreensOwnPageIsNoGo(t *testing.T) {
	cluster := servicetest.Eager{Cluster: servicetest.New()}
	run := rehearse(t, cluster.Cluster, "first", stormPlan+"limits: {users_failing: 1%}", stormPopulation)
	base := must.Have(sweep.BaseOf(t.Context(), must.Have(jobs.Plan(t.Context(), cluster, run.Plan)),
		must.Have(jobs.Manifest(t.Context(), cluster, run.Population)), 0))
	runner := &sweep.Runner{Service: cluster, Name: "s", Seeds: []uint64{1}, InFlight: 1}
	must.Have(runner.Screen(t.Context(), must.Have(base.Variants(sweep.Grid{}, 1))))
	screen := must.Have(cluster.Runs(t.Context()))[1]
	demand(t, "the screen", wordsOf(get(t, serve(t, cluster)+"run?run="+screen.Name)),
		"screen without overload", "Passed the screen", `the screen of the variant "as planned" in s.`)
}

func TestASweepOfAnEarlierReleaseDoesNotVouchForItsRun(t *testing.T) {
	cluster := servicetest.Eager{Cluster: servicetest.New()}
	register(t, cluster, service.RehearseRequest{
		Run: "a", Sweep: "s", Background: true,
		Variant: journal.Variant{Settings: "as planned", Of: "first", Variants: 1, Seeds: 1},
	}, limited, healthy)
	address := serve(t, cluster) + "sweep?name=s"
	demand(t, "without its run", wordsOf(get(t, address)), "first (since deleted)")
	rehearse(t, cluster.Cluster, "first", limited, slowBank)
	demand(t, "with one", wordsOf(get(t, address)), "first, which may have changed", "for the run as it was")
}

func TestTheQuestionBeforeADeletionSaysWhatGoes(t *testing.T) {
	cluster := servicetest.Eager{Cluster: servicetest.New()}
	address := serve(t, cluster)
	rehearse(t, cluster.Cluster, "first", limited, healthy)
	wide := strings.Fields(swept(t, address, "run=first&step=switch&dates=%2B0d..%2B2d"))[0]
	narrow := strings.Fields(swept(t, address, "run=first&step=switch&dates=%2B0d"))[0]
	demand(t, "the sweep's", wordsOf(get(t, address+"delete?name="+wide)), "and its 2 runs? It leaves 1 run")

	shared := runsOf(must.Have(cluster.Runs(t.Context())), narrow)[0].Name
	demand(t, "the run's", wordsOf(get(t, address+"delete?name="+shared)), "sweeps lose it too", wide, narrow)
	must.Have(cluster.Delete(t.Context(), service.RunRequest{Run: shared}))
	demand(t, "the sweep", wordsOf(get(t, address+"sweep?name="+wide)), "Only 2 of its 3 variants", "or were deleted")
}
