package journal_test

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

var (
	releasedLogs  = flag.Int("released-logs", 0, "write testdata/released.sums for so many logs")
	releasedTrace = flag.Int("released-trace", -1, "print each command and state of this log")
)

// Replicas of two releases share a log during an upgrade, so any difference here forks the journal.
// Each sum is what this test wrote with the ledger of its format's release. Never write them with a later ledger.
func TestReleasedCommandsLeaveWhatTheirReleaseLeft(t *testing.T) {
	testsize.Long(t)
	const file = "testdata/released.sums"
	var want []string
	if *releasedLogs == 0 {
		want = strings.Fields(string(must.Have(os.ReadFile(file))))
	}
	got := make([]string, max(len(want), *releasedLogs))
	parallel.For(len(got), func(seed int) {
		sum := sha256.New()
		traceReleased(sum, seed)
		got[seed] = fmt.Sprintf("%.4x", sum.Sum(nil))
	})
	if *releasedTrace >= 0 {
		traceReleased(os.Stdout, *releasedTrace)
	}
	if *releasedLogs > 0 {
		must.Have(0, os.WriteFile(file, []byte(strings.Join(got, "\n")+"\n"), 0o600))
	}
	for seed := range want {
		if got[seed] != want[seed] {
			t.Errorf("log %d leaves another ledger", seed)
		}
	}
}

// traceReleased applies a random log. The first 200 end in format 5, with the sums that d9cac0c3 wrote, the next 200
// in format 6, and the others in format 7, with those of 42831560. One in four begins in an earlier format.
func traceReleased(trace io.Writer, seed int) {
	last := min(5+seed/200, 7)
	w := &releasedLog{Rand: rand.New(rand.NewPCG(uint64(seed), 5)), ledger: journal.NewLedger()}
	for i := range 200 {
		w.format = last
		if seed%4 == 3 {
			w.format = min(last, last-4+seed/4%4+i/60)
		}
		c := w.command()
		c.Format = w.format
		encoded := must.Have(json.Marshal(c))
		outcome := w.ledger.Apply(encoded).(journal.Outcome)
		must.Have(fmt.Fprintf(trace, "%s\n%t %s\n%s\n", encoded, outcome.Err == nil, outcome.Run.Approval, w.ledger.Kept()))
	}
}

const forecastName = "real-forecast-0000000a"

// A releasedLog draws every field that a command of a released format has.
type releasedLog struct {
	*rand.Rand
	format int
	ledger *journal.Ledger
	sent   []journal.Command
}

func anyOf[T any](w *releasedLog, values ...T) T { return values[w.IntN(len(values))] }

func (w *releasedLog) oneIn(n int) bool { return w.IntN(n) == 0 }
func (w *releasedLog) day() time.Time   { return time.Unix(86400*(1+w.Int64N(30)), 0).UTC() }
func (w *releasedLog) reason() string   { return anyOf(w, "", "why", "why", "because") }
func (w *releasedLog) name() string {
	return anyOf(w, "real", "real", "real", forecastName, "r2", "real-seed-7")
}

func (w *releasedLog) maybe(s string) []string { return anyOf(w, nil, nil, []string{s}) }

func (w *releasedLog) command() journal.Command {
	c := w.action(w.name())
	if w.format >= 6 {
		w.addFormat6(&c)
	}
	if w.format >= 7 && c.Amend != nil {
		c.Amend.Routine, c.Amend.NotRoutine = w.oneIn(2), w.maybe("the plan")
	}
	c.Attempt = anyOf(w, journal.Attempt{}, journal.Attempt{Intent: fmt.Sprint(len(w.sent)), Since: w.ledger.Version()})
	if len(w.sent) > 0 && w.oneIn(4) {
		c = w.sent[max(0, len(w.sent)-1-w.IntN(6))]
		if w.oneIn(2) {
			return c
		}
		c.Attempt.Since = anyOf(w, c.Attempt.Since, w.ledger.Version())
		if w.oneIn(3) {
			c = journal.Command{Run: c.Run, Attempt: c.Attempt, RequestID: c.RequestID, Withdraw: true}
		}
	}
	c.Actor = anyOf(w, "first", "first", "second", "second", "planner")
	c.Planner, c.Key = c.Actor == "planner", fmt.Sprint(c.Actor, w.IntN(4))
	c.Note, c.At = anyOf(w, "", "note", "note", "note", "other"), time.Unix(1_800_000_000+w.Int64N(100), 0).UTC()
	if c.Attempt.Intent != "" {
		c.Attempt.Wording = c.Note
	}
	c.RequestID = anyOf(w, c.RequestID, fmt.Sprint(len(w.sent)))
	c.Deletions = anyOf(w, nil, nil, nil, nil, new(w.IntN(2)))
	w.sent = append(w.sent, c)
	if w.oneIn(8) {
		return w.command() // This one is late, or lost.
	}
	return c
}

