package host

import (
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/fault"
)

var knot = program{
	software: "knot",
	mains:    []string{"knot-resolver/config.y*ml", "/config.y*ml", "kresd.conf"},
	parts:    []string{"kresd.conf.d/*"},
	openings: []string{
		"workers:", "rundir:", "network:", "forward:", "cache:", "lua:", "trust-anchors:", "trust-anchors-files:",
		"negative-trust-anchors:", "trust_anchors.", "net.", "modules=", "modules{", "modules.", "cache.", "policy.",
	},
	read: readKnot,
}

// readKnot reads version 5's Lua or version 6's YAML, which that version itself turns into the same Lua calls.
func readKnot(r *reading, main source) {
	// The packaged anchors are tracked or not as the distribution decided.
	r.BuiltIn = true
	k := &knotReading{reading: r, unloaded: map[string]bool{}}
	k.script = r.newScript(table{
		"trust_anchors.add":          k.add,
		"trust_anchors.add_file":     func(s setting) { k.addFile(s, s.arg(1) != "" && s.arg(1) != "false") },
		"trust_anchors.set_insecure": k.setInsecure,
		"trust_anchors.remove": func(s setting) {
			if s.is(".") {
				r.forgetAnchors()
				k.removed = true
			}
		},
		"modules.load":   func(s setting) { delete(k.unloaded, s.arg(0)) },
		"modules.unload": func(s setting) { k.unloaded[s.arg(0)] = true },
		"net.listen":     r.addAddresses,
		"net.bufsize": func(s setting) { // The last size is the one for upstream.
			if len(s.args) > 0 {
				s.args = s.args[len(s.args)-1:]
				r.setEDNS(s)
			}
		},
		"cache.max_ttl": r.setMaxTTL,
		"policy.add":    k.addPolicy,
	}, "trust_anchors", "ta_update", "bufsize", "max_ttl", "FORWARD", "TLS_FORWARD", "STUB", "NO_EDNS", "DNSSEC_CD",
		"rule_forward_add", "kr_rule_forward")
	if isYAML(main) {
		k.readYAML(main)
	} else {
		k.script.read(main)
	}

	for _, name := range r.folder.matching("root.keys") {
		if file, err := r.folder.read(name); err == nil && r.BuiltIn && knotState.matches(file.text) {
			r.track(file)
		}
	}
	k.checkInsecure()
	if k.unloaded["validate"] || k.removed && !r.anchored() && len(r.anchorDoubts) == 0 {
		r.Validation = Off
	}
	if k.unloaded["ta_update"] && r.Updates == Automatic {
		r.doubtf("%s tracks its anchors but unloads ta_update", main.name)
	}
}

type knotReading struct {
	*reading
	script *script
	// unloaded holds names of modules.
	unloaded map[string]bool
	// insecure and removed say what was done about the root's anchors.
	insecure, removed bool
	// routed is set once a rule has taken every query, since the first that matches wins.
	routed bool
}

// add replaces the root's anchors, although Knot logs that it extends them.
func (k *knotReading) add(s setting) {
	for _, records := range s.args {
		keys := k.scan(records, s.file, s.line)
		if len(keys) == 0 {
			continue
		}
		if len(k.Anchors) > 0 {
			k.remark("each anchor that Knot is given for the root replaces the one before, so only the last counts")
		}
		k.forgetAnchors()
		k.trust(keys, Manual)
	}
}

func (k *knotReading) addFile(s setting, readOnly bool) {
	k.anchorFiles(s, s.arg(0), func(file source) {
		keys := k.scan(file.text, file.name, 0)
		if len(keys) == 0 {
			return
		}
		k.forgetAnchors()
		if readOnly {
			k.trust(keys, staticUpdates(s.arg(0)))
		} else {
			k.track(file)
		}
	})
}

func (k *knotReading) setInsecure(s setting) {
	k.insecure = slices.Contains(s.args, ".")
	k.checkInsecure()
}

func (k *knotReading) checkInsecure() {
	if k.insecure && k.anchored() {
		k.doubtf("it declares the root insecure while it has an anchor for it, so Knot does not start")
	}
}

