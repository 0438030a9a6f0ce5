package clients

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/test/faults/record"
)

// Books is a load for record.CheckBooks. Each real rollover has three seeds. Two clerks update its
// rows while one adds a group, one corrects a date and one saves signals, by command or over HTTP.
type Books struct {
	*Contests
	Upgrade  *Upgrade // or nil
	commands sync.Map // each write's arguments, by its note
}

// fewResolvers overload no site, so that many writes meet each fault. The seed decides how many of them fail.
const fewResolvers = `groups:
  - {name: steady, count: 3600}
  - {name: forgetful, count: 100, state: lost, restarts: [{mean_gap: 100d}]}
`

// A booking is one write, worded as a request, as a command or as both.
type booking struct {
	call   record.Call
	args   []string
	path   string
	fields map[string]any
}

// Run begins rollovers until storm ends. It returns when those are over, or when ctx ends.
func (b *Books) Run(ctx, storm context.Context) {
	keep := func(p *player) {
		for storm.Err() == nil {
			p.closeBooks(ctx, b.keep(ctx, p))
		}
	}
	b.together(keep, keep, keep)
}

// keep makes all the writes of one rollover, and returns its name.
func (b *Books) keep(ctx context.Context, p *player) string {
	run := b.newRun("books")
	b.book(ctx, p, b.registration(run, fewResolvers))
	b.book(ctx, p, b.step(run.Run, 1))
	if b.Upgrade.holdsUp(run.Run) {
		return run.Run
	}
	update := b.clerk(ctx, func(*player, int) booking { return b.newcomer(run.Run) })
	b.together(update, update, func(clerk *player) { b.book(ctx, clerk, b.addition(run.Run)) },
		b.clerk(ctx, func(_ *player, n int) booking { return b.correction(run.Run, n) }),
		b.clerk(ctx, func(clerk *player, n int) booking { return b.finding(ctx, clerk, run.Run, n) }))
	return run.Run
}

// clerk returns the job of making three writes, and then sending late copies of them.
func (b *Books) clerk(ctx context.Context, word func(clerk *player, n int) booking) func(*player) {
	return func(clerk *player) {
		var lateCopies []func()
		for n := 1; n <= 3; n++ {
			Sleep(ctx, clerk.upTo(400*time.Millisecond))
			w := word(clerk, n)
			lateCopies = append(lateCopies, b.book(ctx, clerk, w))
			clerk.look(ctx, record.Call{Kind: record.ReadJournal, Run: w.call.Run})
		}
		for _, send := range lateCopies {
			send()
		}
	}
}

// closeBooks waits for a rollover's reports, and makes the last reads that its record needs.
func (p *player) closeBooks(ctx context.Context, run string) {
	p.awaitReports(ctx, run)
	p.learn(ctx, record.ReadJournal, run)
	p.learn(ctx, record.ReadReport, run)
}

func (p *player) awaitReports(ctx context.Context, run string) {
	for Sleep(ctx, 50*time.Millisecond) {
		if report := p.learn(ctx, record.ReadReport, run).Report; report == nil || isFinished(report) {
			return
		}
	}
}

func isFinished(report *record.Report) bool {
	awaited := func(s record.SeedOutcome) bool { return s.Open }
	return report.Whole() && !slices.ContainsFunc(report.Seeds, awaited)
}

// book repeats a write until it is answered. If that was over HTTP, the function that it returns sends a late copy.
func (b *Books) book(ctx context.Context, p *player, w booking) (sendLateCopy func()) {
	answer, sendLateCopy := b.insist(ctx, p, w)
	if b.Upgrade != nil && answer.Outcome == record.Refused && answer.Kind != record.SaveSignals {
		b.putOff(ctx, p, w, answer)
	}
	return sendLateCopy
}

func (b *Books) insist(ctx context.Context, p *player, w booking) (answer *record.Call, sendLateCopy func()) {
	w.call.Note = b.newNote()
	overHTTP := p.oneIn(2) && w.fields != nil || w.args == nil
	w.args = append(w.args, "--note", w.call.Note, "--json")
	b.commands.Store(w.call.Note, w.args)
	if overHTTP {
		w.call.Request = rand.Text()
		w.fields["note"], w.fields["request_id"] = w.call.Note, w.call.Request
		r := request{w.call, w.path, must.Have(json.Marshal(w.fields))}
		return p.post(ctx, r), func() { p.post(ctx, r) }
	}
	binary := b.binaryFor(ctx, p, w.call)
	for answer == nil || answer.Outcome == record.Unknown && ctx.Err() == nil {
		call := w.call
		args := slices.Concat(w.args, []string{"--cluster", p.member.File, "--timeout", p.someTime()})
		answer = p.record(&call, func() { runCommand(ctx, binary, "", &call, args...) })
	}
	return answer, func() {}
}

