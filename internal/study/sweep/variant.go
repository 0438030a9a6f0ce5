package sweep

import (
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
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
	if seeds > MaxRehearsals {
		return nil, tooMany()
	}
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
	if b.room != nil {
		if err := b.room(); err != nil {
			return nil, err
		}
	}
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
