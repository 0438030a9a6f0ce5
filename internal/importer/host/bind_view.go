package host

import (
	"cmp"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/miekg/dns"
)

// bindView is what one view's settings leave to be decided together.
type bindView struct {
	*resolverDraft
	recurses, excepted bool
	// last holds the settings of which the innermost counts.
	last                   map[string]setting
	acls                   map[string][]setting
	zones, disabledDigests []setting
	// replyLimits hold for only some of its clients.
	replyLimits []setting
}

// readBINDView takes the settings from the outermost scope to the innermost, which wins.
func (r *resolverDraft) readBINDView(scopes ...[]setting) (recurses bool) {
	v := &bindView{resolverDraft: r, recurses: true, last: map[string]setting{}, acls: map[string][]setting{}}
	settings := v.table()
	for _, scope := range scopes {
		r.vouch(bindGrammar().harmless, "", scope, settings)
		for i, s := range scope {
			if settings[s.name] != nil {
				settings.apply("", scope[i:i+1])
			}
		}
	}
	if len(r.Listens) == 0 {
		r.listen(onAny, DNSPort)
	}
	if s, given := v.last["nocookie-udp-size"]; given {
		v.replyLimits = append(v.replyLimits, s)
	}
	for _, s := range v.replyLimits {
		const usualReply = 1232
		r.MaxReply = min(r.packetSize(s), cmp.Or(r.MaxReply, usualReply))
	}
	v.route()
	v.validate(r.unusual && len(scopes[0]) == 0)
	v.checkDigests()
	v.checkPolicyZones()
	r.passOverSHA1()
	return v.recurses && !slices.Equal(names(v.last["allow-recursion"].block), []string{"none"})
}

func (v *bindView) table() table {
	keep := func(s setting) { v.last[s.name] = s }
	anchors := func(s setting) {
		for _, entry := range s.block {
			v.trust(v.bindAnchor(entry))
		}
	}
	listen := func(s setting) {
		addresses := slices.DeleteFunc(names(s.block), func(name string) bool { return name == "none" })
		v.listen(addresses, bindPort(s, DNSPort))
	}
	return table{
		"recursion":       func(s setting) { v.recurses = v.flag(s) },
		"allow-recursion": keep,
		"dnssec-enable":   keep, "dnssec-validation": keep,
		"validate-except": func(s setting) { v.excepted = slices.Contains(names(s.block), ".") },
		"disable-algorithms": func(s setting) {
			if s.is(".") {
				v.disableAlgorithms(s, names(s.block))
			}
		},
		"disable-ds-digests": func(s setting) { v.disabledDigests = append(v.disabledDigests, s) },

		"trust-anchors": anchors, "managed-keys": anchors, "trusted-keys": anchors,
		"bindkeys-file": keep, "managed-keys-directory": ignore,

		"edns-udp-size": v.setEDNS, "max-udp-size": v.setMaxReply, "nocookie-udp-size": keep,
		"max-cache-ttl": v.setMaxTTL,
		"listen-on":     listen, "listen-on-v6": listen,
		"forward": keep, "forwarders": keep, "blackhole": keep, "response-policy": keep,
		"acl": func(s setting) { v.acls[strings.ToLower(s.arg(0))] = s.block },
		"server": func(s setting) {
			s.walk([]string{"max-udp-size"}, func(s setting) { v.replyLimits = append(v.replyLimits, s) })
			matters := func(s setting) bool { return !bindGrammar().harmless.allows("server."+s.name, s) }
			if slices.ContainsFunc(s.block, matters) {
				v.obstruct(s, s.child("bogus").isOn(), s.arg(0))
			}
		},
		"zone": func(s setting) { v.zones = append(v.zones, s) },

		"dyndb": keep,
		"dlz": func(s setting) { // A database may hold any zone, but Samba's has only its own.
			if !s.child("search").isOff() && !strings.Contains(s.child("database").arg(0), "/dlz_bind9") {
				v.unmodelled(s)
			}
		},
		"plugin": func(s setting) {
			if !hasName(s.arg(1), "filter-a", "filter-a.so", "filter-aaaa", "filter-aaaa.so") {
				v.unmodelled(s)
			}
		},
	}
}

// zonesNamed returns those of the class IN.
func (v *bindView) zonesNamed(name string) []setting {
	return slices.DeleteFunc(slices.Clone(v.zones), func(s setting) bool {
		return plainName(s.arg(0)) != plainName(name) || !slices.Contains([]string{"", "in"}, strings.ToLower(s.arg(1)))
	})
}

// checkPolicyZones looks at them only with break-dnssec. Without it, no rule touches a signed answer to a client that
// asks for signatures, and none ever touches BIND's own queries.
func (v *bindView) checkPolicyZones() {
	policy := v.last["response-policy"]
	at := slices.IndexFunc(policy.args, func(word string) bool { return strings.EqualFold(word, "break-dnssec") })
	if at < 0 || !(setting{args: policy.args[at+1:]}).isOn() {
		return
	}
	for _, s := range policy.block {
		zone := setting{block: v.zonesNamed(s.arg(0))}.child("zone")
		v.checkPolicyZone(s, s.arg(0), zone.child("file").arg(0))
	}
}

