package population

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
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
// Its rows are taken as they are stored.
func (r *Roster) Extend(ctx context.Context, sources ...Source) (*Population, error) {
	to, err := r.reopen(ctx, sources...)
	if err != nil {
		return nil, err
	}
	gathered := gathering{reader: to}
	err = parallel.Each(ctx, len(r.manifest.Inventory), func(i int) error {
		e := value.NewEncoder()
		rows, err := r.unpack(r.manifest.Inventory[i], e)
		return cmp.Or(err, gathered.add(rows, e.Upstreams, nil))
	})
	if err != nil {
		return nil, err
	}
	return r.combineWith(to)
}

// combineWith finishes a reader that reopen gave. It refuses to give a second meaning to the name of an upstream,
// since those who forward to that name might silently move to the newcomer.
func (r *Roster) combineWith(to *reader) (*Population, error) {
	p, err := to.combine()
	if err != nil {
		return nil, err
	}
	next := &Roster{manifest: p.Manifest, chunks: p.Chunks}
	if err := next.prepare(); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(to.encoder.Upstreams)) {
		if next.isAmbiguous(name) && !r.isAmbiguous(name) {
			return nil, fault.BadInputf("resolvers forward to %s, which would be both a resolver's id and a group",
				input.Quote(name)).WithFix("give the new resolver or group another name")
		}
	}
	return p, nil
}

// isAmbiguous reports whether an upstream's name is that of a resolver, and of a group with other members.
func (r *Roster) isAmbiguous(name string) bool {
	index, isResolver := r.findCacheID(name)
	g, isGroup := slices.BinarySearch(r.groupNames, name)
	return isResolver && isGroup && (r.groups[g].size > 1 || r.groups[g].member(0) != index)
}

// RepeatedBy reports whether an extension adds nothing but mends that the roster has, in the same order.
// Mends have no names, so Extend cannot refuse them as it does a repeat of anything else.
func (r *Roster) RepeatedBy(extended *Manifest) bool {
	known := r.manifest.Mends
	added := extended.Mends[len(known):]
	if extended.Items() != r.manifest.Items()+len(added) {
		return false
	}
	for from := 0; from+len(added) <= len(known); from++ {
		if reflect.DeepEqual(known[from:from+len(added)], added) {
			return true
		}
	}
	return false
}

// Items counts the resolvers, profiles and mends. Every extension raises it.
func (m *Manifest) Items() int {
	items := len(m.Profiles) + len(m.Mends)
	for _, g := range m.Groups {
		items += g.Count + g.Rows
	}
	return items
}

// reopen returns a reader that has all of the roster but its rows, and has yet to read some files.
func (r *Roster) reopen(ctx context.Context, sources ...Source) (*reader, error) {
	to := newReader(append([]Source{{Name: storedName}}, sources...)...).within(ctx)
	to.files = []string{storedName}
	to.Manifest.Mends = slices.Clone(r.manifest.Mends)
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

// unpack undoes pack, and tells an encoder whom the rows forward to.
func (r *Roster) unpack(c Chunk, e *value.Encoder) ([]row, error) {
	t, columns, err := r.openColumns(c)
	if err != nil {
		return nil, err
	}
	for f := range columns {
		for _, value := range columns[f].values {
			if err := e.NoteUpstreams(f, value); err != nil {
				return nil, err
			}
		}
	}
	rows := make([]row, len(t.ids))
	var cells []byte
	for i, id := range t.ids {
		cells = cells[:0]
		for f := range columns {
			if pick := columns[f].pick(i); pick > 0 {
				cells = value.AppendCell(cells, f, columns[f].values[pick-1])
			}
		}
		rows[i] = row{id: id, group: r.groupNames[t.groups[i]], cells: string(cells)}
	}
	return rows, nil
}
