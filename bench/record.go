package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"halvard.example/rollcall/bench/fleet"
	"halvard.example/rollcall/internal/base/parallel"
)

const recordRun, dailyShare = "real", 0.02

var keyTags = []string{"--key", "1111=K1", "--key", "2222=K2"}

// A keeper takes the record of a real rollover through its days. After the first error it does nothing more.
type keeper struct {
	cluster
	fleet fleet.Fleet
	total figure
	err   error
}

// longRecord records a rollover of 2 million rows, of which each day's update observes 2%, and waits for the reports
// of each. Halfway, the leading replica is killed and loses its disk. Each kind of work gets a line of its own.
func longRecord(ctx context.Context, t trial) (figure, error) {
	return t.onCluster(ctx, size{replicas: 3, coordinators: 2, workers: 2}, func(c cluster) (figure, error) {
		k := &keeper{cluster: c, fleet: fleet.Fleet{Rows: int(2e6 * t.scale), Seed: uint64(t.seed)}}
		k.register(ctx)
		k.ask(ctx)
		var days []figure
		for day := 0; day < t.days && k.err == nil; day++ {
			if day == t.days/2 {
				k.err = k.wipeLeader(ctx)
			}
			days = append(days, k.live(ctx, day))
			if stretch := max(t.days/10, 3); len(days) == stretch || day == t.days-1 {
				k.say(fmt.Sprint("updates to day ", day+1), days...)
				days = nil
			}
		}
		k.ask(ctx)
		k.handOver(ctx)
		k.amendOtherwise(ctx, t.days-1)
		return k.total, k.err
	})
}

// atTheGate records that rollover up to its revocation. Each day then saves a log and an update.
func atTheGate(ctx context.Context, t trial) (figure, error) {
	const firstDay, signalling = 475, 0.1
	return t.onCluster(ctx, size{replicas: 3, coordinators: 2, workers: 2}, func(c cluster) (figure, error) {
		k := &keeper{cluster: c, fleet: fleet.Fleet{Rows: int(2e6 * t.scale), Seed: uint64(t.seed)}}
		k.register(ctx)
		for day := range firstDay {
			k.step(ctx, day)
		}
		log := k.path("signals.dat")
		for day := 1; day <= t.days && k.err == nil; day++ {
			k.err = k.fleet.WriteSignals(log, firstDay+day, signalling)
			saved := k.do(ctx, append([]string{"observe", recordRun, log, "--save"}, keyTags...)...)
			updated := k.live(ctx, firstDay+day)
			if day <= 2 || day == t.days {
				k.say(fmt.Sprint("day ", day, ", a saved log"), saved)
				k.say("an update", updated)
				look := func(path string) error { return k.fleet.WriteLook(path, firstDay+day+1) }
				k.say("one row", k.update(ctx, look))
				k.say("the nodes' part of eight reports", k.reports(ctx))
			}
		}
		return k.total, k.err
	})
}

// reports asks so often that nearly always each replica answers.
func (k *keeper) reports(ctx context.Context) (f figure) {
	before := k.usage()
	for range 8 {
		f.wait += k.do(ctx, "report", recordRun).wait
	}
	f.usage = k.usage()
	f.busy -= before.busy
	return f
}

func (k *keeper) path(name string) string { return filepath.Join(k.scratch, name) }

func (k *keeper) say(work string, figures ...figure) {
	if k.err == nil {
		fmt.Printf("  %s: %s\n", work, summarise(figures))
	}
}

// do measures a command, which may end with a report that is no go. Its note is the command's own memory.
func (k *keeper) do(ctx context.Context, args ...string) (f figure) {
	if k.err != nil {
		return f
	}
	before := k.usage()
	output, f, err := k.command(ctx, args...)
	if !isNoGo(err) || len(output) == 0 {
		k.err = err
	}
	after := k.usage()
	f.note = fmt.Sprintf("command %d MiB", f.kilobytes>>10)
	f.usage = usage{f.busy + after.busy - before.busy, f.kilobytes + after.kilobytes}
	k.total.wait += f.wait
	k.total.usage = usage{k.total.busy + f.busy, max(k.total.kilobytes, f.kilobytes)}
	return f
}

func (k *keeper) register(ctx context.Context) {
	r := rehearsal{recordRun, k.path("plan.yaml"), k.path("inventory.csv"), k.seed}
	k.err = errors.Join(os.WriteFile(r.plan, fleet.Plan, 0o600), k.fleet.WriteInventory(r.population))
	k.say("rehearsal", k.do(ctx, r.args("--actual")...))
	r.name = "first"
	k.do(ctx, r.args()...)
}

// live enters a day's update and then its step, if it has one. It measures the update.
func (k *keeper) live(ctx context.Context, day int) figure {
	f := k.update(ctx, func(path string) error { return k.fleet.WriteUpdate(path, day, dailyShare) })
	f.note = ""
	k.step(ctx, day)
	return f
}

