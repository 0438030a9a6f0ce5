package record

import (
	"regexp"
	"slices"
	"strings"
)

// CheckUpgrade is CheckBooks while a cluster is upgraded. A write may also be refused because another release has
// computed the run.
func CheckUpgrade(calls []*Call, replay func(saved []*Call) *Report) []Violation {
	return checkEachRun(calls, func(b books) {
		for _, call := range b.calls {
			switch {
			case call.Outcome != Refused || call.Note == "":
			case leavesOpen.MatchString(call.Message):
				call.Outcome = Unknown
			case b.metAnotherModel(call):
				call.Due = Refused
			}
		}
		b.check(replay)
	})
}

// leavesOpen matches the refusals that do not deny an earlier copy: one says that the run exists, and with the other
// the older command line gives up before it writes.
var leavesOpen = regexp.MustCompile(`and this program reads format`)

// metAnotherModel reports whether a write's refusal names another model, or follows from one that did.
// If the run had to be carried over, that may have been the answer to an earlier copy, which was lost.
func (b books) metAnotherModel(write *Call) bool {
	says := func(words string) bool { return strings.Contains(write.Message, words) }
	some := func(is func(*Call) bool) bool { return slices.ContainsFunc(b.calls, is) }
	isRefusedStep := func(c *Call) bool { return c.Kind == Step && c.Due == Refused }
	isEarlierCopy := func(c *Call) bool { return c.Note == write.Note && c.Sent < write.Sent }
	showsNewModel := func(c *Call) bool {
		return c.Journal != nil &&
			slices.ContainsFunc(c.Journal.Entries, func(e Entry) bool { return e.Kind == bookEntries[NewModel] })
	}
	return says("and this release has model") || says("nothing to correct") && some(isRefusedStep) ||
		says("has been refused or withdrawn") && some(isEarlierCopy) && some(showsNewModel)
}
