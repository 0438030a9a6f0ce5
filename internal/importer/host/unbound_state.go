package host

import (
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
)

// isUnboundKeyList reports whether text is a trusted-keys statement under comments that BIND would refuse.
func isUnboundKeyList(text string) bool {
	return strings.HasPrefix(strings.TrimSpace(text), ";") &&
		strings.HasPrefix(opening(firstLine(text, ";")), "trusted-keys")
}

// readKeyList reads a file of BIND's trusted-keys statements as Unbound does.
func (r *resolverDraft) readKeyList(file source, updates string) {
	var kept strings.Builder
	for line := range strings.Lines(file.text) {
		if strings.HasPrefix(strings.TrimSpace(line), ";") {
			line = "\n"
		}
		kept.WriteString(line)
	}
	table{"trusted-keys": func(s setting) {
		for _, entry := range s.block {
			keys, _ := r.bindAnchor(entry)
			r.trust(keys, updates)
		}
	}}.apply("", r.parse(source{name: file.name, text: kept.String()}, parseBraces))
}

// Packages ship files that were made from Unbound's state and keep its remarks. Only a running
// Unbound writes the header.
var unboundState = stateFormat{
	software: "unbound",
	matches: func(text string) bool {
		return strings.Contains(text, "; autotrust trust anchor file") || strings.Contains(text, ";;id:")
	},
	read: readUnboundState,
}

func readUnboundState(r *resolverDraft, file source) []*State {
	const addPending, valid, missing = 1, 2, 3
	const sightingsNeeded = 2
	state := &State{
		LastProbe: timeAfter(file.text, ";;last_queried:"), LastSuccess: timeAfter(file.text, ";;last_success:"),
		Failing: numberAfter(file.text, ";;query_failed:") > 0,
	}
	_, id, _ := strings.Cut(file.text, ";;id:")
	if zone := strings.Fields(firstLine(id, ";")); len(zone) > 0 && zone[0] != "." {
		return nil
	}
	revoked, probed := strings.Contains(file.text, ";;REVOKED"), strings.Contains(file.text, ";;state=")
	blank, added := true, &State{}
	for i, line := range strings.Split(file.text, "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == ';' || strings.Contains(line, "RRSIG") && !strings.Contains(line, ";;") {
			continue
		}
		blank = false
		switch code, since := numberAfter(line, ";;state="), timeAfter(line, ";;lastchange="); {
		case code < 0 && strings.Contains(line, "DNSKEY"), code >= 0 && since.IsZero():
			// Taking a cut-off line for a trusted key would hide a hold-down.
			r.check(fault.BadInputf("the key's state or timer is missing").
				WithFix("copy the file again, with whole lines"), file.name, i+1)
		case code < 0 && probed:
			r.hold(added, line, file.name, i+1, HeldKey{})
		case code == addPending:
			count := numberAfter(line, ";;count=")
			r.hold(state, line, file.name, i+1,
				HeldKey{Since: since, Pending: true, SeenOnce: count >= 0 && count < sightingsNeeded})
		case code == valid:
			r.hold(state, line, file.name, i+1, HeldKey{Since: since})
		case code < 0, code == missing: // The last change of a missing key was its withdrawal.
			r.hold(state, line, file.name, i+1, HeldKey{})
		}
	}
	for _, key := range added.Keys {
		if !slices.ContainsFunc(state.Keys, func(held HeldKey) bool { return !held.Pending && held.Same(key.Key) }) {
			note(&r.anchorDoubts, "%s has a DS that was added to its state by hand, which Unbound may drop", file.name)
		}
	}
	if revoked && !blank {
		note(&r.anchorDoubts, "%s is marked as revoked, so Unbound may not use the keys in it", file.name)
	}
	if blank && !revoked {
		note(&r.anchorDoubts, "%s has lost its keys", file.name)
		return nil
	}
	return []*State{state}
}
