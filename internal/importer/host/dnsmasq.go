package host

import (
	"cmp"
	"math"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// openWrtDnsmasq has the names of what OpenWrt writes for each instance, which includes dnsmasq.conf.
var openWrtDnsmasq = []string{"var/etc/dnsmasq.conf*", "tmp/etc/dnsmasq.conf*", "dnsmasq.conf.cfg*"}

var dnsmasq = program{
	software: "dnsmasq",
	mains:    append([]string{"dnsmasq.conf"}, openWrtDnsmasq...),
	opens: func(r *resolverDraft) []string {
		if len(r.folder.matching(openWrtDnsmasq...)) > 0 {
			return openWrtDnsmasq
		}
		return []string{"dnsmasq.conf"}
	},
	parts: []string{"dnsmasq.d/*.conf"},
	openings: []string{
		"dnssec", "trust-anchor=", "conf-file=", "conf-dir=", "server=", "listen-address=", "interface=", "cache-size=",
		"no-resolv", "domain-needed", "bogus-priv", "dhcp-range=", "edns-packet-max=",
	},
	read: readDnsmasq,
}

type dnsmasqDraft struct {
	*resolverDraft
	settings  table
	validates bool
	// resolvFiles name further upstreams, unless noResolv is set.
	resolvFiles []setting
	noResolv    bool
	addresses   []string
	port        uint16
	cacheSize   setting
	// It reads no file twice. The directories that it has read are here too.
	seen map[string]bool
	// all holds the settings of every file.
	all []setting
}

// readDnsmasq follows dnsmasq(8).
func readDnsmasq(r *resolverDraft, main source) {
	d := &dnsmasqDraft{resolverDraft: r, port: DNSPort, seen: map[string]bool{}}
	// A switch takes no value, not even "no".
	on := func(do func()) func(setting) {
		return func(s setting) {
			if len(s.args) > 0 {
				r.doubtf("%s gives %s a value, so dnsmasq does not start", s.file, s.name)
			}
			do()
		}
	}
	overBus := func(setting) { r.UnnamedForwarder = true }
	d.settings = table{
		"conf-file":    func(s setting) { r.include(s, s.arg(0), d.read) },
		"servers-file": func(s setting) { r.include(s, s.arg(0), d.readServers) },
		"conf-dir":     d.includeDirectory,
		"conf-script": func(s setting) {
			r.missf("%s takes settings from a script, which only running it would show", s.file)
		},

		"dnssec":       on(func() { d.validates = true }),
		"dnssec-debug": on(func() { r.Validation = Permissive }),
		"dnssec-no-timecheck": on(func() {
			r.remark("dnssec-no-timecheck is taken to last only until its clock is set")
		}),
		"cache-size":   func(s setting) { d.cacheSize = s },
		"trust-anchor": d.trustAnchor,

		// Its max-cache-ttl leaves DNSKEY and DS records alone.
		"edns-packet-max": r.setEDNS,
		"port":            func(s setting) { d.port, r.servesNobody = parsePort(s.arg(0)), s.is("0") },
		"listen-address":  func(s setting) { d.addresses = append(d.addresses, splitList(s.arg(0))...) },
		"server":          d.server,
		"local":           d.server,
		"address":         d.address,
		"resolv-file":     func(s setting) { d.resolvFiles = append(d.resolvFiles, s) },
		"no-resolv":       on(func() { d.noResolv = true }),
		"enable-dbus":     overBus, "enable-ubus": overBus,
	}
	// A list of anchors alone says nothing against validation.
	notAnchor := func(s setting) bool { return s.name != "trust-anchor" }
	d.validates = r.unusual && !slices.ContainsFunc(r.parse(main, parseAssignments), notAnchor)
	r.Configured = !d.validates
	d.read(main)
	if d.isPihole() {
		d.Version = ""
		d.checkPihole()
	} else {
		d.checkCommandLine([]string{"-C", "--conf-file"}, "dnsmasq")
		d.readService()
	}
	d.checkAll()
	d.readResolvFiles()
	r.access = d.readAccess()
	r.listen(orElse(d.addresses, onAny), d.port)
	if r.EDNS == 0 && r.before(2, 90) {
		r.EDNS = 4096
	}
	const leastCache = 150
	size, err := strconv.Atoi(cmp.Or(d.cacheSize.arg(0), strconv.Itoa(leastCache)))
	if d.validates && (err != nil || size < leastCache) {
		r.doubtf("%s has a cache of under %d names, with which dnsmasq refuses to validate",
			d.cacheSize.file, leastCache)
	}
	switch {
	case r.servesNobody:
		r.doubtf("%s switches DNS off with port=0, so it describes no resolver", main.name)
	case !d.validates:
		r.neverSwitchedOn()
	case len(r.Anchors) == 0:
		r.BuiltIn, r.Updates = true, Package
	}
}

// dnsmasqPadding matches what dnsmasq drops from a value, around the mark that it keeps.
var dnsmasqPadding = regexp.MustCompile(`"| ?([=,]) ?`)

func (d *dnsmasqDraft) read(file source) {
	if !d.seen[file.name] {
		d.seen[file.name] = true
		// No comment begins within quotes.
		file.text = quotedText.ReplaceAllStringFunc(file.text, strings.NewReplacer(" #", "_#", "\t#", "_#").Replace)
		settings := d.parse(file, parseAssignments)
		d.vouch(dnsmasqGrammar().harmless, "", settings, d.settings)
		for _, s := range settings {
			if !makesSense(s) {
				d.misunderstood(s, s.name, s.spelled())
				continue
			}
			s.spelling = strings.Fields(dnsmasqPadding.ReplaceAllString(s.spelled(), "$1"))
			d.checkForm(dnsmasqGrammar(), s.name, s)
		}
		d.all = append(d.all, settings...)
		d.settings.apply("", settings)
	}
}

func (d *dnsmasqDraft) checkAll() {
	given := map[string]bool{}
	for _, s := range d.all {
		if given[s.name] && dnsmasqGrammar().has(s.name, "once") {
			d.refuse(s, "sets "+s.name+" twice")
		}
		given[s.name] = true
	}
	if given["no-poll"] && !d.noResolv && len(d.resolvFiles) > 1 {
		d.refuse(d.resolvFiles[1], "has no-poll with a second resolv-file")
	}
	d.checkPorts()
	d.checkTogether(dnsmasqGrammar(), d.all)
}

// checkPorts doubts a range of source ports that has fewer than one query may use. A zero sets no bound.
func (d *dnsmasqDraft) checkPorts() {
	const lowestUnprivileged = 1024
	all := setting{file: d.main, block: d.all}
	low, high := int(parsePort(all.child("min-port").arg(0))), int(parsePort(all.child("max-port").arg(0)))
	limit, _ := strconv.Atoi(all.child("port-limit").arg(0)) // The grammar has checked its form.
	switch ports := cmp.Or(high, math.MaxUint16) - cmp.Or(low, lowestUnprivileged) + 1; {
	case ports < 1:
		d.refuse(all.child("max-port"), "has min-port above max-port")
	case low+high > 0 && limit > ports:
		d.refuse(all.child("port-limit"), "has a port-limit above its range of ports")
	}
}

// readServers reads a servers-file, in which any other line is passed over.
func (d *dnsmasqDraft) readServers(file source) {
	for _, s := range d.parse(file, parseAssignments) {
		switch s.name {
		case "server":
			d.server(s)
		case "rev-server":
		default:
			d.remark(file.name + " is a servers-file, so only its servers count")
		}
	}
}

// trustAnchor reads DOMAIN,[CLASS,]TAG,ALGORITHM,DIGEST-TYPE,DIGEST.
func (d *dnsmasqDraft) trustAnchor(s setting) {
	words := splitList(strings.ReplaceAll(s.arg(0), `"`, ""))
	words = slices.DeleteFunc(words, func(word string) bool { return strings.EqualFold(word, "IN") })
	switch {
	case len(words) == 0 || words[0] != ".":
	case len(words) == 1: // That declares the root insecure.
		d.unmodelled(s)
	default:
		d.trust(d.scan(". DS "+strings.Join(words[1:], " "), s.file, s.line), Package)
	}
}

// forRoot reads [/DOMAIN/...]TARGET, and reports whether it applies to the root. Both "#" and "." are any domain.
func forRoot(s setting) (target string, applies bool) {
	parts := strings.Split(s.arg(0), "/")
	target, domains := strings.TrimSpace(parts[len(parts)-1]), parts[:len(parts)-1]
	return target, len(domains) == 0 || slices.Contains(domains, "#") || slices.Contains(domains, ".")
}

func (d *dnsmasqDraft) server(s setting) {
	switch target, applies := forRoot(s); {
	case !applies || target == "#": // That stands for the usual servers.
	case target == "":
		d.unmodelled(s)
	default:
		d.Forwarders = append(d.Forwarders, ParseEndpoint(target, DNSPort))
	}
}

func (d *dnsmasqDraft) address(s setting) {
	if _, applies := forRoot(s); applies {
		d.unmodelled(s)
	}
}

func (d *dnsmasqDraft) readResolvFiles() {
	if len(d.resolvFiles) == 0 {
		d.resolvFiles = []setting{{args: []string{"/etc/resolv.conf"}}}
	}
	for _, s := range d.resolvFiles {
		if !d.noResolv && !d.readResolvConf(s) {
			d.UnnamedForwarder = true
		}
	}
	d.UnnamedForwarder = d.UnnamedForwarder || len(d.Forwarders) == 0
}

// readResolvConf adds the servers in a resolv.conf, and reports whether the file was there.
func (d *dnsmasqDraft) readResolvConf(s setting) bool {
	name, copied := d.locate(s.arg(0))
	if !copied {
		return false
	}
	file, err := d.folder.read(name)
	for line := range strings.Lines(file.text) {
		words := strings.Fields(line)
		// It passes over its own address.
		if len(words) > 1 && words[0] == "nameserver" && (d.port != DNSPort || !slices.Contains(onLoopback, words[1])) {
			d.Forwarders = append(d.Forwarders, ParseEndpoint(words[1], DNSPort))
		}
	}
	return err == nil
}

// includeDirectory reads conf-dir=DIRECTORY[,ENDING...]. An ending with a star is wanted,
// and one without is not.
func (d *dnsmasqDraft) includeDirectory(s setting) {
	directory, endings, _ := strings.Cut(s.arg(0), ",")
	if name, copied := d.locate(strings.TrimSpace(directory)); copied {
		d.seen[name] = true
	}
	wanted, unwanted := []string{}, []string{"~"}
	for _, ending := range splitList(endings) {
		if ending[0] == '*' {
			wanted = append(wanted, ending[1:])
		} else {
			unwanted = append(unwanted, ending)
		}
	}
	d.includeAll(s, path.Join(strings.TrimSpace(directory), "*"), filesOnly, func(file source) {
		ends := func(ending string) bool { return strings.HasSuffix(file.name, ending) }
		autosave := ends("#") && strings.HasPrefix(path.Base(file.name), "#")
		if !autosave && !slices.ContainsFunc(unwanted, ends) &&
			(len(wanted) == 0 || slices.ContainsFunc(wanted, ends)) {
			d.read(file)
		}
	})
}
