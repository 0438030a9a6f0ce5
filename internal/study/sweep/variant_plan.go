package sweep

import (
	"cmp"
	"slices"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/plan"
)

// editPlan makes the variant's plan, and rewrites the values of dates as the dates that they came to.
func (v *Variant) editPlan(root *yaml.Node, dates, fields []Setting, moveLater bool) error {
	for _, s := range fields {
		if err := vary(root, s); err != nil {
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
			err = cmp.Or(err, set(node, name, to(v.Plan.Date(times[i]))))
		}
	}
	for i, s := range dates {
		dates[i].Value = v.Plan.Date(times[v.Plan.StepIndex(s.Name)])
	}
	return cmp.Or(err, v.readPlan(root))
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
			at, err = resolve(p, at, value)
			if err != nil {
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

// resolve reads a time of the plan, or a shift from planned.
func resolve(p *plan.Plan, planned int64, value string) (int64, error) {
	if isShift(value) {
		shift, err := parseShift(value)
		return planned + shift, err
	}
	at, err := input.ParseTime(value)
	return at.After(p.Start), err
}
