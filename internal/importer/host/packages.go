package host

import (
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// debianPackages names the packages of each program.
var debianPackages = map[string][]string{
	"unbound": {"unbound"}, "bind": {"bind9"}, "knot": {"knot-resolver", "knot-resolver6"},
	"powerdns": {"pdns-recursor"}, "dnsmasq": {"dnsmasq-base"}, "resolved": {"systemd-resolved", "systemd"},
}

// installed returns the version of the first of some packages that is in dpkg's list, if that was copied.
func (f *folder) installed(packages ...string) string {
	if f.packages == nil {
		f.packages = map[string]string{}
		for _, name := range f.matching("dpkg/status") {
			file, _ := f.read(name) // Without it, no version is known.
			f.notePackages(file.text)
		}
	}
	for _, name := range packages {
		if version := f.packages[name]; version != "" {
			return version
		}
	}
	return ""
}

func (f *folder) notePackages(status string) {
	for entry := range strings.SplitSeq(status, "\n\n") {
		field := func(name string) string {
			_, value, _ := strings.Cut("\n"+entry, "\n"+name+": ")
			value, _, _ = strings.Cut(value, "\n")
			return strings.TrimSpace(value)
		}
		if version := field("Version"); strings.HasSuffix(field("Status"), " ok installed") {
			// What comes before a colon is Debian's own.
			f.packages[field("Package")] = version[strings.IndexByte(version, ':')+1:]
		}
	}
}

// before reports whether its version is known, and older than a release.
func (r *resolverDraft) before(release ...int) bool { return r.Version != "" && !r.since(release...) }

// since reports whether its version is known, and is that of a release or newer.
func (r *resolverDraft) since(release ...int) bool {
	return slices.Compare(releaseNumbers(r.Version), release) >= 0
}

func releaseNumbers(text string) (version []int) {
	for digits := range strings.FieldsFuncSeq(text, func(c rune) bool { return c < '0' || c > '9' }) {
		number, _ := strconv.Atoi(digits) // One that is too long counts as the largest.
		version = append(version, number)
	}
	return version
}

// checkCommandLine doubts a program whose service is told, by one of some options, to read another configuration.
func (r *resolverDraft) checkCommandLine(options []string, services ...string) {
	for _, service := range services {
		for _, file := range r.openAll("default/"+service, "sysconfig/"+service,
			"etc/systemd/system/"+service+".service", service+".service.d/*.conf") {
			for _, value := range optionValues(file.text, options) {
				name, copied := r.folder.locate(r.main, value)
				own := name == r.main || copied && name == path.Dir(r.main)
				if !own && path.Base(value) != "distro-preconfig.lua" { // Knot's stock service reads that first.
					r.missf("%s starts it with %s, and not with %s", file.name, value, r.main)
				}
			}
		}
	}
}

// sideCommand matches the start of a unit's command that does not run the service's own program.
var sideCommand = regexp.MustCompile(`^Exec(Condition|StartPre|StartPost|Reload|Stop|StopPost)\s*=`)

// startLines returns the lines of a service's file, but for comments and side commands.
func startLines(text string) (lines []string) {
	var inSideCommand bool
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		switch {
		case strings.HasPrefix(line, "#") || strings.HasPrefix(line, ";"):
		case inSideCommand || sideCommand.MatchString(line):
			inSideCommand = goesOn(line)
		default:
			lines = append(lines, line)
		}
	}
	return lines
}

// optionValues returns what the command lines in a file give to some options, but for variables.
func optionValues(text string, options []string) (values []string) {
	for _, line := range startLines(text) {
		line, _, _ = strings.Cut(line, "#")
		words := strings.FieldsFunc(line, func(c rune) bool { return c <= ' ' || strings.ContainsRune(`="'`, c) })
		for i, word := range words {
			option, joined, isJoined := strings.Cut(word, "/")
			switch {
			case !slices.Contains(options, option):
			case i > 0 && slices.Contains([]string{"sh", "bash", "dash"}, path.Base(words[i-1])):
			case isJoined:
				values = append(values, "/"+joined)
			case i+1 < len(words) && (words[i+1][0] == '/' || strings.HasPrefix(option, "--")):
				values = append(values, words[i+1]) // A shell's own -c takes no path.
			}
		}
	}
	return slices.DeleteFunc(values, func(value string) bool { return value[0] == '$' })
}
