package host

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/dnskey"
)

var recursorNames = []string{"recursor.yml", "recursor.conf", "recursor.yaml", "recursor.lua"}

var powerDNS = program{
	software: "powerdns",
	mains:    recursorNames,
	opens: func(r *resolverDraft) []string {
		if r.before(5) {
			return []string{"recursor.conf", "recursor.lua"}
		}
		for _, file := range r.openAll("recursor.conf") {
			if !isYAML(file) {
				r.doubtRelease([]string{file.name}, r.folder.matching("recursor.yml"))
			}
		}
		return recursorNames
	},
	parts: []string{"recursor.d/*"},
	openings: []string{
		"incoming:", "outgoing:", "recursor:", "recordcache:", "validation:", "trustanchors:", "trustanchorfile:",
		"dnssec=", "local-address=", "allow-from=", "config-dir=", "lua-config-file=", "forward-zones-recurse=",
		"edns-outgoing-bufsize=", "addta(", "addds(", "clearta(", "clearta", "addnta(", "readtrustanchorsfromfile(",
	},
	read: readPowerDNS,
}

type powerDNSDraft struct {
	*resolverDraft
	mode setting
	// Lua is read after every other setting, and anchorFile then replaces all other anchors.
	anchorFile, lua setting
	// removed is set once a script has cleared the root's anchors.
	insecure, removed bool
	addresses         []string
	port              setting
	unasked           []setting
	// addedLater holds the calls that add an anchor once the file may have been read.
	addedLater []setting
}

// readPowerDNS reads the Recursor's settings, in YAML or the older syntax, and its Lua configuration.
func readPowerDNS(r *resolverDraft, main source) {
	r.BuiltIn, r.Updates = true, Package
	p := &powerDNSDraft{resolverDraft: r}
	script := p.newScript()
	if hasName(main.name, "*.lua") || strings.HasSuffix(opening(firstLine(main.text, "--")), "(") {
		script.read(main)
		r.UnnamedForwarder, r.Configured = true, false
		if !r.folder.isLone() {
			r.onlyPart(main.name, "recursor.conf")
		}
	} else {
		p.readSettings(main)
		p.checkCommandLine([]string{"--config-dir", "--config-name"}, "pdns-recursor")
		p.validate()
		r.listen(orElse(p.addresses, onLoopback), cmp.Or(parsePort(p.port.arg(0)), DNSPort))
	}
	if p.lua.arg(0) != "" {
		r.include(p.lua, p.lua.arg(0), script.read)
	}
	if p.anchorFile.arg(0) != "" {
		r.forgetAnchors()
		r.trustFile(p.anchorFile)
		p.addLater()
	}
	if p.insecure || p.removed && !r.anchored() && p.anchorFile.arg(0) == "" {
		r.Validation = Off
	}
}

func (p *powerDNSDraft) validate() {
	switch {
	case p.mode.is("off", "false", "process-no-validate"):
		p.Validation, p.NoSignatures = Off, !p.mode.is("process-no-validate")
		p.clearsCD = p.NoSignatures
	case p.mode.is("", "process", "log-fail"):
		p.remark("PowerDNS in the mode process or log-fail enforces validation only for clients that ask for it, " +
			"and all are taken to ask")
	case !p.mode.is("validate"):
		p.badValue(p.mode)
	}
}

