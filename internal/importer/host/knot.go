package host

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"halvard.example/rollcall/dnskey"
)

// The names of its configuration from version 6 on, and before.
var (
	knotYAML = []string{"knot-resolver/config.y*ml", "/config.y*ml"}
	knotLua  = []string{"kresd.conf"}
)

var knot = program{
	software: "knot",
	mains:    slices.Concat(knotYAML, knotLua),
	opens: func(r *resolverDraft) []string {
		r.doubtRelease(r.folder.matching(knotLua...), r.folder.matching(knotYAML...))
		switch {
		case r.before(6):
			return knotLua
		case r.since(6):
			return knotYAML
		}
		return slices.Concat(knotYAML, knotLua)
	},
	parts: []string{"kresd.conf.d/*"},
	openings: []string{
		"workers:", "rundir:", "network:", "forward:", "cache:", "lua:", "trust-anchors:", "trust-anchors-files:",
		"negative-trust-anchors:", "trust_anchors.", "net.", "modules=", "modules{", "modules.", "cache.", "policy.",
	},
	read: readKnot,
}

// readKnot reads version 5's Lua or version 6's YAML, which that version itself turns into the same Lua calls.
func readKnot(r *resolverDraft, main source) {
	// The packaged anchors are tracked or not as the distribution decided.
	r.BuiltIn = true
	k := &knotDraft{resolverDraft: r, unloaded: map[string]bool{}, subnets: networkTable{}}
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
		"modules=": k.load, "modules.load": k.load,
		"modules.unload": func(s setting) {
			k.vouchFor("module.", s)
			k.unloaded[s.arg(0)] = true
		},
		"net=":       k.listenLua,
		"net.listen": k.listenLua,
		"net.ipv4=":  func(s setting) { r.noIPv4 = !r.flag(s) },
		"net.ipv6=":  func(s setting) { r.noIPv6 = !r.flag(s) },
		"option": func(s setting) {
			s.args = s.args[:min(len(s.args), 1)]
			k.vouchFor("flag.", s)
		},
		"hints.root_file": r.setHints,
		"net.bufsize": func(s setting) { // The first size is the one for clients, and the last for upstream.
			if len(s.args) > 0 {
				r.setMaxReply(s)
				s.args = s.args[len(s.args)-1:]
				r.setEDNS(s)
			}
		},
		"cache.max_ttl": r.setMaxTTL,
		"cache.min_ttl": r.setMinTTL,
		"policy.add":    k.addPolicy,
	}, knotGrammar().harmless, "root_file", "trust_anchors", "ta_update", "bufsize", "max_ttl",
		"FORWARD", "TLS_FORWARD", "STUB", "NO_EDNS", "DNSSEC_CD",
		"rule_forward_add", "kr_rule_forward")
	k.script.watched = map[string]func(setting, bool){"view.addr": k.addView}
	if isYAML(main) {
		k.readYAML(main)
	} else {
		r.directory = "/var/lib/knot-resolver" // Its service runs there.
		k.script.read(main)
	}
	r.checkCommandLine([]string{"-c", "--config"}, "kresd", "kresd@*", "knot-resolver")
	if len(r.Listens) == 0 {
		r.listen(onLoopback, DNSPort)
	}
	if k.unloaded["policy"] {
		r.doubtf("%s unloads the policy module", main.name)
	}
	r.access = k.readAccess()
	k.readPackaged()
	k.checkInsecure()
	if k.unloaded["validate"] || k.removed && !r.anchored() && len(r.Doubts) == 0 {
		r.Validation = Off
	}
	// From 5.7 on, such a rule sets the CD bit if the root has no anchor. Only Lua is known to leave it off otherwise.
	k.clearsCD = k.stubs && (k.before(5, 7) || !isYAML(main) && r.anchored() && !k.insecure && !k.unloaded["validate"])
	if k.unloaded["ta_update"] && r.Updates == Automatic {
		r.doubtf("%s tracks its anchors but unloads ta_update", main.name)
	}
}

