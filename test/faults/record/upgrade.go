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
			case call.Outcome == Broken && strings.Contains(call.Message, OtherModel):
				call.Outcome = Unknown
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

// OtherModel is in the answer, with exit code 4, to a registration that another release may have saved.
const OtherModel = "by a release with another model version"

// leavesOpen matches the words with which a released command line gives up before it writes.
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
