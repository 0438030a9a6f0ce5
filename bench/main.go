// Bench measures how long operators wait. Run it on Linux, from the repository's root:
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
	"syscall"
	"time"
)

// bench holds the flags, and a scratch folder.
type bench struct {
	binary  string
	runs    int
	limit   time.Duration
	sweep   int
	strikes int
	scratch string
	seed    int64
}

type measurement struct {
	name string
	run  func(*bench, context.Context) error
}

func measurements() []measurement {
	all := []measurement{waitsOf("halvard", halvard)}
	cases, _ := os.ReadDir(casesFolder) // Outside the repository's root, every measurement says what is missing.
	for _, c := range cases {
		all = append(all, waitsOf(c.Name(), inFolder(casesFolder+"/"+c.Name())))
	}
	return append(all, []measurement{
		{"variations", (*bench).variations},
		{"two-cores", (*bench).twoCores},
		{"twenty-million", (*bench).twentyMillion},
		{"crowd", (*bench).crowd},
		{"faults", (*bench).faults},
		{"amend", (*bench).amend},
		{"readers", (*bench).readers},
		{"inventory", (*bench).inventory},
		{"commands", (*bench).commands},
		{"sweep", (*bench).sweepRate},
	}...)
}

func main() {
	b := bench{seed: time.Now().UnixMilli()}
	flag.StringVar(&b.binary, "binary", "bin/rollcall", "the binary to measure")
	flag.IntVar(&b.runs, "runs", 3, "runs of each case")
	flag.DurationVar(&b.limit, "limit", 5*time.Minute, "give up on a wait after this long, and go on")
	flag.IntVar(&b.sweep, "sweep", 1000, "rehearsals in the sweep, a multiple of 10")
	flag.IntVar(&b.strikes, "strikes", 8, "moments at which each fault strikes")
	flag.Parse()
	if err := b.measure(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

// measure goes on after a case that fails, since the others may have taken long to reach.
func (b *bench) measure(names []string) (err error) {
	if b.runs < 1 || b.strikes < 1 || b.sweep < sweepDates || b.sweep%sweepDates != 0 {
		return fmt.Errorf("-runs and -strikes must be positive, and -sweep a multiple of %d", sweepDates)
	}
	chosen, err := choose(names)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if b.scratch, err = os.MkdirTemp("", "rollcall-bench"); err != nil {
		return err
	}
	for _, m := range chosen {
		switch failure := m.run(b, ctx); {
		case ctx.Err() != nil:
			return errors.Join(ctx.Err(), os.RemoveAll(b.scratch))
		case errors.Is(failure, errOverLimit):
			b.show(m.name, []time.Duration{overLimit})
		case failure != nil:
			err = errors.Join(err, fmt.Errorf("%s: %w", m.name, failure))
		}
	}
	return errors.Join(err, os.RemoveAll(b.scratch))
}

func choose(names []string) (chosen []measurement, _ error) {
	all := measurements()
	if len(names) == 0 {
		return all, nil
	}
	var known []string
	for _, m := range all {
		known = append(known, m.name)
	}
	for _, name := range names {
		i := slices.Index(known, name)
		if i < 0 {
			return nil, fmt.Errorf("no case %q; there are %s", name, strings.Join(known, ", "))
		}
		chosen = append(chosen, all[i])
	}
	return chosen, nil
}
