package host

import (
	"cmp"
	"path"
	"slices"
	"strings"
)

var resolved = program{
	software: "resolved",
	mains:    []string{"resolved.conf", "*.positive"},
	openings: []string{"[resolve]"},
	read:     readResolved,
}

// readResolved follows resolved.conf(5) and dnssec-trust-anchors.d(5).
func readResolved(r *reading, main source) {
	var mode setting
	settings := table{
		"dnssec": func(s setting) { mode = s },
		"dns": func(s setting) { // An empty value clears the list.
			if r.Forwarders = append(r.Forwarders, strings.Fields(s.arg(0))...); s.arg(0) == "" {
				r.Forwarders = nil
			}
		},
	}
	anchorsOnly := hasName(main.name, "*.positive")
	if !anchorsOnly {
		settings.apply("", r.parse(main, parseAssignments))
	} else if r.folder.alone != "" {
		r.readPositive(main)
	}
	for _, file := range r.dropIns(func(name string) bool { return hasName(path.Dir(name), "resolved.conf.d") && hasName(name, "*.conf") }) {
		settings.apply("", r.parse(file, parseAssignments))
	}
	for _, file := range r.dropIns(func(name string) bool { return hasName(name, "*.positive") }) {
		r.readPositive(file)
	}
	if len(r.Anchors) == 0 {
		r.BuiltIn, r.Updates = true, Package
	}

	switch {
	case mode.is("allow-downgrade"):
		r.remark("with DNSSEC=allow-downgrade, its upstream is taken to support DNSSEC")
	case mode.arg(0) != "":
		if !r.flag(mode) {
			r.Validation = Off
		}
	case anchorsOnly:
	case strings.Contains(main.text, "\n#DNSSEC=no") && strings.Contains(main.text, "compile time defaults"):
		r.Validation = Off
	default:
		r.doubtf("%s does not set DNSSEC, whose default depends on the distribution", main.name)
	}
	for _, file := range r.dropIns(func(name string) bool { return hasName(name, "*.negative") }) {
		if slices.Contains(names(r.parse(file, parseAssignments)), ".") {
			r.Validation = Off
		}
	}
}

// dropIns returns some of the folder's files in the order of their names. Of two with one name, that in /etc hides the other.
func (r *reading) dropIns(wanted func(name string) bool) (files []source) {
	names := slices.DeleteFunc(slices.Clone(r.folder.files), func(name string) bool { return !wanted(name) })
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
func (r *reading) readPositive(file source) {
	for i, line := range strings.Split(file.text, "\n") {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' && line[0] != ';' {
			r.trustRecord(setting{file: file.name, line: i + 1}, line)
		}
	}
}
