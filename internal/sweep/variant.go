package sweep

import (
	"cmp"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/fault"
	"halvard.example/rollcall/internal/input"
	"halvard.example/rollcall/internal/plan"
	"halvard.example/rollcall/internal/population"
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
}

// Base is the operator's files, from which variants are made.
type Base struct {
	// Hash is that of the plan as it was given.
	Hash string

	plan    *yaml.Node
	sources []population.Source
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
	for _, file := range populationFiles {
		b.sources = append(b.sources, population.Source{Name: file})
	}
	if b.plan, err = loadFile(planFile); err != nil {
		return nil, err
	}
	return b, inlineKeys(b.plan, p)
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
	if keys := field(root, "keys"); slices.ContainsFunc(keys.Content, func(key *yaml.Node) bool { return field(key, "file") != nil }) {
		keys.Content = field(canonical, "keys").Content
	}
	return nil
}

// Grid says which variants to make: one for each combination of values.
type Grid struct {
	// Dates moves steps. A value is a time as in a plan, or a shift such as +30d.
	Dates []Axis
	// Fields sets fields of the plan or, under groups and profiles, of the population.
	Fields []Axis
	// MoveLater moves the later steps and the plan's end along with a step.
	MoveLater bool
}

// Variants makes and checks every variant of a grid, to be rehearsed with the given number of seeds.
func (b *Base) Variants(grid Grid, seeds int) ([]*Variant, error) {
	combinations := [][]Setting{{}}
	for _, axis := range slices.Concat(grid.Dates, grid.Fields) {
		if len(combinations)*len(axis.Values)*seeds > MaxRehearsals {
			return nil, tooMany()
		}
		if slices.ContainsFunc(combinations[0], func(s Setting) bool { return s.Name == axis.Name }) {
			return nil, fault.BadInputf("%s is varied twice", axis.Name).WithFix("list all its values in one place")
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
		if variants[i], err = b.variant(settings[:len(grid.Dates)], settings[len(grid.Dates):], grid.MoveLater); err != nil {
			return nil, err
		}
	}
	return variants, nil
}

func (b *Base) variant(dates, fields []Setting, moveLater bool) (*Variant, error) {
	v := &Variant{Settings: append(append([]Setting{}, dates...), fields...)}
	ofPlan := slices.DeleteFunc(slices.Clone(fields), Setting.ofPopulation)
	ofPopulation := slices.DeleteFunc(slices.Clone(fields), func(s Setting) bool { return !s.ofPopulation() })
	err := v.editPlan(clone(b.plan), v.Settings[:len(dates)], ofPlan, moveLater)
	if err == nil {
		v.Population, err = b.population(ofPopulation, v.Plan)
	}
	if err != nil {
		// The line is one of the edited file, which the operator has never seen.
		return nil, fault.BadInputf("with %s: %w", describe(slices.Concat(dates, fields)), fault.From(err).At("", 0))
	}
	return v, nil
}

func (s Setting) ofPopulation() bool {
	return strings.HasPrefix(s.Name, "groups.") || strings.HasPrefix(s.Name, "profiles.")
}

func describe(settings []Setting) string {
	var parts []string
	for _, s := range settings {
		parts = append(parts, s.Name+"="+s.Value)
	}
	return strings.Join(parts, " ")
}

// editPlan makes the variant's plan, and rewrites the values of dates as the dates that they came to.
func (v *Variant) editPlan(root *yaml.Node, dates, fields []Setting, moveLater bool) error {
	for _, s := range fields {
		if err := set(root, s.Name, s.Value); err != nil {
			return err
		}
	}
	if err := v.readPlan(root); err != nil || len(dates) == 0 {
		return err
	}
	times, err := reschedule(v.Plan, dates, moveLater)
	if err != nil {
		return err
	}
	for i, node := range append(slices.Clone(field(root, "steps").Content), root) {
		name, was := "end", v.Plan.End
		if i < len(v.Plan.Steps) {
			name, was = "at", v.Plan.Steps[i].At
		}
		if times[i] != was {
			err = cmp.Or(err, set(node, name, v.Plan.Date(times[i])))
		}
	}
	for i, s := range dates {
		dates[i].Value = v.Plan.Date(times[v.Plan.StepIndex(s.Name)])
	}
	return cmp.Or(err, v.readPlan(root))
}

func (v *Variant) readPlan(root *yaml.Node) (err error) {
	if v.File, err = dump(root); err == nil {
		v.Plan, err = plan.Parse("plan", v.File)
	}
	return err
}

// reschedule returns the new time of each step, and then of the plan's end.
func reschedule(p *plan.Plan, dates []Setting, moveLater bool) ([]int64, error) {
	wanted := map[int]string{}
	for _, s := range dates {
		i, err := findStep(p, s.Name)
		if err != nil {
			return nil, err
		}
		wanted[i] = s.Value
	}
	var times []int64
	var carried int64
	for i, step := range append(slices.Clone(p.Steps), plan.Step{ID: "the end", At: p.End}) {
		at := step.At + carried
		if value, ok := wanted[i]; ok {
			var err error
			if at, err = resolve(p, at, value); err != nil {
				return nil, err
			}
		}
		if i > 0 && at <= times[i-1] {
			problem := fault.BadInputf("%s would not come before %s", p.Steps[i-1].ID, step.ID)
			if _, moved := wanted[i]; !moved {
				problem.Fix = "add --move-later to move the later steps along"
			}
			return nil, problem
		}
		if times = append(times, at); moveLater {
			carried = at - step.At
		}
	}
	return times, nil
}

func findStep(p *plan.Plan, id string) (int, error) {
	if i := p.StepIndex(id); i >= 0 {
		return i, nil
	}
	var ids []string
	for _, step := range p.Steps {
		ids = append(ids, step.ID)
	}
	return 0, input.Unknown("step", id, ids)
}

// resolve reads a time of the plan, or a shift from planned.
func resolve(p *plan.Plan, planned int64, value string) (int64, error) {
	if isShift(value) {
		shift, err := parseShift(value)
		return planned + shift, err
	}
	at, err := input.ParseTime(value)
	return at.After(p.Start), err
}

func (b *Base) population(settings []Setting, p *plan.Plan) (*population.Population, error) {
	if known := b.populations[describe(settings)]; known != nil {
		return known, nil
	}
	sources := slices.Clone(b.sources)
	for _, s := range settings {
		if err := editPopulation(sources, s); err != nil {
			return nil, err
		}
	}
	resolvers, err := population.Combine(sources...)
	if err != nil {
		return nil, err
	}
	b.populations[describe(settings)] = resolvers
	return resolvers, resolvers.Check(p)
}

// editPopulation makes a setting in the first file of groups that has a place for it.
func editPopulation(sources []population.Source, s Setting) error {
	section, _, _ := strings.Cut(s.Name, ".")
	var refusal error
	for i, source := range sources {
		if !slices.Contains([]string{".yaml", ".yml", ".json"}, strings.ToLower(filepath.Ext(source.Name))) {
			continue
		}
		root, err := loadSource(source)
		if err != nil {
			return err
		}
		if field(root, section) == nil {
			continue
		}
		if err := set(root, s.Name, s.Value); err != nil {
			refusal = cmp.Or(refusal, err)
			continue
		}
		sources[i].Data, err = dump(root)
		return err
	}
	return cmp.Or(refusal, fmt.Errorf("no YAML file of the population has %s", section))
}

func loadSource(source population.Source) (*yaml.Node, error) {
	if source.Data == nil {
		return loadFile(source.Name)
	}
	return load(source.Data)
}