func (p *powerDNSDraft) readSettings(main source) {
	keep := func(place *setting) func(setting) { return func(s setting) { *place = s } }
	addresses := func(s setting) { p.addresses = append(p.addresses, splitList(strings.Join(s.args, " "))...) }
	hints := func(s setting) {
		if !s.is("no", "no-refresh") {
			p.setHints(s)
		}
	}
	p.sendsFrom = []string{"0.0.0.0"}
	sendsFrom := func(s setting) {
		if !s.adds {
			p.sendsFrom = []string{}
		}
		p.sendsFrom = append(p.sendsFrom, splitList(strings.Join(s.args, " "))...)
	}
	p.unasked = []setting{unaskedByDefault}
	unasked := func(s setting) {
		if !s.adds {
			p.unasked = slices.DeleteFunc(p.unasked, func(earlier setting) bool { return earlier.file == "" })
		}
		p.unasked = append(p.unasked, s)
	}
	ownZone := func(s setting) {
		if s.child("zone").is(".") {
			p.otherRoot(s)
		}
	}
	algorithms := func(s setting) { p.disableAlgorithms(s, splitList(strings.Join(s.args, " "))) }
	zones := func(s setting) {
		for zone := range strings.FieldsSeq(strings.ReplaceAll(s.arg(0), ",", " ")) {
			if !strings.Contains(zone, "=") {
				p.doubtf("%s has a zone without \"=\" in %s, so the Recursor does not start", s.file, s.name)
			}
			p.forwardZone(s, zone, strings.Contains(s.name, "recurse"))
		}
	}
	zonesFile := func(s setting) {
		if s.arg(0) != "" {
			p.include(s, s.arg(0), p.readZonesFile)
		}
	}
	settings := table{
		"dnssec.validation":                 keep(&p.mode),
		"dnssec.trustanchorfile":            keep(&p.anchorFile),
		"recursor.lua_config_file":          keep(&p.lua),
		"dnssec.disabled_algorithms":        algorithms,
		"outgoing.edns_bufsize":             p.setEDNS,
		"recordcache.max_ttl":               p.setMaxTTL,
		"incoming.listen":                   addresses,
		"incoming.port":                     keep(&p.port),
		"incoming.udp_truncation_threshold": p.setMaxReply,
		"outgoing.source_address":           sendsFrom,
		"outgoing.dont_query":               unasked,
		"recursor.minimum_ttl_override":     p.setMinTTL,
		"recursor.hint_file":                hints,
		"recursor.rpzs":                     p.checkRPZ,
		"recursor.auth_zones":               ownZone,
		"recordcache.zonetocaches":          ownZone,
		"recursor.forward_zones":            func(s setting) { p.forwardYAML(s, s.child("recurse").is("true")) },
		"recursor.forward_zones_recurse":    func(s setting) { p.forwardYAML(s, true) },
		"recursor.forward_zones_file":       zonesFile,
		"dnssec.negative_trustanchors":      func(s setting) { p.insecure = p.insecure || s.child("name").is(".") },
		"dnssec.trustanchors": func(s setting) {
			if s.child("name").is(".") {
				if p.BuiltIn { // The entries replace the built-in anchors, and add up.
					p.forgetAnchors()
				}
				for _, ds := range s.child("dsrecords").args {
					p.trustRecord(s, ". DS "+ds)
				}
			}
		},
	}
	older := table{
		"dnssec":                     keep(&p.mode),
		"lua-config-file":            keep(&p.lua),
		"dnssec-disabled-algorithms": algorithms,
		"edns-outgoing-bufsize":      p.setEDNS,
		"max-cache-ttl":              p.setMaxTTL,
		"local-address":              addresses,
		"local-port":                 keep(&p.port),
		"udp-truncation-threshold":   p.setMaxReply,
		"query-local-address":        sendsFrom,
		"dont-query":                 unasked,
		"minimum-ttl-override":       p.setMinTTL,
		"hint-file":                  hints,
		"auth-zones":                 zones,
		"forward-zones":              zones,
		"forward-zones-recurse":      zones,
		"forward-zones-file":         zonesFile,
	}
	if isYAML(main) {
		all := p.gatherYAML(main)
		p.vouch(powerDNSGrammar().harmless, "", all, settings)
		p.checkForms(powerDNSGrammar(), "", all)
		p.checkTogether(powerDNSGrammar(), all)
		settings.apply("", all)
		incoming := setting{block: all}.child("incoming")
		var allowed setting // A later file's list adds to an earlier one's.
		incoming.walk([]string{"allow_from"}, func(s setting) {
			allowed.name, allowed.args = s.name, append(allowed.args, s.args...)
		})
		p.access = p.readAccess(allowed, incoming.child("allow_from_file"))
	} else {
		all := p.gatherAssignments(main)
		p.vouch(oldPowerDNSGrammar().harmless, "", all, older)
		p.checkForms(oldPowerDNSGrammar(), "", all)
		p.checkTogether(oldPowerDNSGrammar(), all)
		older.apply("", all)
		p.access = p.readAccess(setting{block: all}.child("allow-from"), setting{block: all}.child("allow-from-file"))
	}
	if len(p.Forwarders) == 0 { // It asks its forwarders all the same.
		p.shunUnasked()
	}
}

// checkRPZ takes a zone's name for that of a file, unless it has servers to fetch it from.
func (p *powerDNSDraft) checkRPZ(s setting) {
	switch file := s.child("name").arg(0); {
	case len(s.child("addresses").args) > 0:
		p.checkPolicyZone(s, "", "")
	case file != "":
		p.checkPolicyZone(s, "", file)
	}
}

// unaskedByDefault has the private and reserved networks.
var unaskedByDefault = setting{name: "dont-query", args: strings.Fields(`
	0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 172.16.0.0/12 192.0.0.0/24 192.0.2.0/24
	192.168.0.0/16 198.51.100.0/24 203.0.113.0/24 240.0.0.0/4
	::/96 ::1/128 ::ffff:0:0/96 100::/64 2001:db8::/32 fc00::/7 fe80::/10`)}

