package sweep

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// A Setting is the value that one axis has in a variant.
type Setting struct {
	Name  string `json:"name" parquet:"name"`
	Value string `json:"value" parquet:"value"`
}

// A Variant is one plan and population to rehearse.
type Variant struct {
	Settings []Setting
	Plan     *plan.Plan
	// File is the plan as YAML: the operator's own file, with the changes made.
	File       []byte
	Population *population.Population

	// These are as in a journal.Variant.
	along, screen  bool
	ranges, places string
	drawn          int
}

// Base is the operator's files, from which variants are made.
type Base struct {
	// Hash is that of the plan as it was given.
	Hash string

	plan    *yaml.Node
	sources []population.Source
	// saved is nil unless the plan is a run's.
	saved     *plan.Plan
	performed int
	// populations holds each variant of the population by its settings, since an inventory is slow to read.
	populations map[string]*population.Population
}

// ReadBase reads a plan and a population, and checks them as they are.
func ReadBase(planFile string, populationFiles []string) (*Base, error) {
	p, err := plan.Read(planFile)
	if err != nil {
		return nil, err
	}
	resolvers, err := population.Read(populationFiles...)
	if err != nil {
		return nil, err
	}
	if err := resolvers.Check(p); err != nil {
		return nil, err
	}
	b := &Base{Hash: p.Hash(), populations: map[string]*population.Population{describe(nil): resolvers}}
	for _, file := range resolvers.Sources() {
		b.sources = append(b.sources, population.Source{Name: file})
	}
	b.plan, err = loadFile(planFile)
	if err != nil {
		return nil, err
	}
	return b, inlineKeys(b.plan, p)
}

// SweepName names the sweep to which every variant of these files belongs.
func (b *Base) SweepName() string {
	inputs := sha256.Sum256(fmt.Append(nil, b.Hash, b.populations[describe(nil)].Manifest.Hash()))
	return fmt.Sprintf("sweep-%x", inputs[:3])
}

func loadFile(path string) (*yaml.Node, error) {
	data, err := input.ReadFile(path, input.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	return load(data)
}

// inlineKeys replaces the names of key files by the keys, so that a variant can be saved in any folder.
func inlineKeys(root *yaml.Node, p *plan.Plan) error {
	data, err := json.Marshal(p)
	if err != nil {
		return err
	}
	canonical, err := load(data)
	if err != nil {
		return err
	}
	namesFile := func(key *yaml.Node) bool { return field(key, "file") != nil }
	if keys := field(root, "keys"); slices.ContainsFunc(keys.Content, namesFile) {
		keys.Content = field(canonical, "keys").Content
	}
	return nil
}

// Grid says which variants to make: one for each combination of values.
type Grid struct {
	// Dates moves steps. A value is a time as in a plan, or a shift such as +30d.
	Dates []Axis
	// Fields sets fields of the plan or, under groups, profiles and mends, of the population.
	Fields []Axis
	// MoveLater moves the later steps and the plan's end along with a step.
	MoveLater bool
}

// Variants makes and checks every variant of a grid, to be rehearsed with the given number of seeds.
func (b *Base) Variants(grid Grid, seeds int) ([]*Variant, error) {
	combinations := [][]Setting{{}}
	for _, axis := range slices.Concat(grid.Dates, grid.Fields) {
		if axis.Values == nil || len(combinations)*len(axis.Values)*seeds > MaxRehearsals {
			return nil, tooMany()
		}
		var longer [][]Setting
		for _, settings := range combinations {
			for _, value := range axis.Values {
				longer = append(longer, append(slices.Clip(settings), Setting{axis.Name, value}))
			}
		}
		combinations = longer
	}
	variants := make([]*Variant, len(combinations))
	for i, settings := range combinations {
		var err error
		variants[i], err = b.variantOf(grid, settings)
		if err != nil {
			return nil, err
		}
	}
	return variants, nil
}

// variantOf takes a setting for each of a grid's axes.
func (b *Base) variantOf(grid Grid, settings []Setting) (*Variant, error) {
	for i, s := range settings {
		if slices.ContainsFunc(settings[:i], func(other Setting) bool { return other.Name == s.Name }) {
			return nil, fault.BadInputf("%s is varied twice", s.Name).WithFix("list all its values in one place")
		}
	}
	return b.variant(settings[:len(grid.Dates)], settings[len(grid.Dates):], grid.MoveLater)
}

func (b *Base) variant(dates, fields []Setting, moveLater bool) (*Variant, error) {
	v := &Variant{Settings: append(append([]Setting{}, dates...), fields...)}
	ofPlan := slices.DeleteFunc(slices.Clone(fields), Setting.ofPopulation)
	ofPopulation := slices.DeleteFunc(slices.Clone(fields), func(s Setting) bool { return !s.ofPopulation() })
	err := v.editPlan(clone(b.plan), dates, ofPlan, moveLater)
	if err == nil {
		err = b.checkSaved(v.Plan, ofPopulation)
	}
	if err == nil {
		v.Population, err = b.population(ofPopulation, v.Plan)
	}
	if err != nil {
		// The line is one of the edited file, which the operator has never seen.
		cause := fault.From(err)
		return nil, fault.BadInputf("with %s: %s", describe(slices.Concat(dates, fields)), cause.Message).
			WithCode(cause.Code).WithFix("%s", cause.Fix)
	}
	return v, nil
}

func (s Setting) ofPopulation() bool {
	section, _, within := strings.Cut(s.Name, ".")
	return within && slices.Contains([]string{"groups", "profiles", "mends"}, section)
}

func describe(settings []Setting) string {
	var parts []string
	for _, s := range settings {
		parts = append(parts, s.Name+"="+s.Value)
	}
	return strings.Join(parts, " ")
}
