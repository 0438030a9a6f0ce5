package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// overLimit stands for a wait that was given up. It sorts after every other.
const overLimit = time.Duration(math.MaxInt64)

var errOverLimit = errors.New("the wait is over the limit")

// finished is a command that has run.
type finished struct {
	*exec.Cmd
	output []byte
	took   time.Duration
}

// execute runs a program to its end, or to a limit.
func execute(ctx context.Context, limit time.Duration, program string, args ...string) (finished, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, limit, errOverLimit)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, args...)
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	began := time.Now()
	if err := cmd.Run(); err != nil {
		return finished{Cmd: cmd}, errors.Join(context.Cause(ctx), fmt.Errorf("%v: %w: %s", args, err, &stderr))
	}
	return finished{cmd, stdout.Bytes(), time.Since(began)}, nil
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

func (b *bench) show(what string, times []time.Duration, notes ...string) {
	var figures []string
	for _, took := range times {
		if took == overLimit {
			figures = append(figures, fmt.Sprintf("over %.0f", b.limit.Seconds()))
		} else {
			figures = append(figures, fmt.Sprintf("%.2f", took.Seconds()))
		}
	}
	if len(figures) > 0 {
		notes = slices.Insert(notes, 0, strings.Join(figures, ", ")+" s")
	}
	fmt.Printf("%s: %s\n", what, strings.Join(notes, "; "))
}

func median(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)/2]
}
