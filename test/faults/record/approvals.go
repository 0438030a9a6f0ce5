package record

import (
	"slices"
	"strings"
)

// CheckApprovals returns every violation in a record of stories about second persons and planners. Each story has a
// run of its own, and ends with a read of its journal. A real rollover in it needs so many approvals.
func CheckApprovals(calls []*Call, script Script, needed int) []Violation {
	return checkEachRun(calls, func(b books) {
		for _, call := range b.calls {
			if call.Outcome == Broken {
				b.broke(OnlyTime, "%v", call)
			} else if !call.endsAsDue() {
				b.broke(Seconded, "%v must be %s", call, call.Due)
			}
		}
		switch last := b.calls[len(b.calls)-1]; {
		case last.Run == "": // These calls are about keys.
		case last.Kind != ReadJournal || last.Outcome == Unknown:
			b.broke(OnlyTime, "the story does not end: %v", last)
		case last.Outcome == Done:
			b.checkStory(b.finalEntries(), script, needed)
		}
	})
}

// endsAsDue allows for the repeat of a deletion, which may find that its first copy has done the work.
func (c *Call) endsAsDue() bool {
	deleted := c.Kind == Delete && c.Due == Done && strings.Contains(c.Message, "was deleted by "+c.Actor)
	return c.Due == "" || c.Outcome == Unknown || c.Outcome == c.Due || deleted
}

func (b books) checkStory(final []Entry, script Script, needed int) {
	for _, call := range b.calls {
		if bookEntries[call.Kind] != "" {
			b.checkWrite(call, final)
		}
	}
	standing := map[string]Entry{}
	for _, entry := range final {
		switch entry.Kind {
		case "approval":
			standing[entry.Actor] = entry
		case "void":
			delete(standing, entry.Approvers[0])
		case "step":
			if final[0].Actual && script.Irreversible[slices.Index(script.Phases, entry.Step)] {
				b.checkApproved(entry, standing, needed)
			}
			clear(standing)
		case "amend", "recovery":
			clear(standing)
		}
	}
}

// checkApproved demands that others have approved the very seal and reason that a step's sender gave.
func (b books) checkApproved(step Entry, standing map[string]Entry, needed int) {
	var approvers []string
	if i := slices.IndexFunc(b.calls, step.cameFrom); i >= 0 && b.calls[i].Saw != nil {
		for name, approval := range standing {
			if name != step.Actor && approval.Approves == b.calls[i].Saw.Seal && approval.Reason == step.Reason {
				approvers = append(approvers, name)
			}
		}
	}
	slices.Sort(approvers)
	if len(approvers) < needed || !slices.Equal(approvers, slices.Sorted(slices.Values(step.Approvers))) {
		b.broke(Seconded, "only %q had approved the step %s", approvers, step.text)
	}
}
