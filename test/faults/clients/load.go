package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/test/faults/record"
)

// Operators is the number of operators who race on one rehearsal.
const Operators = 4

const (
	readers, exporters = 20, 4 // the exporters are among the readers
	watchers           = 8     // read the other routes
	officers           = 2     // race on the record of a real rollover
)

// Load is the work of a session's clients: operators who race `step`, `amend` and `branch` on one
// rehearsal after another, an operator who is killed during each `rehearse`, and readers. Beside them,
// others keep the record of a real rollover, cancel and delete runs, study one, keep a study, and revoke certificates.
type Load struct {
	*Session
	Seed  uint64   // of the clients' choices
	Seeds []uint64 // of the rehearsals, in turn; a cluster computes nothing for one that it has had
	// Distant has all runs audited at once, since each audit is a dozen round trips or more in a row.
	Distant bool

	rehearsals     atomic.Int64
	race, rollover atomic.Pointer[race]
	guests         []*Member // only the host adds to them
	notebook       atomic.Pointer[notebook]
}

// race is the rehearsal that the operators are working on.
type race struct {
	run   string
	saved atomic.Int64 // the steps that they last saw; a guess, as for real operators
}

// Run keeps the clients busy until ctx ends, which kills the commands that are still running.
func (l *Load) Run(ctx context.Context) {
	var group sync.WaitGroup
	streams := uint64(0)
	start := func(job string, n int, turn func(*player, context.Context)) {
		streams++
		p := &player{Client: l.Client(job, n), load: l, random: rand.New(rand.NewPCG(l.Seed, streams))}
		group.Go(func() {
			for ctx.Err() == nil {
				turn(p, ctx)
			}
		})
	}
	start("starter", 0, (*player).startRace)
	start("deserter", 1, (*player).desert)
	for n := range Operators {
		start("operator", n, (*player).operate)
	}
	for n := range readers - exporters {
		start("reader", n, (*player).read)
	}
	for n := range exporters {
		start("exporter", n, (*player).export)
	}
	start("registrar", 0, (*player).startRollover)
	for n := range officers {
		start("officer", n+1, (*player).officiate)
	}
	start("canceller", 3, (*player).cancel)
	start("deleter", 0, (*player).delete)
	start("analyst", 1, (*player).study)
	start("author", 3, (*player).revise)
	start("reviewer", 0, (*player).review)
	start("archivist", 2, (*player).archive)
	for n := range watchers {
		start("watcher", n, (*player).watch)
	}
	if l.Site != "" {
		start("host", 0, (*player).host)
	}
	group.Wait()
}

func (l *Load) newRehearsal(job string, through int) record.Call {
	n := int(l.rehearsals.Add(1))
	return record.Call{
		Kind: record.Rehearse, Run: fmt.Sprintf("%s-%s-%d", l.Prefix, job, n), Phase: through,
		Inputs: record.Inputs{Seed: l.seedOf(n)},
	}
}

// seedOf counts the rehearsals from 1.
func (l *Load) seedOf(n int) uint64 { return l.Seeds[max(n-1, 0)%len(l.Seeds)] }

// player is a client that chooses its own calls.
type player struct {
	Client
	load     *Load
	random   *rand.Rand
	branches int
}

func (p *player) upTo(d time.Duration) time.Duration { return time.Duration(p.random.Int64N(int64(d))) }

func (p *player) oneIn(n int) bool { return p.random.IntN(n) == 0 }

func (p *player) someTime() string { return (p.Timeout/10 + p.upTo(p.Timeout)).String() }

// insist repeats a command while its outcome is unknown, as the documents allow.
func (p *player) insist(ctx context.Context, call record.Call, flags ...string) *record.Call {
	for {
		answer := p.Command(ctx, call, append(flags, "--timeout", p.someTime())...)
		if answer.Outcome != record.Unknown || ctx.Err() != nil {
			return answer
		}
	}
}

// startRace begins a new rehearsal whenever the operators have reached the end of the last.
func (p *player) startRace(ctx context.Context) {
	if r := p.load.race.Load(); r == nil || int(r.saved.Load()) == p.Files.Script.Last() {
		if answer := p.insist(ctx, p.load.newRehearsal("race", 0)); answer.Outcome == record.Done {
			p.load.race.Store(&race{run: answer.Run})
		}
	}
	Sleep(ctx, 50*time.Millisecond)
}

