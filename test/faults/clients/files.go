// Package clients puts a cluster under load as its users would, through the rollcall command and the
// HTTP API, and records every call. It also obtains the fault-free answers to compare with.
package clients

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/test/faults/record"
)

// Files are the variants of a plan and a population that operators amend and branch between.
type Files struct {
	Script        record.Script
	RehearseFlags []string

	plan        planDocument
	plans       []string
	populations [][]string
	signals     string
	fingerprint string // tells these files from others
}

// Newcomer is a resolver of the second population.
const Newcomer = "fault-test-newcomers-1"

const newcomers = "groups: [{name: fault-test-newcomers, count: 150, state: lost, restarts: [{mean_gap: 30d}]}]\n"

// NewFiles writes the variants into dir. The plan's first and last irreversible steps may each be put off
// by an hour, which supersedes the report that their gate rests on, and so may its first step. The plan
// gains or loses its limits, and the population gains a group. The plan must not refer to key files.
func NewFiles(dir, planFile, populationFile string) (*Files, error) {
	populationFile, pathErr := filepath.Abs(populationFile)
	planText, planErr := os.ReadFile(planFile)
	populationText, populationErr := os.ReadFile(populationFile)
	if err := errors.Join(pathErr, planErr, populationErr); err != nil {
		return nil, err
	}
	var plan planDocument
	if err := yaml.Unmarshal(planText, &plan); err != nil {
		return nil, fmt.Errorf("%s: %w", planFile, err)
	}

	extra := filepath.Join(dir, "newcomers.yaml")
	f := &Files{
		Script:      plan.script(),
		plan:        plan,
		signals:     filepath.Join(dir, "signals.dat"),
		populations: [][]string{{populationFile}, {populationFile, extra}},
		fingerprint: fmt.Sprintf("%.4x", sha256.Sum256(slices.Concat(planText, populationText))),
	}
	for variant := range f.Script.Plans() {
		text, err := yaml.Marshal(plan.variant(f.Script, variant))
		if err != nil {
			return nil, err
		}
		f.plans = append(f.plans, filepath.Join(dir, fmt.Sprintf("plan-%d.yaml", variant)))
		if err := os.WriteFile(f.plans[variant], text, 0o600); err != nil {
			return nil, err
		}
	}
	day := plan.date(1).AddDate(0, 0, 1).Format(time.DateOnly)
	signals := fmt.Sprintf("%s %s 1 2\n%[1]s 192.0.2.1 1 2\n", day, Newcomer)
	return f, errors.Join(os.WriteFile(extra, []byte(newcomers), 0o600),
		os.WriteFile(f.signals, []byte(signals), 0o600))
}

// Perform returns the call that takes a real rollover's step. Given a report with a seal, it names that.
func (f *Files) Perform(run string, phase int, timing record.Timing, saw *record.Report) record.Call {
	date := map[record.Timing]time.Time{
		record.OnTime:         f.plan.date(phase),
		record.AnHourLate:     f.plan.date(phase).Add(time.Hour),
		record.BeforeTheStart: f.plan.Start.Add(-time.Hour),
	}[timing]
	call := record.Call{
		Kind: record.Step, Run: run, Phase: phase, Actual: true, Timing: timing,
		Performed: date.UTC().Format(time.RFC3339),
	}
	if saw != nil && saw.Seal != "" {
		call.Saw = saw
	}
	return call
}

// arguments returns the command line of a call, without the flags that choose a cluster or name an output.
func (f *Files) arguments(call *record.Call) []string {
	in, phase := call.Inputs, f.Script.Phases[call.Phase]
	args := []string{string(call.Kind), call.Run}
	flag := func(name, value string) {
		if value != "" {
			args = append(args, name, value)
		}
	}
	switch call.Kind {
	case record.Rehearse:
		args = append([]string{"rehearse", f.plans[in.Plan], "--name", call.Run}, f.populationFlags(in.Population)...)
		flag("--seed", strconv.FormatUint(in.Seed, 10))
		args = append(args, f.RehearseFlags...)
		if call.Actual {
			args = append(args, "--actual")
		} else {
			flag("--through", phase)
		}
	case record.Step:
		args = append(args, phase)
	case record.Amend:
		if in.Plan != record.Keep {
			args = append(args, f.plans[in.Plan])
		}
		if in.Population != record.Keep {
			args = append(args, f.populationFlags(in.Population)...)
		}
	case record.Branch:
		args = []string{"branch", call.Parent, "--at", phase, "--plan", f.plans[in.Plan], "--name", call.Run}
	case record.ReadVerdicts:
		return append(args, "--phase", phase, "--format", "csv")
	case record.Observe:
		args = append(args, f.signals, "--key", "1="+f.plan.Initial.Sign[0])
	case record.Explain:
		args = append(args, Newcomer)
	}
	flag("--note", call.Note)
	flag("--performed", call.Performed)
	flag("--reason", call.Reason)
	if call.Saw != nil {
		flag("--seal", call.Saw.Seal)
	}
	return append(args, "--json")
}

func (f *Files) populationFlags(variant int) (flags []string) {
	for _, file := range f.populations[variant] {
		flags = append(flags, "--population", file)
	}
	return flags
}
