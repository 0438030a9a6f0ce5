package journal

import (
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
)

// Details words the entry's optional fields for people. Inputs are named where they differ from the entry before.
func (e Entry) Details(previous Entry) string {
	var parts []string
	add := func(present bool, format string, args ...any) {
		if present {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	first := e.Seq == 1
	add(e.Actual, "actual rollover")
	add(e.ApprovalsNeeded > 0, "needs %s", display.Plural(e.ApprovalsNeeded, "approval"))
	add(e.Approves != "", "seal %s", e.Approves)
	add(e.Kind != KindVoid && e.Approvers != nil, "approved by %s", strings.Join(e.Approvers, " and "))
	add(e.Kind == KindVoid, "the approval of %s", strings.Join(e.Approvers, " and "))
	add(e.Kind == KindRecovery, "most replicas were lost, and so may be entries before this one")
	add(len(e.MayLack) > 0, "such as the steps %s", strings.Join(e.MayLack, ", "))
	add(e.Parent != "", "from %s", e.Parent)
	add(first || e.Plan != previous.Plan, "plan %.8s", e.Plan)
	add(first || e.Population != previous.Population, "population %.8s", e.Population)
	add(first, "seed %d", e.Seed)
	add(e.Model != previous.Model, "model %s", e.Model)
	add(first && e.PlayAll, "every query played")
	add(e.Through != "", "through %s", e.Through)
	add(len(e.Seeds) > 0, "and %s", display.Plural(len(e.Seeds), "other seed"))
	add(e.OtherSeed != nil, "seed %d", e.SealedInputs().Seed)
	add(e.Signals != nil, "%s", e.Signals)
	add(e.Watch != nil, "%s", e.Watch)
	if e.Seal != nil && e.Kind != KindSafePoint {
		add(true, "%s, digest %.8s", e.Seal.Decision, e.Seal.Digest)
	}
	add(!e.PerformedAt.IsZero(), "performed %s", display.Time(e.PerformedAt))
	add(e.Amendment != "", "amendment %.8s", e.Amendment)
	parts = slices.Concat(parts, e.Loosens, e.Changes)
	add(e.Note != "", "note: %s", e.Note)
	add(e.Reason != "", "reason: %s", e.Reason)
	return strings.Join(parts, ", ")
}

// SupersededBy maps the number of each obsolete entry to that of the amendment which made it so.
func (h History) SupersededBy() map[int]int {
	by := map[int]int{}
	for _, entry := range h.Entries {
		for _, seq := range entry.Supersedes {
			by[seq] = entry.Seq
		}
	}
	return by
}

// Kind says whether the run is a rehearsal, a branch or the record of a real rollover.
func (r Run) Kind() string {
	switch {
	case r.SeedOf != "":
		return "seed of " + r.SeedOf
	case r.Actual:
		return "actual rollover"
	case r.ParentDeleted:
		return "branch of " + r.Parent + " (since deleted)"
	case r.Parent != "":
		return "branch of " + r.Parent
	case r.ScreenOf() != "":
		return "screen without overload"
	}
	return "rehearsal"
}
