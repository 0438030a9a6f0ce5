package clients

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"halvard.example/rollcall/test/faults/record"
)

// Contests is a load for record.CheckContests. In each contest, writes race a deletion and
// the reuse of the name, the revocation of their key, a cancellation, or each other.
type Contests struct {
	*Session
	Seed uint64 // of the clients' choices

	streams, seeds atomic.Uint64
}

// Run begins contests until storm ends. It returns when those are over, or when ctx ends.
func (c *Contests) Run(ctx, storm context.Context) {
	var group sync.WaitGroup
	for _, contest := range []func(*player, context.Context, *Contests){
		(*player).reuseName, (*player).reuseName, (*player).reuseName,
		(*player).loseKey, (*player).raceToRecord, (*player).raceToRecord, (*player).cancelSweep,
	} {
		p := c.newPlayer()
		group.Go(func() {
			for storm.Err() == nil {
				contest(p, ctx, c)
			}
		})
	}
	group.Wait()
}

func (c *Contests) newPlayer() *player {
	n := c.streams.Add(1)
	return &player{Client: c.Client("contestant", int(n)), random: rand.New(rand.NewPCG(c.Seed, n))}
}

// together gives each job a player, and waits for them all.
func (c *Contests) together(jobs ...func(*player)) {
	var group sync.WaitGroup
	for _, job := range jobs {
		p := c.newPlayer()
		group.Go(func() { job(p) })
	}
	group.Wait()
}

const seedsPerSweep = 1000

// newRun returns the call that registers a run, with a name and a seed that no other has.
func (c *Contests) newRun(job string) record.Call {
	seed := c.seeds.Add(seedsPerSweep)
	name := fmt.Sprintf("%s-%s-%d", c.Prefix, job, seed)
	return record.Call{Kind: record.Rehearse, Run: name, Inputs: record.Inputs{Seed: seed}}
}

// writeTo returns a write to the run that a call registers.
func writeTo(run record.Call, kind record.Kind, phase int) record.Call {
	return record.Call{Kind: kind, Run: run.Run, Phase: phase, Inputs: record.Inputs{Seed: run.Inputs.Seed}}
}

// learn repeats a read, at any replica, until it is answered.
func (p *player) learn(ctx context.Context, kind record.Kind, run string) *record.Call {
	for {
		answer := p.look(ctx, record.Call{Kind: kind, Run: run})
		if answer.Outcome != record.Unknown || !Sleep(ctx, 20*time.Millisecond) {
			return answer
		}
	}
}

func (p *player) conclude(ctx context.Context, run string) {
	p.learn(ctx, record.ReadJournal, run)
	p.learn(ctx, record.ReadDeletions, run)
}

// launch starts a call's command. The channel is closed once that has ended.
func (p *player) launch(ctx context.Context, call *record.Call, args ...string) (*os.Process, <-chan struct{}) {
	cmd := exec.CommandContext(ctx, p.Binary, append(args, "--cluster", p.member.File)...)
	// In the test's own process group, a suspended command would get all of it hung up when the test's shell left.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	started, ended := make(chan *os.Process, 1), make(chan struct{})
	go func() {
		defer close(ended)
		defer close(started)
		p.record(call, func() { execute(ctx, cmd, call, func(process *os.Process) { started <- process }) })
	}()
	return <-started, ended
}

func over(ended <-chan struct{}) bool {
	select {
	case <-ended:
		return true
	default:
		return false
	}
}

// Crowd rehearses several runs at once, each to its end.
func (c *Contests) Crowd(ctx context.Context, runs int) {
	rehearse := func(p *player) {
		run := c.newRun("crowded")
		run.Phase = p.Files.Script.Last()
		p.insist(ctx, run)
		p.conclude(ctx, run.Run)
	}
	c.together(slices.Repeat([]func(*player){rehearse}, runs)...)
}

// reuseName deletes a run twice at once and registers a namesake. Then the first run's
// suspended command wakes up, and late copies arrive of all that was sent for that run.
func (p *player) reuseName(ctx context.Context, c *Contests) {
	first := c.newRun("reused")
	creation := first
	creation.Note = p.newNote()
	waiter, ended := p.launch(ctx, &creation, p.Files.arguments(&creation)...)
	for !over(ended) && p.look(ctx, record.Call{Kind: record.ReadRun, Run: first.Run}).Outcome != record.Done {
		Sleep(ctx, 5*time.Millisecond)
	}
	if over(ended) && creation.Outcome != record.Done {
		return
	}
	_ = waiter.Signal(syscall.SIGSTOP) // It may have ended.

	since := p.version(ctx)
	step, sameStep := p.newRequest(writeTo(first, record.Step, 1), 0), p.newRequest(writeTo(first, record.Step, 1), 0)
	amendment := p.newRequest(writeTo(first, record.Amend, 0), since)
	deletion := p.newRequest(writeTo(first, record.Delete, 0), 0)
	p.post(ctx, step)
	p.post(ctx, sameStep)
	if p.oneIn(2) {
		p.postOnce(ctx, amendment)
	}
	p.learn(ctx, record.ReadJournal, first.Run)
	remove := func(rival *player) { rival.insist(ctx, writeTo(first, record.Delete, 0)) }
	c.together(remove, remove, func(rival *player) {
		Sleep(ctx, rival.upTo(100*time.Millisecond))
		rival.post(ctx, deletion)
	})
	p.learn(ctx, record.ReadDeletions, first.Run)

	second := c.newRun("")
	second.Run = first.Run
	p.insist(ctx, second)
	_ = waiter.Signal(syscall.SIGCONT)
	for _, late := range []request{step, sameStep, amendment, deletion} {
		p.post(ctx, late)
	}
	<-ended
	p.conclude(ctx, first.Run)
}

