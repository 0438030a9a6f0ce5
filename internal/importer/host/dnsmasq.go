package host

import (
	"path"
	"slices"
	"strings"
)

var dnsmasq = program{
	software: "dnsmasq",
	mains:    []string{"dnsmasq.conf"},
	openings: []string{
		"dnssec", "trust-anchor=", "conf-file=", "conf-dir=", "server=", "listen-address=", "interface=", "cache-size=",
		"no-resolv", "domain-needed", "bogus-priv", "dhcp-range=", "edns-packet-max=",
	},
	read: readDnsmasq,
}

// readDnsmasq follows dnsmasq(8).
func readDnsmasq(r *reading, main source) {
	var (
		settings  table
		validates bool
		// It reads no file twice.
		seen = map[string]bool{}
	)
	read := func(file source) {
		if !seen[file.name] {
			seen[file.name] = true
			settings.apply("", r.parse(file, parseAssignments))
		}
	}
	include := func(s setting) { r.include(s, s.arg(0), read) }
	settings = table{
		"conf-file":    include,
		"servers-file": include,
		"conf-dir":     func(s setting) { r.includeDnsmasqDirectory(s, read) },
		"conf-script":  func(s setting) { r.doubtf("%s takes settings from a script, which only running it would show", s.file) },

		"dnssec":              func(setting) { validates = true },
		"dnssec-debug":        func(setting) { r.Validation = Permissive },
		"dnssec-no-timecheck": func(setting) { r.remark("dnssec-no-timecheck is taken to last only until its clock is set") },
		"trust-anchor": func(s setting) { // DOMAIN,[CLASS,]TAG,ALGORITHM,DIGEST-TYPE,DIGEST
			words := slices.DeleteFunc(splitList(strings.ReplaceAll(s.arg(0), `"`, "")), func(word string) bool { return strings.EqualFold(word, "IN") })
			if len(words) > 1 && words[0] == "." {
				r.trust(r.scan(". DS "+strings.Join(words[1:], " "), s.file, s.line), Package)
			}
		},

		"edns-packet-max": r.setEDNS,
		"max-cache-ttl":   r.setMaxTTL,
		"listen-address":  func(s setting) { r.Addresses = append(r.Addresses, splitList(s.arg(0))...) },
		"server": func(s setting) { // One for a domain starts with a slash, and /#/ is any domain.
			if server := strings.TrimPrefix(s.arg(0), "/#/"); server != "" && server[0] != '/' {
				r.Forwarders = append(r.Forwarders, server)
			}
		},
	}
	// A list of anchors alone says nothing against validation.
	onlyAnchors := !slices.ContainsFunc(r.parse(main, parseAssignments), func(s setting) bool { return s.name != "trust-anchor" })
	validates = onlyAnchors && !hasName(main.name, "dnsmasq.conf")
	read(main)

	// Debian's service adds these two on the command line.
	if _, copied := r.folder.locate(main.name, "/etc/dnsmasq.d"); copied && r.folder.alone == "" {
		r.includeDnsmasqDirectory(setting{args: []string{"/etc/dnsmasq.d,.dpkg-dist,.dpkg-old,.dpkg-new"}, file: main.name}, read)
	}
	for _, name := range r.folder.matching("trust-anchors.conf") {
		if file, ok := r.open(name); ok && len(r.Anchors) == 0 {
			read(file)
		}
	}
	switch {
	case !validates:
		r.Validation = Off
	case len(r.Anchors) == 0:
		r.BuiltIn, r.Updates = true, Package
	}
}

// includeDnsmasqDirectory reads conf-dir=DIRECTORY[,ENDING...]. An ending with a star is wanted, and one without is not.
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
