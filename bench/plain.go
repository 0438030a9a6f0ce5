package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"halvard.example/rollcall/internal/engine"
	"halvard.example/rollcall/internal/plain"
	"halvard.example/rollcall/internal/plan"
	"halvard.example/rollcall/internal/population"
)

const day = 24 * 60 * 60

// plain times the plain scheduler and the engine, each on one thread, on the
// same seed and slice: every resolver of the example through its first days.
func (b *bench) plain(ctx context.Context) error {
	p, planErr := plan.Read(halvard.plan)
	pop, err := population.Read(halvard.population)
	if err := errors.Join(planErr, err); err != nil {
		return err
	}
	p.Steps, p.End = nil, b.days*day
	for range b.runs {
		b.seed++
		job, err := engine.NewJob(p, pop.Manifest, pop.Chunks, uint64(b.seed))
		if err != nil {
			return err
		}
		began := time.Now()
		_, _, engineErr := job.Run(ctx, engine.Options{Threads: 1})
		fast := time.Since(began)
		_, err = plain.Rehearse(job.Timeline(), job.Roster())
		slow := time.Since(began) - fast
		if err := errors.Join(engineErr, err); err != nil {
			return err
		}
		show(fmt.Sprintf("plain and engine, %d days", b.days), []time.Duration{slow, fast}, fmt.Sprintf("%.1f times", slow.Seconds()/fast.Seconds()))
	}
	return nil
}
