package population

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/plan"
)

// Source is one file of a population. Its name's extension gives its format.
type Source struct {
	Name string
	// Data is the file's content. If it is nil, the file is read from the disk.
	Data []byte
}

// Read combines files of groups and inventories, and checks all that needs no plan.
func Read(paths ...string) (*Population, error) { return ReadFor(nil, paths...) }

// ReadFor is Read and, unless the plan is nil, Check. It goes through an inventory once instead of twice.
func ReadFor(against *plan.Plan, paths ...string) (*Population, error) {
	sources := make([]Source, len(paths))
	for i, path := range paths {
		sources[i].Name = path
	}
	r := newReader(sources...)
	r.against = against
	return r.combine()
}

// Parse is Read for one file in memory.
func Parse(name string, data []byte) (*Population, error) {
	return ParseWithin(context.Background(), Source{Name: name, Data: append([]byte{}, data...)})
}

// ParseWithin is Combine for work that a memory guard may interrupt.
func ParseWithin(ctx context.Context, sources ...Source) (*Population, error) {
	return newReader(sources...).within(ctx).combine()
}

// Combine is Read for files that may be in memory.
func Combine(sources ...Source) (*Population, error) { return newReader(sources...).combine() }

func (r *reader) combine() (*Population, error) {
	if len(r.sources) == 0 {
		return nil, fault.BadInputf("no population is given").WithFix("name a file with --population")
	}
	if err := r.readAll(); err != nil {
		return nil, err
	}
	if err := r.finish(); err != nil {
		return nil, err
	}
	p := r.Population // a copy lets the rows' text be collected
	const manyRows = 1 << 18
	if len(p.rows) > manyRows { // The check then works in their memory. Fresh pages are dear in a virtual machine.
		runtime.GC()
	}
	check := p.checkAlone
	if against := r.against; against != nil {
		check = func() error { return p.Check(against) }
	}
	if err := check(); err != nil {
		return nil, err
	}
	return &p, nil
}

// reader gathers files into a Population.
type reader struct {
	Population
	// against is the plan, if it is known.
	against *plan.Plan
	// sources grows as files name inventories.
	sources  []Source
	profiles map[string]*writtenProfile
	encoder  *value.Encoder
	gathered *inventory.Collection
	// storedGroups has the sorted names of the population that is being added to.
	storedGroups []string
}

func newReader(sources ...Source) *reader {
	encoder := value.NewEncoder()
	return &reader{
		sources: slices.Clone(sources),
		Population: Population{
			Manifest: &Manifest{Format: groupsFormat}, Chunks: Chunks{}, groups: map[string]*writtenGroup{},
		},
		profiles: map[string]*writtenProfile{},
		encoder:  encoder,
		gathered: &inventory.Collection{
			Counts: map[string]int{}, Upstreams: encoder.Upstreams, Room: func(int64) error { return nil },
		},
	}
}

// within holds a reader to the memory guard of some work.
func (r *reader) within(ctx context.Context) *reader {
	r.gathered.Room = func(bytes int64) error { return memory.Room(ctx, bytes) }
	return r
}

func (r *reader) readAll() error {
	for len(r.files) < len(r.sources) {
		if err := r.read(r.sources[len(r.files)]); err != nil {
			return err
		}
	}
	return r.joinGroups()
}

func (r *reader) read(source Source) error {
	r.files = append(r.files, source.Name)
	var content io.Reader = bytes.NewReader(source.Data)
	if source.Data == nil {
		file, err := os.Open(source.Name)
		if err != nil {
			return input.Unreadable(source.Name, err)
		}
		defer file.Close()
		content = file
	}
	if inventory.IsNamed(source.Name) {
		return r.gathered.Read(content, source.Name, len(r.files)-1)
	}
	if slices.Contains([]string{".xlsx", ".xls", ".ods", ".numbers"}, strings.ToLower(filepath.Ext(source.Name))) {
		return fault.BadInputf("a workbook cannot be read").At(source.Name, 0).WithFix("save the sheet as CSV (UTF-8)")
	}
	data, err := io.ReadAll(io.LimitReader(content, input.MaxFileBytes+1))
	if err != nil {
		return input.Unreadable(source.Name, err)
	}
	if jsonInventory.Match(data) {
		return fault.BadInputf("this looks like an inventory, which is not read from one JSON document").
			At(source.Name, 1).
			WithFix("put each resolver's object on a line of its own, in a file whose name ends in .jsonl")
	}
	if err := r.gathered.Room(input.LoadedBytes(data)); err != nil {
		return err
	}
	return r.readGroups(source.Name, data)
}

