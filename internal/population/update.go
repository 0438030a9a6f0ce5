package population

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/value"
)

// A Change is what an update did to one resolver.
type Change struct {
	ID string `json:"id"`
	// Added is set for a new id. Otherwise Fields names those that differ. Changes may share that list.
	Added  bool     `json:"added,omitempty"`
	Fields []string `json:"fields,omitempty"`
}

// Update returns the roster's population after the rows of some inventories have replaced, for the same ids,
// the fields that they give. New ids are added, and nobody leaves. The changes are in order of id.
func (r *Roster) Update(ctx context.Context, sources ...Source) (*Population, []Change, error) {
	to, err := r.reopen(ctx, sources...)
	if err != nil {
		return nil, nil, err
	}
	news, err := readUpdates(ctx, to.sources)
	if err != nil {
		return nil, nil, err
	}
	for _, source := range sources {
		to.files = append(to.files, source.Name)
	}
	// Each chunk takes the news up to the next one's first id.
	chunks := r.manifest.Inventory
	changes := make([][]Change, max(len(chunks), 1))
	boundary := func(chunk int) int {
		switch chunk {
		case 0:
			return 0
		case len(changes):
			return len(news)
		}
		return sort.Search(len(news), func(i int) bool { return news[i].id >= chunks[chunk].FirstID })
	}
	gathered := gathering{reader: to}
	p := &updatePlan{r.start, r.timeline.Names(r.timeline.InitialSigners), r.timeline, r.isFixedProgram}
	err = parallel.Each(ctx, len(changes), func(i int) (err error) {
		var rows []row
		if i < len(chunks) {
			rows, err = r.unpack(chunks[i], value.NewEncoder())
			if err != nil {
				return err
			}
		}
		rows, changes[i], err = updateRows(rows, news[boundary(i):boundary(i+1)], p, to.files)
		if err != nil {
			return err
		}
		upstreams, err := upstreamsOf(rows)
		return cmp.Or(err, gathered.add(rows, upstreams, nil))
	})
	if err != nil {
		return nil, nil, err
	}
	updated, err := r.combineWith(to)
	return updated, slices.Concat(changes...), err
}

// isFixedProgram reports whether some software is known not to follow RFC 5011, and so not to signal.
func (r *Roster) isFixedProgram(software string) bool {
	i := slices.IndexFunc(r.software, func(name string) bool { return strings.EqualFold(name, software) })
	return i >= 0 && !r.profiles[i].TracksKeys
}

// readUpdates returns the sorted rows of all the sources but the first, which stands for the stored population.
func readUpdates(ctx context.Context, sources []Source) ([]row, error) {
	for _, source := range sources[1:] {
		if inventoryFormat(source.Name) == nil {
			return nil, fault.BadInputf("an update must be an inventory").At(source.Name, 0).
				WithFix("give a file in CSV or JSON Lines, with an id for each resolver")
		}
	}
	r := newReader(sources...).within(ctx)
	r.files = []string{storedName}
	if err := r.readAll(); err != nil {
		return nil, err
	}
	rows := mergeBatches(r.batches)
	for i := 1; i < len(rows); i++ {
		if rows[i].id == rows[i-1].id {
			return nil, r.checkID(rows, i)
		}
	}
	return rows, nil
}

// updateRows merges two sorted lists of rows.
func updateRows(stored, news []row, p *updatePlan, files []string) (rows []row, changes []Change, _ error) {
	rows = make([]row, 0, max(len(stored), len(news)))
	names := map[fieldSet][]string{}
	for _, update := range news {
		for len(stored) > 0 && stored[0].id < update.id {
			rows, stored = append(rows, stored[0]), stored[1:]
		}
		if len(stored) == 0 || stored[0].id != update.id {
			rows, changes = append(rows, update), append(changes, Change{ID: update.id, Added: true})
			continue
		}
		updated, differing, err := stored[0].updatedBy(update, p)
		if err != nil {
			return nil, nil, err.At(files[update.file], int(update.line))
		}
		rows, stored = append(rows, updated), stored[1:]
		if differing != 0 {
			if names[differing] == nil {
				names[differing] = differing.names()
			}
			changes = append(changes, Change{ID: update.id, Fields: names[differing]})
		}
	}
	return append(rows, stored...), changes, nil
}

// fieldValues holds a row's stored values. That of a field which is not given is empty.
type fieldValues [value.FieldCount]string

func (v *fieldValues) encode() string {
	encoded := make([]byte, 0, 256) // Most rows fit, and then this stays on the stack.
	for f, stored := range v {
		if stored != "" {
			encoded = value.AppendCell(encoded, f, stored)
		}
	}
	return string(encoded)
}

func (r row) byField() (values fieldValues) {
	for f, value := range value.Cells(r.cells) {
		values[f] = value
	}
	return values
}

// upstreamsOf returns the names that some rows forward to.
func upstreamsOf(rows []row) (map[string]bool, error) {
	e, seen := value.NewEncoder(), map[string]bool{}
	for _, r := range rows {
		for f, stored := range value.Cells(r.cells) {
			if f != value.Upstream && f != value.Candidates || seen[stored] {
				continue
			}
			seen[stored] = true
			if err := e.NoteUpstreams(f, stored); err != nil {
				return nil, err
			}
		}
	}
	return e.Upstreams, nil
}
