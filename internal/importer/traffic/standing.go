package traffic

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/capture"
)

// Standing is some saved jumps. Each lasts until its source is heard to be calm while the captures go on where it
// jumped, since a source that fails at one site may send little or nothing to another.
type Standing struct {
	Sources []netip.Addr
	Places  []string
	// First and Last are the seconds at which they were first and last saved.
	First, Last int64
}

func folderOf(top, path string) string {
	below, _ := filepath.Rel(top, filepath.Dir(path)) // It was found there.
	names := slices.DeleteFunc(strings.Split(filepath.ToSlash(below), "/"), func(name string) bool {
		return !strings.ContainsFunc(name, unicode.IsLetter)
	})
	return strings.Join(append(names, ""), "/")
}

// place returns the file's folder, with the address that was asked most. dnstap has none.
func (c *counted) place() string {
	if len(c.Asked) == 0 {
		return cmp.Or(c.folder, "./")
	}
	return c.folder + slices.MaxFunc(slices.Collect(maps.Keys(c.Asked)), func(a, b capture.Address) int {
		return cmp.Or(cmp.Compare(c.Asked[a].Queries, c.Asked[b].Queries), a.Addr().Compare(b.Addr()))
	}).Addr().String()
}

func (c *counted) isOf(place string) bool {
	slash := strings.LastIndex(place, "/") + 1
	if strings.TrimPrefix(place[:slash], "./") != c.folder {
		return false
	}
	for server := range c.Asked {
		if server.Addr().String() == place[slash:] {
			return true
		}
	}
	return len(c.Asked) == 0 || place[slash:] == ""
}

// eachCount visits those of some sources.
func eachCount[T any](files []*counted, of map[netip.Addr]*T, visit func(*T, *counted, *count)) {
	for _, file := range files {
		for _, counts := range file.parts {
			for i := range counts {
				if sum := of[counts[i].source.Addr()]; sum != nil {
					visit(sum, file, &counts[i])
				}
			}
		}
	}
}

// addPlaces adds where each source was loudest, in the last day in which it jumped.
func (j *Jumps) addPlaces(files []*counted) {
	if len(j.Jumps) == 0 {
		return
	}
	type sent struct {
		in, loudest   *counted
		queries, most uint32
	}
	all := map[netip.Addr]*sent{}
	for _, jump := range j.Jumps {
		all[jump.Address] = new(sent)
	}
	eachCount(files, all, func(s *sent, file *counted, c *count) {
		if int64(c.last) <= j.Until-input.Day {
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
	seen := map[*counted]bool{nil: true}
	for _, s := range all {
		if !seen[s.loudest] {
			j.Places, seen[s.loudest] = append(j.Places, s.loudest.place()), true
		}
	}
	j.Places = slices.Compact(slices.Sorted(slices.Values(j.Places)))
}

// A hearing is what the captures have of one source.
type hearing struct {
	count
	byHour map[uint32]uint32
}

func (h *hearing) add(_ *counted, c *count) {
	h.follow(c)
	h.byHour[c.last/uint32(input.Hour)] += slices.Max(c.queries[:])
}

// isCalmAfter reports whether it has since signalled, or has asked at about the rate of the last hours in which it was
// heard. A fetch that follows only a storm, or nothing, may have strayed from a site that is no longer captured.
func (h *hearing) isCalmAfter(second int64) bool {
	hours := slices.Sorted(maps.Keys(h.byHour))
	hours = hours[max(len(hours)-3, 0):]
	isLouder := func(hour uint32) bool { return h.byHour[hour] >= jumpFactor*h.byHour[hours[len(hours)-1]] }
	isSteady := len(hours) > 1 && !slices.ContainsFunc(hours, isLouder)
	return int64(h.signalled) > second || int64(h.last) > second && isSteady
}

// addUnheard carries on the standing jumps that the captures do not show to be over.
func (j *Jumps) addUnheard(zone Zone, files []*counted) {
	standing := zone.Standing
	if j.Until < standing.Last || len(standing.Sources) == 0 {
		return
	}
	heard := map[netip.Addr]*hearing{}
	for _, source := range standing.Sources {
		heard[source] = &hearing{byHour: map[uint32]uint32{}}
	}
	for _, jump := range j.Jumps {
		delete(heard, jump.Address)
	}
	eachCount(files, heard, (*hearing).add)
	stopped := slices.IndexFunc(standing.Places, func(place string) bool {
		return !slices.ContainsFunc(files, func(file *counted) bool {
			return file.Queries > 0 && file.Covered.End() > max(standing.Last+1, j.Until-StaleAfter) && file.isOf(place)
		})
	})
	if stopped >= 0 && j.Until > standing.Last+StaleAfter {
		j.Notes = append(j.Notes, fmt.Sprintf("The saved jumps stand until the captures of %s go on.",
			standing.Places[stopped]))
	}
	carries := stopped >= 0
	for _, source := range standing.Sources {
		h := heard[source]
		if h == nil {
			continue
		}
		if lacks := zone.lacksSigner(h.signal); stopped >= 0 || lacks || !h.isCalmAfter(standing.Last) {
			j.Jumps, carries = append(j.Jumps, Jump{Address: source, LacksSigner: lacks}), true
		}
	}
	if carries {
		j.Places = slices.Compact(slices.Sorted(slices.Values(slices.Concat(j.Places, standing.Places))))
	}
}
