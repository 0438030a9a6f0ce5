package host

import (
	"maps"
	"path"
	"slices"
	"strings"
)

var powerDNS = program{
	software: "powerdns",
	mains:    []string{"recursor.yml", "recursor.yaml", "recursor.conf", "recursor.lua"},
	openings: []string{
		"incoming:", "outgoing:", "recursor:", "recordcache:", "validation:", "trustanchors:", "trustanchorfile:",
		"dnssec=", "local-address=", "allow-from=", "config-dir=", "lua-config-file=", "forward-zones-recurse=",
		"edns-outgoing-bufsize=", "addta(", "addds(", "clearta(", "clearta", "addnta(", "readtrustanchorsfromfile(",
	},
	read: readPowerDNS,
}

type powerDNSReading struct {
	*reading
	mode setting
	// anchorFile replaces the other anchors, and Lua is read after every other setting.
	anchorFile, lua setting
	insecure        bool
}

// readPowerDNS reads the Recursor's settings, in YAML or the older syntax, and its Lua configuration.
func readPowerDNS(r *reading, main source) {
	r.BuiltIn, r.Updates = true, Package
	p := &powerDNSReading{reading: r}
	script := p.newScript()
	if hasName(main.name, "*.lua") || strings.HasSuffix(opening(firstLine(main.text, "--")), "(") {
		script.read(main)
	} else {
		p.readSettings(main)
		p.validate()
	}
	if p.anchorFile.arg(0) != "" {
		p.replaceAnchors(p.anchorFile)
	}
	if p.lua.arg(0) != "" {
		r.anchorFiles(p.lua, p.lua.arg(0), script.read)
	}
	if p.insecure {
		r.Validation = Off
	}
}

func (p *powerDNSReading) validate() {
	switch {
	case p.mode.is("off", "false", "process-no-validate"):
		p.Validation = Off
	case p.mode.is("", "process", "log-fail"):
		p.remark("PowerDNS in the mode process or log-fail enforces validation only for clients that ask for it, and all are taken to ask")
	case !p.mode.is("validate"):
		p.badValue(p.mode)
	}
}

func (p *powerDNSReading) readSettings(main source) {
	var directory setting
	keep := func(place *setting) func(setting) { return func(s setting) { *place = s } }
	addresses := func(s setting) { p.Addresses = append(p.Addresses, splitList(strings.Join(s.args, " "))...) }
	algorithms := func(s setting) { p.disableAlgorithms(s, splitList(strings.Join(s.args, " "))) }
	zones := func(s setting) {
		for zone := range strings.SplitSeq(s.arg(0), ",") {
			p.forwardZone("+" + zone)
		}
	}
	zonesFile := func(s setting) {
		if s.arg(0) != "" {
			p.include(s, s.arg(0), p.readZonesFile)
		}
	}
	settings := table{
		"dnssec.validation":              keep(&p.mode),
		"dnssec.trustanchorfile":         keep(&p.anchorFile),
		"recursor.lua_config_file":       keep(&p.lua),
		"recursor.include_dir":           keep(&directory),
		"dnssec.disabled_algorithms":     algorithms,
		"outgoing.edns_bufsize":          p.setEDNS,
		"recordcache.max_ttl":            p.setMaxTTL,
		"incoming.listen":                addresses,
		"recursor.forward_zones":         func(s setting) { p.forwardYAML(s, s.child("recurse").is("true")) },
		"recursor.forward_zones_recurse": func(s setting) { p.forwardYAML(s, true) },
		"recursor.forward_zones_file":    zonesFile,
		"dnssec.negative_trustanchors":   func(s setting) { p.insecure = p.insecure || s.child("name").is(".") },
		"dnssec.trustanchors": func(s setting) {
			if s.child("name").is(".") {
				p.forgetAnchors()
				for _, ds := range s.child("dsrecords").args {
					p.trustRecord(s, ". DS "+ds)
				}
			}
		},
	}
	older := table{
		"dnssec":                     keep(&p.mode),
		"lua-config-file":            keep(&p.lua),
		"include-dir":                keep(&directory),
		"dnssec-disabled-algorithms": algorithms,
		"edns-outgoing-bufsize":      p.setEDNS,
		"max-cache-ttl":              p.setMaxTTL,
		"local-address":              addresses,
		"local-address+":             addresses,
		"forward-zones-recurse":      zones,
		"forward-zones-recurse+":     zones,
		"forward-zones-file":         zonesFile,
	}
	parse, included := parser(parseYAML), "*.yml"
	if !isYAML(main) {
		settings, parse, included = older, parseAssignments, "*.conf"
	}
	read := func(file source) { settings.apply("", p.parse(file, parse)) }
	if read(main); directory.arg(0) != "" {
		p.include(directory, path.Join(directory.arg(0), included), read)
	}
}

// forwardZone reads "+ZONE=ADDRESS;ADDRESS". Without the plus, the addresses are authoritative servers and not caches.
func (p *powerDNSReading) forwardZone(text string) {
	if zone, servers, _ := strings.Cut(text, "="); strings.Trim(zone, "+^ ") == "." && strings.Contains(zone, "+") {
		p.Forwarders = splitList(servers)
	}
}

func (p *powerDNSReading) forwardYAML(s setting, recurse bool) {
	if recurse && s.child("zone").is(".") {
		p.Forwarders = s.child("forwarders").args
	}
}

func (p *powerDNSReading) readZonesFile(file source) {
	if hasName(file.name, "*.yml") {
		// The file is a bare list, so give it a name.
		file.text = "zones:\n" + strings.TrimPrefix(file.text, "---")
		for _, s := range p.parse(file, parseYAML) {
			p.forwardYAML(s, s.child("recurse").is("true"))
		}
		return
	}
	for _, s := range p.parse(file, parseAssignments) {
		p.forwardZone(s.name + "=" + s.arg(0))
	}
}

func (p *powerDNSReading) replaceAnchors(s setting) {
	p.forgetAnchors()
	p.trustFile(s)
}

func (p *powerDNSReading) newScript() *script {
	forRoot := func(do func(setting)) func(setting) {
		return func(s setting) {
			if s.is("", ".") {
				do(s)
			}
		}
	}
	add := forRoot(func(s setting) { p.trustRecord(s, ". DS "+s.arg(1)) })
	forget := forRoot(func(setting) { p.forgetAnchors() })
	calls := table{
		"addTA": add, "addDS": add, "clearTA": forget, "clearDS": forget,
		"addNTA":                   forRoot(func(setting) { p.insecure = true }),
		"clearNTA":                 forRoot(func(setting) { p.insecure = false }),
		"readTrustAnchorsFromFile": p.replaceAnchors,
	}
	return p.reading.newScript(calls, slices.Sorted(maps.Keys(calls))...)
}
