// Bench measures how long operators wait. Run it from the repository's root:
//
//	go build -o bin/rollcall ./cmd/rollcall && go run ./bench [flags] [CASE...]
//
// It drives the binary as a user would, on a cluster that it starts, and with a
// new seed for every rehearsal. It prints every run, the worst included.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"
)

// bench holds the flags, and a scratch folder.
type bench struct {
	binary  string
	runs    int
	sweep   int
	days    int64
	scratch string
	seed    int64
}

type measurement struct {
	name string
	run  func(*bench, context.Context) error
}

func measurements() []measurement {
	all := []measurement{
		{"halvard", func(b *bench, ctx context.Context) error { return b.waits(ctx, "halvard", halvard) }},
		{"two-cores", (*bench).twoCores},
		{"plain", (*bench).plain},
		{"twenty-million", (*bench).twentyMillion},
		{"faults", (*bench).faults},
		{"amend", (*bench).amend},
		{"readers", (*bench).readers},
		{"inventory", (*bench).inventory},
		{"sweep", (*bench).sweepRate},
	}
	cases, _ := os.ReadDir(casesFolder) // Outside the repository's root, every measurement says what is missing.
	for _, c := range cases {
		all = append(all, measurement{c.Name(), func(b *bench, ctx context.Context) error {
			return b.waits(ctx, c.Name(), inFolder(casesFolder+"/"+c.Name()))
		}})
	}
	return all
}

func main() {
	b := bench{seed: time.Now().UnixMilli()}
	flag.StringVar(&b.binary, "binary", "bin/rollcall", "the binary to measure")
	flag.IntVar(&b.runs, "runs", 3, "runs of each case")
	flag.IntVar(&b.sweep, "sweep", 1000, "rehearsals in the sweep, a multiple of 10")
	flag.Int64Var(&b.days, "days", 10, "days of the plan that the plain scheduler runs")
	flag.Parse()
	if err := b.measure(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func (b *bench) measure(names []string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if b.scratch, err = os.MkdirTemp("", "rollcall-bench"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(b.scratch)) }()

	all := measurements()
	var known []string
	for _, m := range all {
		known = append(known, m.name)
	}
	if len(names) == 0 {
		names = known
	}
	for _, name := range names {
		i := slices.Index(known, name)
		if i < 0 {
			return fmt.Errorf("no case %q; there are %s", name, strings.Join(known, ", "))
		}
		if err := all[i].run(b, ctx); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// repeat times something once for each run.
func (b *bench) repeat(once func() (time.Duration, error)) (times []time.Duration, _ error) {
	for range b.runs {
		took, err := once()
		if err != nil {
			return nil, err
		}
		times = append(times, took)
	}
	return times, nil
}

func show(what string, times []time.Duration, notes ...string) {
	var figures []string
	for _, took := range times {
		figures = append(figures, fmt.Sprintf("%.2f s", took.Seconds()))
	}
	fmt.Printf("%-30s %s\n", what, strings.Join(append(figures, notes...), ", "))
}

func median(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)/2]
}
