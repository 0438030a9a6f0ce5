package traffic

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/keyset"
)

// One rule ends a saved jump: its own source is heard to be calm, against the usual rate that was saved with it, while
// the places of the jump are captured. Until then every search carries it on, whatever else it finds or lacks.

// With returns a jump with all that a saved one of the same source holds against it. The saved rate stays, since the
// captures that showed it may be gone.
func (j Jump) With(saved Jump) Jump {
	j.At, j.Places = max(j.At, saved.At), j.Places.with(saved.Places)
	j.LacksSigner = j.LacksSigner || saved.LacksSigner
	j.UsualPerDay = cmp.Or(saved.UsualPerDay, j.UsualPerDay)
	return j
}

// eachCount visits those of some sources.
func eachCount[T any](files []*counted, of map[netip.Addr]*T, visit func(*T, *counted, *count)) {
	if len(of) == 0 {
		return
	}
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

// A hearing is what the captures have of one source.
type hearing struct {
	count
	byHour map[int64]hourHeard
}

type hourHeard struct {
	queries
	last int64
}

func (h *hearing) add(_ *counted, c *count) {
	h.follow(c)
	number := int64(c.last) / input.Hour
	hour := h.byHour[number]
	hour.add(c)
	if hour.tries() > 0 {
		h.byHour[number] = hourHeard{hour.queries, max(hour.last, int64(c.last))}
	}
}

// calmFactor is half of what makes a jump, so that a source which goes on as it did is not calm by chance.
const calmFactor = jumpFactor / 2

// follow brings a saved jump up to date, and reports whether it is over. Its source must have been heard twice since
// it was last loud, and have been quiet in at least an hour that was captured in between.
func (j *Jump) follow(h *hearing, zone Zone, captured capture.Coverage) (isOver bool) {
	hasSigner := int64(h.signalled) > j.At && zone.Signers != nil
	j.LacksSigner = zone.lacksSigner(h.signal) || j.LacksSigner && !hasSigner
	usual := max(j.UsualPerDay/float64(input.Day), zone.leastRate())
	isLoud := func(queries, from, to int64) bool {
		return float64(queries) >= calmFactor*usual*float64(captured.Seconds(from, to))
	}
	// quiet runs from the first fetch after the last loud hour to the latest, and between counts the later ones.
	var quiet keyset.Span
	var between int64
	for _, number := range slices.Sorted(maps.Keys(h.byHour)) {
		hour, end := h.byHour[number], (number+1)*input.Hour
		isLoudIn := func(window int64) bool {
			var queries int64
			for back := range window / input.Hour {
				queries += h.byHour[number-back].tries()
			}
			return queries >= calmFactor && isLoud(queries, end-window, end)
		}
		switch {
		case hour.last <= j.At:
		case slices.ContainsFunc(windows[:], isLoudIn):
			j.At = max(j.At, min(hour.last, zone.Now))
			quiet, between = keyset.Span{}, 0
		case quiet.From == 0:
			quiet.From = hour.last
		case captured.Seconds(end-input.Hour, end) == 0:
			quiet.To = hour.last
		default:
			quiet.To, between = hour.last, between+hour.tries()
		}
	}
	return !j.LacksSigner && captured.Seconds(quiet.From, quiet.To) >= input.Hour &&
		!isLoud(between, quiet.From, quiet.To)
}

// addStanding carries on the saved jumps that the captures do not show to be over.
func (j *Jumps) addStanding(zone Zone, files []*counted, provesCalm bool) {
	standing, heard := slices.Clone(zone.Standing), map[netip.Addr]*hearing{}
	locate(standing, files)
	for _, jump := range standing {
		heard[jump.Address] = &hearing{byHour: map[int64]hourHeard{}}
	}
	eachCount(files, heard, (*hearing).add)
	found := map[netip.Addr]int{}
	for i, jump := range j.Jumps {
		found[jump.Address] = i
	}
	sound, captured := slices.DeleteFunc(slices.Clone(files), (*counted).isGarbled), map[string]capture.Coverage{}
	stopped := Places{}
	for _, jump := range standing {
		key := fmt.Sprint(map[string]int(jump.Places))
		if _, known := captured[key]; !known {
			captured[key] = jump.Places.captured(sound)
		}
		isOver := jump.follow(heard[jump.Address], zone, captured[key])
		if i, again := found[jump.Address]; again {
			j.Jumps[i] = j.Jumps[i].With(jump)
		} else if !isOver || !provesCalm {
			j.Jumps = append(j.Jumps, jump)
			if max(captured[key].End(), jump.At)+StaleAfter < j.Until {
				maps.Copy(stopped, jump.Places)
			}
		}
	}
	if len(stopped) > 0 {
		j.Notes = append(j.Notes, fmt.Sprintf("Saved jumps stand until all the captures of %s go on.", stopped))
	}
}
