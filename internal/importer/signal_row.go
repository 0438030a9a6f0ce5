package importer

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/facts"
)

// A streak is one set of keys that a source signalled on each day from first to last.
type streak struct {
	// held is a position in a signalImport's sets.
	held        int32
	first, last signals.Day
}

// A signalImport turns a log into rows.
type signalImport struct {
	*inventoryImport
	// sets holds each distinct set of named keys, and named the position there of each of the log's sets of tags.
	sets  [][]string
	named []int32
}

// nameSets puts the smallest sets first. One without any key of the rollover is just population.OtherKey.
func (im *signalImport) nameSets(log *signals.Log, names map[uint16]string) {
	held := make([][]string, len(log.Sets))
	for i, tags := range log.Sets {
		for _, tag := range tags {
			if name, ok := names[tag]; ok {
				held[i] = sortedSet(held[i], []string{name})
			}
		}
		if held[i] == nil {
			held[i] = []string{population.OtherKey}
		}
	}
	bySize := func(a, b []string) int { return cmp.Or(len(a)-len(b), slices.Compare(a, b)) }
	im.sets = slices.CompactFunc(slices.SortedFunc(slices.Values(held), bySize), slices.Equal)
	for _, keys := range held {
		i, _ := slices.BinarySearchFunc(im.sets, keys, bySize)
		im.named = append(im.named, int32(i))
	}
}

// appendStreaks appends all that a source has signalled, and ends with the smallest set of its last day.
func (im *signalImport) appendStreaks(streaks []streak, own []signals.Signal) []streak {
	for _, signal := range own {
		streaks = append(streaks, streak{im.named[signal.Set], signal.Day, signal.Day})
	}
	slices.SortFunc(streaks, func(a, b streak) int { return int(cmp.Or(a.held-b.held, int32(a.last-b.last))) })
	joined := streaks[:1]
	for _, s := range streaks[1:] {
		if last := &joined[len(joined)-1]; s.held == last.held && s.first <= last.last+1 {
			last.last = s.last
		} else {
			joined = append(joined, s)
		}
	}
	slices.SortFunc(joined, func(a, b streak) int { return int(cmp.Or(int32(a.last-b.last), b.held-a.held)) })
	return joined
}

// appendStreakKey appends bytes that only equal streaks have.
func appendStreakKey(key []byte, streaks []streak) []byte {
	for _, s := range streaks {
		key = binary.AppendVarint(binary.AppendVarint(key, int64(s.held)), int64(s.first)<<32+int64(s.last))
	}
	return key
}

// describeSources makes the rows, and counts them by the keys of their last day.
func (im *signalImport) describeSources(log *signals.Log) (counts map[string]int, _ error) {
	shared, holders := map[string]Cells{}, make([]int, len(im.sets))
	var streaks []streak
	var key []byte
	im.Rows = make([]Row, len(log.Sources))
	for i, source := range log.Sources {
		streaks = im.appendStreaks(streaks[:0], log.Of(i))
		key = appendStreakKey(key[:0], streaks)
		cells := shared[string(key)]
		if listed := im.listed(source) != nil; listed || cells == nil {
			given := im.given(source)
			if err := checkGivenForSource(source, given); err != nil {
				return nil, err
			}
			cells = im.sourceCells(streaks, given)
			if given["software"] != "" && im.listed(source)["software"] == "" {
				cells.assume("software")
			}
			if !listed {
				shared[string(key)] = cells
			}
		}
		im.Rows[i] = Row{ID: source, Cells: cells}
		holders[streaks[len(streaks)-1].held]++
	}
	parallel.Sort(im.Rows, func(a, b Row) int { return strings.Compare(a.ID, b.ID) })
	counts = map[string]int{}
	for i, sources := range holders {
		anchors := nameList(im.sets[i])
		if anchors == population.OtherKey {
			anchors = "no key of the rollover"
		}
		if sources > 0 {
			counts[anchors] = sources
		}
	}
	return counts, nil
}

// sourceCells writes down what a source has signalled, and what the user says of it.
func (im *signalImport) sourceCells(streaks []streak, given Cells) Cells {
	earlier, last := streaks[:len(streaks)-1], streaks[len(streaks)-1]
	held := im.sets[last.held]
	cells := Cells{
		"group": facts.SignalGroup, "updates": "opaque",
		"anchors": nameList(held), "observed_at": input.FormatDate(last.last.Time()),
	}
	if given["learned"] != "" { // That is an observation of the user's own, in place of the signals.
		cells["candidates"] = recordList(eitherWay)
		return cells.complete(given)
	}
	if given["anchors"] != "" { // That is its image, and the signal still shows what it trusts.
		cells["learned"] = learnedList(held, nil)
	}
	if last.first < last.last {
		earlier = append(slices.Clip(earlier), streak{last.held, last.first, last.last - 1})
	}
	var records []string
	for _, s := range earlier {
		dates := "at: " + input.FormatDate(s.first.Time())
		if s.last > s.first {
			dates += ", until: " + input.FormatDate(s.last.Time())
		}
		records = append(records, "{"+dates+", anchors: "+jsonText(im.sets[s.held])+"}")
	}
	cells[sourceColumn], cells["seen_before"] = facts.Signal.String(), recordList(records)
	return cells.complete(given)
}
