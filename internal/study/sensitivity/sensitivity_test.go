package sensitivity

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

const (
	limited = servicetest.Plan + "limits: {users_failing: 10%}\n"
	// Of 1,000 users, about 80 never get the new key, and 100 may fail.
	fleet = `groups:
  - {name: cache, count: 2, users: 0, restarts: {mean_gap: 50d}}
  - {name: office, count: 200, upstream: cache, loss: 0.1%}
  - {name: router, count: 800, updates: package, installs: [{at: 5d, anchors: [K1, K2], share: 90%}]}`
)

var usual = Query{Factor: 2, Seeds: 5}

func start(t *testing.T, plan, population string) (*sweep.Scratch, journal.Run) {
	t.Helper()
	svc, scratch := servicetest.Eager{Cluster: servicetest.New()}, sweep.NewScratch("test")
	scratch.Service = svc
	return scratch, svc.Start(t, service.RehearseRequest{Run: "first", Seed: 3}, plan, servicetest.Groups(population))
}

func TestTheShareThatDecidesComesFirstWithItsTurn(t *testing.T) {
	scratch, run := start(t, limited, fleet)
	result := must.Have(Find(t.Context(), scratch, run, usual))
	first := result.Effects[0]
	if result.Decision != report.Go || len(result.Effects) != 4 || first.Name != "groups.router.installs.share" ||
		!first.BeyondChance {
		t.Fatalf("the run is %s, and the first of %d effects is %+v", result.Decision, len(result.Effects), first)
	}
	// Of 800 routers, 18.2% and 5.3% are 146 and 42, give or take three standard deviations.
	if down, up := first.Down, first.Up; down.Value != "81.8%" || up.Value != "94.74%" ||
		down.WorstUsers < 113 || down.WorstUsers > 179 || up.WorstUsers < 23 || up.WorstUsers > 61 {
		t.Errorf("down is %+v, and up is %+v", down, up)
	}
	turns, holds := must.Have(input.ParseShare(first.Turn.Value)), must.Have(input.ParseShare(first.Turn.Holds))
	if first.Turn.Decision != report.NoGo || first.Turn.WorstUsers <= 100 || first.Turn.WorstUsers > 102 ||
		holds <= turns || holds-turns > input.Whole/1000 {
		t.Errorf("the turn is %+v, want it just over 100 users", first.Turn)
	}
	for _, e := range result.Effects[1:] {
		if e.BeyondChance || e.Turn != nil || e.Swing != 0 {
			t.Errorf("%s has an effect: %+v", e.Name, e)
		}
	}
	// The deviation of 800 draws at 10% is 8.5.
	if result.Chance < 4 || result.Chance > 40 || result.Seeds[4].Seed != 7 {
		t.Errorf("chance is %d users on the seeds %+v", result.Chance, result.Seeds)
	}
}

func TestATurnBeyondTheFactorIsFound(t *testing.T) {
	scratch, run := start(t, limited, strings.Replace(fleet, "90%", "60%", 1))
	turn := must.Have(Find(t.Context(), scratch, run, usual)).Effects[0].Turn
	if turn == nil || turn.Decision != report.Go || turn.WorstUsers > 100 || turn.WorstUsers < 95 {
		t.Errorf("the turn is %+v, want a go with just under 100 users", turn)
	}
}

func TestScreeningKeepsTheStrongest(t *testing.T) {
	scratch, run := start(t, limited, fleet)
	s := must.Have(newStudy(t.Context(), scratch, run, usual))
	_, assumptions, err := s.assumptions()
	if err != nil {
		t.Fatal(err)
	}
	kept := must.Have(s.screen(t.Context(), assumptions, 1))
	if len(kept) != 1 || kept[0].Path != "groups.router.installs.share" || len(s.Minor) != 3 || s.Minor[0].Users != 0 {
		t.Errorf("kept %+v, and left %+v", kept, s.Minor)
	}
	var part []string
	for _, g := range s.manifest.Around("cache").Groups {
		part = append(part, g.Name)
	}
	if !slices.Equal(part, []string{"cache", "office"}) {
		t.Errorf("the cache is tried with %q, want its clients only", part)
	}
}