// checkDigests doubts a view that has switched off the digest of one of its anchors, or that of the root's delegations.
func (v *bindView) checkDigests() {
	needed := []string{"2", "sha256"}
	for _, entry := range v.listed {
		if kind := entry.Digest.Type; entry.PublicKey == "" {
			needed = append(needed, strconv.Itoa(int(kind)), strings.ToLower(dns.HashToString[kind]))
		}
	}
	needed = slices.Compact(slices.Sorted(slices.Values(needed)))
	isNeeded := func(name string) bool { return slices.Contains(needed, strings.ReplaceAll(name, "-", "")) }
	for _, s := range v.disabledDigests {
		if s.is(".") && slices.ContainsFunc(names(s.block), isNeeded) {
			v.unmodelled(s)
		}
	}
}

// bindPort reads "port 5353" or "tls NAME" among a setting's words.
func bindPort(s setting, usual uint16) uint16 {
	if slices.Contains(s.args, "tls") {
		usual = tlsPort
	}
	if at := slices.Index(s.args, "port"); at >= 0 {
		return cmp.Or(parsePort(s.arg(at+1)), usual)
	}
	return usual
}

// route finds whom it asks for the root's keys. Hints and a forward zone for the root both apply.
func (v *bindView) route() {
	policy, servers := v.last["forward"], v.last["forwarders"]
	for _, zone := range v.zonesNamed(".") {
		switch kind := zone.child("type"); {
		case kind.is("forward"):
			policy, servers = zone.child("forward"), zone.child("forwarders") // A zone inherits neither.
		case kind.is("hint"):
			v.setHints(zone.child("file"))
		case !kind.is("mirror", "redirect"):
			v.doubtf("%s serves its own copy of the root zone, which a row cannot describe", zone.file)
		}
	}
	_, v.UnnamedForwarder = v.last["dyndb"] // FreeIPA's driver loads forwarders, and their policy, from LDAP.
	v.ForwardFirst = !policy.is("only") && !v.UnnamedForwarder
	for _, server := range servers.block {
		v.Forwarders = append(v.Forwarders, ParseEndpoint(server.name, bindPort(server, bindPort(servers, DNSPort))))
	}
	v.shun(v.last["blackhole"].block, nil, map[string]bool{})
	v.checkPaths()
}

// shun follows the blackhole's list of addresses through the lists that it holds or names.
// The first match counts, so a negated address is spared by the rest of its list.
func (v *bindView) shun(list []setting, spared []netip.Prefix, followed map[string]bool) {
	for _, element := range list {
		name := element.name
		switch acl, named := v.acls[name]; {
		case strings.HasPrefix(name, "!"):
			if len(spared) < mostSpared {
				spared = append(slices.Clip(spared), parsePrefix(name[1:]+element.arg(0)))
			}
		case name == "{":
			v.shun(element.block, spared, followed)
		case followed[name], name == "none":
		case named:
			followed[name] = true
			v.shun(acl, nil, followed) // It is followed only once, wherever else it is named.
		case (name == "localhost" || name == "localnets") && len(v.Forwarders) == 0: // No root server is among them.
		default:
			before := len(v.obstacles)
			v.obstruct(v.last["blackhole"], true, name)
			if len(v.obstacles) > before {
				v.obstacles[before].spared = spared
			}
		}
	}
}

// validate settles whether it validates, and with which keys. partial is set for a file without options.
func (v *bindView) validate(partial bool) {
	mode, stated := v.last["dnssec-validation"]
	enable, old := v.last["dnssec-enable"]
	auto := mode.is("auto")
	v.Configured = !partial
	v.NoSignatures = old && !v.flag(enable)
	switch {
	case old && v.since(9, 18):
		v.doubtf("%s sets dnssec-enable, so BIND does not start", enable.file)
	case stated && !auto && !v.flag(mode) || v.NoSignatures || v.excepted:
		v.Validation = Off
	case stated && !auto && len(v.Anchors) == 0:
		v.doubtf("%s sets dnssec-validation yes without an anchor, which 9.20 refuses and 9.18 runs unvalidated",
			v.main)
	case !stated && old && len(v.Anchors) == 0:
		v.doubtf("%s sets dnssec-enable, so it is from before 9.18, and its version decides whether it validates",
			v.main)
	case !stated && (old || partial && len(v.Anchors) > 0):
		// The default was once "yes", and a list of anchors without options shows no more than those.
	case auto, !stated:
		v.trustBINDKeys(v.last["bindkeys-file"])
	case v.Updates == Automatic && v.since(9, 20):
		v.Untracked = "BIND 9.20 does not follow RFC 5011 for the root with dnssec-validation yes"
	}
}