func (k *keeper) step(ctx context.Context, day int) {
	if step, due := fleet.Steps[day]; due {
		k.do(ctx, "step", recordRun, step, "--performed", fleet.Date(day)+"T16:00:00Z",
			"--note", "as planned", "--reason", "a benchmark")
	}
}

func (k *keeper) update(ctx context.Context, write func(path string) error) figure {
	k.err = errors.Join(k.err, write(k.path("update.csv")))
	return k.do(ctx, "amend", recordRun, "--update", k.path("update.csv"))
}

// wipeLeader returns once the replica has started again and caught up.
func (k *keeper) wipeLeader(ctx context.Context) error {
	nodes, err := k.nodes(ctx)
	leader := slices.IndexFunc(nodes, journalLeader)
	if leader < 0 {
		return errors.Join(err, errors.New("the journal has no leader"))
	}
	victim, began := nodes[leader], time.Now()
	err = errors.Join(syscall.Kill(victim.PID, syscall.SIGSTOP), os.RemoveAll(victim.Data), crash(ctx, victim.PID))
	isBack := func(n node) bool { return n.Name == victim.Name && n.PID != victim.PID && n.Up && n.Detail == "" }
	for err == nil && !slices.ContainsFunc(k.started, isBack) && parallel.Sleep(ctx, time.Second/4) {
		k.started, _ = k.nodes(ctx) // It fails while a node is down.
		if time.Since(began) > k.limit {
			err = errGivenUp
		}
	}
	k.say("a wiped replica catches up", figure{wait: time.Since(began), failed: err != nil})
	return err
}

// ask times the readers. The owner is the tenth largest.
func (k *keeper) ask(ctx context.Context) {
	k.say("owners", k.do(ctx, "owners", recordRun))
	k.say("one owner's verdicts", k.do(ctx, "verdicts", recordRun, "--owner", "owner-10"))
	k.say("diff", k.do(ctx, "diff", "first", recordRun))
}

// amendOtherwise times what else may come on a day.
func (k *keeper) amendOtherwise(ctx context.Context, day int) {
	k.say("update of one row", k.update(ctx, func(path string) error { return k.fleet.WriteLook(path, day+1) }))
	log, rows := k.path("signals.dat"), k.path("signals.csv")
	for day := day - 1; day <= k.days-1 && k.err == nil; day++ {
		k.err = k.fleet.WriteSignals(log, day, 1)
		k.say("observe", k.do(ctx, append([]string{"observe", recordRun, log}, keyTags...)...))
		k.do(ctx, append([]string{"import", "signals", log, "--plan", k.path("plan.yaml"), "-o", rows, "--force"},
			keyTags...)...)
		k.say("update of everybody's signals", k.do(ctx, "amend", recordRun, "--update", rows))
	}
	if day >= fleet.Published {
		k.say("corrected date", k.do(ctx, "step", recordRun, "publish", "--correct",
			"--performed", fleet.Date(fleet.Published-1), "--reason", "a benchmark"))
	}
}

// handOver exports the record and backs it up, and checks both.
func (k *keeper) handOver(ctx context.Context) {
	export, backup := k.path("real.json"), k.path("journal.backup")
	k.say("export", k.do(ctx, "journal", recordRun, "--export", export))
	k.say("backup", k.do(ctx, "backup", backup))
	k.alone(ctx, "verify", "journal", "--verify", export)
	k.alone(ctx, "restore", "restore", backup, "--data", k.path("restored"), "--replicas", "1")
	restored := k.alone(ctx, "reading that", "journal", recordRun, "--json", "--data", k.path("restored"))
	if k.err != nil {
		return
	}
	if live, _, err := k.command(ctx, "journal", recordRun, "--json"); !bytes.Equal(live, restored) {
		k.err = errors.Join(err, errors.New("the restored record differs"))
	}
	var journal int64
	for _, n := range k.started {
		if n.Role == "journal" {
			journal = max(journal, megabytes(n.Data))
		}
	}
	fmt.Printf("  MB: largest journal %d, export %d, backup %d\n", journal, megabytes(export), megabytes(backup))
	k.err = errors.Join(k.err, os.Remove(export), os.Remove(backup), os.RemoveAll(k.path("restored")))
}

// alone times a command that needs no cluster, and returns its output.
func (k *keeper) alone(ctx context.Context, work string, args ...string) (output []byte) {
	if k.err != nil {
		return nil
	}
	output, f, err := k.execute(ctx, k.binary, args...)
	f.note, k.err = fmt.Sprintf("command %d MiB", f.kilobytes>>10), err
	k.say(work, f)
	return output
}

// megabytes is the size of a file, or of those in a folder.
func megabytes(path string) int64 {
	var size int64
	_ = filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // A node may remove a file meanwhile.
			size += info.Size()
		}
		return nil
	})
	return size / 1e6
}
