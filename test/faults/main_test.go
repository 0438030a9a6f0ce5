//go:build linux

// Package faults tests the promises of README.md on real processes.
package faults

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	_ "halvard.example/rollcall/internal/cli" // so that `go test` forgets a pass when the product changes
	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

var (
	binaryFlag     = flag.String("binary", "", "test this rollcall binary (default: build one)")
	planFlag       = flag.String("plan", "", "rehearse this plan, which has no key files")
	populationFlag = flag.String("population", "", "rehearse this population")
	referenceFlag  = flag.String("reference", "",
		"keep the fault-free runs in this folder, for later tests with the same binary")
	seedFlag     = flag.Uint64("seed", 1, "the first seed")
	durationFlag = flag.Duration("duration", 10*time.Second, "how long the clients keep a cluster under load")
	tripFlag     = flag.Duration("round-trip", 0, "put the replicas so far apart")
	patienceFlag = flag.Duration("patience", time.Minute, "how long a healed cluster may take to finish its runs")
)

// TestMain builds the binary once for all tests. None of them is short.
func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() {
		return
	}
	if *binaryFlag == "" {
		dir := must.Have(os.MkdirTemp("", "rollcall-binary-"))
		defer os.RemoveAll(dir) //nolint:errcheck // the tests are none the worse for it
		*binaryFlag = filepath.Join(dir, "rollcall")
		build := exec.Command("go", "build", "-o", *binaryFlag, "../../cmd/rollcall")
		if output, err := build.CombinedOutput(); err != nil {
			panic(fmt.Sprintf("building rollcall: %v\n%s", err, output))
		}
	}
	m.Run()
}

// bench is what every test needs.
type bench struct {
	binary string
	files  *clients.Files
	truth  *clients.Reference
	cores  int // that each of its clusters keeps from the other tests; at least one
	// distance is that of its clusters, unless -round-trip gives one.
	distance rig.Distance
}

// newBench takes the plan and population from a folder, unless flags name others.
func newBench(t *testing.T, folder string, seed uint64) *bench {
	t.Helper()
	dir := t.TempDir()
	b := &bench{binary: absolute(t, *binaryFlag)}
	var err error
	b.files, err = clients.NewFiles(dir, cmp.Or(*planFlag, folder+"/plan.yaml"),
		cmp.Or(*populationFlag, folder+"/population.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	b.truth = clients.NewReference(b.binary, cmp.Or(absolute(t, *referenceFlag), filepath.Join(dir, "reference")),
		b.files, seed)
	return b
}

// absolute leaves an empty path empty. Each command runs in a folder of its own.
func absolute(t *testing.T, path string) string {
	t.Helper()
	if path == "" {
		return ""
	}
	path, err := filepath.Abs(path)
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// rehearsalTrips is how many round trips a rehearsal may take, from beside a replica.
const rehearsalTrips = 12

func (b *bench) roundTrip() time.Duration { return cmp.Or(*tripFlag, b.distance.RoundTrip) }

func (b *bench) newSession(timeout time.Duration, members ...*clients.Member) *clients.Session {
	now := time.Now()
	timeout += rehearsalTrips * b.roundTrip()
	return &clients.Session{
		Binary: b.binary, Files: b.files, Members: members,
		Prefix: fmt.Sprintf("t%d", now.Unix()), Timeout: timeout, Start: now,
	}
}

// evidenceDir returns a folder that is kept if the test fails.
func evidenceDir(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "rollcall-faults-") //nolint:usetesting // it must outlive a failed test
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the record and the logs are in %s", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

// judge checks a session's record, and saves it in dir.
func (b *bench) judge(t *testing.T, session *clients.Session, dir string) {
	t.Helper()
	calls := session.Calls()
	conclude(t, calls, record.Check(calls, b.files.Script, b.truth), dir)
}

// conclude reports a record's violations, and saves it in dir if the test has failed.
func conclude(t *testing.T, calls []*record.Call, violations []record.Violation, dir string) {
	t.Helper()
	for _, violation := range violations[:min(len(violations), 10)] {
		t.Error(violation)
	}
	t.Logf("%d violations in %d calls: %s", len(violations), len(calls), summarize(calls))
	if !t.Failed() {
		return
	}
	text, err := json.Marshal(calls)
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, "calls.json"), text, 0o600)
	}
	if err != nil {
		t.Error(err)
	}
}

// summarize shows how much a record put to the test.
func summarize(calls []*record.Call) string {
	counts := map[string]int{}
	for _, call := range calls {
		counts[fmt.Sprintf("%s/%s", call.Kind, call.Outcome)]++
		if call.Report != nil && !call.Report.Complete() {
			counts["report/partial"]++
		}
		if call.CertainNoGo() != nil {
			counts["report/certain"]++
		}
		if call.Export != nil && call.Export.NotComputed > 0 {
			counts["verdicts/partial"]++
		}
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s=%d", name, counts[name]))
	}
	return strings.Join(parts, " ")
}

func seedRange(first uint64, count int) []uint64 {
	seeds := make([]uint64, count)
	for i := range seeds {
		seeds[i] = first + uint64(i)
	}
	return seeds
}
