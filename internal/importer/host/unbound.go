package host

import (
	"cmp"
	"slices"
	"strings"
)

var unbound = program{
	software: "unbound",
	mains:    []string{"unbound.conf", "unbound/service.conf"},
	opens:    unboundOpens,
	parts:    []string{"unbound.conf.d/*", "unbound/conf.d/*", "unbound/local.d/*"},
	openings: []string{
		"server:", "forward-zone:", "remote-control:", "include:", "include-toplevel:", "module-config:",
		"trust-anchor:", "trust-anchor-file:", "auto-trust-anchor-file:",
	},
	read: readUnbound,
}

// unboundOpens prefers what the service reads on Windows, where only the command line reads unbound.conf.
// The name is a common one, so outside Unbound's folder only a file that has one of Unbound's clauses counts.
func unboundOpens(r *resolverDraft) []string {
	for _, file := range r.openAll("/service.conf") {
		if unboundGrammar().takesNoValue(strings.TrimSuffix(opening(firstLine(file.text, "#")), ":")) {
			return []string{"/service.conf"}
		}
	}
	if len(r.folder.matching("unbound/service.conf")) > len(r.folder.matching("etc/unbound/service.conf")) {
		return []string{"unbound/service.conf"}
	}
	return []string{"unbound.conf"}
}

// unboundClause is a clause with what matters of it, if it is a zone's.
type unboundClause struct {
	setting
	zone    string
	servers []string
	// first is set if it turns to the root's servers when these fail.
	first bool
	// unused is set for a copy of a zone from which it does not resolve.
	unused bool
	// hidden is set for one from which it does not answer its clients.
	hidden   bool
	tls, tcp bool
}

type unboundDraft struct {
	*resolverDraft
	settings table
	clauses  []unboundClause
	// Anchors are loaded once the whole configuration, and so its directory, is known.
	anchors []setting
	// last holds the settings of which only the last counts.
	last       map[string]setting
	interfaces []string
	tags       map[string]bool

	privateAddresses []setting
	privateDomains   []string
}

// readUnbound follows unbound.conf(5).
func readUnbound(r *resolverDraft, main source) {
	u := &unboundDraft{
		resolverDraft: r, clauses: []unboundClause{{}}, last: map[string]setting{}, tags: map[string]bool{},
	}
	u.settings = u.table()
	if r.unusual { // It may be a part that a server clause includes.
		u.clauses[0].name = "server"
	}
	u.read(main)
	u.checkClauses()
	r.checkCommandLine([]string{"-c"}, "unbound")
	r.jail = withSlashes(u.last["chroot"].arg(0))
	r.loadUnboundAnchors(u.anchors)
	u.checkPolicyZones()

	port := cmp.Or(parsePort(u.last["port"].arg(0)), DNSPort)
	if u.last["interface-automatic"].isOn() {
		u.interfaces = append(u.interfaces, onAny...)
		for _, other := range splitList(u.last["interface-automatic-ports"].arg(0)) {
			r.listen(onAny, parsePort(other))
		}
	}
	r.listen(orElse(u.interfaces, onLoopback), port)
	r.access = u.readAccess()
	u.route()
	switch {
	case !u.hasValidator():
		r.Validation = Off
	// Without that hardening, a key set that does not verify makes the zone insecure.
	case u.last["val-permissive-mode"].isOn() || u.last["harden-dnssec-stripped"].isOff():
		r.Validation = Permissive
	}
}

func (u *unboundDraft) clause() *unboundClause { return &u.clauses[len(u.clauses)-1] }

