//go:build linux

package faults

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/rig"
)

// A restore is killed after each number of changes to its folder. That must then refuse to
// be used, or be whole. Either way it is whole once the restore has been repeated.
func TestAKilledRestoreNeverLooksWhole(t *testing.T) {
	t.Parallel()
	binary, first := absolute(t, *binaryFlag), filepath.Join(t.TempDir(), "first")
	backup := filepath.Join(t.TempDir(), "backup")
	succeed(t, binary, "rehearse", "testdata/plan.yaml", "--population", writeInventory(t, 10_000, 32), "--name", "real",
		"--actual", "--data", first)
	succeed(t, binary, "backup", backup, "--data", first)

	unfinished := 0
	// On a busy machine a burst may be long, so a restore that escapes is not always the last.
	for changes, escapes := 1, 0; escapes == 0 || unfinished == 0 && escapes < 20; {
		folder := filepath.Join(t.TempDir(), "restored")
		restore := []string{"restore", backup, "--data", folder, "--replicas", "3"}
		seen := map[string]bool{"[]": true}
		killed := startProcess(t.Context(), t, binary, restore...).killWhen(func() bool {
			seen[fmt.Sprint(slices.Sorted(maps.Keys(filesIn(folder))))] = true
			return len(seen) > changes
		})
		// Unlike a read, this would make a cluster in a folder that has none.
		_, used, _ := clients.Outside(t.Context(), binary, "rehearse", "testdata/plan.yaml", "--population",
			writeFile(t, "few.yaml", []byte(fewResolvers)), "--name", "later", "--data", folder)
		_, repeated, message := clients.Outside(t.Context(), binary, restore...)
		if used == 2 && repeated == 0 {
			unfinished++
		} else if used != 0 || repeated != 3 {
			t.Fatalf("after %d changes, a use exits with %d, and the repeat with %d: %s", changes, used, repeated, message)
		}
		expectRestored(t, binary, backup, folder)
		if killed {
			changes++
		} else {
			escapes++
		}
	}
	t.Logf("%d restores were left unfinished", unfinished)
	if unfinished == 0 {
		t.Error("no restore was interrupted")
	}
}

// Each replica of a new cluster is restored for itself, and killed at it. None may then start with an empty journal.
func TestNoReplicaStartsEmptyAfterAKilledRestore(t *testing.T) {
	s := newStage(t)
	first, backup := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "backup")
	succeed(t, s.binary, "rehearse", "testdata/plan.yaml", "--population", writeInventory(t, 40_000, 32), "--name", "real",
		"--actual", "--data", first)
	succeed(t, s.binary, "backup", backup, "--data", first)
	replicas := s.Replicas(s.ctx)
	var restarts []func()
	for _, replica := range replicas {
		restarts = append(restarts, replica.Stop())
	}
	isBegun := func(size int64) bool { return size > 64<<10 }
	for _, replica := range replicas {
		restore, folder := slices.Concat([]string{"restore", backup}, replica.Flags()), filepath.Join(s.dir, replica.Name)
		mark := filepath.Join(s.dir, "site", "members", replica.Name, "founded")
		marked, missing := os.ReadFile(mark)
		await(t, "a kill before the restore's end", func() bool {
			// A restore that has escaped the kill is undone in the member's folder too.
			check(t, os.RemoveAll(folder))
			check(t, os.RemoveAll(mark))
			if missing == nil {
				check(t, os.WriteFile(mark, marked, 0o600))
			}
			startProcess(s.ctx, t, s.binary, restore...).killWhen(func() bool {
				return slices.ContainsFunc(slices.Collect(maps.Values(filesIn(folder))), isBegun)
			})
			return filesIn(folder)["journal.db"] == 0
		})
		serve := startProcess(s.ctx, t, s.binary, slices.Concat([]string{"serve", "journal", "--listen", "127.0.0.1:0"}, replica.Flags())...)
		ended := make(chan int, 1)
		go func() { ended <- serve.exitCode() }()
		await(t, "the replica's start", func() bool { return len(ended) > 0 || filesIn(folder)["journal.db"] > 0 })
		if len(ended) == 0 || <-ended != 2 {
			t.Fatalf("%s starts where a restore was killed", replica.Name)
		}
		succeed(t, s.binary, restore...)
	}
	for _, restart := range restarts {
		restart()
	}
	want := succeed(t, s.binary, "journal", "real", "--json", "--data", first)
	if got := succeed(t, s.binary, "journal", "real", "--json", "--cluster", s.Operators[0].File); !slices.Equal(got, want) {
		t.Errorf("the journal was\n%s\nand is now\n%s", want, got)
	}
}

// killWhen lets a process run in short bursts, and kills it after the first that makes it due.
// It reports whether that was before the process ended.
func (p *process) killWhen(due func() bool) bool {
	defer p.exitCode()
	defer p.Process.Kill() //nolint:errcheck // it may have ended
	for rig.Pause(p.Process) {
		if due() {
			return true
		}
		_ = p.Process.Signal(syscall.SIGCONT) // The next pause tells if it has ended.
		time.Sleep(200 * time.Microsecond)
	}
	return false
}

// filesIn returns the size of each file under a folder, which may be missing or changing.
func filesIn(folder string) map[string]int64 {
	sizes := map[string]int64{}
	_ = fs.WalkDir(os.DirFS(folder), ".", func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Stat(filepath.Join(folder, path)); err == nil && !info.IsDir() {
			sizes[path] = info.Size()
		}
		return nil
	})
	return sizes
}
