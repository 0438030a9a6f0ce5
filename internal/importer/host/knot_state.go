package host

import (
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
)

// Knot writes a key's state and the end of its timer after the record, and comments out an untrusted key.
var knotState = stateFormat{
	software: "knot",
	matches:  func(text string) bool { return knotStanding(text) != "" },
	read:     readKnotState,
}

func knotStanding(text string) string {
	for _, comment := range strings.Split(text, ";")[1:] {
		word, _, found := strings.Cut(strings.TrimLeft(comment, " \t"), ":")
		if found && slices.Contains([]string{"Start", "AddPend", "Valid", "Missing", "Revoked", "Removed"}, word) {
			return word
		}
	}
	return ""
}

func readKnotState(r *resolverDraft, file source) []*State {
	state := &State{}
	for i, line := range strings.Split(file.text, "\n") {
		record, commented := strings.CutPrefix(strings.TrimSpace(line), ";")
		record = strings.TrimSpace(record)
		switch standing, due := knotStanding(record), timeAfter(record, "AddPend:"); {
		case standing == "AddPend" && due.IsZero():
			r.check(fault.BadInputf("the pending key has no timer").WithFix("copy the file again, with whole lines"),
				file.name, i+1)
		case standing == "AddPend":
			r.hold(state, record, file.name, i+1, HeldKey{Since: due.Add(-holdDown), Pending: true})
		case record != "" && !commented && (standing == "" || standing == "Valid" || standing == "Missing"):
			r.hold(state, record, file.name, i+1, HeldKey{})
		}
	}
	return []*State{state}
}
