package remedy

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
)

// switched returns a real rollover whose switch, on day 60, is saved.
func switched(t *testing.T, planText string, seeds ...uint64) (servicetest.Eager, journal.Run) {
	t.Helper()
	svc, p := servicetest.Eager{Cluster: servicetest.New()}, parse(planText)
	run := svc.Start(t, service.RehearseRequest{Run: "real", Seed: seed, Seeds: seeds, Actual: true}, planText,
		groups(servicetest.Population))
	for _, other := range run.Seeds {
		svc.Compute(t, other.Run)
	}
	for _, step := range p.Steps[:2] {
		run = must.Have(svc.Step(t.Context(), stepRequest(run, step.ID, p.Time(step.At))))
	}
	return svc, run
}

func scratchOn(svc service.Service) *sweep.Scratch {
	scratch := sweep.NewScratch("test")
	scratch.Service = svc
	return scratch
}

func TestNothingIsAskedBeforeSavedSignals(t *testing.T) {
	t.Parallel()
	svc, run := switched(t, limited)
	p := parse(limited)
	// The older finding is the one that stands.
	for _, found := range []report.Signals{
		{Day: p.Time(62 * input.Day), Sources: 900, Keys: []string{"K2"}, Lagging: []string{"K2"}},
		{Day: p.Time(70 * input.Day), Sources: 9, Keys: []string{"K2"}},
	} {
		run = must.Have(svc.SaveSignals(t.Context(),
			service.SignalsRequest{Run: "real", Inputs: run.Inputs, Signals: found}))
	}
	const want = "owners: Fix the resolvers of 1 owner by 2027-06-11, and take a checkpoint, recovered, on 2027-06-12."
	if got := summaries(findFor(t, svc, run, p)); got != want {
		t.Errorf("got %s", got)
	}
	_, err := svc.Amend(t.Context(), service.AmendRequest{
		Run:        "real",
		Population: servicetest.Text(servicetest.Population + "mends: [{owners: [bank], from: 65d, add_keys: [K2]}]"),
	})
	if err == nil || !strings.Contains(err.Error(), "before 2027-06-10, which has passed") {
		t.Errorf("a mend before the signals gives the error %v", err)
	}
}

func TestAnOwnerWhoHasSlippedCanBeAskedForTheSameDayAgain(t *testing.T) {
	t.Parallel()
	svc, p := servicetest.Eager{Cluster: servicetest.New()}, parse(limited)
	text := servicetest.Population
	run := svc.Start(t, service.RehearseRequest{Run: "real", Seed: seed, Actual: true}, limited, groups(text))
	amend := func() report.Decision {
		must.Have(svc.Amend(t.Context(), service.AmendRequest{Run: "real", Population: servicetest.Text(text)}))
		run = svc.Compute(t, "real")
		return run.Ruling().Decision
	}
	for slips := range 3 {
		o := findFor(t, svc, run, p).option(Owners)
		if o == nil || !o.Asks[0].By.Equal(p.Time(59*input.Day)) {
			t.Fatalf("after %d slips, the option is %+v", slips, o)
		}
		text = string(filesOf(o)[0].Data)
		if amend() != report.Go {
			t.Fatalf("after %d slips, it is no go with\n%s", slips, text)
		}
		text += fmt.Sprintf("  - {owners: [bank], from: %dd, add_keys: [K2]}\n", 90+slips)
		if amend() != report.NoGo {
			t.Fatalf("the slip does no harm in\n%s", text)
		}
	}
}

func TestASeedsRunHasThePastOfItsRecord(t *testing.T) {
	t.Parallel()
	svc, run := switched(t, limited, seed, 30)
	twin := must.Have(service.Shown(t.Context(), svc, must.Have(svc.Run(t.Context(), run.Seeds[0].Run))))
	result := must.Have(Find(t.Context(), scratchOn(svc), twin, Query{}))
	o := result.option(Owners)
	if by := o.Asks[0].By; by.Before(parse(limited).Time(60 * input.Day)) {
		t.Errorf("it asks for %s", by)
	}
	if next := result.Next(o); !slices.Equal(next[:2], []string{"amend", "real"}) {
		t.Errorf("the next command is %q", next)
	}
	if next := result.Next(o); slices.Contains(next, "--population") || !slices.Contains(next, "--add-population") {
		t.Errorf("%q does not add the mends to the run's facts", next)
	}
	if err := service.KeepResult(t.Context(), svc, twin, Study, result); err != nil {
		t.Errorf("the result is not kept: %v", err)
	}
}

func TestCapacityComesAfterTheDayOfTheLastStep(t *testing.T) {
	t.Parallel()
	for _, at := range []string{"60d", "60d14h"} {
		svc, run := switched(t, strings.Replace(limited, "at: 60d", "at: "+at, 1)+
			"sites: [{name: only, udp_per_second: 20, tcp_per_second: 20}]\n")
		s := must.Have(newSearch(t.Context(), scratchOn(svc), run))
		site := s.withCapacity(s.plan, map[lane]int64{{}: 500}).Sites[0]
		if *site.UDPPerSecond != 20 || len(site.Changes) != 1 || site.Changes[0].At != 61*input.Day {
			t.Errorf("after a switch at %s, the site is %+v", at, site)
		}
	}
}

func TestADeadlineThatHasPassedIsSaidToHave(t *testing.T) {
	t.Parallel()
	svc, run := switched(t, limited)
	result := findFor(t, svc, run, parse(limited))
	o := result.option(Owners)
	if by := o.Asks[0].By; result.Overdue(o, by.Add(day-1)) != "" || result.Overdue(o, by.Add(day)) == "" {
		t.Errorf("the warning does not begin on the day after %s", by)
	}
}

func TestASearchWhoseDaysHaveAllPassedBeginsAgainFromToday(t *testing.T) {
	t.Parallel()
	svc, run := switched(t, limited)
	for today, overdue := range map[int64]bool{70: false, 200: true} { // The plan ends on day 120.
		now := parse(limited).Time(today * input.Day).Add(time.Hour)
		result := must.Have(Find(t.Context(), scratchOn(svc), run, Query{Now: now}))
		if warning := result.Overdue(result.option(Owners), now); (warning != "") != overdue {
			t.Errorf("on day %d: %s %s", today, summaries(result), warning)
		}
	}
}

func TestSizeNamesConnectionsThatItCannotRaise(t *testing.T) {
	t.Parallel()
	svc, run := switched(t, limited+"sites: [{name: only, tcp_connections: 30}]\n")
	if got := must.Have(Size(t.Context(), scratchOn(svc), run)).Outcome(); !strings.Contains(got, "30 tcp_connections") {
		t.Errorf("got %s", got)
	}
}

func TestSizeSaysWhenItQuotesAnotherLottery(t *testing.T) {
	t.Parallel()
	s := newTestSearch(t, limited, groups("groups: [{name: sound, count: 1}]"))
	r := s.base.own
	for i := range r.Phases {
		r.Phases[i].Stressed = r.Phases[i].Limit
	}
	r.Decide()
	if got := s.harm(s.plan, r).Reason; !strings.Contains(got, "worst draw") {
		t.Errorf("got %s", got)
	}
}