type knotDraft struct {
	*resolverDraft
	script *script
	// unloaded holds names of modules.
	unloaded map[string]bool
	// insecure and removed say what was done about the root's anchors.
	insecure, removed bool
	// routed is set once a rule has taken every query, since the first that matches wins.
	routed bool
	// stubs is set if that rule forwards without validating.
	stubs bool
	// views and subnets are its access rules, from Lua and from YAML.
	views   []knotView
	subnets networkTable
}

// readPackaged looks for the anchors that it starts with. Debian's are a read-only file of another package.
func (k *knotDraft) readPackaged() {
	if !k.BuiltIn {
		return
	}
	const debianAnchors = "/usr/share/dns/root.key"
	if k.Version != "" {
		if _, copied := k.locate(debianAnchors); copied {
			k.addFile(setting{args: []string{debianAnchors}, file: k.main}, true)
		}
		return
	}
	for _, file := range k.packagedStates() {
		k.track(file)
	}
}

// packagedStates returns the files that show a build which tracks the anchors that it starts with.
func (k *knotDraft) packagedStates() (files []source) {
	if !k.BuiltIn || k.Version != "" {
		return nil
	}
	for _, name := range k.folder.matching("knot-resolver/root.keys", "/root.keys") {
		if file, err := k.folder.read(name); err == nil && knotState.matches(file.text) {
			files = append(files, file)
		}
	}
	return files
}

// vouchFor doubts each argument that is not listed under a prefix. What follows a name is a module's place.
func (k *knotDraft) vouchFor(prefix string, s setting) {
	for _, text := range s.args {
		name := text[:strings.IndexAny(text+" ", " <>")]
		if !knotGrammar().harmless.allows(prefix+name, setting{}) {
			k.unknown(s.file, prefix+name)
		}
	}
}

func (k *knotDraft) load(s setting) {
	k.vouchFor("module.", s)
	for _, name := range s.args {
		delete(k.unloaded, name)
		if strings.HasPrefix(name, "rebinding") {
			k.guardAgainstRebinding(s)
		}
	}
}

func (k *knotDraft) guardAgainstRebinding(s setting) {
	k.discard(s, strings.Fields(`0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 172.16.0.0/12
		192.168.0.0/16 ::/127 fc00::/7 fe80::/10`), nil)
}

func (k *knotDraft) listenLua(s setting) {
	port, addresses := uint16(DNSPort), []string(nil)
	for _, text := range s.args {
		port = cmp.Or(parsePort(text), port)
		if parsePort(text) == 0 && text != "false" && !strings.HasPrefix(text, "/") {
			addresses = append(addresses, text)
		}
	}
	k.listen(addresses, port)
}

// add replaces the root's anchors, although Knot logs that it extends them.
func (k *knotDraft) add(s setting) {
	for _, records := range s.args {
		keys := k.scanSet(records, s.file, s.line)
		k.keepAnchorDoubts()
		if len(keys) == 0 {
			continue
		}
		// The RPM builds track that file from before the configuration on, even if it has no marks yet.
		startsTracking := k.BuiltIn && k.Version == "" && len(k.folder.matching("lib/knot-resolver/root.keys")) > 0
		if k.Updates == Automatic || startsTracking || len(k.packagedStates()) > 0 {
			k.doubtf("%s adds an anchor to the tracked ones of the root, so Knot does not start", s.file)
		}
		if len(k.Anchors) > 0 {
			k.remark("each anchor that Knot is given for the root replaces the one before, so only the last counts")
		}
		k.forgetAnchors()
		k.trust(keys, Manual)
		k.passOverSHA1()
	}
}

func (k *knotDraft) addFile(s setting, readOnly bool) {
	k.anchorFiles(s, noWildcards, func(file source) {
		if file.hasCRLF && stateFormatOf(file.text) == nil {
			k.refuse(setting{file: file.name}, "has the line ends of Windows")
		}
		keys := k.scanSet(file.text, file.name, 0)
		k.keepAnchorDoubts()
		if len(keys) == 0 {
			return
		}
		k.forgetAnchors()
		if readOnly {
			k.trustStatic(s, file, k.trustedOf(keys, file))
		} else {
			k.track(file)
		}
		k.passOverSHA1()
	})
	k.keepAnchorDoubts()
}

