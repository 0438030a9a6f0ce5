package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

func TestAHalfDownloadedCheckpointLeavesTheOldOneWhole(t *testing.T) {
	s := newScript(t, "ABC")
	var want []string
	save := func(count int, among string) {
		for range count {
			want = append(want, fmt.Sprint(len(want), strings.Repeat(".", 100)))
			s.save("A", want[len(want)-1], among)
		}
	}
	for range 3 { // The state changes its place each time.
		save(10, "ABC")
		save(100, "AB")
		pages := 0
		s.hold = func(m replica.Message) bool {
			if m.Page != nil {
				pages++
			}
			return m.Page != nil && pages > 2
		}
		s.run("ABC")
		s.restart("C")
		if got := s.actors["C"].machine.read(); pages <= 2 || len(got) > len(want)-100 ||
			len(got) < len(want)-110 || !slices.Equal(got, want[:len(got)]) {
			t.Fatalf("after %d pages C holds %d of %d commands", pages, len(got), len(want))
		}
		s.heal(want...)
		if records := must.Have(s.actors["C"].disk.Keys("3/")); len(records) > len(want)+1 { // And the notes.
			t.Errorf("%d commands take %d records", len(want), len(records))
		}
		s.restart("C")
		s.heal(want...)
	}
	s.mustElect("C", "BC")
	s.run("ABC")
	s.boot("B", disk.NewMemory())
	s.heal(want...)
}

func TestAReplicaThatCannotReadARecordStopsWithoutAnAnswer(t *testing.T) {
	s := &script{t: t, members: []string{"A"}, random: newRandom(), actors: map[string]*actor{}}
	s.boot("A", disk.NewMemory())
	s.save("A", "before", "")
	a := s.actors["A"]
	a.Propose([]byte("misread"), func(result any, err error) { t.Errorf("it answered %v, %v", result, err) })
	if err := a.Flush(); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("it went on with %v", err)
	}
}

// interrupting calls do at the first write.
type interrupting struct {
	io.Writer
	do func()
}

func (w *interrupting) Write(data []byte) (int, error) {
	w.do()
	w.do = func() {}
	return w.Writer.Write(data)
}

func TestASlowBackupIsOfOneMoment(t *testing.T) {
	testsize.Long(t)
	c := startCluster(t, "old", 3)
	serial := 0
	propose := func(count, size int) {
		for _, filling := range randomBlobs(count, size) {
			serial++
			c.propose(0, fmt.Sprint(serial, string(filling)))
		}
	}
	c.leader()
	c.stop(2)
	propose(600, 40<<10)
	c.replace(2) // It will hold its state in the other place.
	want := c.read(2)

	var backup bytes.Buffer
	check(t, c.members[2].node().Backup(t.Context(), &interrupting{&backup, func() { propose(10, 1<<20) }}))
	offline := &list{}
	must.Have(replica.ReadBackup(&backup, offline))
	if got := offline.read(); !slices.Equal(got, want) {
		t.Errorf("the backup holds %d commands, want the first %d", len(got), len(want))
	}

	want = c.read(2)
	backup.Reset()
	guest := replica.Change{Add: replica.Seat{Name: "guest", Part: replica.Guest}}
	check(t, c.members[2].node().Backup(t.Context(), &interrupting{&backup, func() {
		propose(9, 8<<20)
		c.retry(func() error { // No backup puts this one's checkpoint off.
			_, err := c.members[2].node().Change(t.Context(), guest)
			return err
		})
		c.read(2)
	}}))
	offline = &list{}
	must.Have(replica.ReadBackup(&backup, offline))
	if got := offline.read(); !slices.Equal(got, want) {
		t.Errorf("a backup that a checkpoint overtook holds %d commands, want the first %d", len(got), len(want))
	}
}
