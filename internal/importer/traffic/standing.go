package traffic

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"halvard.example/rollcall/internal/base/input"
)

// Standing is some saved jumps. Each lasts until its source is heard to be calm while the captures go on where it
// jumped, since a source that fails at one site may send little or nothing to another.
type Standing struct {
	Sources []netip.Addr
	// Places is nil if they were saved without.
	Places []string
	// First and Last are the seconds at which they were first and last saved.
	First, Last int64
	// Slight is set if they were no departure, which the gate may yet make of them. They last only while their places
	// are not captured, or else all the sources that have come and gone would add up to one.
	Slight bool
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

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// A hearing is what the captures have of one source. It has only the hours since the jumps were first saved.
type hearing struct {
	count
	byHour map[uint32]uint32
}

// isCalm reports whether it has signalled a signer since its jump was saved, or has asked at about the rate of the last
// hours in which it was heard. A fetch that follows only a storm, or nothing, may have strayed from a site that is no
// longer captured.
func (h *hearing) isCalm(zone Zone) bool {
	if int64(h.signalled) > zone.Standing.Last && zone.Signers != nil {
		return true
	}
	hours := slices.Sorted(maps.Keys(h.byHour))
	if len(hours) < 2 || int64(h.last) <= zone.Standing.Last {
		return false
	}
	last := hours[len(hours)-1]
	isLone := h.byHour[last] <= oneFetch && h.byHour[last-1] == 0
	return !slices.ContainsFunc(hours[max(len(hours)-3, 0):], func(hour uint32) bool {
		isBusy := h.byHour[hour] > oneFetch && h.byHour[hour-1] > 0
		return h.byHour[hour] >= jumpFactor*h.byHour[last] || isLone && isBusy
	})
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
	eachCount(files, heard, func(h *hearing, _ *counted, c *count) {
		h.follow(c)
		if int64(c.last) > standing.First {
			h.byHour[c.last/uint32(input.Hour)] += slices.Max(c.queries[:])
		}
	})
	if standing.Places == nil {
		standing.Places = placesOf(standing.Sources, standing.Last, files)
		if standing.Slight {
			standing.Places = slices.DeleteFunc(standing.Places, func(place string) bool { return place == topFolder })
		}
	}
	stopped := slices.IndexFunc(standing.Places, func(place string) bool {
		return !slices.ContainsFunc(files, func(file *counted) bool {
			return file.Queries > 0 && file.Covered.End() > max(standing.Last+1, j.Until-StaleAfter) && file.isOf(place)
		})
	})
	if stopped >= 0 && j.Until > standing.Last+StaleAfter {
		j.Notes = append(j.Notes, fmt.Sprintf("The saved jumps stand until the captures of %s go on.",
			standing.Places[stopped]))
	}
	if stopped < 0 && standing.Slight {
		return
	}
	carries := stopped >= 0
	for _, source := range standing.Sources {
		h := heard[source]
		if h == nil {
			continue
		}
		if lacks := zone.lacksSigner(h.signal); stopped >= 0 || lacks || !h.isCalm(zone) {
			j.Jumps, carries = append(j.Jumps, Jump{Address: source, LacksSigner: lacks}), true
		}
	}
	if carries {
		j.Places = union(j.Places, standing.Places)
	}
}
