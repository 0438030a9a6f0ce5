package watch_test

import (
	"context"
	"encoding/json"
	"net/netip"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

// asActual turns to a real rollover of the same inputs, which has saved some steps and then has another limit.
func (f *fixture) asActual(steps int, limit string) {
	must.Have(0, f.Connect(func(ctx context.Context, svc service.Service) error {
		run := must.Have(svc.Run(ctx, f.Run))
		plan, resolvers := must.Have(svc.Blob(ctx, run.Plan)), must.Have(svc.Blob(ctx, run.Population))
		f.Run = "real"
		run = must.Have(svc.Rehearse(ctx,
			service.RehearseRequest{Run: f.Run, Plan: plan, Population: resolvers, Actual: true}))
		for _, phase := range run.Phases[1 : steps+1] {
			must.Have(svc.Step(ctx, service.StepRequest{Run: f.Run, Step: phase.Step, PerformedAt: phase.From, Note: "done"}))
		}
		plan = []byte(strings.Replace(string(plan), `"1%"`, `"`+limit+`"`, 1))
		_, err := svc.Amend(ctx, service.AmendRequest{Run: f.Run, Plan: plan})
		return err
	}))
}

func TestARaisedLimitHidesNoJump(t *testing.T) {
	f := watchingTraffic(t)
	f.asActual(2, "20%")
	f.capture("after", switchAt, hour, map[string]int64{bank: 60})
	f.expect(t, " jump: 950 users")
}

func TestASavedJumpCountsWithUsersThatAreEnteredLater(t *testing.T) {
	testsize.Long(t)
	for _, c := range []struct {
		had, has string
		departs  bool
	}{{"1", "5000", true}, {"1", "2", false}, {"", "2", false}, {"500", "2", true}} {
		for _, savedFirst := range []bool{true, false} {
			hosts := "id,users\n" + campus + ",9000\n"
			if c.had != "" {
				hosts += bank + "," + c.had + "\n"
			}
			f := fixtureOf(t, hosts, netip.IPv6Loopback())
			f.Traffic = watchingTraffic(t).Traffic
			f.asActual(2, "1%")
			f.capture("after", switchAt, hour, map[string]int64{bank: 60})
			if savedFirst {
				must.Have(f.Save(must.Have(f.Look(t.Context()))))
			}
			must.Have(0, f.Connect(func(ctx context.Context, svc service.Service) error {
				rows := service.File{Name: "new.csv", Data: []byte("id,users\n" + bank + "," + c.has + "\n")}
				must.Have(svc.Amend(ctx, service.AmendRequest{Run: f.Run, Update: must.Have(json.Marshal(rows))}))
				if !savedFirst {
					must.Have(f.Save(must.Have(f.Look(ctx))))
				}
				svc.(servicetest.Eager).Compute(t, f.Run)
				shown, err := svc.Report(ctx, f.Run)
				departs := c.departs || c.had == "" && savedFirst // No amendment lifts a saved jump, even by correcting a guess.
				if strings.Contains(shown.Objections.String(), "jump") != departs || shown.Watch.Departs() != departs {
					t.Errorf("%+v, saved first %t: %q", c, savedFirst, shown.Objections)
				}
				return err
			}))
		}
	}
}

func TestOnlyALaterCaptureLiftsASavedJump(t *testing.T) {
	f := watchingTraffic(t)
	f.asActual(2, "1%")
	departs := func() bool { return must.Have(f.Save(must.Have(f.Look(t.Context())))).Departs() }
	f.capture("after", switchAt, hour, map[string]int64{bank: 60})
	if !departs() {
		t.Fatal("there is no jump")
	}
	must.Have(0, f.Connect(func(ctx context.Context, svc service.Service) error {
		rows := service.File{Name: "new.csv", Data: []byte("id,users\ncrowd,9000000\n")}
		_, err := svc.Amend(ctx, service.AmendRequest{Run: f.Run, Update: must.Have(json.Marshal(rows))})
		return err
	}))
	if !departs() {
		t.Error("the same capture lifts it once there are more users")
	}
	f.capture("after", switchAt, 2*hour, map[string]int64{bank: hour + 60})
	if !departs() {
		t.Error("one later query lifts it once there are more users")
	}
	f.capture("after", switchAt, day, map[string]int64{bank: 6 * hour})
	if departs() {
		t.Error("a later capture does not lift it")
	}
}

func TestAReportHasNoSealWhileAnOutageHidesObjections(t *testing.T) {
	f := watchingTraffic(t)
	f.asActual(2, "1%")
	f.capture("after", switchAt, hour, map[string]int64{bank: 60})
	must.Have(f.Save(must.Have(f.Look(t.Context()))))
	shownWith := func(trouble error) (shown report.Report) {
		must.Have(0, f.Connect(func(ctx context.Context, svc service.Service) (err error) {
			cluster := svc.(servicetest.Eager)
			cluster.Compute(t, f.Run)
			shown, err = service.NewLocal(service.Config{
				Store: cluster.Store, Compute: cluster.Coordinator(),
				ReviewJumps: func(context.Context, service.Service, service.Reviewed, *journal.Review) error { return trouble },
			}).Report(ctx, f.Run)
			return err
		}))
		return shown
	}
	for _, c := range []struct {
		trouble error
		sealed  bool
	}{
		{fault.BadInputf("no repeat mends this"), true}, {fault.Unavailablef("no coordinator"), false},
		{context.DeadlineExceeded, false}, {nil, true}, {fault.Unavailablef("no coordinator, but too late"), true},
	} {
		if seal := shownWith(c.trouble).Seal; (seal != "") != c.sealed {
			t.Errorf("after %v, the report has the seal %q", c.trouble, seal)
		}
	}
}