func TestItVariesHowManyOwnersComply(t *testing.T) {
	// Ten owners have 20 of 1,000 users each, and 90 may fail. So six of them must comply.
	inventory, owners := "id,owner,users,updates\nsound,,800,\n", strings.Fields("a b c d e f g h i j")
	for _, owner := range owners {
		for _, n := range "1234" {
			inventory += fmt.Sprintf("%s%c,%s,5,manual\n", owner, n, owner)
		}
	}
	mends := "mends: [{owners: [" + strings.Join(owners, ", ") + "], from: 50d, add_keys: [K2]}]"
	svc, scratch := servicetest.Eager{Cluster: servicetest.New()}, sweep.NewScratch("test")
	scratch.Service = svc
	run := svc.Start(t, service.RehearseRequest{Run: "first"}, strings.Replace(limited, "10%", "9%", 1),
		servicetest.Groups(mends), population.Source{Name: "rows.csv", Data: []byte(inventory)})
	turns := map[string]*Turn{}
	for _, e := range must.Have(Find(t.Context(), scratch, run, Query{Factor: 4, Seeds: 2})).Effects {
		turns[e.Name] = e.Turn
	}
	if turn := turns["mends.owners-who-comply"]; turn == nil || turn.Value != "50%" || turn.WorstUsers != 100 {
		t.Errorf("for the owners it turns at %+v, want five of ten", turn)
	}
	if turn := turns["mends.1.share"]; turn == nil || turn.Decision != report.NoGo || turn.WorstUsers > 100 {
		t.Errorf("for their resolvers it turns at %+v, want just over 90 users", turn)
	}
}

func TestWithoutLimitsThereAreEffectsButNoTurns(t *testing.T) {
	scratch, run := start(t, servicetest.Plan, fleet)
	if first := must.Have(Find(t.Context(), scratch, run, usual)).Effects[0]; first.Swing < 50 || first.Turn != nil {
		t.Errorf("the first effect is %+v", first)
	}
}

// Whoever misses the package is repaired within the grace, so only the peak can break, and no margin near by shows it.
func TestATurnIsFoundOnTheSideThatNoMarginShows(t *testing.T) {
	scratch, run := start(t, servicetest.Plan+"limits: {users_failing: 0.5%, after: 5d}\n", `groups:
  - {name: b, count: 2000, updates: package, repair_after: 2d, installs: [{at: 30d, anchors: [K1, K2], share: 98.5%}]}`)
	result := must.Have(Find(t.Context(), scratch, run, usual))
	e := result.Effects[slices.IndexFunc(result.Effects, func(e *Effect) bool { return e.Value == "98.5%" })]
	if result.Decision != report.Go || e.Down.Decision != report.Go || e.Turn == nil {
		t.Errorf("the run is %s, and its share has %s", result.Decision, e.Verdict())
	}
}

func TestATurnIsFoundWhereNobodyFails(t *testing.T) {
	scratch, run := start(t, limited, `groups:
  - {name: box, count: 1000, updates: {mix: [{share: 98%, value: automatic}, {share: 2%, value: opaque}]}}`)
	e := must.Have(Find(t.Context(), scratch, run, usual)).Effects[0]
	if e.Swing != 0 || e.Turn == nil || e.Turn.Decision != report.Undecided {
		t.Errorf("the share of unknown resolvers has %s", e.Verdict())
	}
}