// loseKey revokes an operator who keeps writing, and reads the journal as soon as the key is listed.
func (p *player) loseKey(ctx context.Context, c *Contests) {
	run := c.newRun("revoked")
	guest := p.Issue(run.Run, "operator")
	p.insist(ctx, run)
	amend := func(writer *player) {
		writer.Client = writer.As(guest)
		for writer.post(ctx, writer.newRequest(writeTo(run, record.Amend, 0), 0)).Outcome == record.Done {
			Sleep(ctx, writer.upTo(60*time.Millisecond))
		}
	}
	step := func(writer *player) {
		writer.Client = writer.As(guest)
		Sleep(ctx, writer.upTo(400*time.Millisecond))
		writer.insist(ctx, writeTo(run, record.Step, 1))
	}
	revoke := func(authority *player) {
		Sleep(ctx, authority.upTo(400*time.Millisecond))
		for authority.Revoke(ctx, guest.Name).Outcome == record.Unknown && ctx.Err() == nil {
			continue
		}
	}
	c.together(amend, amend, amend, step, revoke, func(witness *player) {
		for listed := false; !listed && Sleep(ctx, 10*time.Millisecond); {
			listed = slices.Contains(witness.learn(ctx, record.ReadRevocations, "").Revoked, guest.Name)
		}
		witness.learn(ctx, record.ReadJournal, run.Run)
	})
	p.conclude(ctx, run.Run)
}

// raceToRecord has two operators record each step of a real rollover at once, up to its first gate.
func (p *player) raceToRecord(ctx context.Context, c *Contests) {
	run := c.newRun("real")
	run.Actual = true
	p.insist(ctx, run)
	for phase := 1; phase < slices.Index(p.Files.Script.Irreversible, true); phase++ {
		step := p.Files.Perform(run.Run, phase, record.OnTime, nil)
		step.Inputs = run.Inputs
		perform := func(officer *player) { officer.insist(ctx, step, "--no-wait") }
		if p.oneIn(2) {
			perform = func(officer *player) { officer.post(ctx, officer.newRequest(step, 0)) }
		}
		c.together(perform, perform)
	}
	p.conclude(ctx, run.Run)
}

// cancelSweep cancels a long sweep once it has a run. The sweep is killed if it outlasts ctx.
func (p *player) cancelSweep(ctx context.Context, c *Contests) {
	first := c.newRun("").Inputs.Seed
	population := filepath.Join(filepath.Dir(p.Files.signals), fmt.Sprintf("swept-%d-%d.yaml", c.Seed, first))
	groups := fmt.Appendf(nil, "groups: [{name: swept-%d, count: 10}]\n", first)
	if err := os.WriteFile(population, groups, 0o600); err != nil {
		panic(err)
	}
	sweep := &record.Call{Kind: record.Sweep}
	var name string
	_, ended := p.launch(ctx, sweep, "sweep", p.Files.plans[0], "--population", population,
		"--seeds", fmt.Sprint(first, "..", first+seedsPerSweep-1), "--parallel", fmt.Sprint(1+p.random.IntN(4)))
	for name == "" && !over(ended) && Sleep(ctx, 20*time.Millisecond) {
		name = p.sweepOf(ctx, first)
	}
	if name != "" {
		Sleep(ctx, p.upTo(300*time.Millisecond))
		p.insist(ctx, record.Call{Kind: record.Cancel, Run: name})
	}
	<-ended
	sweep.Run = cmp.Or(name, population)
}

// sweepOf returns the name of the sweep whose seeds begin with the given one, if it has a run yet.
func (p *player) sweepOf(ctx context.Context, first uint64) string {
	var list struct {
		Runs []struct {
			Seed   uint64
			Sweeps []string
		}
	}
	p.fetch(ctx, "/v1/runs", &list)
	for _, run := range list.Runs {
		if run.Seed >= first && run.Seed < first+seedsPerSweep && len(run.Sweeps) > 0 {
			return run.Sweeps[0]
		}
	}
	return ""
}

// fetch repeats a read that the record leaves out, until it succeeds or ctx ends.
func (p *player) fetch(ctx context.Context, path string, into any) {
	for {
		briefly, cancel := context.WithTimeout(ctx, p.Timeout/3)
		status, body, err := p.member.Get(briefly, p.anyReplica(), path)
		cancel()
		answered := err == nil && status == http.StatusOK && json.Unmarshal(body, into) == nil
		if answered || !Sleep(ctx, 20*time.Millisecond) {
			return
		}
	}
}

func (p *player) version(ctx context.Context) uint64 {
	var ready struct{ Version uint64 }
	p.fetch(ctx, "/v1/ready", &ready)
	return ready.Version
}
