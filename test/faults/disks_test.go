//go:build linux

package faults

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/rig"
)

// Rehearsals fill the volumes of some of three replicas, and other files take all that is left of those.
func TestFullDisks(t *testing.T) {
	for _, c := range []struct{ small, kibibytes, rows int }{
		{1, 5 << 10, 4000}, {2, 8 << 10, 4000}, {3, 6 << 10, 4000}, // uploads
		{1, 2400, 1}, {2, 2500, 1}, {3, 2600, 1}, // small runs
	} {
		t.Run(fmt.Sprintf("%d of %d KiB with %d rows", c.small, c.kibibytes, c.rows), func(t *testing.T) {
			d := &depot{stage: newStageOf(t, 3, 3)}
			replicas, operator := d.Replicas(d.ctx), d.Operators[0]
			small := replicas[3-c.small:]
			var folders []string
			for _, r := range small {
				folders = append(folders, moveToVolume(t, r, c.kibibytes))
				awaitReady(t, d.Cluster)
			}
			demand := func(line string) {
				if !d.insist(operator, line) {
					t.FailNow()
				}
			}
			demand(d.rehearseRows("kept", c.rows))
			report := d.reportOf("kept")

			saved := d.fillJournal(small, c.rows)
			for _, folder := range folders {
				err := os.WriteFile(filepath.Join(folder, "ballast"), make([]byte, c.kibibytes<<10), 0o600)
				if !errors.Is(err, unix.ENOSPC) {
					t.Fatalf("filling the disk gave %v", err)
				}
			}
			demand("runs")
			demand("backup " + d.newBackupFile())
			heads := headsOf(t, succeed(t, d.binary, "backup", d.newBackupFile(), "--verify", "--json"))
			if slices.ContainsFunc(saved, func(run string) bool { return heads[run] == "" }) {
				t.Errorf("the backup has %v of %v", heads, saved)
			}
			delete(heads, "kept")
			for run := range heads {
				demand("delete " + run)
			}

			for _, folder := range folders {
				check(t, os.Remove(filepath.Join(folder, "ballast")))
			}
			for _, r := range replicas {
				operator = must.Have(r.Through(d.Operators[0]))
				demand(d.rehearseRows("after-"+r.Name, c.rows))
			}
			if now := d.reportOf("kept"); !bytes.Equal(now, report) {
				t.Errorf("the report was %s, and is now %s", report, now)
			}
			t.Logf("%d runs filled it", len(saved))
		})
	}
}

// moveToVolume restarts a replica on a file system of its own, and returns its folder.
func moveToVolume(t *testing.T, r rig.Replica, kibibytes int) string {
	t.Helper()
	folder, restart := r.Flags()[3], r.Stop()
	check(t, os.Rename(folder, folder+".old"))
	check(t, os.Mkdir(folder, 0o700))
	if err := unix.Mount("tmpfs", folder, "tmpfs", 0, fmt.Sprintf("size=%dk,mode=700", kibibytes)); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() {
		r.Stop()
		check(t, unix.Unmount(folder, unix.MNT_DETACH))
	})
	check(t, os.CopyFS(folder, os.DirFS(folder+".old")))
	restart()
	return folder
}

// rehearseRows returns the command for a run whose inventory is its own, and cannot be compressed below 64 bytes a row.
func (d *depot) rehearseRows(run string, rows int) string {
	var seed [32]byte
	copy(seed[:], run)
	source, text := rand.NewChaCha8(seed), []byte("id,owner\n")
	for range rows {
		var row [64]byte
		must.Have(source.Read(row[:]))
		text = fmt.Appendf(text, "%x,%x\n", row[:32], row[32:])
	}
	return fmt.Sprintf("rehearse testdata/plan.yaml --through baseline --name %s --population %s",
		run, writeFile(d.t, "inventory.csv", text))
}

func (d *depot) reportOf(run string) []byte {
	return fetch(d.t, d.Operators[0], d.Operators[0].Replicas[0], "/v1/runs/"+run+"/report")
}

// fillJournal rehearses until a majority refuses that, or until a minority is full and the others have gone on.
func (d *depot) fillJournal(small []rig.Replica, rows int) (saved []string) {
	for n, beyond := 0, 0; beyond < 3; n++ {
		run := fmt.Sprint("run-", n)
		args := append(strings.Fields(d.rehearseRows(run, rows)), "--timeout", "2s", "--cluster", d.Operators[0].File)
		switch _, code, message := clients.Outside(d.ctx, d.binary, args...); {
		case code == 0:
			saved = append(saved, run)
			if len(small) == 1 && small[0].Logged("disk is full") {
				beyond++
			}
		case code != 4:
			d.t.Fatalf("%s exits with %d: %s", run, code, message)
		case len(small) > 1 && strings.Contains(message, "disk is full"):
			return saved
		}
	}
	return saved
}
