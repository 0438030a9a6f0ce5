package clients

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"time"

	"halvard.example/rollcall/test/faults/record"
)

type planDocument struct {
	Start   time.Time `yaml:"start"`
	Initial struct {
		Sign []string       `yaml:"sign"`
		Rest map[string]any `yaml:",inline"`
	} `yaml:"initial"`
	Steps  []map[string]any `yaml:"steps"`
	Limits map[string]any   `yaml:"limits,omitempty"`
	Rest   map[string]any   `yaml:",inline"`
}

// addedLimits make the usual plan a go without the newcomers, and not with them.
var addedLimits = map[string]any{"users_failing": "5%", "after": "72h"}

func (p planDocument) script() record.Script {
	script := record.Script{Phases: []string{"baseline"}, Irreversible: []bool{false}, HasLimits: p.Limits != nil}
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
		script.Movable = slices.Compact([]int{gates[0], gates[len(gates)-1]})
	}
	if !slices.Contains(script.Movable, 1) {
		script.Movable = append(script.Movable, 1)
	}
	return script
}

func (p planDocument) variant(script record.Script, number int) planDocument {
	p.Steps = slices.Clone(p.Steps)
	for _, phase := range script.Movable {
		if number&script.Late(phase) != 0 {
			moved := maps.Clone(p.Steps[phase-1])
			moved["at"] = p.date(phase).Add(time.Hour)
			p.Steps[phase-1] = moved
		}
	}
	if number&script.OtherLimits() != 0 {
		p.Limits = nil
		if !script.HasLimits {
			p.Limits = addedLimits
		}
	}
	return p
}

var durationPart = regexp.MustCompile(`(\d+)([dhms])`)

// date returns that of a step, which the plan gives as a YAML timestamp or as a duration such as 45d12h.
func (p planDocument) date(phase int) time.Time {
	at := p.Steps[phase-1]["at"]
	if moment, ok := at.(time.Time); ok {
		return moment
	}
	moment := p.Start
	for _, part := range durationPart.FindAllStringSubmatch(fmt.Sprint(at), -1) {
		n, _ := strconv.Atoi(part[1]) // the pattern admits only digits
		unit := map[string]time.Duration{
			"d": 24 * time.Hour, "h": time.Hour, "m": time.Minute, "s": time.Second,
		}[part[2]]
		moment = moment.Add(time.Duration(n) * unit)
	}
	return moment
}