// The routers make it a no-go. Those who restart together add a little, or much more if they do so sooner.
func TestOverloadIsPlayedOnlyWhereItsLoadChanges(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	scratch, run := start(t, limited+"sites: [{name: a, udp_per_second: 25}]\n", `groups:
  - {name: router, count: 1000, users: 20, updates: package, installs: [{at: {uniform: [5d, 25d]}, anchors: [K1, K2],
     share: 70%}], software: powerdns}
  - {name: fleet, count: 1000, anchors: [K1, K2], restarts: {at: {uniform: [70d, 70d30s]}}}`)
	screened := must.Have(Find(t.Context(), scratch, run, Query{Factor: 2, Seeds: 2}))
	run.PlayAll = true
	played := must.Have(Find(t.Context(), scratch, run, Query{Factor: 2, Seeds: 2}))
	if screened.Screened == 0 || played.Screened != 0 {
		t.Fatalf("%d are screened, and %d if all is to be played", screened.Screened, played.Screened)
	}
	for _, want := range played.Effects {
		got := screened.Effects[slices.IndexFunc(screened.Effects, func(e *Effect) bool { return e.Name == want.Name })]
		if strings.Contains(want.Name, "fleet") && (got.Down != want.Down || want.Swing == 0) ||
			got.Down.Decision != want.Down.Decision || !isNear(got.Down.WorstUsers, want.Down.WorstUsers) {
			t.Errorf("%s has %+v, but %+v when it is played", want.Name, got.Down, want.Down)
		}
	}
}

func TestTheOnePromiseBehindAGoIsFound(t *testing.T) {
	for owners, turn := range map[string]string{"bank": "0%", "bank, kiosk": "50%", "kiosk, bank, stall": "66.67%"} {
		scratch, run := start(t, limited, `groups:
  - {name: sound, count: 1, users: 500}
  - {name: bank, count: 1, users: 100, updates: manual}
  - {name: kiosk, count: 1, updates: manual}
  - {name: stall, count: 1, updates: manual}
mends: [{owners: [`+owners+`], from: 50d, add_keys: [K2]}]`)
		effects := must.Have(Find(t.Context(), scratch, run, usual)).Effects
		i := slices.IndexFunc(effects, func(e *Effect) bool { return e.Name == "mends.owners-who-comply" })
		if want := "no-go at " + turn + ", not at 100%"; i < 0 || effects[i].Verdict() != want {
			t.Errorf("%s: want %q", owners, want)
		}
	}
}

func TestARealRolloversPastDoesNotCount(t *testing.T) {
	svc, scratch := servicetest.Eager{Cluster: servicetest.New()}, sweep.NewScratch("test")
	scratch.Service = svc
	svc.Start(t, service.RehearseRequest{Run: "real", Seed: 3, Actual: true},
		limited+"sites: [{name: only, outages: [{from: 1d, for: 4d}]}]", servicetest.Groups(fleet))
	run := must.Have(svc.Step(t.Context(), service.StepRequest{
		Run: "real", Step: "publish", Note: "done", PerformedAt: time.Date(2027, 4, 11, 0, 0, 0, 0, time.UTC),
	}))
	if result := must.Have(Find(t.Context(), scratch, run, usual)); result.Decision != report.Go ||
		result.Effects[0].Turn == nil {
		t.Errorf("it is %s, with %+v", result.Decision, result.Effects[0])
	} else if result.From != "publish" || !strings.Contains(fmt.Sprint(result.Scope), "past was no-go at baseline") {
		t.Errorf("it holds from %q on, and says %q", result.From, result.Scope)
	}
}

func TestAShareThatHarmsByItsLoadIsNotMinor(t *testing.T) {
	scratch, run := start(t, strings.Replace(servicetest.Plan, "end: 120d", "end: 81d", 1)+
		"limits: {users_failing: 0%}\nsites: [{name: only, udp_per_second: 3}]", `groups:
  - {name: fleet, count: 3000, restarts: {mix: [{share: 0.01%, value: {at: 70d}},
      {share: 99.99%, value: {at: 200d}}]}}`)
	s := must.Have(newStudy(t.Context(), scratch, run, Query{Factor: 2000}))
	_, all, _ := s.assumptions()
	loud := must.Have(s.sortOutByLoad(t.Context(), all[:1], nil))
	if len(loud) == 0 || len(s.Minor) > 0 {
		t.Errorf("%v are loud, and %v minor", loud, s.Minor)
	}
}