func (u *unboundDraft) table() table {
	begin := func(s setting) { u.clauses = append(u.clauses, unboundClause{setting: s}) }
	server := func(s setting) { u.clause().servers = append(u.clause().servers, s.arg(0)) }
	first := func(s setting) { u.clause().first = u.flag(s) }
	tls := func(s setting) { u.clause().tls = u.flag(s) }
	anchor := func(s setting) { u.anchors = append(u.anchors, s) }
	listen := func(s setting) { u.interfaces = append(u.interfaces, s.args...) }
	keep := func(s setting) { u.last[s.name] = s }
	keepFlag := func(s setting) {
		u.flag(s)
		keep(s)
	}
	return table{
		"include": func(s setting) { u.includeAll(s, s.arg(0), withBraces, u.read) },
		"include-toplevel": func(s setting) {
			u.includeAll(s, s.arg(0), withBraces, func(file source) {
				begin(setting{})
				u.read(file)
			})
			begin(setting{})
		},
		"directory": func(s setting) {
			if !s.is("%executable%") { // On Windows that is the program's folder, which holds service.conf.
				u.setDirectory(s)
			}
		},
		"chroot": keep,

		"module-config":       keep,
		"val-permissive-mode": keepFlag, "harden-dnssec-stripped": keepFlag,
		"harden-algo-downgrade": func(s setting) { u.NeedsEveryAlgorithm = u.flag(s) },
		"ignore-cd-flag":        func(s setting) { u.Strict = u.flag(s) },

		"trust-anchor": anchor, "trust-anchor-file": anchor,
		"auto-trust-anchor-file": anchor, "trusted-keys-file": anchor,

		"edns-buffer-size": u.setEDNS, "max-udp-size": u.setMaxReply,
		"cache-max-ttl": func(s setting) { u.setMaxTTL(u.withoutUnit(s)) },
		"cache-min-ttl": func(s setting) { u.setMinTTL(u.withoutUnit(s)) },

		"do-tcp":       func(s setting) { u.NoTCP = !u.flag(s) },
		"do-ip4":       func(s setting) { u.noIPv4 = !u.flag(s) },
		"do-ip6":       func(s setting) { u.noIPv6 = !u.flag(s) },
		"tls-upstream": keepFlag, "ssl-upstream": keepFlag,
		"do-not-query-localhost": keepFlag,
		"do-not-query-address":   func(s setting) { u.obstruct(s, true, s.args...) },
		"outgoing-interface":     func(s setting) { u.sendsFrom = append(u.sendsFrom, s.args...) },
		"private-address":        func(s setting) { u.privateAddresses = append(u.privateAddresses, s) },
		"private-domain":         func(s setting) { u.privateDomains = append(u.privateDomains, s.args...) },
		"tcp-connection-limit":   u.limitConnections,
		"root-hints":             u.setHints,
		"local-zone":             u.localZone,
		"local-data":             u.localData,
		"local-zone-override":    u.localData, "local-zone-tag": u.localData,

		"interface": listen, "ip-address": listen,
		"port": keep, "interface-automatic": keepFlag, "interface-automatic-ports": keep,

		"server": begin, "remote-control": begin, "forward-zone": begin, "stub-zone": begin, "auth-zone": begin,
		"view": begin, "rpz": begin, "python": begin, "dynlib": begin, "dnstap": begin, "cachedb": begin,
		"dnscrypt": begin, "ipset": begin,

		"name":         u.nameClause,
		"forward-addr": server, "forward-host": server, "primary": server, "master": server, "url": server,
		"forward-first": first, "stub-first": first, "fallback-enabled": first,
		"forward-tls-upstream": tls, "forward-ssl-upstream": tls,
		"forward-tcp-upstream": func(s setting) { u.clause().tcp = u.flag(s) },
		"for-upstream":         func(s setting) { u.clause().unused = !u.flag(s) },
		"for-downstream":       func(s setting) { u.clause().hidden = !u.flag(s) },
	}
}

func (u *unboundDraft) read(file source) {
	settings, g := u.parse(file, parseColons), unboundGrammar()
	u.vouch(unboundGrammar().harmless, "", settings, u.settings)
	for i, s := range settings {
		clauses, within := len(u.clauses), u.clause().name
		u.settings.apply("", settings[i:i+1])
		u.checkForm(g, s.name, s)
		switch {
		case len(u.clauses) > clauses || s.name == "include":
		case within == "":
			u.refuse(s, "has "+s.name+" outside any clause")
		case !slices.Contains(orElse(g.traits[s.name], []string{"server"}), within):
			u.refuse(s, "has "+s.name+" in a "+within+" clause")
		default:
			u.checkTags(s)
			u.clause().block = append(u.clause().block, s)
		}
	}
}

// withoutUnit cuts a number of seconds after its digits, as Unbound does.
func (u *unboundDraft) withoutUnit(s setting) setting {
	unit := strings.TrimLeft(s.arg(0), "0123456789")
	digits := strings.TrimSuffix(s.arg(0), unit)
	if digits == "" {
		return s
	}
	if unit != "" && unit != "s" {
		u.remark("Unbound knows no units, so its " + s.name + " is " + digits + "s")
	}
	s.args = []string{digits}
	return s
}

func (u *unboundDraft) nameClause(s setting) {
	if u.clause().zone != "" {
		u.refuse(s, "has two names in one clause")
	}
	u.clause().zone = s.arg(0)
}

func (u *unboundDraft) limitConnections(s setting) {
	if strings.Trim(s.arg(1), "0") == "" {
		u.unmodelled(s)
	}
}

func (u *unboundDraft) localZone(s setting) {
	if blocksRoot(s) && u.clause().name != "view" {
		u.unmodelled(s)
	}
}

