package host

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"halvard.example/rollcall/dnskey"
)

var resolved = program{
	software: "resolved",
	mains:    []string{"etc/systemd/resolved.conf", "resolved.conf"},
	parts:    []string{"resolved.conf.d/*.conf", "*.positive"},
	openings: []string{"[resolve]"},
	read:     readResolved,
}

// readResolved follows resolved.conf(5), systemd.network(5) and dnssec-trust-anchors.d(5).
func readResolved(r *reading, main source) {
	var mode setting
	var linkModes []setting
	addServers := func(s setting) { r.Forwarders = append(r.Forwarders, strings.Fields(s.arg(0))...) }
	settings := table{
		"Resolve.DNSSEC": func(s setting) {
			if isDNSSECMode(s) { // It skips a value that it cannot parse.
				mode = s
			}
		},
		"Resolve.DNS": func(s setting) {
			if s.arg(0) == "" {
				r.Forwarders = nil
			}
			addServers(s)
		},
		"Network.DNSSEC": func(s setting) { linkModes = append(linkModes, s) },
		"Network.DNS":    addServers,
	}
	anchorFiles, anchorsOnly := r.dropIns("*.positive"), hasName(main.name, "*.positive")
	if anchorsOnly {
		anchorFiles = []source{main}
	}
	for _, file := range slices.Concat([]source{main}, r.dropIns("resolved.conf.d/*.conf"),
		r.dropIns("*.network"), r.dropIns("*.network.d/*.conf")) {
		settings.apply("", r.parse(file, parseSections))
	}
	r.readPositive(anchorFiles)
	r.UnnamedForwarder = len(r.Forwarders) == 0

	switch {
	case mode.is("allow-downgrade"):
		r.remark("with DNSSEC=allow-downgrade, its upstream is taken to support DNSSEC")
	case mode.isOn(), len(anchorFiles) > 0 && r.folder.isLone():
	case mode.isOff(),
		strings.Contains(main.text, "\n#DNSSEC=no") && strings.Contains(main.text, "compile time defaults"):
		r.Validation, r.idle = Off, true
	default:
		r.doubtf("its files do not set DNSSEC, whose default depends on the distribution")
		r.idle = len(anchorFiles) == 0
	}
	for _, link := range linkModes {
		if isDNSSECMode(link) && link.isOff() != (r.Validation == Off) {
			r.doubtf("%s sets DNSSEC for one link, which a row cannot describe", link.file)
			r.idle = r.idle && link.isOff()
		}
	}
	for _, file := range r.dropIns("*.negative") {
		if slices.Contains(names(r.parse(file, parseAssignments)), ".") {
			r.Validation = Off
		}
	}
}

func isDNSSECMode(s setting) bool { return s.isOn() || s.isOff() || s.is("allow-downgrade") }

// dropIns returns some of the folder's files in the order of their names. Of two with one name,
// that in /etc hides the other.
func (r *reading) dropIns(pattern string) (files []source) {
	names := r.folder.matching(pattern)
	// The list is sorted by path, which has etc before run and usr.
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(path.Base(a), path.Base(b)) })
	for _, name := range slices.CompactFunc(names, func(a, b string) bool { return path.Base(a) == path.Base(b) }) {
		if file, ok := r.open(name); ok {
			files = append(files, file)
		}
	}
	return files
}

// readPositive reads one record from each line. Comments may also start with "#".
func (r *reading) readPositive(files []source) {
	var digests, wholeKeys []dnskey.Key
	for _, file := range files {
		for i, line := range strings.Split(file.text, "\n") {
			line = strings.TrimSpace(line)
			if line == "" || line[0] == '#' || line[0] == ';' {
				continue
			}
			for _, key := range r.scan(line, file.name, i+1) {
				if key.PublicKey == "" {
					digests = append(digests, key)
				} else {
					wholeKeys = append(wholeKeys, key)
				}
			}
		}
	}
	r.trust(slices.Concat(digests, wholeKeys), Manual)
	for _, key := range wholeKeys {
		if !slices.ContainsFunc(digests, key.Same) {
			note(&r.anchorDoubts, "it has a root key only as a DNSKEY record, which releases 252 and 257 cannot use")
		}
	}
	if len(r.Anchors) == 0 {
		r.BuiltIn, r.Updates = true, Package
	}
}
