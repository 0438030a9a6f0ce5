//go:build linux

package faults

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// Bits flip in the file of the leading replica while it runs. The first use that notices ends it, so each has a turn.
// It may end, but it must not answer wrongly, hand the damage on, crash, hang, or hold up the others.
func TestBitsFlipInARunningReplica(t *testing.T) {
	t.Parallel()
	for _, seed := range seedRange(*seedFlag, *transfersFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			s := newStageOf(t, 5, 3)
			w := &wreck{stage: s, stored: addBallast(t, s.binary, s.Operators[0], 100)}
			s.do(rehearsal("run", 0))
			random := rand.New(rand.NewPCG(seed, 3))
			for _, kind := range slices.Sorted(maps.Keys(rig.Flips)) {
				for i, use := range []func(damaged, other rig.Replica){w.read, w.backUp, w.download, w.write} {
					s.audit("run")
					w.before = w.heads(s.Operators[0])
					replicas, oneIn := s.Replicas(s.ctx), 1<<random.IntN(3)
					replace := replicas[0].FlipBits(rig.Flips[kind], oneIn, random)
					use(replicas[0], replicas[1])
					t.Logf("a bit %s, in one page of %d, before use %d: ended %v", kind, oneIn, i, replicas[0].Ended())
					replace()
					awaitReady(t, s.Cluster)
				}
			}
			for _, replica := range s.Replicas(s.ctx) {
				w.stored.expectAnswers(replica)
			}
			s.conclude("run")
		})
	}
}

// A wreck is a stage with a damaged replica, and what its journal held before.
type wreck struct {
	*stage
	stored *ballast
	before map[string]string
}

func (w *wreck) read(damaged, _ rig.Replica) {
	for path, want := range w.stored.answers {
		ctx, cancel := context.WithTimeout(w.ctx, *patienceFlag)
		status, got, err := w.Operators[0].Get(ctx, damaged.Address, path)
		hangs := ctx.Err() != nil
		cancel()
		if hangs || err == nil && status != http.StatusServiceUnavailable && !bytes.Equal(got, want) {
			w.t.Fatalf("a damaged replica answers %s with %d %.300s %v", path, status, got, err)
		}
	}
}

func (w *wreck) heads(member *clients.Member) map[string]string {
	file := filepath.Join(w.t.TempDir(), "backup")
	return headsOf(w.t, succeed(w.t, w.binary, "backup", file, "--json", "--cluster", member.File))
}

func (w *wreck) backUp(damaged, _ rig.Replica) {
	file := filepath.Join(w.t.TempDir(), "backup")
	output, code, message := clients.Outside(w.ctx, w.binary, "backup", file, "--json",
		"--timeout", "2s", "--cluster", must.Have(damaged.Through(w.Operators[0])).File)
	if code == 0 && maps.Equal(headsOf(w.t, output), w.before) {
		w.stored.expectIn(file, w.binary)
	} else if code != 4 {
		w.t.Errorf("the backup of a damaged replica exits with %d, and is not what was saved: %s", code, message)
	}
}

func (w *wreck) download(_, other rig.Replica) {
	other.Wipe()
	w.stored.expectAnswers(other)
	if got := w.heads(must.Have(other.Through(w.Operators[0]))); !maps.Equal(got, w.before) {
		w.t.Errorf("a new replica has %d runs, and not the %d that were saved", len(got), len(w.before))
	}
}

func (w *wreck) write(_, _ rig.Replica) {
	w.do(addNewcomers("run"))
	w.do(record.Call{Kind: record.Amend, Run: "run", Inputs: record.Inputs{Plan: record.Keep}})
}
