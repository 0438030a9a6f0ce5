package device

import (
	"encoding/json"
	"fmt"

	"halvard.example/rollcall/internal/lab"
	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

// A device that loses its state comes to harm only by a restart, so its description assumes some.
const losesState = "state: lost, restarts: [{every: 30d}]"

// Population describes the device as a population file. The program inside it is always open.
func (r *Result) Population() []byte {
	const group = "groups:\n  - name: device\n    count: 1\n    updates: opaque\n"
	text := "# From `rollcall lab device`. Give it its real count, users and anchors.\n"
	if r.Inconclusive != "" {
		return []byte(text + "# The trial was inconclusive. " + r.Inconclusive + "\n" + group)
	}
	if r.Learns == Yes && r.KeepsState != Yes {
		text += "# Its restarts are assumed. Give it its own.\n"
	}
	text += group + "    candidates:\n"
	for _, fields := range r.candidates(losesState) {
		text += "      - {" + fields + "}\n"
	}
	return []byte(text)
}

// candidates returns the fields of each behaviour that fits the facts, given those that stand for lost state.
func (r *Result) candidates(lost string) []string {
	programs, updates := rig.Programs(), "manual"
	if r.Learns == Yes {
		programs, updates = []string{"unbound", "bind", "knot"}, "automatic"
	}
	var all []string
	for _, program := range programs {
		all = append(all, fmt.Sprintf("software: %s, updates: %s", program, updates))
	}
	vary := func(fact Fact, yes, no string) {
		var varied []string
		for _, fields := range all {
			if fact != No {
				varied = append(varied, fields+", "+yes)
			}
			if fact != Yes {
				varied = append(varied, fields+", "+no)
			}
		}
		all = varied
	}
	if r.Learns == Yes {
		vary(r.KeepsState, "state: kept", lost)
	}
	vary(r.TCP, "tcp: true", "tcp: false")
	if r.EDNS > 0 {
		vary(Yes, fmt.Sprint("edns: ", r.EDNS), "")
	}
	if r.Enforces != Yes {
		vary(r.Enforces, "validation: enforcing", "validation: permissive")
	}
	return all
}

// confirm holds the description against the walk, which had no restarts. Whatever the exam does not ask about, such as
// a longer hold-down or a missing algorithm, shows here. The first failure ends it: programs recover differently.
func (r *Result) confirm(p *plan.Plan) error {
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	mayFail, mayPass := make([]bool, len(r.Phases)), make([]bool, len(r.Phases))
	for _, fields := range r.candidates("state: lost") {
		c, err := lab.Scenario{
			Name: "device", Plan: string(text), Population: "groups: [{name: subject, count: 1, " + fields + "}]",
		}.Case()
		if err != nil {
			return err
		}
		for i, record := range c.Model {
			mayFail[i] = mayFail[i] || record.Verdict != verdict.Validates
			mayPass[i] = mayPass[i] || !record.FailingAtEnd || record.SecondsFailing <= p.Zone.DNSKEYTTL+day
		}
	}
	for i, phase := range r.Phases {
		switch failed := phase.Status != rig.Secure; {
		case failed && mayFail[i]:
			return nil
		case failed:
			return inconclusivef("It failed in %s, which nothing that the exam found explains.", phase.Step)
		case !mayPass[i]:
			return inconclusivef("It validated in %s, where by the exam it should have failed.", phase.Step)
		}
	}
	return nil
}
