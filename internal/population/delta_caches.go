package population

import (
	"slices"
	"strings"

	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
)

// findChangedCaches reports whether only rows forward to them, and no generated group.
func (d *Delta) findChangedCaches() (onlyRows bool) {
	d.changedCaches = map[string]bool{}
	for _, pair := range [...][2]*Roster{{d.earlier, d.later}, {d.later, d.earlier}} {
		for _, cache := range pair[0].caches {
			if !pair[1].hasCacheLike(pair[0], cache) {
				d.noteCache(pair[0], cache)
			}
		}
	}
	r := d.later
	for known := 0; known < len(d.changedCaches); {
		known = len(d.changedCaches)
		for _, cache := range r.caches {
			if d.reaches(cache.program, &cache.recipes[cache.i]) {
				d.noteCache(r, cache)
			}
		}
	}
	return !slices.ContainsFunc(r.groups, func(g group) bool { return d.reaches(r.program, &g.recipe) })
}

// hasCacheLike reports whether a cache of another roster is one here too, with the same row.
func (r *Roster) hasCacheLike(other *Roster, theirs tableRow) bool {
	index, isCache := r.cacheIDs[theirs.ids[theirs.i]]
	if !isCache {
		return false
	}
	ours := r.caches[index]
	var a, b value.Row
	ours.columns.Read(ours.i, &a)
	theirs.columns.Read(theirs.i, &b)
	return a == b && r.groupNames[ours.groups[ours.i]] == other.groupNames[theirs.groups[theirs.i]]
}

func (d *Delta) noteCache(r *Roster, cache tableRow) {
	d.changedCaches[cache.ids[cache.i]], d.changedCaches[r.groupNames[cache.groups[cache.i]]] = true, true
}

// reaches reports whether a recipe of the later roster can forward to a cache that is known to have changed.
func (d *Delta) reaches(p *program, rec *recipe) (does bool) {
	p.targets(rec, func(_ int, to target) {
		if to.isGroup {
			does = does || d.changedCaches[d.later.groupNames[to.value]]
		} else {
			does = does || d.changedCaches[d.later.nameOf(to.value)]
		}
	})
	return does
}

// A clientTest tells, without deriving a row, whether it may forward to any of some names.
type clientTest struct {
	names   map[string]bool
	encoder *value.Encoder
	// answers holds those for each stored value that has been seen.
	answers map[string]bool
}

func newClientTest(names map[string]bool) *clientTest {
	return &clientTest{names, value.NewEncoder(), map[string]bool{}}
}

func (c *clientTest) passes(record facts.Record) bool {
	for field, stored := range record.Forwarding {
		if c.reaches(field, stored) {
			return true
		}
	}
	return false
}

func (c *clientTest) reaches(field int, stored string) bool {
	if stored == "" {
		return false
	}
	answer, known := c.answers[stored]
	if !known {
		clear(c.encoder.Upstreams)
		answer = c.encoder.NoteUpstreams(field, stored) != nil // Binding the row then says what is wrong.
		for name := range c.encoder.Upstreams {
			answer = answer || c.names[name]
		}
		const mostAnswers = 1 << 16
		if len(c.answers) == mostAnswers {
			clear(c.answers)
		}
		c.answers[strings.Clone(stored)] = answer
	}
	return answer
}

// suspectsIn returns in order the ids of a part whose records may pass. It reads no record.
func (c *clientTest) suspectsIn(p *part) []string {
	ids := p.walk.Having(func(f *facts.Fact) bool { return c.reaches(f.Forwarding()) })
	for _, field := range [...]int{value.Upstream, value.Candidates} {
		column := &p.columns[field]
		reaches := make([]bool, 1+len(column.Values))
		for i, stored := range column.Values {
			reaches[1+i] = c.reaches(field, stored)
		}
		for row := p.next; row < p.end; row++ {
			if reaches[column.Pick(row)] {
				ids = append(ids, p.rows.IDs[row])
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
