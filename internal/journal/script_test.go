package journal_test

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

var rewrite = flag.Bool("rewrite", false, "write the actual output into the scripts")

// TestScripts replays the stories in testdata. A line "> actor verb run name=value ..."
// is a command, and the indented lines after it are the entries it saved, or its refusal.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no scripts: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			want, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			got := play(t, string(want))
			if *rewrite {
				if err := os.WriteFile(path, []byte(got), 0o600); err != nil {
					t.Fatal(err)
				}
			} else if diff := gocmp.Diff(string(want), got); diff != "" {
				t.Errorf("the transcript differs (-want +got):\n%s", diff)
			}
		})
	}
}

func play(t *testing.T, script string) string {
	t.Helper()
	s := stage{ledger: journal.NewLedger(), noted: map[string]journal.Run{}}
	var transcript strings.Builder
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, "  ") {
			continue
		}
		transcript.WriteString(line)
		if words, ok := strings.CutPrefix(line, "> "); ok {
			for _, output := range s.perform(strings.Fields(words)) {
				transcript.WriteString("  " + output + "\n")
			}
		}
	}
	for _, run := range must.Have(s.ledger.Runs()) {
		history, _ := s.ledger.History(run.Name)
		if err := history.Verify(); err != nil {
			t.Error(err)
		}
	}
	return transcript.String()
}

type stage struct {
	ledger *journal.Ledger
	// noted holds what an actor read with "look". Their next command is built on that.
	noted map[string]journal.Run
}

type arguments map[string]string

func (a arguments) number(name string, otherwise uint64) uint64 {
	if n, err := strconv.ParseUint(a[name], 10, 64); err == nil {
		return n
	}
	return otherwise
}

func (s *stage) perform(words []string) []string {
	actor := words[0]
	verb := words[1]
	name := words[2]
	args := arguments{}
	for _, word := range words[3:] {
		key, value, _ := strings.Cut(word, "=")
		args[key] = cmp.Or(value, key)
	}
	seen, stale := s.noted[actor]
	delete(s.noted, actor)
	if !stale {
		seen, _ = s.ledger.Run(name)
	}
	if verb == "look" {
		s.noted[actor] = seen
		return nil
	}
	command := build(actor, verb, seen, args)
	command.Run = cmp.Or(args["name"], name)
	command.Actor = actor
	command.Note = args["note"]
	command.RequestID = args["request"]
	before, _ := s.ledger.History(command.Run)
	outcome := apply(s.ledger, command)
	if outcome.Err != nil {
		return []string{fmt.Sprintf("%s: %v", fault.KindOf(outcome.Err), outcome.Err)}
	}
	if verb == "claim" {
		return []string{fmt.Sprint("epoch ", outcome.Run.Epoch)}
	}
	if verb == "delete" {
		return []string{"deleted"}
	}
	after, _ := s.ledger.History(command.Run)
	return describe(after.Entries[len(before.Entries):])
}

func build(actor, verb string, seen journal.Run, args arguments) journal.Command {
	o := outline(journal.Inputs{
		Plan:       cmp.Or(args["plan"], seen.Plan),
		Population: cmp.Or(args["population"], seen.Population, "january"),
		Model:      cmp.Or(args["model"], seen.Model, "1"),
		Seed:       args.number("seed", seen.Seed),
	})
	o.Promised, o.Guessed = args["promised"] != "", args["guessed"] != ""
	target, _ := journal.Run{Phases: o.Phases}.Find(args["through"])
	register := journal.Register{Outline: o, Target: max(target, 0), Actual: args["actual"] != ""}
	switch verb {
	case "rehearse":
		return journal.Command{Register: &register}
	case "branch":
		at, _ := seen.Find(args["at"])
		return journal.Command{
			Branch: &journal.Branch{Register: register, Parent: seen.Name, ParentInputs: seen.Inputs, Shared: at - 1},
		}
	case "amend":
		return journal.Command{Amend: &journal.Amend{
			Outline: o, After: seen.Position(), Reason: args["reason"], Exempt: args["exempt"] != "",
			Routine: args["changes"] == "", NotRoutine: strings.Fields(args["changes"]),
			Left: journal.Size{Users: int64(args.number("left", 0))},
		}}
	case "delete":
		return journal.Command{Delete: &journal.Delete{Runs: []string{seen.Name}}}
	case "step":
		performed, _ := time.Parse(time.DateOnly, args["performed"])
		step := journal.Step{
			ID: args["id"], After: seen.Position(), PerformedAt: performed, Reason: args["reason"],
			Forecast: args["forecast"],
		}
		step.Approval = cmp.Or(args["seal"], seen.Approval)
		if args["plan"] != "" {
			step.Dated = &o
		}
		return journal.Command{Step: &step}
	case "withdraw":
		return journal.Command{Withdraw: true}
	case "claim":
		return journal.Command{Claim: &journal.Claim{Coordinator: actor, After: args.number("after", seen.Epoch)}}
	case "alarm":
		return journal.Command{Alarm: &journal.Alarm{Epoch: args.number("epoch", seen.Epoch), Reason: args["reason"]}}
	case "seal":
		return offer("", args.number("epoch", seen.Epoch), sealsFor(seen, args))
	}
	panic("unknown verb " + verb)
}

// sealsFor computes the run's reports, and spoils them as the arguments say.
func sealsFor(run journal.Run, args arguments) []journal.Seal {
	seals := computed(run)
	if last, ok := run.Find(args["through"]); ok {
		seals = seals[:last+1]
	}
	for i := range seals {
		phase := &seals[i].Report
		phase.Digest = cmp.Or(args["digest"], phase.Digest)
		if cmp.Or(args["in"], phase.Step) == phase.Step {
			phase.Decision = report.Decision(cmp.Or(args["decision"], string(phase.Decision)))
		}
		phase.Validates += int64(args.number("counted-twice", 0))
		phase.UsersFailing = int64(args.number("users-failing", 0))
		phase.UnknownCauses = map[string]int64{"not-computed": int64(args.number("not-computed", 0))}
	}
	return seals
}

func describe(entries []journal.Entry) []string {
	if len(entries) == 0 {
		return []string{"nothing new"}
	}
	var lines []string
	for _, e := range entries {
		words := []string{strconv.Itoa(e.Seq), string(e.Kind), e.Step, e.Through, "by", e.Actor}
		add := func(present bool, word string, value any) {
			if present {
				words = append(words, fmt.Sprint(word, " ", value))
			}
		}
		add(e.Parent != "", "from", e.Parent)
		add(e.Supersedes != nil, "supersedes", e.Supersedes)
		add(!e.PerformedAt.IsZero(), "performed", e.PerformedAt.Format(time.DateOnly))
		add(e.Changes != nil, "which", strings.Join(e.Changes, " and "))
		add(e.Note != "", "note:", e.Note)
		add(e.Reason != "", "reason:", e.Reason)
		lines = append(lines, strings.Join(strings.Fields(strings.Join(words, " ")), " "))
	}
	return lines
}