func (b *Books) registration(run record.Call, groups string) booking {
	run.Kind = record.RehearseSeeds
	seed := run.Inputs.Seed
	plan, population := b.Files.plans[b.Files.Script.Limited()], b.scratchFile(".yaml", groups)
	return booking{
		call: run, path: "/v1/runs",
		args: []string{
			"rehearse", plan, "--population", population, "--name", run.Run, "--actual",
			"--seeds", fmt.Sprint(seed, "..", seed+2),
		},
		fields: map[string]any{
			"plan": string(must.Have(os.ReadFile(plan))), "population": groups,
			"run": run.Run, "actual": true, "seeds": []uint64{seed, seed + 1, seed + 2},
		},
	}
}

func (b *Books) step(run string, phase int) booking {
	call, step := b.Files.Perform(run, phase, record.OnTime, nil), b.Files.Script.Phases[phase]
	return booking{
		call: call, path: "/v1/runs/" + run + "/steps",
		args:   []string{"step", run, step, "--performed", call.Performed},
		fields: map[string]any{"step": step, "performed_at": call.Performed},
	}
}

// correction puts the first step off by some hours.
func (b *Books) correction(run string, hours int) booking {
	const reason = "See the minutes"
	step := b.Files.Script.Phases[1]
	date := b.Files.plan.date(1).Add(time.Duration(hours) * time.Hour).UTC().Format(time.RFC3339)
	return booking{
		call: record.Call{Kind: record.Correct, Run: run}, path: "/v1/runs/" + run + "/steps",
		args:   []string{"step", run, step, "--correct", "--performed", date, "--reason", reason},
		fields: map[string]any{"step": step, "correct": true, "performed_at": date, "reason": reason},
	}
}

// newcomer adds a resolver of its own, so the last report shows whether a rival's update has undone it.
func (b *Books) newcomer(run string) booking {
	return b.update(run, fmt.Sprintf("id,users\nnew-%s,7\n", rand.Text()))
}

func (b *Books) update(run, rows string) booking {
	return booking{
		call: record.Call{Kind: record.Update, Run: run}, path: "/v1/runs/" + run + "/amendments",
		args:   []string{"amend", run, "--update", b.scratchFile(".csv", rows)},
		fields: map[string]any{"update": rows},
	}
}

func (b *Books) addition(run string) booking {
	group := b.scratchFile(".yaml", "groups: [{name: added, count: 5}]\n")
	return booking{
		call: record.Call{Kind: record.Update, Run: run}, args: []string{"amend", run, "--add-population", group},
	}
}

// with adds a text both as a flag and as a field.
func (w booking) with(name, text string) booking {
	w.args, w.fields[name] = append(w.args, "--"+name, text), text
	return w
}

// finding is about the signals of the plan's nth day.
func (b *Books) finding(ctx context.Context, p *player, run string, n int) booking {
	var inputs struct {
		Plan       string `json:"plan"`
		Population string `json:"population"`
		Seed       uint64 `json:"seed"`
		Model      string `json:"model"`
	}
	p.fetch(ctx, "/v1/runs/"+run, &inputs)
	day, key := b.Files.plan.Start.AddDate(0, 0, n), b.Files.plan.Initial.Sign[0]
	log := b.scratchFile(".dat", day.Format(time.DateOnly)+" 192.0.2.1 1 2\n")
	return booking{
		call: record.Call{Kind: record.SaveSignals, Run: run}, path: "/v1/runs/" + run + "/signals",
		args: []string{"observe", run, log, "--key", "1=" + key, "--save"},
		fields: map[string]any{
			"inputs": inputs, "signals": map[string]any{"day": day, "sources": 1, "keys": []string{key}},
		},
	}
}

func (b *Books) scratchFile(extension, text string) string {
	name := filepath.Join(filepath.Dir(b.Files.signals), strings.ToLower(rand.Text())+extension)
	if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
		panic(err)
	}
	return name
}

// Replay makes a rollover's saved writes one after the other, without a cluster, and returns its report.
func (b *Books) Replay(saved []*record.Call) *record.Report {
	dir := must.Have(os.MkdirTemp(filepath.Dir(b.Files.signals), "replay-"))
	var call record.Call
	run := func(kind record.Kind, args ...string) {
		call = record.Call{Kind: kind}
		runCommand(context.Background(), b.Binary, dir, &call, args...)
		if call.Outcome != record.Done {
			panic(fmt.Sprintf("%v fails without any fault: %s", args, call.Message))
		}
	}
	for _, write := range saved {
		args, _ := b.commands.Load(write.Note)
		run(write.Kind, args.([]string)...)
	}
	run(record.ReadReport, "report", saved[0].Run, "--json")
	return call.Report
}
