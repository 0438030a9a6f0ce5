package record

import (
	"slices"
	"strings"
	"time"
)

// CheckContests returns every violation in a record of contests, in which writes race a deletion, a revocation,
// a cancellation or each other. Each contest has a name of its own, and ends with a read of its journal and deletions.
//
// Unlike Check it can follow several runs of one name. Each has its own seed, and a write's
// Inputs hold the seed of the run that it was meant for.
func CheckContests(calls []*Call) []Violation {
	c, contests := new(checker), map[string][]*Call{}
	c.checkGuests(calls)
	for _, call := range calls {
		contests[call.Run] = append(contests[call.Run], call)
	}
	for name, own := range contests {
		if name != "" {
			contest{checker: c, calls: own, aboutKeys: contests[""]}.check()
		}
	}
	return c.violations
}

// killed is the exit code of a command that was still running long after the last fault.
const killed = -1

// A contest is the calls about one name.
type contest struct {
	*checker
	calls, aboutKeys []*Call
}

func (c contest) check() {
	for _, call := range c.calls {
		switch {
		case call.Outcome == Broken:
			c.broke(OnlyTime, "%v", call)
		case call.Kind == Sweep:
			c.checkSweep(call)
		case call.Kind == ReadDeletions && call.Outcome == Done:
			c.checkDeletions(call)
		case call.Kind.Writes():
			c.checkIdentity(call)
			c.checkAnswer(call)
			c.checkClosed(call, call.answeredAt(), Final, "it had been answered")
			c.checkClosed(call, c.revokedAt(call.Actor), ShutOut, "its key had been revoked")
		}
		if call.Outcome == Refused && !c.hasReason(call) {
			c.broke(OnlyTime, "%v had no reason to be refused", call)
		}
		if call.Kind == Rehearse {
			c.checkFinished(call)
		}
		if call.Journal != nil && call.Journal.count("halt") > 0 {
			c.broke(Fits, "%v shows that the run was halted", call)
		}
	}
}

// checkFinished goes by the rule that a contest's runs fit the nodes' memory one by one, and are never cancelled.
func (c contest) checkFinished(rehearsal *Call) {
	report := rehearsal.Report
	if report != nil && strings.Contains(report.Stopped, "was deleted") && c.doomed(rehearsal, rehearsal.Answered) {
		return
	}
	if report != nil && (report.Stopped != "" || !report.Complete()) {
		c.broke(Fits, "%v ends without its reports: %s", rehearsal, report.Stopped)
	}
	if rehearsal.ExitCode == killed {
		c.broke(Fits, "%v never finished", rehearsal)
	}
}

// answeredAt returns when a call got a definite answer.
func (c *Call) answeredAt() time.Duration {
	if c.Outcome == Unknown {
		return never
	}
	return c.Answered
}

// traces counts the entries or deletions with a write's note that a read shows.
func (c *Call) traces(write *Call) (count int) {
	for _, deletion := range c.Deletions {
		if deletion.Note == write.Note {
			count++
		}
	}
	if c.Journal != nil {
		for _, entry := range c.Journal.Entries {
			if entry.Note == write.Note && entry.Kind == entryKinds[write.Kind] {
				count++
			}
		}
	}
	return count
}

// witnesses returns the reads that would show a write, if it had been saved by their time.
func (c contest) witnesses(write *Call) (reads []*Call) {
	for _, read := range c.calls {
		shows := read.Journal != nil && read.Journal.Entries[0].Seed == write.Inputs.Seed
		if write.Kind == Delete {
			shows = read.Kind == ReadDeletions && read.Outcome == Done
		}
		if shows {
			reads = append(reads, read)
		}
	}
	return reads
}

// checkIdentity demands that a write neither changes a namesake of its run, nor reports on one.
func (c contest) checkIdentity(write *Call) {
	if write.Report != nil && write.Report.Seed != write.Inputs.Seed {
		c.broke(Identity, "%v prints the report of seed %d", write, write.Report.Seed)
	}
	for _, read := range c.calls {
		if read.Journal != nil && read.Journal.Entries[0].Seed != write.Inputs.Seed && read.traces(write) > 0 {
			c.broke(Identity, "%v was saved in another run of that name", write)
		}
	}
}