// shunUnasked follows dont-query, in which the longest prefix that matches counts.
func (p *powerDNSDraft) shunUnasked() {
	var exceptions []netip.Prefix
	for _, s := range p.unasked {
		for _, network := range splitList(strings.Join(s.args, " ")) {
			if excepted, is := strings.CutPrefix(network, "!"); is {
				exceptions = append(exceptions, parsePrefix(excepted))
			} else {
				p.obstruct(s, true, network)
			}
		}
	}
	exceptions = exceptions[:min(len(exceptions), mostSpared)]
	for i, o := range p.obstacles {
		p.obstacles[i].spared = slices.DeleteFunc(slices.Clone(exceptions), func(e netip.Prefix) bool {
			return e.Bits() <= o.servers.Bits()
		})
	}
}

// forwardZone reads "ZONE=ADDRESS;ADDRESS". A plus before the zone asks for recursion.
func (p *powerDNSDraft) forwardZone(s setting, text string, recurse bool) {
	if zone, servers, _ := strings.Cut(text, "="); slices.Contains([]string{".", ""}, strings.Trim(zone, "+^ ")) {
		p.forwardRoot(s, splitList(servers), recurse || strings.Contains(zone, "+"))
	}
}

func (p *powerDNSDraft) forwardYAML(s setting, recurse bool) {
	if s.child("zone").is(".") {
		p.forwardRoot(s, s.child("forwarders").args, recurse)
	}
}

// forwardRoot takes the servers for caches only if they are asked to recurse.
func (p *powerDNSDraft) forwardRoot(s setting, servers []string, recurse bool) {
	if recurse {
		p.Forwarders = endpoints(servers, DNSPort)
	} else {
		p.otherRoot(s)
	}
}

func (p *powerDNSDraft) readZonesFile(file source) {
	if hasName(file.name, "*.yml") {
		// The file is a bare list, so give it a name.
		file.text = "zones:\n" + strings.TrimPrefix(file.text, "---")
		for _, s := range p.parse(file, parseYAML) {
			p.forwardYAML(s, s.child("recurse").is("true"))
		}
		return
	}
	for _, s := range p.parse(file, parseAssignments) {
		p.forwardZone(setting{name: "forward-zones-file", file: s.file}, s.name+"="+s.arg(0), false)
	}
}

func (p *powerDNSDraft) newScript() *script {
	forRoot := func(do func(setting)) func(setting) {
		return func(s setting) {
			if s.is("", ".") {
				do(s)
			}
		}
	}
	add := forRoot(func(s setting) {
		if p.mayHaveReadFile() {
			p.addedLater = append(p.addedLater, s)
		}
		p.trustRecord(s, ". DS "+s.arg(1))
	})
	forget := forRoot(func(s setting) {
		if p.mayHaveReadFile() {
			p.doubtf("%s clears the anchors after it has read their file, which only some releases read again", s.file)
		}
		p.forgetAnchors()
		p.removed = true
	})
	fetchRPZ := func(s setting) { p.checkPolicyZone(s, "", "") }
	calls := table{
		"rpzPrimary": fetchRPZ, "rpzMaster": fetchRPZ,
		"rpzFile": func(s setting) { p.checkPolicyZone(s, "", s.arg(0)) },
		"addTA":   add, "addDS": add, "clearTA": forget, "clearDS": forget,
		"addNTA":                   forRoot(func(setting) { p.insecure = true }),
		"clearNTA":                 forRoot(func(setting) { p.insecure = false }),
		"readTrustAnchorsFromFile": func(s setting) { p.anchorFile, p.addedLater = s, nil },
	}
	return p.resolverDraft.newScript(calls, powerDNSGrammar().harmless, slices.Sorted(maps.Keys(calls))...)
}

// mayHaveReadFile reports whether the script has named its file of anchors, which the 4 series reads in place.
// From 5.2 on it is read last.
func (p *powerDNSDraft) mayHaveReadFile() bool {
	return p.anchorFile.name == "readTrustAnchorsFromFile" && !p.since(5, 2)
}

// addLater takes the anchors that were added after the file and that it lacks. They last until it is read again.
func (p *powerDNSDraft) addLater() {
	for _, s := range p.addedLater {
		tag, _, _ := strings.Cut(strings.TrimSpace(s.arg(1)), " ")
		switch {
		case slices.ContainsFunc(p.Anchors, func(key dnskey.Key) bool { return strconv.Itoa(int(key.Tag())) == tag }):
		case p.before(5) && p.anchorFile.arg(1) == "0":
			p.trustRecord(s, ". DS "+s.arg(1))
		default:
			p.doubtf("%s adds an anchor after it has read their file, and loses it if that is read again", s.file)
		}
	}
}
