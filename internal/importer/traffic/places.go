package traffic

import (
	"cmp"
	"encoding/hex"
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
// lacks. Sites may share both, so each has the number of its captures that ran at once. Without a subfolder, it also
// names the machine, if its file has just one.
type Places map[string]int

// topFolder is the place of the files that lie in no subfolder, at any server.
const topFolder = "./"

const onMachine = " on machine "

// A date in a path begins with its year, and is spread over whole folders or lies in one name. Any other number may
// name a site.
const (
	pathYear      = `20[2-9]\d`
	pathMonth     = `(?:1[0-2]|0?[1-9]|W\d\d|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)`
	pathTime      = `[-_. T]?[0-2]\d(?:[-_:]?[0-5]\d){0,2}(?:Z|[-+]\d\d:?\d\d)?`
	dateInFolders = `(?:[-/]` + pathMonth + `[-/]\d\d?|/` + pathMonth + `)`
	dateInName    = `(?:[01]\d(?:[0-3]\d)?|W\d\d|[-_. ]` + pathMonth + `(?:[-_. ]\d\d?)?)(?:` + pathTime + `)?`
	// dateMark stands where a date was. No path holds it.
	dateMark = "\x00"
)

var (
	dates = regexp.MustCompile(
		`(?i)(?:` + pathYear + `/)?` + pathYear + `(?:` + dateInFolders + `(/)|` + dateInName + `(\D))`)
	hours = regexp.MustCompile(dateMark + `/` + pathTime + `/`)
)

// folderOf returns a file's subfolder without its dates. Any other difference makes another place. A folder below a
// date's may be an hour's, unless nothing else could name the site.
func folderOf(top, file string) string {
	below, _ := filepath.Rel(top, filepath.Dir(file)) // It was found there.
	marked := dates.ReplaceAllString(filepath.ToSlash(below)+"/", dateMark+"$1$2")
	clean := func(folder string) string { return path.Clean("./"+strings.ReplaceAll(folder, dateMark, "")) + "/" }
	if folder := clean(hours.ReplaceAllString(marked, "/")); folder != topFolder {
		return folder
	}
	return clean(marked)
}

// place names the file's, with the address that was asked most.
func (c *counted) place() string {
	place := c.folder
	if len(c.Asked) > 0 {
		place += slices.MaxFunc(slices.Collect(maps.Keys(c.Asked)), func(a, b capture.Address) int {
			return cmp.Or(cmp.Compare(c.Asked[a].Queries, c.Asked[b].Queries), a.Addr().Compare(b.Addr()))
		}).Addr().String()
	}
	if c.folder == topFolder && len(c.Machines) == 1 {
		place += onMachine + hex.EncodeToString([]byte(c.Machines[0]))
	}
	return place
}

// filesOf returns those that hold queries of a place.
func filesOf(place string, files []*counted) []*counted {
	folder, server := path.Split(place)
	server, machine, _ := strings.Cut(server, onMachine)
	name, _ := hex.DecodeString(machine) // Place has written it.
	return slices.DeleteFunc(slices.Clone(files), func(file *counted) bool {
		isAnothers := machine != "" && len(file.Machines) > 0 && !slices.Contains(file.Machines, string(name))
		if file.Queries == 0 || file.folder != folder || isAnothers {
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

// locate gives each jump without a place those in which it was loudest in its last day, until they have three quarters
// of its queries. So it is not calm there while it goes on as it did. If no file has it then, only captures that are
// not divided into sites can speak for it.
func locate(jumps []Jump, files []*counted) {
	type share struct {
		place   string
		atOnce  int
		queries int64
	}
	type sent struct {
		*Jump
		shares []share
		total  int64
	}
	all := map[netip.Addr]*sent{}
	for i, jump := range jumps {
		if len(jump.Places) == 0 {
			all[jump.Address] = &sent{Jump: &jumps[i]}
		}
	}
	var last *counted
	var here share
	byPlace := map[string][]*counted{}
	eachCount(files, all, func(s *sent, file *counted, c *count) {
		if int64(c.last) <= s.At-input.Day || int64(c.number)*slotSeconds > s.At {
			return
		}
		if file != last {
			place := file.place()
			if byPlace[place] == nil {
				byPlace[place] = filesOf(place, files)
			}
			last, here = file, share{place: place, atOnce: file.atOnce(byPlace[place])}
		}
		isHere := func(at share) bool { return at.place == here.place && at.atOnce == here.atOnce }
		i := slices.IndexFunc(s.shares, isHere)
		if i < 0 {
			i, s.shares = len(s.shares), append(s.shares, here)
		}
		queries := int64(slices.Max(c.queries[:]))
		s.shares[i].queries += queries
		s.total += queries
	})
	for _, s := range all {
		slices.SortStableFunc(s.shares, func(a, b share) int { return cmp.Compare(b.queries, a.queries) })
		s.Places = Places{}
		for i, left := 0, s.total; 4*left > s.total; i++ {
			at := s.shares[i]
			s.Places[at.place], left = max(s.Places[at.place], at.atOnce), left-at.queries
		}
		if s.total == 0 {
			s.Places[topFolder] = 1
		}
	}
}