// desert asks for a whole rehearsal, and is killed before or soon after the cluster has it.
func (p *player) desert(ctx context.Context) {
	life, kill := context.WithTimeout(ctx, p.upTo(p.Timeout/10))
	defer kill()
	p.Command(life, p.load.newRehearsal("deserted", p.Files.Script.Last()))
	Sleep(ctx, p.upTo(p.Timeout))
}

func (p *player) operate(ctx context.Context) {
	r := p.load.race.Load()
	// Often there is no pause, so that a step arrives while the last change is being computed.
	if r == nil || p.oneIn(2) {
		Sleep(ctx, p.upTo(p.Timeout/3))
	}
	if r == nil {
		return
	}
	flags := []string{"--no-wait"}
	if p.oneIn(5) {
		flags = nil
	}
	answer := p.insist(ctx, p.chooseWrite(r), flags...)
	if answer.Run == r.run && answer.Report != nil {
		r.saved.Store(int64(len(answer.Report.Phases) - 1))
	}
}

func (p *player) chooseWrite(r *race) record.Call {
	next := int(r.saved.Load()) + 1
	// Mostly the next step, but also one that is saved and one that is not due.
	near := min(max(next+[]int{0, 0, 0, 0, -1, 1}[p.random.IntN(6)], 1), p.Files.Script.Last())
	// The plan as it is, or with one of its gates put off. Now and then it has other limits.
	plan, population := p.random.IntN(len(p.Files.Script.Movable)), p.random.IntN(len(p.Files.populations))
	if p.oneIn(4) {
		plan |= p.Files.Script.OtherLimits()
	}
	switch roll := p.random.IntN(10); {
	case roll < 2:
		return record.Call{Kind: record.Amend, Run: r.run, Inputs: record.Inputs{Plan: plan, Population: record.Keep}}
	case roll < 4:
		return record.Call{
			Kind: record.Amend, Run: r.run, Inputs: record.Inputs{Plan: record.Keep, Population: population},
		}
	case roll < 5:
		p.branches++
		name := fmt.Sprintf("%s-%s-branch-%d", p.Prefix, p.name, p.branches)
		return record.Call{
			Kind: record.Branch, Run: name, Parent: r.run, Phase: near, Inputs: record.Inputs{Plan: plan},
		}
	default:
		return record.Call{Kind: record.Step, Run: r.run, Phase: near}
	}
}

// look makes a read at any replica.
func (p *player) look(ctx context.Context, call record.Call) *record.Call {
	ctx, cancel := context.WithTimeout(ctx, p.Timeout)
	defer cancel()
	return p.Ask(ctx, p.anyReplica(), call)
}

func (p *player) anyReplica() string { return p.member.Replicas[p.random.IntN(len(p.member.Replicas))] }

// chooseRun mostly returns the run in the race, where the most changes.
func (p *player) chooseRun() string {
	if r := p.load.race.Load(); r != nil && !p.oneIn(3) {
		return r.run
	}
	if r := p.load.rollover.Load(); r != nil && p.oneIn(3) {
		return r.run
	}
	names := append(p.runNames(), p.Prefix+"-never-created")
	return names[p.random.IntN(len(names))]
}

func (p *player) read(ctx context.Context) {
	kind := []record.Kind{record.ReadJournal, record.ReadReport}[p.random.IntN(2)]
	p.look(ctx, record.Call{Kind: kind, Run: p.chooseRun()})
	Sleep(ctx, p.upTo(500*time.Millisecond))
}

// watch reads the routes that are quickest to answer, and so likeliest to answer too soon.
func (p *player) watch(ctx context.Context) {
	kinds := []record.Kind{
		record.ReadProgress, record.ReadProgress, record.ReadRun, record.ReadRuns, record.ReadSigned,
		record.ReadDeletions,
	}
	p.look(ctx, record.Call{Kind: kinds[p.random.IntN(len(kinds))], Run: p.chooseRun()})
	Sleep(ctx, p.upTo(300*time.Millisecond))
}

func (p *player) export(ctx context.Context) {
	defer Sleep(ctx, p.upTo(p.Timeout/3))
	seen := p.look(ctx, record.Call{Kind: record.ReadReport, Run: p.chooseRun()})
	if seen.Report == nil {
		return
	}
	call := record.Call{Kind: record.ReadVerdicts, Run: seen.Run, Phase: len(seen.Report.Phases) - 1}
	if p.oneIn(2) {
		call.Phase = p.random.IntN(call.Phase + 1)
	}
	if p.oneIn(2) {
		p.look(ctx, call)
	} else {
		p.insist(ctx, call)
	}
}