// Varied together, one fleet restarts as much more as the other restarts less.
func TestNoGoHidesTwoLoadsThatCancelOut(t *testing.T) {
	const wave, never = "{share: 50%, value: {at: {uniform: [70d, 70d1m]}}}", "{share: 50%, value: {at: 200d}}"
	scratch, run := start(t, servicetest.Plan+
		"limits: {users_failing: 0.5%}\nsites: [{name: only, udp_per_second: 56}]", `groups:
  - {name: a, count: 3000, restarts: {mix: [`+wave+", "+never+`]}}
  - {name: b, count: 3000, restarts: {mix: [`+never+", "+wave+`]}}`)
	s := must.Have(newStudy(t.Context(), scratch, run, Query{Factor: 100}))
	_, all, _ := s.assumptions()
	shares := slices.DeleteFunc(all, func(a sweep.Assumption) bool { return !strings.HasSuffix(a.Path, "share") })
	alone := must.Have(s.rehearseWith(t.Context(), shares[0], shares[0].Scaled(0.01), s.play))
	if len(shares) != 2 || s.Decision != report.Go || alone.Decision == report.Go {
		t.Fatalf("of %d shares: %s And with the first alone: %s", len(shares), s.base.Reason, alone.Reason)
	}
	if loud := must.Have(s.sortOutByLoad(t.Context(), shares, nil)); len(loud) != 2 {
		t.Errorf("%v are loud, and %v minor", loud, s.Minor)
	}
}

// The capacities run from too little for the run itself to enough for any value.
func TestWhatAGoCallsMinorOverloadsNoSite(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const wave = "{mix: [{share: 1%, value: {at: {uniform: [70d, 70d5s]}}}, {share: 99%, value: {at: 200d}}]}"
	minor := map[int]int{}
	for _, capacity := range []int{30, 100, 300, 1000, 30000} {
		for _, site := range []string{"udp_per_second: %d", "max_reply: 512, tcp_connections: %d0"} {
			scratch, run := start(t, limited+fmt.Sprintf("sites: [{name: only, "+site+"}]", capacity), `groups:
  - {name: fleet, count: 3000, restarts: `+wave+`}
  - {name: shop, count: 20, loss: 0.1%}`)
			s := must.Have(newStudy(t.Context(), scratch, run, Query{Factor: 100}))
			_, all, _ := s.assumptions()
			must.Have(0, s.fetchShares(t.Context()))
			loud := must.Have(s.sortOutByRoom(t.Context(), all, nil))
			minor[capacity] += len(s.Minor)
			for _, a := range all {
				if slices.ContainsFunc(loud, func(l sweep.Assumption) bool { return l.Path == a.Path }) {
					continue
				}
				for _, factor := range s.factors() {
					if sweep.Strained(must.Have(s.rehearseWith(t.Context(), a, a.Scaled(factor), s.play))) {
						t.Errorf("with "+site+", %s is minor", capacity, a.Path)
					}
				}
			}
		}
	}
	if minor[300] == 0 || minor[300] >= minor[30000] {
		t.Errorf("by capacity, these are minor: %v", minor)
	}
}

