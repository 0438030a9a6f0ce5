// Package fuzz feeds Rollcall's readers what no sound program would write.
//
// Whatever the input, a reader must refuse it as bad input or give something that the next
// stage can use, in bounded time and memory. "go test" tries the seeds and the inputs kept in
// testdata. To look for more:
//
//	go test ./test/fuzz -fuzz FuzzPlan -fuzztime 1m -fuzzminimizetime 5s -parallel 4
package fuzz

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/metrics"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
)

// No input here is over a megabyte, so these are generous.
const (
	mostTime  = 20 * time.Second
	mostBytes = 1 << 30
)

// bounded ends the process if the rest of the test takes too long or too much memory.
// A goroutine cannot be stopped, and the fuzzer keeps the input of a process that dies.
func bounded(t *testing.T) {
	t.Helper()
	done := make(chan struct{})
	t.Cleanup(func() { close(done) })
	go func() {
		heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
		for start := time.Now(); ; {
			select {
			case <-done:
				return
			case <-time.After(20 * time.Millisecond):
			}
			metrics.Read(heap)
			if heap[0].Value.Uint64() > mostBytes || time.Since(start) > mostTime {
				panic(fmt.Sprintf("%s has taken %v and %d MiB",
					t.Name(), time.Since(start), heap[0].Value.Uint64()>>20))
			}
		}
	}()
}

// refused reports whether there is an error, which must blame the input.
func refused(t *testing.T, err error) bool {
	t.Helper()
	if err != nil && fault.KindOf(err) != fault.BadInput {
		t.Fatalf("an error of the kind %s: %v", fault.KindOf(err), err)
	}
	return err != nil
}

// files returns the contents of the project's files that match a pattern.
func files(f *testing.F, pattern string) (contents [][]byte) {
	f.Helper()
	for _, path := range must.Have(filepath.Glob("../../" + pattern)) {
		contents = append(contents, must.Have(os.ReadFile(path)))
	}
	if len(contents) == 0 {
		f.Fatalf("no file matches %s", pattern)
	}
	return contents
}
