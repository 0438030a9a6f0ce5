package sweep

import (
	"slices"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/plan"
)

// Overtakes is the code of a date that passes a later step which was not moved.
const Overtakes fault.Code = "overtakes"

// editPlan makes the variant's plan. A setting of a time that the dates move is rewritten as the date that it came to.
func (v *Variant) editPlan(root *yaml.Node, dates, fields []Setting, moveLater bool) error {
	e := newEditor()
	for _, s := range fields {
		if err := e.vary(root, s); err != nil {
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
	steps := items(field(root, "steps"))
	for _, s := range dates {
		node := field(steps[v.Plan.StepIndex(s.Name)], "at")
		if other := e.made[node]; other != "" {
			return variedTwice(other, "the date of "+s.Name)
		}
		e.made[node] = s.Name
	}
	for i, at := range times {
		node, was := field(root, "end"), v.Plan.End
		if i < len(steps) {
			node, was = field(steps[i], "at"), v.Plan.Steps[i].At
		}
		if at != was {
			overwrite(node, v.Plan.Date(at))
			v.along = v.along || e.made[node] == ""
		}
		named := slices.IndexFunc(v.Settings, func(s Setting) bool { return s.Name == e.made[node] })
		if named >= 0 && (at != was || named < len(dates)) {
			v.Settings[named].Value = v.Plan.Date(at)
		}
	}
	return v.readPlan(root)
}

func (v *Variant) readPlan(root *yaml.Node) (err error) {
	v.File, err = dump(root)
	if err == nil {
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
			at, err = Resolve(p, at, value)
			if err != nil {
				return nil, err
			}
		}
		if i > 0 && at <= times[i-1] {
			problem := fault.BadInputf("%s would not come before %s", p.Steps[i-1].ID, step.ID)
			if _, moved := wanted[i]; !moved {
				problem.Code, problem.Fix = Overtakes, "add --move-later to move the later steps along"
			}
			return nil, problem
		}
		times = append(times, at)
		if moveLater {
			carried = at - step.At
		}
	}
	return times, nil
}

func findStep(p *plan.Plan, id string) (int, error) {
	if i := p.StepIndex(id); i >= 0 {
		return i, nil
	}
	return 0, input.Unknown("step", id, p.StepIDs())
}

// Resolve reads a time of the plan, or a shift from planned.
func Resolve(p *plan.Plan, planned int64, value string) (int64, error) {
	if isShift(value) {
		shift, err := parseShift(value)
		return planned + shift, err
	}
	at, err := input.ParseTime(value)
	return at.After(p.Start), err
}
