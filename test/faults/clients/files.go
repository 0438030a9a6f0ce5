// Package clients puts a cluster under load as its users would, through the rollcall command and the
// HTTP API, and records every call. It also obtains the fault-free answers to compare with.
package clients

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/test/faults/record"
)

// Files are the variants of a plan and a population that operators amend and branch between.
type Files struct {
	Script      record.Script
	plans       []string
	populations [][]string
	fingerprint string // tells these files from others
}

const newcomers = "groups: [{name: fault-test-newcomers, count: 150, state: lost, restarts: [{mean_gap: 30d}]}]\n"

// NewFiles writes the variants into dir. The plan's first and last irreversible steps are each put off
// by an hour, which supersedes the report that their gate rests on. The population gains a group.
// The plan must not refer to key files.
func NewFiles(dir, planFile, populationFile string) (*Files, error) {
	planText, planErr := os.ReadFile(planFile)
	populationText, populationErr := os.ReadFile(populationFile)
	if err := errors.Join(planErr, populationErr); err != nil {
		return nil, err
	}
	var plan planDocument
	if err := yaml.Unmarshal(planText, &plan); err != nil {
		return nil, fmt.Errorf("%s: %w", planFile, err)
	}

	extra := filepath.Join(dir, "newcomers.yaml")
	f := &Files{
		Script:      plan.script(),
		populations: [][]string{{populationFile}, {populationFile, extra}},
		fingerprint: fmt.Sprintf("%.4x", sha256.Sum256(slices.Concat(planText, populationText))),
	}
	for variant, step := range f.Script.Moved {
		text, err := yaml.Marshal(plan.puttingOff(step))
		if err != nil {
			return nil, err
		}
		f.plans = append(f.plans, filepath.Join(dir, fmt.Sprintf("plan-%d.yaml", variant)))
		if err := os.WriteFile(f.plans[variant], text, 0o600); err != nil {
			return nil, err
		}
	}
	return f, os.WriteFile(extra, []byte(newcomers), 0o600)
}

// arguments returns the command line of a call, without the flags that choose a cluster.
func (f *Files) arguments(call *record.Call) []string {
	in, phase := call.Inputs, f.Script.Phases[call.Phase]
	args := []string{string(call.Kind)}
	switch call.Kind {
	case record.Rehearse:
		args = append(args, f.plans[in.Plan], "--name", call.Run, "--through", phase, "--seed", strconv.FormatUint(in.Seed, 10))
		args = append(args, f.populationFlags(in.Population)...)
	case record.Step:
		args = append(args, call.Run, phase)
	case record.Amend:
		args = append(args, call.Run)
		if in.Plan != record.Keep {
			args = append(args, f.plans[in.Plan])
		}
		if in.Population != record.Keep {
			args = append(args, f.populationFlags(in.Population)...)
		}
	case record.Branch:
		args = append(args, call.Parent, "--at", phase, "--plan", f.plans[in.Plan], "--name", call.Run)
	case record.ReadVerdicts:
		return append(args, call.Run, "--phase", phase, "--format", "csv")
	default:
		args = append(args, call.Run)
	}
	if call.Note != "" {
		args = append(args, "--note", call.Note)
	}
	return append(args, "--json")
}

func (f *Files) populationFlags(variant int) (flags []string) {
	for _, file := range f.populations[variant] {
		flags = append(flags, "--population", file)
	}
	return flags
}

type planDocument struct {
	Steps []map[string]any `yaml:"steps"`
	Rest  map[string]any   `yaml:",inline"`
}

func (p planDocument) script() record.Script {
	script := record.Script{Phases: []string{"baseline"}, Irreversible: []bool{false}, Moved: []int{0}}
	var gates []int
	for i, step := range p.Steps {
		irreversible := step["revoke"] != nil || step["destroy"] != nil
		script.Phases = append(script.Phases, fmt.Sprint(step["id"]))
		script.Irreversible = append(script.Irreversible, irreversible)
		if irreversible {
			gates = append(gates, i+1)
		}
	}
	if len(gates) > 0 {
		script.Moved = slices.Compact([]int{0, gates[0], gates[len(gates)-1]})
	}
	return script
}

// puttingOff returns the plan with one step an hour later, or unchanged for step 0.
func (p planDocument) puttingOff(step int) planDocument {
	if step > 0 {
		moved := maps.Clone(p.Steps[step-1])
		moved["at"] = anHourAfter(moved["at"])
		p.Steps = slices.Clone(p.Steps)
		p.Steps[step-1] = moved
	}
	return p
}

var durationPart = regexp.MustCompile(`(\d+)([dhms])`)

// anHourAfter takes a YAML timestamp, or a duration such as 45d12h.
func anHourAfter(at any) any {
	if moment, ok := at.(time.Time); ok {
		return moment.Add(time.Hour)
	}
	seconds := 3600
	for _, part := range durationPart.FindAllStringSubmatch(fmt.Sprint(at), -1) {
		n, _ := strconv.Atoi(part[1]) // the pattern admits only digits
		seconds += n * map[string]int{"d": 86400, "h": 3600, "m": 60, "s": 1}[part[2]]
	}
	return fmt.Sprintf("%ds", seconds)
}
