package simulation_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/test/simulation"
)

var (
	schedules = flag.Int("schedules", 60, "how many schedules to play")
	firstSeed = flag.Uint64("seed", 1, "the seed of the first schedule")
	tell      = flag.Bool("story", false, "print what happens in each schedule")
	lookFor   = flag.String("look-for", "",
		"a regular expression: pass over other violations, when one bug causes several kinds")
)

func TestSchedules(t *testing.T) { playSchedules(t, *firstSeed) }

func TestChangingMembers(t *testing.T) {
	testsize.Long(t)
	playSchedules(t, *firstSeed|simulation.Changing, "change refused", "no founder left")
}

func TestSlips(t *testing.T) {
	testsize.Long(t)
	playSchedules(t, *firstSeed|simulation.Slips, "replaced", "all replaced")
	playSchedules(t, *firstSeed|simulation.Slips|simulation.Changing, "replaced", "reimaged",
		"only removed ones reimaged")
}

func TestSieges(t *testing.T) {
	testsize.Long(t)
	playSchedules(t, *firstSeed|simulation.Siege|simulation.Changing, "beset", "headway")
}

func TestCrampedDisks(t *testing.T) {
	testsize.Long(t)
	playSchedules(t, *firstSeed|simulation.Cramped|simulation.Slips, "cramped", "emptied", "headway")
}

func TestDistantReplicas(t *testing.T) {
	testsize.Long(t)
	playSchedules(t, *firstSeed|simulation.Distant)
}

// In each of these schedules, every voter once restarted during the promotion of a learner whose log was the longest.
func TestALearnerWithTheLongestLogHoldsUpNoElection(t *testing.T) {
	for _, seed := range []uint64{496, 870257} {
		if violation := simulation.Run(seed|simulation.Changing, io.Discard).Violation; violation != nil {
			t.Errorf("seed %d %v", seed, violation)
		}
	}
}

func playSchedules(t *testing.T, first uint64, alsoCovered ...string) {
	t.Helper()
	var (
		mu      sync.Mutex
		counts  = map[string]int{}
		settled []time.Duration
		slowest uint64
	)
	wanted := regexp.MustCompile(*lookFor)
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+uint64(*schedules) && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			var story bytes.Buffer
			outcome := simulation.Run(seed, &story)
			mu.Lock()
			defer mu.Unlock()
			if *tell {
				t.Logf("seed %d:\n%s", seed, &story)
			}
			if outcome.Violation != nil && wanted.MatchString(outcome.Violation.Error()) {
				return fmt.Errorf("seed %d %w\nreplay it with -run TestSchedules -schedules 1 -story -seed %[1]d",
					seed, outcome.Violation)
			}
			for kind, n := range outcome.Counts {
				counts[kind] += n
			}
			settled = append(settled, outcome.Settled)
			if outcome.Settled == slices.Max(settled) {
				slowest = seed
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	slices.Sort(settled)
	t.Logf("%d schedules settled in a median of %s, at worst %s (seed %d)",
		len(settled), settled[len(settled)/2], slices.Max(settled), slowest)
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[kind], kind)
	}
	if *schedules >= 60 {
		checkCoverage(t, counts, alsoCovered)
	}
}

// checkCoverage keeps the schedules from passing because nothing happens in them.
func checkCoverage(t *testing.T, counts map[string]int, also []string) {
	t.Helper()
	for _, kind := range append([]string{
		"crash", "pause", "cut off", "rollback", "power loss", "write refused", "stop", "transfer", "result ignored",
		"deposed seal", "refused", "read", "step", "amend", "branch", "report", "safe-point",
		"range given back", "result reused",
		"cancel", "resume", "delete", "name reused", "revoke", "revoked write", "late copy", "other note",
		"correction", "signals", "update", "seed", "forecast", "real gate", "chunk dropped",
		"slow disk", "unsynced write lost",
	}, also...) {
		if counts[kind] == 0 {
			t.Errorf("no schedule had any %q", kind)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	testsize.Long(t)
	seen := map[uint64]bool{}
	for seed := range uint64(6) {
		var first, second bytes.Buffer
		a, b := simulation.Run(*firstSeed+seed, &first), simulation.Run(*firstSeed+seed, &second)
		if a.Fingerprint != b.Fingerprint || first.String() != second.String() {
			t.Errorf("seed %d went two ways", *firstSeed+seed)
		}
		if seen[a.Fingerprint] {
			t.Errorf("seed %d repeats an earlier schedule", *firstSeed+seed)
		}
		seen[a.Fingerprint] = true
	}
}
