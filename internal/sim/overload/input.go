package overload

import (
	"iter"
	"slices"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/parallel"
)

// solverInput is a census in order of time. Any number of solvers can share it.
type solverInput struct {
	calendar *Calendar
	sources  []source
	changes  []sourceChange
	// singles holds the series that happen once, by block. Those of blocks with too few for a surge are in sparse.
	singles, sparse []single
	// cycles holds the others, and windows those of them that may make a surge.
	cycles  []series
	windows []windowInput
}

type single struct {
	first, end, count int32
	// kind is the source, followed by the bits of the role.
	kind int32
}

// fewestInSurge is how many of the sample it takes.
const fewestInSurge = 4

// newSolverInput takes a sorted census. It leaves out the doubtful load, unless most is set.
func newSolverInput(calendar *Calendar, census *Count, most bool) *solverInput {
	wanted := func(source int32) bool { return most || !census.sources[source].doubtful }
	in := &solverInput{calendar: calendar, sources: census.sources}
	steps := []func(){
		func() {
			in.changes = slices.DeleteFunc(census.allChanges(), func(c sourceChange) bool { return !wanted(c.source) })
		},
		func() { in.sortSeries(census.seriesInParts(wanted)) },
	}
	parallel.For(len(steps), func(i int) { steps[i]() })
	return in
}

// seriesInParts divides the series of the wanted sources into parts that can be read at the same time.
func (c *Count) seriesInParts(wanted func(source int32) bool) (parts []iter.Seq[series]) {
	add := func(all iter.Seq[series]) {
		parts = append(parts, func(yield func(series) bool) {
			all(func(s series) bool { return !wanted(s.source) || yield(s) })
		})
	}
	for some := range slices.Chunk(c.series, 1<<16) {
		add(slices.Values(some))
	}
	for _, b := range c.batches {
		add(func(yield func(series) bool) { b.read(yield) })
	}
	return parts
}

// sortSeries is a counting sort, since there can be millions. Nothing depends on their order within a block.
func (in *solverInput) sortSeries(parts []iter.Seq[series]) {
	// While they are counted, next is the number of a block's series. Then it is the place of the next one.
	blocks := make([]struct{ next, resolvers atomic.Int32 }, in.calendar.End/blockSeconds+1)
	cycles := make([][]series, len(parts))
	parallel.For(len(parts), func(i int) {
		for one := range parts[i] {
			if one.every != 0 {
				cycles[i] = append(cycles[i], one)
				continue
			}
			block := &blocks[one.first/blockSeconds]
			block.next.Add(1)
			if block.resolvers.Load() < fewestInSurge {
				block.resolvers.Add(int32(one.count))
			}
		}
	})
	var total int32
	for i := range blocks {
		if block := &blocks[i]; block.resolvers.Load() >= fewestInSurge {
			total += block.next.Swap(total)
		}
	}
	in.singles = make([]single, total)
	sparse := make([][]single, len(parts))
	parallel.For(len(parts), func(i int) {
		for one := range parts[i] {
			block := &blocks[one.first/blockSeconds]
			alone := single{one.first, one.end, int32(one.count), one.source<<roleBits | int32(one.role)}
			switch {
			case one.every != 0:
			case block.resolvers.Load() >= fewestInSurge:
				in.singles[block.next.Add(1)-1] = alone
			default:
				sparse[i] = append(sparse[i], alone)
			}
		}
	})
	in.sparse = slices.Concat(sparse...)
	in.cycles = tidySeries(slices.Concat(cycles...))
	in.windows = findWindows(in.sources, in.cycles)
}
