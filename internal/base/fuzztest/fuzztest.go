// Package fuzztest holds a parser to a budget, since a fuzzer by itself notices only panics and hangs.
package fuzztest

import (
	"runtime/metrics"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
)

// The budget for one input. The time is that of the processors, since a busy machine may keep a test waiting.
const (
	maxTime      = 10 * time.Second
	maxAllocated = 512 << 20
)

// Bounded fails the test if parse overruns the budget, or returns an error that does not blame its input.
// Every allocation counts, so the test must not run in parallel with others.
func Bounded(t *testing.T, parse func() error) {
	t.Helper()
	began, before := processorTime(), allocated()
	if err := parse(); err != nil && fault.KindOf(err) != fault.BadInput {
		t.Errorf("the error is not bad input: %v", err)
	}
	if took, used := processorTime()-began, allocated()-before; took > maxTime || used > maxAllocated {
		t.Errorf("it took %v and allocated %d MiB", took, used>>20)
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	must.Have(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func allocated() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