func (w *releasedLog) outline(inputs journal.Inputs, saved int) journal.Outline {
	steps := strings.Split(inputs.Plan, ",")
	if i := max(0, saved-1+w.IntN(5)); i < len(steps) && w.oneIn(2) {
		id, _, _ := strings.Cut(steps[i], "@")
		steps[i] = fmt.Sprint(id, "@", w.IntN(3))
	} else {
		inputs.Population = anyOf(w, inputs.Population, fmt.Sprint(w.IntN(3)))
	}
	inputs.Plan = strings.Join(steps, ",")
	if w.oneIn(10) {
		inputs.Model = "2"
	}
	if w.format >= 6 && w.oneIn(6) {
		inputs.Model = "6"
	}
	o := outline(inputs)
	o.Users = anyOf[int64](w, 10, 10, 5, 20)
	o.Basis = report.Basis{Promised: w.oneIn(9), Guessed: w.oneIn(9), Assumptions: w.maybe("tcp"), LastObserved: w.day()}
	return o
}

func withSeed(name string, o journal.Outline, wanted bool) journal.Outline {
	if other := o.Inputs; wanted {
		other.Seed = 7
		o.Seeds = []journal.OtherSeed{{Seed: 7, Run: name + "-seed-7", Users: 10, Phases: outline(other).Phases}}
	}
	return o
}

func (w *releasedLog) registration(name string, o journal.Outline) journal.Register {
	o = withSeed(name, o, w.oneIn(4))
	if name == "real" {
		return journal.Register{Outline: o, Actual: true, Approvals: w.IntN(2)}
	}
	sweep := anyOf(w, "", "", "s1", "s2")
	return journal.Register{Outline: o, Target: min(4, w.IntN(8)), Background: sweep != "", Sweep: sweep}
}

func (w *releasedLog) action(name string) (c journal.Command) {
	run, err := w.ledger.Run(name)
	parent, _ := w.ledger.Run(w.name())
	switch {
	case err != nil && name == "real-seed-7":
		return w.action("real")
	case err != nil && parent.Name != "" && name != "real":
		shared := w.IntN(parent.Saved + 1)
		if name == forecastName && w.oneIn(2) {
			shared = parent.Saved
		}
		c.Branch = &journal.Branch{
			Register: w.registration(name, w.outline(parent.Inputs, shared+1)),
			Parent:   parent.Name, ParentInputs: parent.Inputs, Shared: shared,
		}
	case err != nil:
		c.Register = new(w.registration(name, outline(journal.Inputs{Plan: "publish,revoke!,remove,destroy!", Model: "1"})))
	case !run.Complete() && w.oneIn(2), w.oneIn(5):
		c = w.computation(run)
	case w.oneIn(4):
		c = w.upkeep(run)
	default:
		c = w.write(run)
	}
	c.Run = name
	return c
}

func (w *releasedLog) computation(run journal.Run) journal.Command {
	if run.Epoch == 0 || w.oneIn(9) {
		return journal.Command{Claim: &journal.Claim{Coordinator: anyOf(w, "c1", "c2"), After: run.Epoch}}
	}
	seals := computed(run)
	for i, seal := range seals {
		if seal.Report.Digest < "2" || w.oneIn(200) {
			seals[i].Report.Decision = report.NoGo
		}
		if w.oneIn(100) {
			seals[i].Report.ResponseBytes = 1
		}
	}
	return offer(run.Name, run.Epoch, seals)
}

