// Plain times the plain scheduler and the engine, each on one thread, on the same
// seed and slice: every resolver of the example through its first days.
//
//	go run ./bench/plain [-days N] [-runs N]
//
// The binary does not hold the plain scheduler, so this is a program of its own.
// To measure another commit, copy this folder into a checkout of it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/plan"
)

func main() {
	days := flag.Int64("days", 10, "days of the plan to run")
	runs := flag.Int("runs", 3, "runs, each with a new seed")
	flag.Parse()
	for range *runs {
		if err := compare(*days, uint64(time.Now().UnixMilli())); err != nil {
			fmt.Fprintln(os.Stderr, "plain:", err)
			os.Exit(1)
		}
	}
}

func compare(days int64, seed uint64) error {
	p, planErr := plan.Read("examples/halvard/plan.yaml")
	resolvers, err := population.Read("examples/halvard/population.yaml")
	if err := errors.Join(planErr, err); err != nil {
		return err
	}
	p.Steps, p.End = nil, days*input.Day
	job, err := engine.NewJob(p, resolvers.Manifest, resolvers.Chunks, seed)
	if err != nil {
		return err
	}
	began := time.Now()
	_, _, engineErr := job.Run(context.Background(), engine.Options{Threads: 1})
	fast := time.Since(began)
	_, err = reference.Rehearse(context.Background(), job.Timeline(), job.Roster())
	slow := time.Since(began) - fast
	if err := errors.Join(engineErr, err); err != nil {
		return err
	}
	fmt.Printf("%d days: plain %.1f s, engine %.2f s, %.1f times\n",
		days, slow.Seconds(), fast.Seconds(), slow.Seconds()/fast.Seconds())
	return nil
}