func TestAPlayThatEndedEarlyIsSaid(t *testing.T) {
	scratch, run := start(t, servicetest.Plan, "groups: [{name: fleet, count: 1}]")
	s := must.Have(newStudy(t.Context(), scratch, run, Query{Factor: 2}))
	flooded := *s.plan
	flooded.Zone.DNSKEYTTL = 3600
	flooded.Sites = must.Have(plan.Parse("plan", []byte(servicetest.Plan+"sites: [{name: a, udp_per_second: 1}]"))).Sites
	fleet := must.Have(s.manifest.WithYAML([]byte("groups: [{name: fleet, count: 6000}]")))
	must.Have(s.ahead(t.Context(), sweep.Manner{Effort: journal.Effort{StopEarly: true}}, &flooded, fleet, 1))
	s.Seeds = make([]Seed, 2)
	s.count()
	if !strings.Contains(s.OnChance(), "In 1 rehearsal, the play of overload ended early") {
		t.Error(s.OnChance())
	}
}

func TestAPromiseThatHangsOnOneDrawTurnsOnEverySeed(t *testing.T) {
	svc, scratch := servicetest.Eager{Cluster: servicetest.New()}, sweep.NewScratch("test")
	scratch.Service = svc
	for seed := range uint64(6) {
		run := svc.Start(t, service.RehearseRequest{Run: fmt.Sprint("run", seed), Seed: seed + 1}, limited,
			servicetest.Groups(`groups: [{name: bank, count: 1, users: 100, updates: manual}]
mends: [{owners: [bank], from: 50d, add_keys: [K2], share: 99.9%}]`))
		for _, e := range must.Have(Find(t.Context(), scratch, run, usual)).Effects {
			if e.Turn == nil {
				t.Errorf("seed %d: %s has %s", seed+1, e.Name, e.Verdict())
			}
		}
	}
}

func TestAStoppedStudyShowsWhatItHasFinished(t *testing.T) {
	population := fleet
	for i := range 6 {
		population += fmt.Sprintf("\n  - {name: other-%d, count: 5, loss: 0.1%%, restarts: {mean_gap: 50d}}", i)
	}
	scratch, run := start(t, limited, population)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	scratch.Threads = 1
	scratch.Progress = func(fraction float64, _ string) {
		if fraction > 0.52 { // That is over half of the varying.
			stop()
		}
	}
	got, err := Find(ctx, scratch, run, usual)
	if err == nil || got == nil || !got.Stopped || got.Omitted == 0 || len(got.Effects)+got.Omitted != 16 {
		t.Fatalf("it found %+v: %v", got, err)
	}
	if first := got.Effects[0]; first.Name != "groups.router.installs.share" || first.Turn == nil || got.Chance == 0 {
		t.Errorf("the first effect is %+v, and chance is %d users", first, got.Chance)
	}
}

func TestAStudyThatIsStoppedEarlyHasAResult(t *testing.T) {
	scratch, run := start(t, limited, fleet)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	scratch.Threads = 1
	scratch.Progress = func(float64, string) { stop() }
	got, err := Find(ctx, scratch, run, usual)
	if err == nil {
		t.Fatal("it was not stopped")
	}
	if got != nil && got.Stopped {
		err = nil
	}
	known.Issue(t, err, context.Canceled)
}

func TestNoAssumptionThatMayTurnTheDecisionIsMinor(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const fleet = "updates: {mix: [{share: 20%, value: manual}, {share: 80%, value: automatic}]}"

	scratch, run := start(t, servicetest.Plan+"limits: {users_failing: 1%, peak: 50%}\n", "groups:\n"+
		"  - {name: mended, count: 500, users: 20, repair_after: 1h, "+fleet+"}\n"+
		"  - {name: boxes, count: 400, users: 1, "+fleet+"}\n")
	s := must.Have(newStudy(t.Context(), scratch, run, Query{Factor: 2}))
	_, assumptions, err := s.assumptions()
	kept := must.Have(s.screen(t.Context(), must.Have(assumptions, err), 1))
	if s.Decision != report.Go || !slices.ContainsFunc(kept, func(a sweep.Assumption) bool { return a.Group == "boxes" }) {
		t.Errorf("of a %s, it keeps %v and calls %v minor", s.Decision, kept, s.Minor)
	}
}
