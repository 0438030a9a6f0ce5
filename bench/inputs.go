package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
)

const casesFolder = "bench/cases"

// inputs is a plan and a population.
type inputs struct{ plan, population string }

func inFolder(folder string) inputs {
	return inputs{folder + "/plan.yaml", folder + "/population.yaml"}
}

var halvard = inFolder("examples/halvard")

// rehearsal is one run to ask for.
type rehearsal struct {
	inputs
	name string
	seed int64
}

// newRehearsal has a seed that no cluster has seen.
func (b *bench) newRehearsal(in inputs) rehearsal {
	b.seed++
	return rehearsal{in, fmt.Sprint("run-", b.seed), b.seed}
}

func (r rehearsal) args(more ...string) []string {
	return append([]string{"rehearse", r.plan, "--population", r.population, "--seed", fmt.Sprint(r.seed), "--name", r.name, "--json"}, more...)
}

// An edit replaces each match of a pattern. Its zero value changes nothing.
type edit struct{ pattern, replacement string }

// rewrite makes an edited copy of a file in the scratch folder.
func (b *bench) rewrite(file string, e edit) (string, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return "", err
	}
	pattern := regexp.MustCompile(e.pattern)
	if !pattern.Match(text) {
		return "", fmt.Errorf("%s no longer has %s", file, e.pattern)
	}
	copied := filepath.Join(b.scratch, filepath.Base(file))
	return copied, os.WriteFile(copied, pattern.ReplaceAll(text, []byte(e.replacement)), 0o600)
}
