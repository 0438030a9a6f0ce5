package population

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/profile"
)

// Roster is a population under one plan and seed. It is safe for concurrent use.
//
// Resolvers are numbered from zero: first the generated ones, by group and N,
// and then the inventory's rows, by id.
type Roster struct {
	manifest *Manifest
	chunks   ChunkSource
	sheets   *store.Reader
	world    *facts.World
	seed     uint64

	// planned is false while Read checks what needs no plan.
	planned bool
	scope
	plan     *plan.Plan
	timeline *keyset.Timeline
	// saved is set if it is held to no limit that depends on the plan.
	saved bool
	// unsaved is nil unless its chunks have yet to be stored.
	unsaved *Population

	// Names are in the order of what they name.
	software, groupNames []string
	profiles             []*profile.Profile
	groups               []group
	// program holds the recipes of groups and promises.
	program  *program
	promises []boundPromise
	// namedKeys holds the keys that those name.
	namedKeys keyset.Keys
	// promisesOf has a bit for each of an owner's promises.
	promisesOf       map[string]uint64
	generated, total int
	// chunkStarts holds the number of the first row of each of the inventory's chunks.
	chunkStarts []int

	// The inventory's rows that are somebody's upstream, by id and by index.
	cacheIDs map[string]int
	caches   map[int]tableRow

	// firstCaches holds the first of drawnCaches with each remainder, and is quicker to read.
	firstCaches  []atomic.Pointer[drawnCache]
	drawnCaches  sync.Map  // index to *drawnCache
	variants     *sync.Map // variant to *profile.Profile
	loaded       sync.Map  // number of an inventory's shard to weak.Pointer[Shard]
	readers      sync.Pool // of *recordReader, since SpeaksForAll is asked about ids in order
	kept         *keptTables
	searched     *memo.Memo[searchedShard, *table]
	partialOnce  sync.Once
	partial      *memo.Memo[partialChunk, *store.Rows] // the chunks that Listing and Routing have opened last
	lastObserved atomic.Pointer[int64]
	usersMu      sync.Mutex
	users        *int64
}

type group struct {
	// The generated resolvers have count indexes from first.
	first, count int
	recipe       recipe
	// size counts rows too. If the group is somebody's upstream, rows has their indexes.
	size int64
	rows []int
}

// whole reports whether every member is at hand, as those of a group of caches must be.
func (g *group) whole() bool { return int64(g.count+len(g.rows)) == g.size }

// has reports whether the resolver at an index is a member of a whole group.
func (g *group) has(index int) bool {
	_, isRow := slices.BinarySearch(g.rows, index)
	return isRow || g.first <= index && index < g.first+g.count
}

// member returns the index of the group's i-th resolver.
func (g *group) member(i int64) int {
	if i < int64(g.count) {
		return g.first + int(i)
	}
	return g.rows[int(i)-g.count]
}

type tableRow struct {
	*table
	i int
}

// Bind prepares a population for drawing. Of an inventory it loads only the shared caches,
// so an error in another row shows at its Shard, or at Verify.
func Bind(m *Manifest, chunks ChunkSource, p *plan.Plan, t *keyset.Timeline, seed uint64) (*Roster, error) {
	return (&Roster{manifest: m, chunks: chunks, seed: seed}).under(p, t)
}

// BindSaved is Bind for a saved population that is only to be read or replaced. An earlier release may have let it
// pass MaxEvents.
func BindSaved(m *Manifest, chunks ChunkSource, p *plan.Plan, t *keyset.Timeline, seed uint64) (*Roster, error) {
	return (&Roster{manifest: m, chunks: chunks, seed: seed, saved: true}).under(p, t)
}

