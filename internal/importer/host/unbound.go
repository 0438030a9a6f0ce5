package host

import (
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/rfc5011"
)

var unbound = program{
	software: "unbound",
	mains:    []string{"unbound.conf"},
	parts:    []string{"unbound.conf.d/*", "unbound/conf.d/*", "unbound/local.d/*"},
	openings: []string{
		"server:", "forward-zone:", "remote-control:", "include:", "include-toplevel:", "module-config:",
		"trust-anchor:", "trust-anchor-file:", "auto-trust-anchor-file:",
	},
	read: readUnbound,
}

// unboundZone is a forward-zone, stub-zone or auth-zone clause.
type unboundZone struct {
	clause  setting
	name    string
	servers []string
	// first is set if it turns to the root's servers when these fail.
	first bool
}

// replacesRoot reports whether the resolver depends on another source of the root zone. A copy with
// a fallback (RFC 8806) is none.
func (z unboundZone) replacesRoot() bool {
	return z.name == "." && !z.first && (z.clause.name == "auth-zone" || z.clause.name == "stub-zone")
}

// readUnbound follows unbound.conf(5).
func readUnbound(r *reading, main source) {
	var (
		settings             table
		zones                = []unboundZone{{}}
		validator            = true
		permissive, stripped bool
		// Anchors are loaded once the whole configuration, and so its directory, is known.
		anchors []setting
	)
	zone := func() *unboundZone { return &zones[len(zones)-1] }
	read := func(file source) { settings.apply("", r.parse(file, parseColons)) }
	include := func(s setting) { r.include(s, s.arg(0), read) }
	clause := func(s setting) { zones = append(zones, unboundZone{clause: s}) }
	server := func(s setting) { zone().servers = append(zone().servers, s.arg(0)) }
	first := func(s setting) { zone().first = r.flag(s) }
	anchor := func(s setting) { anchors = append(anchors, s) }
	unless := func(usual ...string) func(setting) {
		return func(s setting) {
			if !s.is(usual...) {
				r.unmodelled(s)
			}
		}
	}
	settings = table{
		"include":          include,
		"include-toplevel": include,
		"directory":        r.setDirectory,

		"module-config": func(s setting) {
			validator = strings.Contains(strings.ToLower(strings.Join(s.args, " ")), "validator")
		},
		"val-permissive-mode":    func(s setting) { permissive = r.flag(s) },
		"harden-dnssec-stripped": func(s setting) { stripped = !r.flag(s) },
		"harden-algo-downgrade":  func(s setting) { r.NeedsEveryAlgorithm = r.flag(s) },
		"ignore-cd-flag":         func(s setting) { r.Strict = r.flag(s) },
		"disable-edns-do":        unless("no"),
		"val-override-date":      unless("", "0"),
		"tcp-upstream":           unless("no"),
		"do-udp":                 unless("yes"),
		"add-holddown":           unless(strconv.FormatInt(rfc5011.HoldDown, 10)),

		"trust-anchor": anchor, "trust-anchor-file": anchor,
		"auto-trust-anchor-file": anchor, "trusted-keys-file": anchor,

		"edns-buffer-size": r.setEDNS,
		"cache-max-ttl":    r.setMaxTTL,
		"do-tcp":           func(s setting) { r.NoTCP = !r.flag(s) },
		"interface":        r.addAddresses,
		"ip-address":       r.addAddresses,

		"forward-zone": clause, "stub-zone": clause, "auth-zone": clause, "view": clause, "rpz": clause,
		"name":          func(s setting) { zone().name = s.arg(0) },
		"forward-addr":  server,
		"forward-host":  server,
		"forward-first": first, "stub-first": first, "fallback-enabled": first,
	}
	read(main)
	r.loadUnboundAnchors(anchors)
	for _, z := range zones { // The last clause for a name counts.
		if z.name == "." && z.clause.name == "forward-zone" {
			r.Forwarders, r.ForwardFirst = z.servers, z.first
		}
	}
	if i := slices.IndexFunc(zones, unboundZone.replacesRoot); i >= 0 {
		r.otherRoot(zones[i].clause)
	}
	switch {
	case !validator:
		r.Validation = Off
	case permissive || stripped: // Without that hardening, a key set that does not verify makes the zone insecure.
		r.Validation = Permissive
	}
}

// loadUnboundAnchors needs no domain-insecure, because an anchor for the root outranks it.
func (r *reading) loadUnboundAnchors(settings []setting) {
	tracked := false
	track := func(file source) {
		before := r.Resolver
		r.Anchors, r.State = nil, nil
		r.track(file)
		if !r.anchored() {
			r.Anchors, r.State = before.Anchors, before.State
			return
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
		"auto-trust-anchor-file": func(s setting) { r.anchorFiles(s, s.arg(0), track) },
		"trusted-keys-file": func(s setting) {
			r.anchorFiles(s, s.arg(0), func(file source) { r.readKeyList(file, staticUpdates(s.arg(0))) })
		},
	}.apply("", settings)
}

// isUnboundKeyList reports whether text is a trusted-keys statement under comments that BIND would refuse.
func isUnboundKeyList(text string) bool {
	return strings.HasPrefix(strings.TrimSpace(text), ";") &&
		strings.HasPrefix(opening(firstLine(text, ";")), "trusted-keys")
}

// readKeyList reads a file of BIND's trusted-keys statements as Unbound does.
func (r *reading) readKeyList(file source, updates string) {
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
	}}.apply("", r.parse(source{file.name, kept.String()}, parseBraces))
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

func readUnboundState(r *reading, file source) []*State {
	const addPending, valid, missing = 1, 2, 3
	state := &State{
		LastProbe: timeAfter(file.text, ";;last_queried:"), LastSuccess: timeAfter(file.text, ";;last_success:"),
	}
	_, id, _ := strings.Cut(file.text, ";;id:")
	if zone := strings.Fields(firstLine(id, ";")); len(zone) > 0 && zone[0] != "." {
		return nil
	}
	blank := !strings.Contains(file.text, ";;REVOKED")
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
		case code < 0, code == addPending, code == valid, code == missing:
			r.hold(state, line, file.name, i+1, since, code == addPending)
		}
	}
	if blank {
		note(&r.anchorDoubts, "%s has lost its keys", file.name)
		return nil
	}
	return []*State{state}
}