func blocksRoot(s setting) bool {
	passing := []string{"transparent", "typetransparent", "always_transparent", "inform", "nodefault", "noview"}
	return s.name == "local-zone" && s.is(".") && !slices.Contains(passing, s.arg(1))
}

// localData doubts a setting whose value begins with the root's name.
func (u *unboundDraft) localData(s setting) {
	if words := strings.Fields(s.arg(0)); len(words) > 0 && words[0] == "." {
		u.unmodelled(s)
	}
}

// hasValidator reads module-config. A query passes the modules in order, and ends at the iterator.
func (u *unboundDraft) hasValidator() bool {
	s, given := u.last["module-config"]
	if !given {
		return true
	}
	modules := strings.Fields(strings.Join(s.args, " "))
	known := []string{"validator", "subnetcache", "respip", "dns64", "cachedb", "ipset", "ipsecmod"}
	if len(modules) > 0 && modules[0] == "python" && u.hasOnlyOPNsenseScript() {
		modules = modules[1:]
	}
	end := slices.IndexFunc(modules, func(module string) bool { return !slices.Contains(known, module) })
	if end < 0 || !slices.Equal(modules[end:], []string{"iterator"}) {
		u.unmodelled(s)
	}
	return slices.Contains(modules, "validator")
}

// route finds whom it asks for the root's keys. The last clause for a name counts.
func (u *unboundDraft) route() {
	var forward unboundClause
	for _, c := range u.clauses {
		switch {
		case c.zone == "" && strings.HasSuffix(c.name, "-zone"):
			u.doubtf("%s has a %s without a name", c.file, c.name)
		case c.zone != ".":
		case c.name == "forward-zone":
			forward = c
		// A copy that is kept up to date and has a fallback (RFC 8806) changes nothing.
		case c.name == "stub-zone", c.name == "auth-zone" && !c.unused && (!c.first || len(c.servers) == 0):
			u.otherRoot(c.setting)
		case c.name == "auth-zone" && !c.hidden:
			u.doubtf("%s has a copy of the root without for-downstream: no, so its clients get only referrals", c.file)
		}
	}
	port := uint16(DNSPort)
	alwaysTLS := u.last["tls-upstream"].isOn() || u.last["ssl-upstream"].isOn()
	if forward.tls || alwaysTLS {
		port = tlsPort
	}
	u.Forwarders, u.ForwardFirst = endpoints(forward.servers, port), forward.first && !alwaysTLS
	if alwaysTLS && len(u.Forwarders) == 0 || u.NoTCP && (port == tlsPort || forward.tcp) {
		u.doubtf("%s makes it ask over TLS or TCP where it cannot", u.main)
	}
	for _, s := range u.privateAddresses {
		u.discard(s, s.args, u.privateDomains)
	}
	switch {
	case u.last["do-not-query-localhost"].isOff():
	case slices.ContainsFunc(u.Forwarders, Endpoint.IsLoopback):
		u.doubtf("%s forwards to its own machine without do-not-query-localhost: no", forward.file)
	default:
		u.obstruct(setting{name: "do-not-query-localhost"}, true, "127.0.0.0/8", "::1")
	}
}

// loadUnboundAnchors needs no domain-insecure, because an anchor for the root outranks it.
func (r *resolverDraft) loadUnboundAnchors(settings []setting) {
	tracked := false
	track := func(file source) {
		before := r.Resolver
		r.Anchors, r.State = nil, nil
		r.track(file)
		if !r.anchored() {
			r.Anchors, r.State = before.Anchors, before.State
			return
		}
		if slices.ContainsFunc(zoneRecords(file.text), func(record zoneRecord) bool {
			return isOfAnotherZone(record) && mentionsKeyRecords(strings.Join(record.words, " "))
		}) {
			note(&r.anchorDoubts, "%s has the keys of two zones, so Unbound does not start", file.name)
		}
		if tracked {
			note(&r.anchorDoubts, "auto-trust-anchor-file is set twice for the root, so Unbound does not start")
		}
		tracked = true
		r.Anchors = append(before.Anchors, r.Anchors...)
	}
	table{
		"trust-anchor":           func(s setting) { r.trustRecord(s, strings.Join(s.args, " ")) },
		"trust-anchor-file":      r.trustFile,
		"auto-trust-anchor-file": func(s setting) { r.anchorFiles(s, noWildcards, track) },
		"trusted-keys-file": func(s setting) {
			r.anchorFiles(s, withBraces, func(file source) { r.readKeyList(file, staticUpdates(s.arg(0))) })
		},
	}.apply("", settings)
	var highest uint8 // It uses one type of digest for all of a zone's DS anchors.
	for _, entry := range r.listed {
		if entry.PublicKey == "" {
			highest = max(highest, entry.Digest.Type)
		}
	}
	r.preferDigests(highest)
}
