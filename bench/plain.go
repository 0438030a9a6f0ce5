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

// plainDays gives both schedulers every resolver of the example, through the first days of its plan.
func (b *bench) plainDays(ctx context.Context) error {
	return b.compare(ctx, fmt.Sprintf("first %d days", b.days), halvard, func(p *plan.Plan) {
		p.Steps, p.End = nil, b.days*day
	})
}

// plainSample gives both schedulers the whole plan, with a hundredth of the resolvers and of each capacity.
func (b *bench) plainSample(ctx context.Context) error {
	in, err := b.resized("00", "")
	if err != nil {
		return err
	}
	return b.compare(ctx, "a hundredth", in, func(*plan.Plan) {})
}

// compare times the plain scheduler and the engine on the same slice and seed, each on one thread.
func (b *bench) compare(ctx context.Context, slice string, in inputs, cut func(*plan.Plan)) error {
	p, planErr := plan.Read(in.plan)
	pop, err := population.Read(in.population)
	if err := errors.Join(planErr, err); err != nil {
		return err
	}
	cut(p)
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
		show("plain and engine, "+slice, []time.Duration{slow, fast}, fmt.Sprintf("%.1f times", slow.Seconds()/fast.Seconds()))
	}
	return nil
}