// checkAnswer holds what a write's sender was told against what was saved.
func (c contest) checkAnswer(write *Call) {
	for _, read := range c.witnesses(write) {
		switch traces := read.traces(write); {
		case traces > 1:
			c.broke(Final, "%v was saved twice", write)
		case traces == 1 && write.Outcome == Refused:
			c.broke(Final, "%v was refused, and yet it is saved", write)
		case traces == 0 && write.Outcome == Done && read.Sent > write.Answered && !read.excuses(write):
			c.broke(Saved, "%v was acknowledged, but %v lacks it", write, read)
		}
	}
	for _, repeat := range c.calls {
		if write.Request != "" && repeat.Request == write.Request && write.Outcome == Done &&
			repeat.Outcome == Refused {
			c.broke(Final, "one request has two answers: %v and %v", write, repeat)
		}
	}
}

// excuses reports whether a read shows that a write could succeed without leaving its own note.
func (c *Call) excuses(write *Call) bool {
	switch write.Kind {
	case Delete:
		return len(c.Deletions) > 0
	case Step:
		return !write.Actual && c.Journal.count("step") >= write.Phase
	default:
		return write.Kind == Rehearse
	}
}

func (j *Journal) count(kind string) (count int) {
	for _, entry := range j.Entries {
		if entry.Kind == kind {
			count++
		}
	}
	return count
}

// checkClosed demands that a write which is not saved at some moment never will be.
func (c contest) checkClosed(write *Call, moment time.Duration, promise Promise, why string) {
	reads := c.witnesses(write)
	lacking := slices.ContainsFunc(reads, func(read *Call) bool {
		return read.Sent > moment && read.traces(write) == 0
	})
	if lacking && slices.ContainsFunc(reads, func(read *Call) bool { return read.traces(write) > 0 }) {
		c.broke(promise, "%v was saved after %s", write, why)
	}
}

// revokedAt returns when a client first knew that a member's key was revoked.
func (c contest) revokedAt(member string) time.Duration {
	first := never
	for _, call := range c.aboutKeys {
		if call.Kind == Revoke && call.Guest == member || slices.Contains(call.Revoked, member) {
			first = min(first, call.answeredAt())
		}
	}
	return first
}

// hasReason reports whether something that a contest does explains a refusal.
func (c contest) hasReason(refused *Call) bool {
	if refused.Kind == Sweep {
		return slices.ContainsFunc(c.calls, func(call *Call) bool {
			return call.Kind == Cancel && call.Sent <= refused.Answered
		})
	}
	if !refused.Kind.Writes() {
		return !slices.ContainsFunc(c.calls, func(call *Call) bool {
			return call.Kind == Rehearse && call.answeredAt() < refused.Sent && !c.doomed(call, refused.Answered)
		})
	}
	revokes := func(call *Call) bool {
		return call.Kind == Revoke && call.Guest == refused.Actor && call.Sent <= refused.Answered
	}
	shutOut := slices.ContainsFunc(c.aboutKeys, revokes) && strings.Contains(refused.Message, "was revoked")
	return shutOut || c.doomed(refused, refused.Answered) || c.lostRace(refused)
}

// doomed reports whether anybody else had asked, by some moment, to delete the run that a write is meant for.
func (c contest) doomed(write *Call, by time.Duration) bool {
	return slices.ContainsFunc(c.calls, func(call *Call) bool {
		return call != write && call.Kind == Delete && call.Inputs.Seed == write.Inputs.Seed && call.Sent <= by
	})
}

// lostRace reports whether a real rollover's step was saved for another call.
func (c contest) lostRace(step *Call) bool {
	return step.Kind == Step && step.Actual && slices.ContainsFunc(c.witnesses(step), func(read *Call) bool {
		return read.Journal.count("step") >= step.Phase
	})
}

// checkDeletions goes by the rule that a contest deletes only its first run.
func (c contest) checkDeletions(read *Call) {
	if len(read.Deletions) > 1 {
		c.broke(Identity, "%v shows a second deletion, though all were meant for one run", read)
	}
	answeredBefore := func(call *Call) bool { return call.Kind == Delete && call.answeredAt() < read.Sent }
	if len(read.Deletions) == 0 && slices.ContainsFunc(c.calls, answeredBefore) {
		c.broke(Stopped, "%v shows no deletion, though one was answered", read)
	}
}

// checkSweep is given a sweep that is too long to end by itself, and was cancelled once it had a run.
func (c contest) checkSweep(sweep *Call) {
	cancelled := slices.ContainsFunc(c.calls, func(call *Call) bool {
		return call.Kind == Cancel && call.Outcome == Done && call.Sent > sweep.Sent && call.Answered < sweep.Answered
	})
	if cancelled && (sweep.Outcome == Done || sweep.ExitCode == killed) {
		c.broke(Stopped, "%v went on after it was cancelled", sweep)
	}
}
