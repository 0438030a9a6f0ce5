package host

import (
	"cmp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
)

func (k *knotDraft) readYAML(main source) {
	settings := k.parse(main, parseYAML)
	k.checkYAML(main, settings)
	k.readViews(settings)
	enable := func(s setting) {
		if !k.flag(s) {
			k.Validation = Off
		}
	}
	first := table{
		"dnssec.enable": enable, "dnssec.enabled": enable,
		"dnssec.trust-anchors":          k.add,
		"dnssec.negative-trust-anchors": k.setInsecure,
		"network.listen":                k.listenYAML,
		"network.do-ipv4":               func(s setting) { k.noIPv4 = !k.flag(s) },
		"network.do-ipv6":               func(s setting) { k.noIPv6 = !k.flag(s) },
		"options.rebinding-protection": func(s setting) {
			if k.flag(s) {
				k.guardAgainstRebinding(s)
			}
		},

		"network.edns-buffer-size.upstream": k.setEDNS, "network.edns-buffer-size.downstream": k.setMaxReply,
		"cache.ttl-max": k.setMaxTTL, "cache.ttl-min": k.setMinTTL,
		"forward": k.readForward,
		"local-data.rpz": func(s setting) {
			if len(s.block) > 0 {
				k.checkPolicyZone(s, "", s.child("file").arg(0))
			}
		},
	}
	for i, s := range settings {
		if s.name == "dnssec" && len(s.args) > 0 { // It is a switch, or the section.
			settings[i].name = "dnssec.enable"
		}
	}
	// Whatever their place in the file, anchor files are loaded after anchors, and Lua comes last.
	files := table{"dnssec.trust-anchors-files": func(s setting) {
		readOnly := s.child("read-only")
		k.addFile(s.child("file"), len(readOnly.args) > 0 && k.flag(readOnly))
	}}
	script := func(s setting) {
		k.script.read(source{name: s.file, text: strings.Repeat("\n", s.line) + s.arg(0)})
	}
	scriptFile := func(s setting) { k.include(s, s.arg(0), k.script.read) }
	scriptOnly := func(s setting) {
		if k.flag(s) {
			k.unmodelled(s)
		}
	}
	scripts := table{
		"lua.script": script, "lua.script-file": scriptFile, "lua.script-only": scriptOnly,
		"lua.policy-script": script, "lua.policy-script-file": scriptFile, "lua.policy-script-only": scriptOnly,
	}
	k.vouch(knotGrammar().harmless, "", settings, first, files, scripts)
	for _, t := range []table{first, files, scripts} {
		t.apply("", settings)
	}
}

func (k *knotDraft) checkYAML(main source, settings []setting) {
	g := knotGrammar()
	k.checkForms(g, "", settings)
	k.checkTogether(g, settings)
	for _, entry := range input.Load(main.name, []byte(main.text)).Root().Entries() {
		if !entry.Value.Present() && g.has(entry.Name, "section") {
			k.refuse(setting{file: main.name}, "has nothing under "+entry.Name)
		}
	}
}

func (k *knotDraft) listenYAML(s setting) {
	port := uint16(DNSPort)
	if s.child("kind").is("dot") {
		port = tlsPort
	}
	k.listen(s.child("interface").args, cmp.Or(parsePort(s.child("port").arg(0)), port))
}

func (k *knotDraft) readForward(s setting) {
	options := s.child("options")
	if !slices.Contains(s.child("subtree").args, ".") {
		return
	}
	var servers []Endpoint
	if authoritative := options.child("authoritative"); len(authoritative.args) > 0 && k.flag(authoritative) {
		k.otherRoot(s)
		return
	}
	add := func(s setting) {
		port := uint16(DNSPort)
		if s.child("transport").is("tls") {
			port = tlsPort
		}
		servers = append(servers, endpoints(slices.Concat(s.args, s.child("address").args), port)...)
	}
	table{"servers": add}.apply("", s.block)
	validates := options.child("dnssec")
	k.forward(servers, len(validates.args) == 0 || k.flag(validates))
}