func (w *releasedLog) upkeep(run journal.Run) journal.Command {
	if w.oneIn(3) {
		return anyOf(w,
			journal.Command{Alarm: &journal.Alarm{Epoch: run.Epoch + w.Uint64N(3), Reason: "differs"}},
			journal.Command{Delete: &journal.Delete{Runs: []string{run.Name}, Sweep: anyOf(w, "", "", "s1")}},
			journal.Command{ShutOut: &journal.ShutOut{
				Member: anyOf(w, "", "second"), Role: anyOf(w, "operator", "replica"),
				Keys: []string{fmt.Sprint("second", w.IntN(4))}, Others: w.maybe("second0"), Needed: w.IntN(2),
			}},
			journal.Command{Recover: true})
	}
	return anyOf(w,
		journal.Command{Register: new(w.registration(run.Name, outline(run.Inputs)))},
		journal.Command{Halt: &journal.Halt{Version: run.Version, Reason: "no memory"}},
		journal.Command{KeepStudy: must.Have(journal.NewKeepStudy("remedy", run.Position(), fmt.Append(nil, w.IntN(3))))},
		journal.Command{Cancel: true, CancelAlso: w.maybe("r2"), CancelSweeps: w.maybe("s1")})
}

func (w *releasedLog) write(run journal.Run) journal.Command {
	next := run.Phases[min(run.Saved+anyOf(w, 0, 1, 1, 1, 1, 2), len(run.Phases)-1)].Step
	other := withSeed(run.Name, w.outline(run.Inputs, run.Saved), len(run.Seeds) > 0)
	step := &journal.Step{ID: next, After: run.Position(), Reason: w.reason(), Approval: run.Approval}
	if run.Actual {
		step.PerformedAt = w.day()
	}
	if w.oneIn(4) {
		step.Dated = &other
	} else if forecast, err := w.ledger.Run(forecastName); err == nil && w.oneIn(2) {
		step.Dated, step.Forecast = new(outline(forecast.Inputs)), forecastName
	}
	amend := &journal.Amend{
		Outline: other, After: run.Position(), Reason: w.reason(),
		Loosens: w.maybe("limit"), Changes: w.maybe("date"), Ungates: anyOf(w, nil, w.maybe("revoke")),
		Exempt: w.oneIn(3), Prolongs: w.oneIn(6), TakesBack: w.oneIn(4), Promises: w.oneIn(6), Unassumes: w.oneIn(6),
		Left: journal.Size{Resolvers: w.Int64N(2), Users: w.Int64N(2)}, Shed: w.Int64N(3) - 1, Fallen: w.Int64N(2),
		Stakes: anyOf(w, nil, &journal.Stakes{},
			&journal.Stakes{Installs: []journal.PastInstall{{}}, Falls: []journal.Fall{{}}}),
	}
	if w.oneIn(4) {
		amend.Corrects = &journal.Correction{Step: run.Phases[run.Saved].Step, PerformedAt: w.day()}
	}
	look := report.Look{
		Site: anyOf(w, "", "a", "b"), At: w.day(), Unsure: w.oneIn(5), Sources: w.Int64N(2),
		Departures: anyOf(w, nil, []report.Departure{{Kind: anyOf(w, "jump", "keys"), Message: anyOf(w, "x", "y")}}),
	}
	signals := report.Signals{
		Day: w.day(), Sources: 400, Keys: []string{"K2"}, Lagging: w.maybe("K2"), Users: w.Int64N(9),
		Awaited: w.maybe("K2"), Heard: w.maybe("bank"), Inconclusive: anyOf(w, nil, w.maybe("K2")), AllLogs: w.oneIn(2),
	}
	logs := anyOf(w, nil, []journal.SavedLog{{Day: signals.Day, Hash: anyOf(w, "h1", "h2"), Covers: w.IntN(2)}})
	return anyOf(w, journal.Command{Step: step}, journal.Command{Step: step}, journal.Command{Amend: amend},
		journal.Command{Approve: &journal.Approve{Step: next, Seal: run.Approval, Reason: w.reason(), TakeBack: w.oneIn(5)}},
		journal.Command{Observe: &journal.Observe{Of: run.Inputs, Signals: signals, Logs: logs, KnownLogs: w.IntN(2)}},
		journal.Command{Watched: &journal.Watched{Of: run.Position(), Looks: report.Watch{look}}})
}

