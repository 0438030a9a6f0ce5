package journal_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// rehearse takes a new run through six steps.
func rehearse(ledger *journal.Ledger, seed int) journal.Outcome {
	name := fmt.Sprint("run-", seed)
	o := outline(journal.Inputs{Plan: "publish,switch,review,revoke!,remove,destroy!", Seed: uint64(seed)})
	run := apply(ledger, journal.Command{Run: name, Register: &journal.Register{Outline: o, Target: 6}}).Run
	apply(ledger, journal.Command{Run: name, Claim: &journal.Claim{Coordinator: "c"}})
	return apply(ledger, offer(name, 1, computed(run)))
}

func TestARunThatIsNotInUseTakesLittleMemory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal.db")
	if err := disk.Create(path, func(d disk.Disk) error { return d.Write(nil) }); err != nil {
		t.Fatal(err)
	}
	file := must.Have(disk.Open(path))
	defer file.Close()
	ledger, records := journal.NewLedger(), disk.NewSection(file, "")
	if err := ledger.Restore(records); err != nil {
		t.Fatal(err)
	}
	const batch = 400
	heapAfter := func(first int) int64 {
		for seed := range batch {
			rehearse(ledger, first+seed)
		}
		ledger.Checkpoint()
		if err := errors.Join(records.Save(), records.Save()); err != nil {
			t.Fatal(err)
		}
		runtime.GC()
		runtime.GC() // The first only ages what pools hold.
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heapAfter(0)
	if each := (heapAfter(batch) - before) / batch; each > 1500 {
		t.Errorf("each run takes %d bytes", each)
	}
	if runs := must.Have(ledger.Runs()); len(runs) != 2*batch || runs[0].Saved != 6 || ledger.Verify() != nil {
		t.Errorf("%d runs are listed, and Verify gives %v", len(runs), ledger.Verify())
	}
}

// failing is a disk of which one read fails.
type failing struct {
	disk.Disk
	readsLeft int
}

func (f *failing) fails() bool {
	f.readsLeft--
	return f.readsLeft == -1
}

func (f *failing) Scan(from string, visit func(string, []byte) bool) error {
	if f.fails() {
		return disk.ErrDamaged
	}
	return f.Disk.Scan(from, visit)
}

func (f *failing) Keys(prefix string) ([]string, error) {
	if f.fails() {
		return nil, disk.ErrDamaged
	}
	return f.Disk.Keys(prefix)
}

func TestAFailedReadIsNeverTakenForAnAnswer(t *testing.T) {
	for name, use := range map[string]func(*journal.Ledger) error{
		"a repeated rehearsal": func(l *journal.Ledger) error { return rehearse(l, 0).Err },
		"a new rehearsal":      func(l *journal.Ledger) error { return rehearse(l, 1).Err },
		"a deletion": func(l *journal.Ledger) error {
			return apply(l, journal.Command{Run: "run-0", Delete: &journal.Delete{Runs: []string{"run-0"}}}).Err
		},
		"a listing":      func(l *journal.Ledger) error { _, err := l.Runs(); return err },
		"a poll":         func(l *journal.Ledger) error { _, err := l.Changes(1); return err },
		"a verification": (*journal.Ledger).Verify,
	} {
		for reads := 0; ; reads++ {
			d := &failing{Disk: disk.NewMemory(), readsLeft: -1}
			s := &stored{journal.NewLedger(), disk.NewSection(d, "")}
			if err := s.Restore(s.records); err != nil {
				t.Fatal(err)
			}
			rehearse(s.Ledger, 0)
			s.restart(t)
			d.readsLeft = reads
			err := use(s.Ledger)
			if d.readsLeft >= 0 {
				if err != nil || reads == 0 {
					t.Errorf("%s gives %v after %d sound reads", name, err, reads)
				}
				break
			}
			s.Checkpoint()
			if _, later := s.Run("run-0"); fault.KindOf(err) != fault.Unavailable ||
				fault.KindOf(later) != fault.Unavailable || s.records.Save() == nil {
				t.Errorf("%s gives %v, and then %v, if read %d fails", name, err, later, reads+1)
			}
		}
	}
}