// addPolicy looks for policy.all(ACTION) and policy.suffix(ACTION, names with the root among them).
func (k *knotReading) addPolicy(s setting) {
	for _, rule := range s.block {
		isRoot := func(s setting) bool { return slices.Contains(s.args, ".") || slices.Contains(s.args, "\x00") }
		everything := rule.name == "policy.all" ||
			rule.name == "policy.suffix" && (isRoot(rule) || slices.ContainsFunc(rule.block, isRoot))
		if !everything || len(rule.block) == 0 {
			continue
		}
		switch action := rule.block[0]; action.name {
		case "policy.FORWARD", "policy.TLS_FORWARD":
			k.forward(action.args, true)
		case "policy.STUB":
			k.forward(action.args, false)
		case "policy.FLAGS":
			if slices.Contains(action.args, "NO_EDNS") || slices.Contains(action.args, "DNSSEC_CD") {
				k.unmodelled(action)
			}
		}
	}
}

func (k *knotReading) forward(servers []string, validates bool) {
	if k.routed {
		return
	}
	k.routed, k.Forwarders = true, servers
	if !validates {
		k.Validation = Off
	}
}

func (k *knotReading) readYAML(main source) {
	settings := k.parse(main, parseYAML)
	enable := func(s setting) {
		if !k.flag(s) {
			k.Validation = Off
		}
	}
	dnssec := table{
		"enable": enable, "enabled": enable,
		"trust-anchors":          k.add,
		"negative-trust-anchors": k.setInsecure,
		"hold-down-time": func(s setting) {
			if !s.is("30d") {
				k.unmodelled(s)
			}
		},
	}
	table{
		"dnssec": func(s setting) {
			dnssec.apply("", s.block)
			if len(s.args) > 0 {
				enable(s)
			}
		},
		"network.listen.interface":          k.addAddresses,
		"network.edns-buffer-size.upstream": k.setEDNS,
		"cache.ttl-max":                     k.setMaxTTL,
		"forward":                           k.readForward,
	}.apply("", settings)
	// Whatever their place in the file, anchor files are loaded after anchors, and Lua comes last.
	table{"dnssec.trust-anchors-files": func(s setting) {
		readOnly := s.child("read-only")
		k.addFile(s.child("file"), len(readOnly.args) > 0 && k.flag(readOnly))
	}}.apply("", settings)
	script := func(s setting) { k.script.read(source{s.file, strings.Repeat("\n", s.line) + s.arg(0)}) }
	scriptFile := func(s setting) { k.include(s, s.arg(0), k.script.read) }
	scriptOnly := func(s setting) {
		if k.flag(s) {
			k.unmodelled(s)
		}
	}
	table{
		"lua.script": script, "lua.script-file": scriptFile, "lua.script-only": scriptOnly,
		"lua.policy-script": script, "lua.policy-script-file": scriptFile, "lua.policy-script-only": scriptOnly,
	}.apply("", settings)
}

func (k *knotReading) readForward(s setting) {
	options := s.child("options")
	if !slices.Contains(s.child("subtree").args, ".") {
		return
	}
	var servers []string
	if authoritative := options.child("authoritative"); len(authoritative.args) > 0 && k.flag(authoritative) {
		k.otherRoot(s)
		return
	}
	add := func(s setting) { servers = slices.Concat(servers, s.args, s.child("address").args) }
	table{"servers": add}.apply("", s.block)
	validates := options.child("dnssec")
	k.forward(servers, len(validates.args) == 0 || k.flag(validates))
}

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

func readKnotState(r *reading, file source) []*State {
	state := &State{}
	for i, line := range strings.Split(file.text, "\n") {
		record, commented := strings.CutPrefix(strings.TrimSpace(line), ";")
		record = strings.TrimSpace(record)
		switch standing, due := knotStanding(record), timeAfter(record, "AddPend:"); {
		case standing == "AddPend" && due.IsZero():
			r.check(fault.BadInputf("the pending key has no timer").WithFix("copy the file again, with whole lines"),
				file.name, i+1)
		case standing == "AddPend":
			r.hold(state, record, file.name, i+1, due.Add(-holdDown), true)
		case record != "" && !commented && (standing == "" || standing == "Valid" || standing == "Missing"):
			r.hold(state, record, file.name, i+1, time.Time{}, false)
		}
	}
	return []*State{state}
}
