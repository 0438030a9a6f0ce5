package traffic

import (
	"cmp"
	"maps"
	"net/netip"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/keyset"
)

// Places says where something was captured. Each is named by a subfolder and the address of a server, which dnstap
// lacks. Sites may share both, so each has the number of its captures that ran at once.
type Places map[string]int

// topFolder is the place of the files that lie in no subfolder, at any server.
const topFolder = "./"

// dates matches those in a path, which begin with a year.
var dates = regexp.MustCompile(
	`(?i)20[2-9]\d([-_./:+ TW]*(\d+Z?|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\b))+`)

// folderOf returns a file's subfolder without its dates. Any other difference makes another place.
func folderOf(top, file string) string {
	below, _ := filepath.Rel(top, filepath.Dir(file)) // It was found there.
	return path.Clean("./"+dates.ReplaceAllString(filepath.ToSlash(below), "")) + "/"
}

// place names the file's, with the address that was asked most.
func (c *counted) place() string {
	if len(c.Asked) == 0 {
		return c.folder
	}
	return c.folder + slices.MaxFunc(slices.Collect(maps.Keys(c.Asked)), func(a, b capture.Address) int {
		return cmp.Or(cmp.Compare(c.Asked[a].Queries, c.Asked[b].Queries), a.Addr().Compare(b.Addr()))
	}).Addr().String()
}

// filesOf returns those that hold queries of a place.
func filesOf(place string, files []*counted) []*counted {
	folder, server := path.Split(place)
	return slices.DeleteFunc(slices.Clone(files), func(file *counted) bool {
		if file.Queries == 0 || file.folder != folder {
			return true
		}
		for asked := range file.Asked {
			if asked.Addr().String() == server {
				return false
			}
		}
		return len(file.Asked) > 0 && server != ""
	})
}

// atOnce counts those of some files that ran beside one, itself among them, for longer than a rotation explains.
func (c *counted) atOnce(files []*counted) int {
	const rotation = 60
	if len(c.steady) == 0 {
		return 1
	}
	middle := (c.steady[0].From + c.steady.End()) / 2
	n := 1
	for _, other := range files {
		if other != c && other.steady.Seconds(middle-rotation, middle+rotation) == 2*rotation {
			n++
		}
	}
	return n
}

// captured returns the time in which all the places had all their captures.
func (p Places) captured(files []*counted) capture.Coverage {
	var all []keyset.Span
	for place, atOnce := range p {
		var own []keyset.Span
		for _, file := range filesOf(place, files) {
			own = append(own, file.steady...)
		}
		all = append(all, overlap(own, atOnce)...)
	}
	return overlap(all, len(p))
}

// overlap returns the time that lies in at least n of some spans.
func overlap(spans []keyset.Span, n int) (shared capture.Coverage) {
	changes := map[int64]int{}
	for _, span := range spans {
		changes[span.From]++
		changes[span.To]--
	}
	var open int
	var last int64
	for _, at := range slices.Sorted(maps.Keys(changes)) {
		if open >= n {
			shared = append(shared, keyset.Span{From: last, To: at})
		}
		open, last = open+changes[at], at
	}
	return keyset.Merge(shared)
}

func (p Places) with(other Places) Places {
	all := Places{}
	maps.Copy(all, p)
	for place, atOnce := range other {
		all[place] = max(all[place], atOnce)
	}
	return all
}

func (p Places) String() string { return strings.Join(slices.Sorted(maps.Keys(p)), " and ") }

// locate gives each jump without a place that in which it was loudest in its last day. If no file has it then, only
// captures that are not divided into sites can speak for it.
func locate(jumps []Jump, files []*counted) {
	type sent struct {
		*Jump
		in, loudest   *counted
		queries, most uint32
	}
	all := map[netip.Addr]*sent{}
	for i, jump := range jumps {
		if len(jump.Places) == 0 {
			all[jump.Address] = &sent{Jump: &jumps[i]}
		}
	}
	eachCount(files, all, func(s *sent, file *counted, c *count) {
		if int64(c.last) <= s.At-input.Day || int64(c.number)*slotSeconds > s.At {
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
	places := map[*counted]Places{nil: {topFolder: 1}}
	for _, s := range all {
		if file := s.loudest; places[file] == nil {
			places[file] = Places{file.place(): file.atOnce(filesOf(file.place(), files))}
		}
		s.Places = places[s.loudest]
	}
}
