package host

import (
	"path"
	"slices"
	"strings"
)

var dnsmasq = program{
	software: "dnsmasq",
	mains:    []string{"dnsmasq.conf"},
	parts:    []string{"dnsmasq.d/*.conf"},
	openings: []string{
		"dnssec", "trust-anchor=", "conf-file=", "conf-dir=", "server=", "listen-address=", "interface=", "cache-size=",
		"no-resolv", "domain-needed", "bogus-priv", "dhcp-range=", "edns-packet-max=",
	},
	read: readDnsmasq,
}

type dnsmasqReading struct {
	*reading
	settings  table
	validates bool
	// resolvFiles name further upstreams, unless noResolv is set.
	resolvFiles []setting
	noResolv    bool
	// It reads no file twice.
	seen map[string]bool
}

// readDnsmasq follows dnsmasq(8).
func readDnsmasq(r *reading, main source) {
	d := &dnsmasqReading{reading: r, seen: map[string]bool{}}
	include := func(s setting) { r.include(s, s.arg(0), d.read) }
	d.settings = table{
		"conf-file":    include,
		"servers-file": include,
		"conf-dir":     func(s setting) { r.includeDnsmasqDirectory(s, d.read) },
		"conf-script": func(s setting) {
			r.doubtf("%s takes settings from a script, which only running it would show", s.file)
		},

		"dnssec":       func(setting) { d.validates = true },
		"dnssec-debug": func(setting) { r.Validation = Permissive },
		"dnssec-no-timecheck": func(setting) {
			r.remark("dnssec-no-timecheck is taken to last only until its clock is set")
		},
		"trust-anchor": d.trustAnchor,

		// Its max-cache-ttl leaves DNSKEY and DS records alone.
		"edns-packet-max": r.setEDNS,
		"port":            func(s setting) { r.servesNobody = s.is("0") },
		"listen-address":  func(s setting) { r.Addresses = append(r.Addresses, splitList(s.arg(0))...) },
		"server":          d.server,
		"local":           d.server,
		"resolv-file":     func(s setting) { d.resolvFiles = append(d.resolvFiles, s) },
		"no-resolv":       func(setting) { d.noResolv = true },
	}
	// A list of anchors alone says nothing against validation.
	notAnchor := func(s setting) bool { return s.name != "trust-anchor" }
	d.validates = r.unusual && !slices.ContainsFunc(r.parse(main, parseAssignments), notAnchor)
	d.read(main)
	d.readPackaged(main)
	d.readResolvFiles(main)
	switch {
	case r.servesNobody:
		r.doubtf("%s switches DNS off with port=0, so it describes no resolver", main.name)
	case !d.validates:
		r.neverSwitchedOn()
	case len(r.Anchors) == 0:
		r.BuiltIn, r.Updates = true, Package
	}
}

func (d *dnsmasqReading) read(file source) {
	if !d.seen[file.name] {
		d.seen[file.name] = true
		d.settings.apply("", d.parse(file, parseAssignments))
	}
}

// trustAnchor reads DOMAIN,[CLASS,]TAG,ALGORITHM,DIGEST-TYPE,DIGEST.
func (d *dnsmasqReading) trustAnchor(s setting) {
	words := splitList(strings.ReplaceAll(s.arg(0), `"`, ""))
	words = slices.DeleteFunc(words, func(word string) bool { return strings.EqualFold(word, "IN") })
	if len(words) > 1 && words[0] == "." {
		d.trust(d.scan(". DS "+strings.Join(words[1:], " "), s.file, s.line), Package)
	}
}

// server passes over one for a domain, which starts with a slash. But /#/ is any domain.
func (d *dnsmasqReading) server(s setting) {
	if server := strings.TrimPrefix(s.arg(0), "/#/"); server != "" && server[0] != '/' {
		d.Forwarders = append(d.Forwarders, server)
	}
}

// readPackaged adds what Debian's service gives on the command line, and the anchors that come with the package.
func (d *dnsmasqReading) readPackaged(main source) {
	if _, copied := d.folder.locate(main.name, "/etc/dnsmasq.d"); copied && d.folder.alone == "" {
		directory := setting{args: []string{"/etc/dnsmasq.d,.dpkg-dist,.dpkg-old,.dpkg-new"}, file: main.name}
		d.includeDnsmasqDirectory(directory, d.read)
	}
	defaults := d.openAll("default/dnsmasq")
	for _, file := range defaults {
		options := setting{block: d.parse(file, parseAssignments)}.child("dnsmasq_opts")
		if options.arg(0) != "" {
			d.unmodelled(options)
		}
	}
	if len(defaults) > 0 || len(d.Anchors) == 0 {
		for _, file := range d.openAll("share/dns/root.ds", "/root.ds") {
			d.trust(d.scan(file.text, file.name, 0), Package)
		}
	}
	if len(d.Anchors) == 0 {
		for _, file := range d.openAll("trust-anchors.conf") {
			d.read(file)
		}
	}
}

func (d *dnsmasqReading) readResolvFiles(main source) {
	if len(d.resolvFiles) == 0 {
		d.resolvFiles = []setting{{args: []string{"/etc/resolv.conf"}, file: main.name}}
	}
	for _, s := range d.resolvFiles {
		if !d.noResolv && !d.readResolvConf(s) {
			d.UnnamedForwarder = true
		}
	}
	d.UnnamedForwarder = d.UnnamedForwarder || len(d.Forwarders) == 0
}

// readResolvConf adds the servers in a resolv.conf, and reports whether the file was there.
func (d *dnsmasqReading) readResolvConf(s setting) bool {
	name, copied := d.folder.locate(s.file, s.arg(0))
	if !copied {
		return false
	}
	file, err := d.folder.read(name)
	for line := range strings.Lines(file.text) {
		words := strings.Fields(line)
		// It passes over its own address.
		if len(words) > 1 && words[0] == "nameserver" && words[1] != "127.0.0.1" && words[1] != "::1" {
			d.Forwarders = append(d.Forwarders, words[1])
		}
	}
	return err == nil
}

// includeDnsmasqDirectory reads conf-dir=DIRECTORY[,ENDING...]. An ending with a star is wanted,
// and one without is not.
func (r *reading) includeDnsmasqDirectory(s setting, read func(source)) {
	directory, endings, _ := strings.Cut(s.arg(0), ",")
	wanted, unwanted := []string{}, []string{"*~", "*#"}
	for _, ending := range splitList(strings.ToLower(endings)) {
		if ending[0] == '*' {
			wanted = append(wanted, ending)
		} else {
			unwanted = append(unwanted, "*"+ending)
		}
	}
	r.include(s, path.Join(strings.TrimSpace(directory), "*"), func(file source) {
		if !hasName(file.name, unwanted...) && (len(wanted) == 0 || hasName(file.name, wanted...)) {
			read(file)
		}
	})
}
