package record

import (
	"slices"
	"strings"
	"time"
)

// OtherModel is in the answer, with exit code 4, to the repeat of a registration that another release has saved.
const OtherModel = "is saved, but by a release with another model version"

// CheckUpgrade is CheckBooks for a cluster whose first replica was upgraded at some time.
//
// From then until it is carried over, a run of the earlier release takes no changes. That may only put a write off:
// its refusal is final like any other, the clerk learns that the model is why, and the write is saved when made anew.
func CheckUpgrade(calls []*Call, began time.Duration, replay func(saved []*Call) *Report) []Violation {
	return checkEachRun(calls, func(b books) {
		carried := b.carriedOver()
		for _, call := range b.calls {
			switch {
			case carried == nil || call.Answered < began || call.Sent > carried.Answered:
			case call.Kind == RehearseSeeds && strings.Contains(call.Message, OtherModel):
				call.Outcome = Done // It is held to its word.
			case call.Outcome == Refused && b.wasPutOff(call):
				call.Due = Refused
			}
		}
		b.check(replay)
	})
}

// carriedOver returns the call that changed the run's model, if any did.
func (b books) carriedOver() *Call {
	return b.find(func(c *Call) bool {
		changed := func(e Entry) bool { return e.Kind == bookEntries[NewModel] && e.cameFrom(c) }
		return c.Outcome == Done && len(b.reads) > 0 &&
			slices.ContainsFunc(b.reads[len(b.reads)-1].Journal.Entries, changed)
	})
}

// wasPutOff follows a refused write through the tries that came after it.
func (b books) wasPutOff(write *Call) bool {
	anew := b.find(func(c *Call) bool { return c.Retries != "" && c.Retries == write.Note && c.Outcome != Unknown })
	if anew == nil || anew.Outcome != Done && !b.wasPutOff(anew) {
		return false
	}
	// Only a request's first copy gets the reason, so a clerk who has lost that answer asks again at once.
	isRepeat := nil != b.find(func(c *Call) bool {
		return c.Request != "" && c.Request == write.Request && c.Sent < write.Sent
	})
	return write.blamesTheModel() || isRepeat && strings.Contains(write.Message, "withdrawn") && anew.blamesTheModel()
}

func (c *Call) blamesTheModel() bool {
	return strings.Contains(c.Message, "and this release has model")
}

func (b books) find(is func(*Call) bool) *Call {
	if i := slices.IndexFunc(b.calls, is); i >= 0 {
		return b.calls[i]
	}
	return nil
}
