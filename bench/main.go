// Bench measures how long operators wait. Run it on Linux, from the repository's root:
//
//	go build -o bin/rollcall ./cmd/rollcall && go run ./bench [flags] ROW...
//
// A row is one of those in rows.go, a set of them, or the name of a workload to rehearse.
// Bench drives each binary as a user would, with a new seed and a new cluster for every run.
// It prints a line for each row, with the binaries side by side:
//
//	halvard 0.81,0.79,0.85s 19.2c 1.2G serial 0.05/0.06s 2.1MB | 2.37,2.50,2.02s 48.0c 3.1G serial 0.31/0.35s 9.0MB
//
// These are the waits in order, the median processor time in core-seconds, and the most memory in GiB.
// A rehearsal on a cluster adds the median and the worst of the longest time that its leader worked alone,
// and the most that its leader read.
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

type settings struct {
	binaries                           []string
	verbose                            bool
	limit                              time.Duration
	scale                              float64
	runs, strikes, seeds, sample, days int
	first                              uint64
}

func main() {
	var s settings
	binaries := flag.String("binary", "bin/rollcall", "the binary to measure, or several with commas, which take turns")
	flag.BoolVar(&s.verbose, "verbose", false, "also print a line after each run")
	flag.DurationVar(&s.limit, "limit", time.Minute,
		"give a command up after this long, and with it that binary's other runs of the row")
	flag.Float64Var(&s.scale, "scale", 1, "multiply the workloads' counts and capacities by this")
	flag.IntVar(&s.runs, "runs", 3, "runs of each row")
	flag.IntVar(&s.strikes, "strikes", 5, "moments at which each fault strikes the example")
	flag.IntVar(&s.seeds, "seeds", 20, "seeds for each of the sweep's 50 dates")
	flag.IntVar(&s.sample, "sample", 200, "workloads in the row random")
	flag.Uint64Var(&s.first, "first", 1, "the seed of the first of them")
	flag.IntVar(&s.days, "days", 60, "daily updates in the rows long-record (up to 730) and at-the-gate (90)")
	flag.Parse()
	s.binaries = strings.Split(*binaries, ",")
	if err := s.measure(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

// measure goes on after a row that fails, since the others may have taken long to reach.
// If it is interrupted, it prints the runs that it has.
func (s settings) measure(names []string) error {
	if min(s.runs, s.strikes, s.seeds, s.sample, s.days) < 1 || s.scale <= 0 {
		return errors.New("-runs, -strikes, -seeds, -sample, -days and -scale must be positive")
	}
	rows, err := choose(names)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	failed := false
	for _, r := range rows {
		var columns []string
		for _, figures := range s.takeTurns(ctx, r) {
			columns = append(columns, summarise(figures))
			failed = failed || slices.ContainsFunc(figures, func(f figure) bool { return f.failed })
		}
		fmt.Println(r.name, strings.Join(columns, " | "))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if failed {
		return errors.New("some runs failed")
	}
	return nil
}

// takeTurns returns each binary's figures. In a turn, all have the same seed.
func (s settings) takeTurns(ctx context.Context, r row) [][]figure {
	figures, turns := make([][]figure, len(s.binaries)), s.runs
	if r.name == sampleRow {
		turns = s.sample
	}
	for turn := range turns {
		seed := time.Now().UnixMilli()
		for i, binary := range s.binaries {
			if r.name != sampleRow && slices.ContainsFunc(figures[i], figure.unfinished) {
				continue
			}
			t := trial{settings: s, binary: binary, turn: turn, seed: seed}
			f, err := t.run(ctx, r)
			switch {
			case ctx.Err() != nil:
				return figures
			case errors.Is(err, errGivenUp):
				f.wait, f.givenUp = s.limit, true
			case err != nil:
				f.failed = true
				fmt.Fprintf(os.Stderr, "%s, %s, seed %d: %.300s\n", r.name, binary, seed, err)
			}
			figures[i] = append(figures[i], f)
			if s.verbose {
				fmt.Printf("  %s %s %s\n", r.name, binary, summarise([]figure{f}))
			}
		}
	}
	return figures
}