func (w *releasedLog) addFormat6(c *journal.Command) {
	run, _ := w.ledger.Run(c.Run)
	history, _ := w.ledger.History(c.Run)
	c.Issuer = anyOf(w, "", "authority", "authority", "authority", "second3")
	if (c.Amend != nil || c.Observe != nil || c.Watched != nil) && !w.oneIn(4) {
		c.Shown = journal.Shown{
			Seal: anyOf(w, run.Approval, run.Approval, "old"), Entries: len(history.Entries) - anyOf(w, 0, 0, 3),
			Before: w.found(), After: w.review(), Unknown: w.oneIn(9),
		}
	}
	switch {
	case c.Recover:
		c.Restored = w.oneIn(2)
		c.Recover = !c.Restored
	case c.Step != nil:
		c.Step.SealUnread, c.Step.Found = w.oneIn(3), w.found()
		c.Step.FoundOnDate = anyOf(w, journal.Found{}, w.found())
	case c.Approve != nil:
		c.Approve.Found = w.found()
	case c.Amend != nil:
		c.Amend.KeepsRoot = w.oneIn(3)
		if c.Amend.Stakes != nil && w.oneIn(2) {
			c.Amend.Stakes.Resettings = []journal.Resetting{{From: run.Population, To: c.Amend.Population, Users: 3}}
		}
		if c.Amend.Corrects != nil {
			c.Amend.Corrects.Worsens = w.oneIn(2)
		}
	case c.Observe != nil:
		c.Observe.Tags = anyOf(w, nil, map[string]string{"1": "K2"}, map[string]string{"2": "K2"})
		c.Observe.Signals.Lacks = anyOf(w, nil, []report.Lack{{ID: anyOf(w, "x", "y"), Users: w.Int64N(4), Day: w.day()}})
		c.Observe.Signals.Spare = w.Int64N(4)
		c.Observe.Signals.Parts = anyOf(w, nil, nil, []report.Signals{w.lag(), w.lag()})
	case c.Watched != nil:
		look := &c.Watched.Looks[0]
		look.Jumped = anyOf(w, "", "j1", "j2", journal.Hash([]byte("[]")))
		for i := range look.Departures {
			look.Departures[i].Shows = anyOf(w, "", "", "revoke")
		}
	}
}

// found has one of the service's objections, or none.
func (w *releasedLog) found() journal.Found {
	if w.oneIn(2) {
		return journal.Found{}
	}
	return anyOf(w,
		journal.Found{Foreseen: &journal.Evidence{ID: "x", Date: w.day()}},
		journal.Found{LostUsers: &journal.LostUsers{Step: "revoke", Users: 1 + w.Int64N(2), Largest: "x"}},
		journal.Found{Helped: []string{"x"}}, journal.Found{Loosened: []string{"limit"}},
		journal.Found{Unchecked: "no worker"}, journal.Found{Review: w.review()})
}

func (w *releasedLog) review() journal.Review {
	return journal.Review{
		Days: anyOf(w, nil, []report.Signals{w.lag()}), Disproved: anyOf(w, nil, []time.Time{w.day()}),
		Lacking: anyOf(w, nil, &journal.Lacking{Users: w.Int64N(4), Spare: w.Int64N(4)}),
		Jumps:   anyOf(w, nil, map[string][]report.Departure{"j1": nil, "j2": {{Kind: "jump", Message: "z"}}}),
	}
}

func (w *releasedLog) lag() report.Signals {
	return report.Signals{Day: w.day(), Sources: 400, Keys: []string{"K2"}, Lagging: w.maybe("K2"), Users: w.Int64N(9)}
}
