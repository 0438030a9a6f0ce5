package traffic

import (
	"cmp"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/capture"
)

// A place is where a jump was captured: a subfolder with all below it, and then a server's address. The folder is that
// of the first level, whatever its name. It is a deeper one only if that of the first holds two captures of one time.

// topFolder is the place of the files that lie in no subfolder, at any server.
const topFolder = "./"

func folderOf(top, path string) string {
	below, _ := filepath.Rel(top, filepath.Dir(path)) // It was found there.
	return filepath.ToSlash(below) + "/"
}

// placeAmong returns the file's, with the address that was asked most. dnstap has none.
func (c *counted) placeAmong(files []*counted) string {
	names, depth := strings.SplitAfter(c.folder, "/"), 1
	for _, other := range files {
		for other.folder != c.folder && depth < len(names) &&
			strings.HasPrefix(other.folder, strings.Join(names[:depth], "")) && c.ranBeside(other) {
			depth++
		}
	}
	folder := strings.Join(names[:depth], "")
	if len(c.Asked) == 0 {
		return folder
	}
	return folder + slices.MaxFunc(slices.Collect(maps.Keys(c.Asked)), func(a, b capture.Address) int {
		return cmp.Or(cmp.Compare(c.Asked[a].Queries, c.Asked[b].Queries), a.Addr().Compare(b.Addr()))
	}).Addr().String()
}

// ranBeside reports whether two files may be of one server, and share more time than a rotation explains.
func (c *counted) ranBeside(other *counted) bool {
	const rotation = 60
	var shared int64
	for _, span := range c.steady {
		shared += other.steady.Seconds(span.From, span.To)
	}
	return shared > rotation && (len(c.Asked) == 0 || len(other.Asked) == 0 || c.sharesServer(other))
}

func (c *counted) isOf(place string) bool {
	slash := strings.LastIndex(place, "/") + 1
	if !strings.HasPrefix(c.folder, cmp.Or(place[:slash], topFolder)) {
		return false
	}
	for server := range c.Asked {
		if server.Addr().String() == place[slash:] {
			return true
		}
	}
	return len(c.Asked) == 0 || place[slash:] == ""
}

// placesOf returns where each of some sources was loudest in the day up to a second. If no file has a source then,
// only captures that are not divided into sites can speak for it.
func placesOf(sources []netip.Addr, until int64, files []*counted) (places []string) {
	if len(sources) == 0 {
		return nil
	}
	type sent struct {
		in, loudest   *counted
		queries, most uint32
	}
	all := map[netip.Addr]*sent{}
	for _, source := range sources {
		all[source] = new(sent)
	}
	eachCount(files, all, func(s *sent, file *counted, c *count) {
		if int64(c.last) <= until-input.Day || int64(c.number)*slotSeconds > until {
			return
		}
		if s.in != file {
			s.in, s.queries = file, 0
		}
		s.queries += slices.Max(c.queries[:])
		if s.queries > s.most {
			s.loudest, s.most = file, s.queries
		}
	})
	seen := map[*counted]bool{}
	for _, s := range all {
		switch {
		case seen[s.loudest]:
		case s.loudest == nil:
			places = append(places, topFolder)
		default:
			places = append(places, s.loudest.placeAmong(files))
		}
		seen[s.loudest] = true
	}
	return slices.Compact(slices.Sorted(slices.Values(places)))
}
