package population

import (
	"path/filepath"
	"slices"

	"halvard.example/rollcall/internal/base/input"
)

// Sources names the files that were read, among them those that a file of groups brought in.
func (p *Population) Sources() []string { return slices.Clone(p.files) }

// include queues a file that the file being read names, unless it is among the sources already.
// Only a file on the disk can bring in another, since one in memory may have come over a network.
func (r *reader) include(v input.Value) {
	name := filepath.Join(filepath.Dir(v.File()), v.Text())
	absolute := func(path string) string {
		path, _ = filepath.Abs(path) // Without a working folder no relative path can be read either.
		return path
	}
	switch {
	case !filepath.IsLocal(v.Text()):
		v.Failf("%s is not in or below this file's folder", input.Quote(v.Text())).
			WithFix("move it there, or give it with --population")
	case slices.ContainsFunc(r.sources, func(s Source) bool { return absolute(s.Name) == absolute(name) }):
	case r.sources[len(r.files)-1].Data != nil:
		v.Failf("a file that is sent cannot name another").WithFix("combine them with `rollcall rehearse`")
	default:
		r.sources = append(r.sources, Source{Name: name})
	}
}
