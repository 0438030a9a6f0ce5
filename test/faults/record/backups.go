package record

import (
	"fmt"
	"slices"
)

// CheckBackups holds some backups to the journals that the other calls saw.
func CheckBackups(backups, calls []*Call) (violations []Violation) {
	doomed := map[string]bool{}
	for _, call := range calls {
		doomed[call.Run] = doomed[call.Run] || call.Kind == Delete
	}
	journals := slices.DeleteFunc(slices.Clone(calls), func(call *Call) bool {
		return call.Journal == nil || doomed[call.Run]
	})
	for _, backup := range backups {
		switch backup.Outcome {
		case Done:
			if i := slices.IndexFunc(journals, backup.contradicts); i >= 0 {
				read := journals[i]
				detail := fmt.Sprintf("%v has the head %q, against %v", backup, backup.Heads[read.Run], read)
				violations = append(violations, Violation{BackedUp, detail})
			}
		case Refused, Broken:
			violations = append(violations, Violation{OnlyTime, backup.String()})
		case Unknown:
		}
	}
	return violations
}

// contradicts reports whether a backup lacks some of a journal that was read before it, or has what a later one lacks.
func (c *Call) contradicts(read *Call) bool {
	head, held := c.Heads[read.Run]
	at := slices.IndexFunc(read.Journal.Entries, func(e Entry) bool { return e.Hash == head })
	if read.Answered < c.Sent {
		return !held || at >= 0 && at < len(read.Journal.Entries)-1
	}
	return read.Sent > c.Answered && held && at < 0
}
