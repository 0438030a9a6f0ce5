// Package workload holds the plans and populations that the benchmark rehearses:
// folders of the repository, variations of those, and random ones. It reads from the repository's root.
package workload

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	// PlanFile is the plan's name in a workload's folder.
	PlanFile = "plan.yaml"
	// PopulationFile is the population's.
	PopulationFile = "population.yaml"

	randomPrefix = "random-"
)

// A Workload is the text of a plan and of a population.
type Workload struct{ Name, Plan, Population string }

// Named returns an example, a folder of bench/cases, a variation, or "random-" and a seed.
func Named(name string) (Workload, error) {
	if digits, ok := strings.CutPrefix(name, randomPrefix); ok {
		seed, err := strconv.ParseUint(digits, 10, 64)
		if err != nil {
			return Workload{}, err
		}
		return Random(seed)
	}
	all := slices.Concat(variations, slowInputs, nightlyTTLs, others)
	if i := slices.IndexFunc(all, func(v variation) bool { return v.name == name }); i >= 0 {
		return all[i].apply()
	}
	folder := filepath.Join("examples", name)
	if slices.Contains(cases, name) {
		folder = filepath.Join("bench", "cases", name)
	}
	plan, planErr := os.ReadFile(filepath.Join(folder, PlanFile))
	population, err := os.ReadFile(filepath.Join(folder, PopulationFile))
	return Workload{name, string(plan), string(population)}, errors.Join(planErr, err)
}

// Write puts the two files into a folder, which it makes.
func (w Workload) Write(folder string) error {
	return errors.Join(os.MkdirAll(folder, 0o750),
		os.WriteFile(filepath.Join(folder, PlanFile), []byte(w.Plan), 0o600),
		os.WriteFile(filepath.Join(folder, PopulationFile), []byte(w.Population), 0o600))
}

var size = regexp.MustCompile(`(count|per_second): \d+`)

// Scaled multiplies each group's count and each site's capacity. What was positive stays so,
// and a group keeps enough caches for a list of upstreams.
func (w Workload) Scaled(factor float64) Workload {
	scale := func(text string, least int) string {
		return multiply(size, text, func(n int) int { return max(min(n, least), int(float64(n)*factor)) })
	}
	return Workload{w.Name, scale(w.Plan, 1), scale(w.Population, 4)}
}

// multiply changes the number in each field that a pattern matches, which must be a name, a space and digits.
func multiply(fields *regexp.Regexp, text string, product func(int) int) string {
	return fields.ReplaceAllStringFunc(text, func(field string) string {
		name, digits, _ := strings.Cut(field, " ")
		n, _ := strconv.Atoi(digits) // The pattern has seen them.
		return fmt.Sprint(name, " ", product(n))
	})
}
