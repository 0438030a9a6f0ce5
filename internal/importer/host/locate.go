package host

import (
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// locate finds the copy of a file or directory by its path on the host. from is the copy's file beside which a
// relative path lies, and whose place shows how much of the host's layout the copy has kept.
func (f *folder) locate(from, onHost string) (name string, ok bool) {
	onHost = path.Clean(withSlashes(onHost))
	relative := !path.IsAbs(onHost)
	if beside := path.Join(path.Dir(from), onHost); relative && f.has(beside) {
		return beside, true
	}
	if f.alone != "" {
		absolute, _ := filepath.Abs(f.path) // On failure nothing matches.
		_, tail, found := strings.Cut(onHost, "/"+filepath.Base(absolute)+"/")
		return tail, found && f.has(tail)
	}
	if relative {
		onHost = path.Join("/", path.Dir(from), onHost)
	}
	// The closest match wins, unless there are two.
	best := 0
	for _, candidate := range slices.Concat(f.files, f.dirs) {
		shared := min(len(candidate)+1, len(onHost))
		if shared >= best && standsFor(candidate, onHost, from) && (!relative || len(candidate) < len(onHost)) {
			name = candidate
			ok = shared > best
			best = shared
		}
	}
	return name, ok
}

// standsFor reports whether a name in the copy can be a path on the host. The copy may have lost leading directories
// or gained some, but not so that a file which is in its own place passes for one in another.
func standsFor(name, onHost, from string) bool {
	if lost, ok := strings.CutSuffix(onHost, "/"+name); ok {
		ownPrefix := !inPlace(from) || path.Dir(from) == "etc" && strings.HasPrefix(name, "etc/")
		return !inPlace(name) || ownPrefix || slices.Contains([]string{"", "/usr/local", "/var"}, lost)
	}
	gained, ok := strings.CutSuffix(name, onHost)
	return ok && (strings.HasPrefix(from, gained+"/") || !inPlace(name) && !strings.Contains("/"+from, "/etc/"))
}

// inPlace reports whether a name in the copy begins as an absolute path does.
func inPlace(name string) bool {
	top, _, _ := strings.Cut(name, "/")
	return slices.Contains([]string{"etc", "home", "opt", "root", "run", "srv", "tmp", "usr", "var"}, top)
}

// locate finds the copy of a file that the configuration names.
func (r *resolverDraft) locate(name string) (string, bool) {
	return r.folder.locate(r.main, r.onHost(name))
}

// onHost returns the path that a program would open. Beside a single file there is only one place to look.
func (r *resolverDraft) onHost(name string) string {
	name = withSlashes(name)
	if r.folder.alone != "" {
		return name
	}
	if !path.IsAbs(name) {
		name = path.Join(r.directory, name)
	}
	if r.jail == "" {
		return name
	}
	if !path.IsAbs(name) {
		name = path.Join("/", path.Dir(r.main), name)
	}
	if strings.HasPrefix(name, r.jail) {
		return name
	}
	return path.Join(r.jail, name)
}