func (r *Roster) under(p *plan.Plan, t *keyset.Timeline) (*Roster, error) {
	r.planned, r.scope = true, scopeOf(t)
	r.plan, r.timeline = p, t
	if err := r.prepare(); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Roster) prepare() error {
	if err := r.manifest.check(); err != nil {
		return err
	}
	if err := r.loadProfiles(); err != nil {
		return err
	}
	for _, g := range r.manifest.Groups {
		r.groupNames = append(r.groupNames, g.Name)
		r.groups = append(r.groups, group{first: r.generated, count: g.Count, size: int64(g.Count + g.Rows)})
		r.generated += g.Count
	}
	r.total, r.variants = r.manifest.Len(), new(sync.Map)
	rows := 0
	for _, c := range r.manifest.Inventory {
		r.chunkStarts = append(r.chunkStarts, rows)
		rows += c.Rows
	}
	r.sheets, r.kept = store.NewReader(r.chunks), new(keptTables)
	r.searched = newSearched()
	if r.planned {
		r.world = facts.NewWorld(facts.OutlineOf(r.timeline), r.profileNamed)
		r.world.Promises, r.world.BlurredUntil = len(r.manifest.Promises) > 0, r.manifest.BlurredUntil
	}
	if err := r.findOrigin(); err != nil {
		return err
	}
	tables, err := r.openCaches()
	if err != nil {
		return err
	}
	if err := r.bindGroups(); err != nil {
		return err
	}
	if err := parallel.Try(len(tables), func(i int) error { return r.bind(tables[i]) }); err != nil {
		return err
	}
	return r.checkForwarding(slices.Sorted(maps.Keys(r.caches)))
}

// DerivedUnder returns all that the rows which are derived from facts know of the plan, or nil if there are none.
func (r *Roster) DerivedUnder() *facts.Outline {
	if !slices.ContainsFunc(r.manifest.Inventory, isDerived) {
		return nil
	}
	return r.world.Outline()
}

func (r *Roster) bindGroups() error {
	b := newBinder(r)
	r.program = b.program
	for i, g := range r.manifest.Groups {
		b.count = int64(g.Count)
		for f, stored := range value.Cells(string(g.Fields)) {
			if f >= value.FieldCount || g.Count == 0 {
				return value.Damaged()
			}
			bound, flaw := b.cell(f, stored)
			if flaw != nil {
				return flaw.of(r.groups[i].first, g.Name)
			}
			r.groups[i].recipe[f] = bound
		}
	}
	err := r.bindPromises(b)
	r.namedKeys = b.keys
	return err
}

// MayName returns the keys of the plan that the population may name. An inventory may name any.
func (r *Roster) MayName() keyset.Keys {
	if len(r.manifest.Inventory) > 0 {
		return ^keyset.Keys(0)
	}
	return r.namedKeys
}

// Verify loads every chunk, and returns the first error that any Shard would.
// It also refuses more than MaxGroupPhases, which Bind does not, so that saved runs stay open.
func (r *Roster) Verify() error {
	if err := r.checkGroupPhases(); err != nil || r.lastObserved.Load() != nil {
		return err
	}
	return parallel.Try(len(r.manifest.Inventory), func(i int) error {
		t, err := r.openInventory(i)
		if err != nil {
			return err
		}
		t.partial = true
		return r.bindAndCheck(t)
	})
}

// checkedChunk returns the rows of the inventory's i-th chunk as a shard.
func (r *Roster) checkedChunk(i int) (*Shard, error) {
	t, err := r.openInventory(i)
	if err != nil {
		return nil, err
	}
	return &Shard{roster: r, length: len(t.ids), table: t}, r.bindAndCheck(t)
}

func (r *Roster) checkGroupPhases() error {
	if r.planned && len(r.groups)*r.phases > MaxGroupPhases {
		return tooManyGroups(len(r.groups), r.phases)
	}
	return nil
}

// Len returns the number of resolvers.
func (r *Roster) Len() int { return r.total }

// Rows counts those that come from an inventory.
func (r *Roster) Rows() int { return r.total - r.generated }

// Bytes estimates the memory that the roster holds once it has been used.
func (r *Roster) Bytes() int {
	const groupBytes, cacheBytes, chunkBytes = 700, 1000, 300
	return len(r.groups)*groupBytes + len(r.caches)*cacheBytes + len(r.manifest.Inventory)*chunkBytes
}

// Groups returns the groups' names in order. The caller must not change them.
func (r *Roster) Groups() []string { return r.groupNames }