// trustedOf returns those of a read-only file's keys that count. Knot heeds their marks there too.
func (k *knotDraft) trustedOf(keys []dnskey.Key, file source) []dnskey.Key {
	if !knotState.matches(file.text) {
		return keys
	}
	var trusted []dnskey.Key
	for _, key := range readKnotState(k.resolverDraft, file)[0].Keys {
		if !key.Pending {
			trusted = append(trusted, key.Key)
		}
	}
	if len(trusted) == 0 {
		k.doubtf("%s marks none of its keys as trusted", file.name)
	}
	return trusted
}

// keepAnchorDoubts is needed because Knot stops at anchors that it cannot use, whatever replaces them later.
func (k *knotDraft) keepAnchorDoubts() {
	for _, doubt := range k.anchorDoubts {
		k.doubtf("%s", doubt)
	}
	k.anchorDoubts = nil
}

// scanSet reads records that replace all earlier anchors of their zone.
func (k *knotDraft) scanSet(text, file string, line int) []dnskey.Key {
	k.listed = nil
	keys := k.scan(text, file, line)
	if len(keys) > 0 && line == 0 && slices.ContainsFunc(zoneRecords(text), isNoRootKey) {
		k.refuse(setting{file: file}, "has other records beside the root's keys")
	}
	return keys
}

func (k *knotDraft) setInsecure(s setting) {
	k.insecure = slices.Contains(s.args, ".")
	k.checkInsecure()
}

func (k *knotDraft) checkInsecure() {
	if k.insecure && k.anchored() {
		k.doubtf("it declares the root insecure while it has an anchor for it, so Knot does not start")
	}
}

// literalRun is a part of a Lua pattern that only some names have, and so not the root.
var literalRun = regexp.MustCompile(`^[^\[]*[a-z0-9]{3}`)

// addPolicy passes over a rule that cannot match the root.
func (k *knotDraft) addPolicy(s setting) {
	for _, rule := range s.block {
		switch {
		case rule.name == "policy.rpz" && !k.routed:
			k.checkPolicyZone(rule, "", rule.arg(0))
		case len(rule.block) == 0 || k.routed || !mayMatchRoot(rule):
		case rule.name == "policy.all", rule.name == "policy.suffix":
			k.act(rule.block[0])
		default:
			k.doubtf("%s:%d has a rule that may match the root", s.file, s.line)
		}
	}
}

// mayMatchRoot takes a rule, whose block begins with its action.
func mayMatchRoot(rule setting) bool {
	switch rule.name {
	case "policy.suffix", "policy.domains":
		return namesRoot(setting{args: rule.args, block: rule.block[1:]})
	case "policy.pattern":
		return !literalRun.MatchString(rule.arg(0))
	}
	return rule.name == "policy.all"
}

func namesRoot(s setting) bool {
	return slices.Contains(s.args, ".") || slices.Contains(s.args, "\x00") || slices.Contains(s.args, "") ||
		slices.ContainsFunc(s.block, namesRoot)
}

// act applies what a rule does with every query.
func (k *knotDraft) act(action setting) {
	switch action.name {
	case "policy.FORWARD":
		k.forward(endpoints(action.args, DNSPort), true)
	case "policy.TLS_FORWARD":
		k.forward(endpoints(action.args, tlsPort), true)
	case "policy.STUB":
		k.forward(endpoints(action.args, DNSPort), false)
	case "policy.PASS":
		k.routed = true
	case "policy.FLAGS":
		k.vouchFor("flag.", action)
	default:
		k.vouch(knotGrammar().harmless, "", []setting{action})
	}
}

func (k *knotDraft) forward(servers []Endpoint, validates bool) {
	if k.routed {
		return
	}
	k.routed, k.Forwarders = true, servers
	if !validates {
		k.Validation, k.NoSignatures = Off, true
		k.stubs = true
	}
}
