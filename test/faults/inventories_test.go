//go:build linux

package faults

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/test/faults/clients"
)

// A depot is a stage on which a large inventory is deleted and sent again.
type depot struct {
	*stage
	// inventory has more chunks than a replica lists in one request for a checkpoint.
	inventory string
	// blobs holds the hashes of all that a run has ever named.
	blobs   map[string]bool
	backups []string
}

func newDepot(t *testing.T, replicas int) *depot {
	t.Helper()
	d := &depot{stage: newStageOf(t, replicas, 3), inventory: writeInventory(t, 300_000, 8)}
	d.run(d.Operators[0], d.rehearse("trial"))
	d.blobs = d.needed()
	return d
}

func (d *depot) rehearse(run string) string {
	return fmt.Sprintf("rehearse testdata/plan.yaml --population %s --name %s", d.inventory, run)
}

// needed returns the hashes of the plans, manifests and chunks of the runs that there are.
func (d *depot) needed() map[string]bool {
	get := func(path string) []byte { return fetch(d.t, d.Operators[0], d.Operators[0].Replicas[0], path) }
	hashes := map[string]bool{}
	for _, run := range decode[struct {
		Runs []struct{ Plan, Population string }
	}](d.t, get("/v1/runs")).Runs {
		hashes[run.Plan], hashes[run.Population] = true, true
		for _, chunk := range decode[struct{ Inventory []struct{ Hash string } }](d.t, get("/v1/blobs/"+run.Population)).Inventory {
			hashes[chunk.Hash] = true
		}
	}
	return hashes
}

// outrun leaves a replica that is away so far behind that it needs a checkpoint. Each deletion brings one on.
func (d *depot) outrun(leader *clients.Member) {
	few := writeFile(d.t, "few.yaml", []byte(fewResolvers))
	for range 8 {
		d.run(leader, "rehearse testdata/plan.yaml --name small --through baseline --population "+few)
		d.run(leader, "delete small")
	}
}

// compareBlobs demands that all replicas hold the same, and that this is all that the runs need.
func (d *depot) compareBlobs() {
	d.t.Helper()
	needed := d.needed()
	maps.Copy(d.blobs, needed)
	hashes, replicas := slices.Collect(maps.Keys(d.blobs)), d.Replicas(d.ctx)
	var paths []string
	for _, hash := range hashes {
		paths = append(paths, "/v1/blobs/"+hash)
	}
	lacks, holders := map[string]int{}, map[string]int{}
	for _, replica := range replicas {
		for i, got := range askEach(d.t, d.Operators[0], replica.Address, paths...) {
			switch hash := hashes[i]; {
			case got.status == http.StatusOK && fmt.Sprintf("%x", sha256.Sum256(got.body)) == hash:
				holders[hash]++
			case got.status != http.StatusNotFound:
				d.t.Fatalf("%s answers for the blob %s with %d %.200q", replica.Name, hash, got.status, got.body)
			case needed[hash]:
				lacks[replica.Name]++
			}
		}
	}
	maps.DeleteFunc(holders, func(hash string, count int) bool { return needed[hash] || count == len(replicas) })
	if len(lacks) > 0 || len(holders) > 0 {
		d.t.Errorf("of the %d blobs that the runs need, replicas lack %v; only some hold %d others",
			len(needed), lacks, len(holders))
	}
}

func (d *depot) newBackupFile() string {
	return filepath.Join(d.dir, fmt.Sprint("backup-", len(d.backups)))
}

// takeStock compares the replicas, takes a backup from each, and exports every run of every backup.
func (d *depot) takeStock() {
	d.t.Helper()
	awaitReady(d.t, d.Cluster)
	d.compareBlobs()
	for _, replica := range d.Replicas(d.ctx) {
		d.run(must.Have(replica.Through(d.Operators[0])), "backup "+d.newBackupFile())
		d.backups = append(d.backups, d.newBackupFile())
	}
	exported := 0
	for _, file := range d.backups {
		restored := filepath.Join(d.t.TempDir(), "restored")
		succeed(d.t, d.binary, "restore", file, "--data", restored, "--replicas", "1")
		exported += expectRestored(d.t, d.binary, file, restored)
	}
	d.t.Logf("%d blobs compared, and %d runs exported from %d backups", len(d.blobs), exported, len(d.backups))
}

// expectRestored exports each run of a backup from a folder, with all its inputs, and counts them.
func expectRestored(t *testing.T, binary, backup, folder string) int {
	t.Helper()
	heads, export := headsOf(t, succeed(t, binary, "backup", backup, "--verify", "--json")), t.TempDir()
	for run, head := range heads {
		file := filepath.Join(export, run+".json")
		succeed(t, binary, "journal", run, "--export", file, "--data", folder)
		succeed(t, binary, "journal", "--verify", file, "--head", head)
	}
	return len(heads)
}

