package host

import (
	"cmp"
	"path"
	"regexp"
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
func readResolved(r *resolverDraft, main source) {
	anchorFiles := r.dropIns("dnssec-trust-anchors.d", "*.positive")
	if hasName(main.name, "*.positive") {
		anchorFiles, r.Configured = []source{main}, false
	}
	var global []setting
	for _, file := range append([]source{main}, r.dropIns("systemd/resolved.conf.d", "*.conf")...) {
		global = append(global, r.parse(file, parseSections)...)
	}
	var mode setting
	settings := table{
		"Resolve.DNSSEC": func(s setting) {
			if isDNSSECMode(s) { // It skips a value that it cannot parse.
				mode = s
			}
		},
		"Resolve.DNSStubListenerExtra": func(s setting) {
			if s.arg(0) == "" { // That starts the list anew.
				r.Listens = nil
				return
			}
			r.listen([]string{strings.TrimPrefix(strings.TrimPrefix(s.arg(0), "udp:"), "tcp:")}, DNSPort)
		},
		"Resolve.DNS": ignore, "Resolve.Domains": ignore, "Resolve.DNSOverTLS": ignore,
	}
	settings.apply("", global)
	// It skips other sections, and keys that are not written as all of its own are.
	r.vouch(resolvedGrammar().harmless, "", slices.DeleteFunc(slices.Clone(global), func(s setting) bool {
		return !resolvedKey.MatchString(s.name)
	}), settings)
	r.listen([]string{"127.0.0.53", "127.0.0.54"}, DNSPort)
	r.readPositive(anchorFiles)
	links := r.readLinks()
	r.routeResolved(setting{block: global}, links)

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
	for _, link := range links {
		if own := link.child("Network.DNSSEC"); isDNSSECMode(own) && own.isOff() != (r.Validation == Off) {
			r.doubtf("%s sets DNSSEC for one link, which a row cannot describe", own.file)
			r.idle = r.idle && own.isOff()
		}
		if slices.Contains(link.words("Network.DNSSECNegativeTrustAnchors"), ".") {
			r.doubtf("%s declares the root insecure for one link, which a row cannot describe", link.file)
		}
	}
	for _, file := range r.dropIns("dnssec-trust-anchors.d", "*.negative") {
		if slices.Contains(names(r.parse(file, parseAssignments)), ".") {
			r.Validation = Off
		}
	}
	r.NoSignatures = r.Validation == Off
}

var resolvedKey = regexp.MustCompile(`^Resolve\.[A-Z]`)

func isDNSSECMode(s setting) bool { return s.isOn() || s.isOff() || s.is("allow-downgrade") }

// systemdPlaces are where systemd looks for a directory. A file in one hides its namesakes in the later ones.
var systemdPlaces = []string{"/etc", "/run", "/usr/local/lib", "/usr/lib", "/lib"}

// dropIns returns the files of one of systemd's directories, in the order of their names.
func (r *resolverDraft) dropIns(directory, pattern string) (files []source) {
	if pattern == "*.conf" { // That alone does not tell them from any other program's.
		pattern = path.Base(directory) + "/" + pattern
	}
	places := map[string]int{}
	var names []string
	for _, name := range r.folder.matching(pattern) {
		places[name] = slices.IndexFunc(systemdPlaces, func(place string) bool {
			return path.Dir(name) == "." || standsFor(path.Dir(name), path.Join(place, directory), cmp.Or(r.main, name))
		})
		switch {
		case path.Ext(name) != path.Ext(pattern): // It is in other letters.
		case places[name] >= 0:
			names = append(names, name)
		case inPlace(name):
			r.remark(name + " is not in a place that systemd reads, so it was left out")
		default:
			r.doubtf("the copy does not show whether %s is in a place that systemd reads", name)
		}
	}
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(path.Base(a), path.Base(b)), cmp.Compare(places[a], places[b]), cmp.Compare(a, b))
	})
	for _, name := range slices.CompactFunc(names, func(a, b string) bool { return path.Base(a) == path.Base(b) }) {
		if file, ok := r.open(name); ok {
			files = append(files, file)
		}
	}
	return files
}

// positiveLine is narrower than a zone file's: it has no TTL, no brackets and no remark.
var positiveLine = regexp.MustCompile(`(?i)^\S+\s+IN\s+(DS(\s+\S+){3}[\s0-9a-f]+|DNSKEY(\s+\S+){3}[\s\w+/=]+)$`)

// readPositive reads one record from each line. Comments may also start with "#".
func (r *resolverDraft) readPositive(files []source) {
	var digests, wholeKeys []dnskey.Key
	for _, file := range files {
		r.folder.noteOddWords(file, syntax{comments: []string{"#", ";"}})
		for i, line := range strings.Split(file.text, "\n") {
			line = strings.TrimSpace(line)
			if line == "" || line[0] == '#' || line[0] == ';' {
				continue
			}
			if !positiveLine.MatchString(line) {
				r.remark(file.name + " has a line that systemd-resolved skips")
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