var jsonInventory = regexp.MustCompile(`^\s*(\[\s*\{|\{\s*"id")`)

// finish writes the manifest and the chunks.
func (r *reader) finish() error {
	m := r.Manifest
	for _, name := range slices.Sorted(maps.Keys(r.profiles)) {
		m.Profiles = append(m.Profiles, r.profiles[name].CustomProfile)
	}
	groups := map[string]Group{}
	for name, g := range r.groups {
		if g.Count > 0 {
			groups[name] = g.Group
		}
	}
	for name, rows := range r.gathered.Counts {
		groups[name] = Group{Name: name, Count: groups[name].Count, Fields: groups[name].Fields, Rows: rows}
	}
	names := slices.Sorted(maps.Keys(groups))
	for _, name := range names {
		m.Groups = append(m.Groups, groups[name])
	}
	switch last := r.files[len(r.files)-1]; {
	case len(names) == 0:
		return fault.BadInputf("the population has no resolvers").At(last, 0).
			WithFix("add a group with a name and a count, or a row")
	case len(names) > MaxGroups:
		return fault.BadInputf("the population has %d groups, and the limit is %d", len(names), MaxGroups).At(last, 0).
			WithFix("put what tells resolvers apart in their id or owner")
	case m.Len() > MaxResolvers:
		return inventory.TooManyResolvers().At(last, 0)
	}
	return r.packRows()
}

func (r *reader) packRows() error {
	rows := inventory.Merge(r.gathered.Batches)
	r.gathered.Batches, r.rows = nil, make([]inventory.Origin, len(rows))
	if len(rows) == 0 {
		return nil
	}
	err := parallel.Try((len(rows)+ShardSize-1)/ShardSize, func(shard int) error {
		for i := shard * ShardSize; i < min((shard+1)*ShardSize, len(rows)); i++ {
			if err := r.checkID(rows, i); err != nil {
				return err
			}
			r.rows[i] = rows[i].Origin
		}
		return nil
	})
	if err := cmp.Or(err, r.checkSources(rows)); err != nil {
		return err
	}
	chunks := store.Cut(rows, (*inventory.Row).Key)
	caches := make([][]inventory.Row, len(chunks))
	hasCacheGroup := slices.ContainsFunc(r.Manifest.Groups, func(g Group) bool { return r.encoder.Upstreams[g.Name] })
	parallel.For(len(chunks), func(c int) {
		for i := range chunks[c] {
			row := &chunks[c][i]
			row.Number = int32(i)
			if r.encoder.Upstreams[row.ID] || hasCacheGroup && r.encoder.Upstreams[row.Group] {
				caches[c] = append(caches[c], *row)
			}
		}
	})
	r.Manifest.Format = Format
	r.Manifest.Inventory = r.store(chunks)
	r.Manifest.Caches = r.store(store.Cut(slices.Concat(caches...), (*inventory.Row).Key))
	return nil
}

// checkID refuses the i-th of the sorted rows if its id is taken.
func (r *reader) checkID(rows []inventory.Row, i int) error {
	id, at := rows[i].ID, rows[i].Origin
	if i > 0 && rows[i-1].ID == id {
		other := rows[i-1].Origin
		return fault.BadInputf("duplicate id %s", input.Quote(id)).At(r.files[at.File], int(at.Line)).
			WithFix("remove or rename this row or the one %s", whereWritten(r.files[other.File], int(other.Line)))
	}
	if len(r.groups) == 0 {
		return nil
	}
	name, n := splitID(id)
	if g := r.groups[name]; g != nil && n <= g.Count {
		return fault.BadInputf("duplicate id %s", input.Quote(id)).At(r.files[at.File], int(at.Line)).
			WithFix("rename this row, or the group %s that generates the same id", whereWritten(g.file, g.line))
	}
	return nil
}

func (r *reader) store(parts [][]inventory.Row) []Chunk {
	if len(parts) == 0 {
		return nil
	}
	chunks, stored := make([]Chunk, len(parts)), make([][]byte, len(parts))
	parallel.For(len(parts), func(i int) { chunks[i], stored[i] = pack(parts[i]) })
	for i, c := range chunks {
		r.Chunks[c.Hash] = stored[i]
	}
	return chunks
}
