package service_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

// workerless is a cluster without workers, whose coordinator solves a load until some time.
type workerless struct {
	service.Service
	run         journal.Run
	solvesUntil time.Time
}

func (w workerless) Watch(ctx context.Context, _ string, _ uint64) (service.Progress, error) {
	time.Sleep(journal.LongPoll)
	return service.Progress{Run: w.run}, ctx.Err()
}

func (w workerless) Run(context.Context, string) (journal.Run, error) { return w.run, nil }

func (w workerless) Computing(context.Context) bool {
	leader := service.Node{Role: "coordinator", Up: true, Leader: true, Computing: time.Now().Before(w.solvesUntil)}
	return service.Status{Nodes: []service.Node{leader}}.Computing()
}

func TestAWaitEndsOnceNobodyHasComputedForLong(t *testing.T) {
	run := must.Have(servicetest.New().Rehearse(t.Context(), request("r", servicetest.Plan, "")))
	for _, solves := range []time.Duration{0, 10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			defer time.AfterFunc(time.Hour, cancel).Stop()
			began := time.Now()
			_, err := service.Await(ctx, workerless{run: run, solvesUntil: began.Add(solves)}, run, service.Wait{})
			idle := time.Since(began) - solves
			if !errors.Is(err, service.ErrStalled) || (idle-service.LongestStall).Abs() > service.LongestStall/3 {
				t.Errorf("%v after a solve of %v: %v", idle, solves, err)
			}
		})
	}
}

// fitful is a cluster whose coordinator answers in time only now and then.
type fitful struct {
	service.Service
	run       journal.Run
	fractions []float64
}

func (f *fitful) Watch(context.Context, string, uint64) (service.Progress, error) {
	if len(f.fractions) == 0 {
		return service.Progress{}, context.Canceled
	}
	next := service.Progress{Run: f.run, Fraction: f.fractions[0]}
	f.fractions = f.fractions[1:]
	return next, nil
}

func TestALateAnswerDoesNotSetTheProgressBack(t *testing.T) {
	run := must.Have(servicetest.New().Rehearse(t.Context(), request("r", servicetest.Plan, "")))
	var shown []float64
	wait := service.Wait{Patience: time.Hour, Show: func(p service.Progress) { shown = append(shown, p.Fraction) }}
	_, _ = service.Await(t.Context(), &fitful{run: run, fractions: []float64{0, 0.5, 0, 0.25}}, run, wait)
	if !slices.Equal(shown, []float64{0, 0.5, 0.5, 0.25}) {
		t.Errorf("it showed %v", shown)
	}
}
