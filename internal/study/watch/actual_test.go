package watch_test

import (
	"context"
	"strings"
	"testing"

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
