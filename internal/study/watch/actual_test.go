package watch_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/netip"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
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
	errMissed := errors.New("the gate does not know of the jump")
	f := fixtureOf(t, "id,users\n"+campus+",9000\n"+bank+",1\n", netip.IPv6Loopback())
	f.Traffic = watchingTraffic(t).Traffic
	f.asActual(2, "1%")
	f.capture("after", switchAt, hour, map[string]int64{bank: 60})
	must.Have(f.Save(f.expect(t)))
	known.Issue(t, f.Connect(func(ctx context.Context, svc service.Service) error {
		rows := service.File{Name: "new.csv", Data: []byte("id,users\n" + bank + ",5000\n")}
		must.Have(svc.Amend(ctx, service.AmendRequest{Run: f.Run, Update: must.Have(json.Marshal(rows))}))
		f.expect(t, " jump: 5,000 users")
		if !strings.Contains(must.Have(svc.Report(ctx, f.Run)).Objections.String(), "jump") {
			return errMissed
		}
		return nil
	}), errMissed)
}
