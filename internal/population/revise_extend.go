package population

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// storedName stands for the stored population among the files that are read. Nothing in it has a line.
const storedName = "the run's population"

// whereWritten says where something was written, after "the one".
func whereWritten(file string, line int) string {
	if line == 0 {
		return "in " + file
	}
	return fmt.Sprintf("at %s:%d", file, line)
}

// Extend returns what Combine would make of the roster's own files and some more.
// Its rows are taken as they are stored. Once it has had updates, new rows join it as an update's do.
func (r *Roster) Extend(ctx context.Context, sources ...Source) (*Population, error) {
	if len(r.manifest.Facts) > 0 {
		p, _, err := (&reviser{from: r, adding: true}).revise(ctx, sources)
		return p, err
	}
	to, err := r.reopen(ctx, sources...)
	if err != nil {
		return nil, err
	}
	err = parallel.Each(ctx, len(r.manifest.Inventory), func(i int) error {
		rows, upstreams, err := r.unpack(i)
		return cmp.Or(err, to.gathered.Add(rows, upstreams))
	})
	if err != nil {
		return nil, err
	}
	return r.combineWith(to)
}

// checkNewGroups refuses a new group that generates the id of a stored row.
func (v *reviser) checkNewGroups() error {
	chunks := map[int]bool{}
	for name, g := range v.groups {
		for i := max(v.from.chunkWith(name+"-1"), 0); g.file != storedName && i <= v.from.chunkWith(name+"-:"); i++ {
			chunks[i] = true
		}
	}
	for _, i := range slices.Sorted(maps.Keys(chunks)) {
		p, err := v.from.openRecords(i)
		if err != nil {
			return err
		}
		for id, record := range p.records {
			name, n := splitID(id)
			if g := v.groups[name]; g != nil && n <= g.Count && record.Exists() {
				return fault.BadInputf("duplicate id %s", input.Quote(id)).At(g.file, g.line).
					WithFix("rename this group, since a row in %s has that id", storedName)
			}
		}
	}
	return nil
}

// combineWith finishes a reader that reopen gave.
func (r *Roster) combineWith(to *reader) (*Population, error) {
	p, err := to.combine()
	if err != nil {
		return nil, err
	}
	next := &Roster{manifest: p.Manifest, chunks: p.Chunks}
	if err := next.prepare(); err != nil {
		return nil, err
	}
	return p, r.checkNames(next, to.encoder.Upstreams)
}

// checkNames refuses a later roster that gives a second meaning to the name of an upstream,
// since those who forward to that name might silently move to the newcomer.
func (r *Roster) checkNames(next *Roster, upstreams map[string]bool) error {
	for _, name := range slices.Sorted(maps.Keys(upstreams)) {
		if next.isAmbiguous(name) && !r.isAmbiguous(name) {
			return fault.BadInputf("resolvers forward to %s, which would be both a resolver's id and a group",
				input.Quote(name)).WithFix("give the new resolver or group another name")
		}
	}
	return nil
}

// isAmbiguous reports whether an upstream's name is that of a resolver, and of a group with other members.
func (r *Roster) isAmbiguous(name string) bool {
	index, isResolver := r.findCacheID(name)
	g, isGroup := slices.BinarySearch(r.groupNames, name)
	return isResolver && isGroup && (r.groups[g].size > 1 || r.groups[g].member(0) != index)
}

// RepeatedBy reports whether an extension adds nothing but promises that the roster has, in the same order, and that
// can postpone none of their owners' later ones. Nothing else comes of such copies.
// Promises have no names, so Extend cannot refuse them as it does a repeat of anything else.
func (r *Roster) RepeatedBy(extended *Manifest) bool {
	known := r.manifest.Promises
	added := extended.Promises[len(known):]
	if extended.Items() != r.manifest.Items()+len(added) {
		return false
	}
	same := func(a, b Promise) bool { return a.partOf(b) && b.partOf(a) }
	for to := len(known); to >= len(added); to-- {
		if from := to - len(added); slices.EqualFunc(known[from:to], added, same) {
			return !r.wouldPostpone(from, to)
		}
	}
	return false
}

// wouldPostpone reports whether any in a range of the promises may name a later date than its owner's next ones.
func (r *Roster) wouldPostpone(from, to int) bool {
	known := r.manifest.Promises
	for i := from; i < to; i++ {
		for k := to; k < len(known); k++ {
			if known[i].meets(known[k]) && r.latest(&r.promises[i]) > r.earliest(&r.promises[k]) {
				return true
			}
		}
	}
	return false
}

// latest returns about the last date that a promise may name, or the plan's start if that is later.
func (r *Roster) latest(m *boundPromise) (last int64) {
	p := r.program
	if m.terms != 0 {
		last = p.most(p.terms[m.terms].first + termFrom)
	}
	p.items(m.recipe[value.Installs], func(install *term) { last = max(last, p.most(install.first+value.InstallAt)) })
	return last
}

// Items counts the resolvers, profiles and promises. Every extension raises it.
func (m *Manifest) Items() int {
	items := len(m.Profiles) + len(m.Promises)
	for _, g := range m.Groups {
		items += g.Count + g.Rows
	}
	return items
}

// reopen returns a reader that has all of the roster but its rows, and has yet to read some files.
func (r *Roster) reopen(ctx context.Context, sources ...Source) (*reader, error) {
	to := newReader(append([]Source{{Name: storedName}}, sources...)...).within(ctx)
	to.files, to.storedGroups = []string{storedName}, r.groupNames
	to.Manifest.Promises, to.Manifest.BlurredUntil = slices.Clone(r.manifest.Promises), r.manifest.BlurredUntil
	for _, p := range r.manifest.Profiles {
		to.profiles[p.Name] = &writtenProfile{CustomProfile: p, file: storedName}
	}
	for _, g := range r.manifest.Groups {
		if g.Count == 0 {
			continue
		}
		g.Rows = 0
		to.groups[g.Name] = &writtenGroup{Group: g, file: storedName}
		to.generated += g.Count
		for f, value := range value.Cells(string(g.Fields)) {
			if err := to.encoder.NoteUpstreams(f, value); err != nil {
				return nil, err
			}
		}
	}
	return to, nil
}

// unpack undoes pack for the inventory's i-th chunk, and also returns the names that the rows forward to.
func (r *Roster) unpack(i int) (rows []inventory.Row, upstreams map[string]bool, _ error) {
	p, err := r.openRecords(i)
	if err != nil {
		return nil, nil, err
	}
	for id, record := range p.records {
		rows = append(rows, copyOf(id, record, 0))
	}
	upstreams, err = upstreamsIn(p.columns)
	return rows, upstreams, err
}

// upstreamsIn returns the names that the rows of some columns forward to.
func upstreamsIn(columns *store.Columns) (map[string]bool, error) {
	e := value.NewEncoder()
	for _, f := range [...]int{value.Upstream, value.Candidates} {
		for _, stored := range columns[f].Values {
			if err := e.NoteUpstreams(f, stored); err != nil {
				return nil, err
			}
		}
	}
	return e.Upstreams, nil
}