// headsOf reads what `backup --json` prints.
func headsOf(t *testing.T, output []byte) map[string]string {
	t.Helper()
	return decode[struct{ Heads map[string]string }](t, output).Heads
}

// A replica misses a deletion. It is the one that is asked which chunks the next run has to send.
func TestAnInventoryIsDeletedWhileAReplicaIsAway(t *testing.T) {
	d := newDepot(t, 3)
	replicas := d.Replicas(d.ctx)
	leader, away := must.Have(replicas[0].Through(d.Operators[0])), replicas[1]
	d.outrun(leader) // The inventory goes from the log into the files.
	restart, installed := away.Stop(), away.Installed()
	d.run(leader, "delete trial")
	d.outrun(leader)
	restart()
	await(t, "a download", func() bool { return away.Installed() > installed })
	d.compareBlobs()
	d.run(must.Have(away.Through(d.Operators[0])), d.rehearse("real")+" --actual")
	d.takeStock()
}

// A slow backup keeps a replica from removing a deleted inventory. That is sent again while the replica is away,
// and the backup ends in the middle of the download that follows.
func TestAnInventoryIsSentAgainWhileABackupIsRead(t *testing.T) {
	d := newDepot(t, 3)
	replicas := d.Replicas(d.ctx)
	leader, slow := must.Have(replicas[0].Through(d.Operators[0])), replicas[1]
	d.outrun(leader)
	backup := must.Have(d.Operators[0].Download(d.ctx, slow.Address, "/v1/backup"))
	defer backup.Close()
	saved, rest := make(chan []byte, 1), make(chan struct{})
	go func() {
		var text []byte
		// A client that reads nothing for long is cut off.
		for piece := make([]byte, 4<<10); !isClosed(rest) && clients.Sleep(d.ctx, 200*time.Millisecond); {
			n, _ := backup.Read(piece) // An error comes again.
			text = append(text, piece[:n]...)
		}
		if remainder, err := io.ReadAll(backup); err == nil {
			saved <- append(text, remainder...)
		}
		close(saved)
	}()
	d.run(leader, "delete trial")
	fetch(t, d.Operators[0], slow.Address, "/v1/ready")

	heal, installed := slow.Lag(), slow.Installed()
	d.run(leader, d.rehearse("real")+" --actual")
	d.run(leader, "rehearse testdata/plan.yaml --name other --population "+writeInventory(t, 100_000, sha256.Size))
	d.outrun(leader)
	spent, deliver := slow.Ration(2 << 20)
	heal()
	await(t, "a download", func() bool { return isClosed(spent) })
	close(rest)
	if text, whole := <-saved; whole {
		check(t, os.WriteFile(d.newBackupFile(), text, 0o600))
		d.backups = append(d.backups, d.newBackupFile())
	}
	clients.Sleep(d.ctx, 300*time.Millisecond) // The replica notices at its next tick.
	deliver()
	await(t, "the download's end", func() bool { return slow.Installed() > installed })
	d.takeStock()
}

// TestInventories has the faults of TestSchedules, two operators who keep sending
// one inventory and deleting it, and another who takes backups.
func TestInventories(t *testing.T) {
	t.Parallel()
	for _, seed := range seedRange(*seedFlag, *transfersFlag) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			d := newDepot(t, 3+2*int(seed%2))
			d.run(d.Operators[0], "delete trial")
			storm, calm := context.WithTimeout(d.ctx, *durationFlag)
			defer calm()
			var working sync.WaitGroup
			for n, operator := range d.Operators[:2] {
				working.Go(func() {
					for run := fmt.Sprint("run-", n); d.insist(operator, d.rehearse(run)) && storm.Err() == nil; {
						d.insist(operator, "delete "+run)
					}
				})
			}
			working.Go(func() {
				for clients.Sleep(storm, time.Second) && d.insist(d.Operators[2], "backup --force "+d.newBackupFile()) {
					d.backups = append(d.backups, d.newBackupFile())
				}
			})
			t.Log(d.Break(storm, seed, time.Now()))
			working.Wait()
			d.takeStock()
			// Each operator ends with a rehearsal, which sends again whatever a deletion took from the other's run.
			if d.insist(d.Operators[0], "delete run-0") {
				d.compareBlobs()
			}
		})
	}
}

// insist repeats a command while its outcome is unknown, and reports whether it succeeded, as it must.
func (d *depot) insist(member *clients.Member, line string) bool {
	for again := false; ; again = true {
		_, code, message := clients.Outside(d.ctx, d.binary, append(strings.Fields(line), "--cluster", member.File)...)
		if deleted := again && code == 2 && strings.HasPrefix(line, "delete"); code == 0 || deleted {
			return true
		} else if code != 4 {
			d.t.Errorf("%s exits with %d: %s", line, code, message)
			return false
		}
	}
}
