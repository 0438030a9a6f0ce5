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

// rewrite copies a file to the scratch folder, with each match of a pattern replaced.
func (b *bench) rewrite(file, pattern, replacement string) (string, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return "", err
	}
	copied := filepath.Join(b.scratch, filepath.Base(file))
	return copied, os.WriteFile(copied, regexp.MustCompile(pattern).ReplaceAll(text, []byte(replacement)), 0o600)
}
