package story

import (
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/population"
)

// tellPromise tells what an owner's mend changes, and goes on with the behaviour that follows it.
func (n *narrator) tellPromise(now int64, mend *population.Mended) {
	before, after := n.describe(n.behaviour), n.describe(&mend.Then)
	var changes []string
	if mend.Keys != 0 {
		changes = append(changes, "adds "+n.keys(mend.Keys))
	}
	for _, trait := range before {
		if !slices.Contains(after, trait) {
			changes = append(changes, fmt.Sprintf("ends %q", trait))
		}
	}
	for _, trait := range after {
		if !slices.Contains(before, trait) {
			changes = append(changes, fmt.Sprintf("brings %q", trait))
		}
	}
	text := "Its owner is assumed to keep a promise."
	if mend.Fact {
		text = "A setting changes, at a time that the evidence allows."
	}
	if len(changes) > 0 {
		text += " That " + listed(changes) + "."
	}
	n.tell(now, Anchors, "%s", text)
	n.behaviour = &mend.Then
}

// onPromises is a sentence to follow the summary of a resolver that is only promised to be mended.
// It is otherwise empty.
func (s Setting) onPromises(drawn *population.Resolver) string {
	if len(drawn.Behaviours) == 0 {
		return ""
	}
	var dates []string
	for _, mend := range drawn.Behaviours[0].Mends {
		if !mend.Fact && mend.At < s.end() {
			dates = appendNew(dates, s.date(mend.At))
		}
	}
	if len(dates) == 0 {
		return ""
	}
	return " That counts on what its owner has promised for " + listed(dates) + "."
}
