package population

import (
	"crypto/sha256"
	"encoding/json"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// Format is the version of chunks, and of manifests with an inventory.
const Format = store.Format

// groupsFormat is the version of manifests without an inventory.
const groupsFormat = 1

// Stated limits.
const (
	MaxResolvers = value.MaxResolvers
	MaxGroups    = 100_000
	MaxUpstreams = value.MaxUpstreams
	// MaxGroupPhases bounds the groups times the phases, since each pair is counted in memory.
	MaxGroupPhases = 2_000_000
	// MaxEvents bounds one resolver's restarts, and its outages, in one plan.
	MaxEvents = 200_000
	// MaxChain bounds the length of a chain of caches.
	MaxChain = 100
)

// ShardSize is the number of resolvers in a full shard.
const ShardSize = store.MaxRows

// Manifest describes a population. Everything in it is sorted, so the order of
// files, groups and rows does not show.
type Manifest struct {
	Format   int             `json:"format"`
	Profiles []CustomProfile `json:"profiles,omitempty"`
	Groups   []Group         `json:"groups"`
	// Inventory holds the rows by id. A shard reads the few chunks that its rows fall in.
	Inventory []Chunk `json:"inventory,omitempty"`
	// Caches holds a copy of each row that is somebody's upstream,
	// so that a shard needs no other shard's chunk.
	Caches []Chunk `json:"caches,omitempty"`
	// Facts holds what updates have added to the inventory, and CacheFacts a copy of that for the caches.
	Facts      store.Stack `json:"facts,omitempty"`
	CacheFacts store.Stack `json:"cache_facts,omitempty"`
	// BlurredUntil is set if it has had updates in a format that kept no trace of what a row only repeated.
	// None of their facts is later than that second since 1970.
	BlurredUntil *int64 `json:"blurred_until,omitempty"`
	// DerivedUnder is the hash of the rules and the parts of the plan for which its chunks' Derived holds.
	DerivedUnder store.Hash `json:"derived_under,omitzero"`
	// Promises alone keeps the order in which it was written, since a later one wins.
	Promises []Promise `json:"mends,omitempty"`
}

// CustomProfile is software that the population defines.
type CustomProfile struct {
	Name     string            `json:"name"`
	Base     string            `json:"base"`
	Settings map[string]string `json:"settings,omitempty"`
}

// Group is generated resolvers, an inventory's rows, or both under one name.
type Group struct {
	Name string `json:"name"`
	// Count resolvers are generated from the encoded Fields.
	Count  int    `json:"count,omitempty"`
	Fields []byte `json:"fields,omitempty"`
	Rows   int    `json:"rows,omitempty"`
}

// A Chunk stands for the rows from its first id up to the next chunk's, of which there are ShardSize at most.
type Chunk struct {
	Hash    store.Hash `json:"hash,omitzero"`
	FirstID string     `json:"first_id"`
	Rows    int        `json:"rows"`
	// Users is the rows' total, unless it depends on the seed.
	Users *int64 `json:"users,omitempty"`
	// Assumed counts the rows by the fields that are assumed for want of input.
	Assumed map[string]int `json:"assumed,omitempty"`
	// Signals is set if some row is derived from key-tag signals, or may need deriving as a copy of files.
	Signals bool `json:"signals,omitempty"`
	// Stored is set once an update has brought facts about any of the ids. It counts the registered rows under Hash,
	// which never change. There may be none, and after a split some belong to a neighbour.
	Stored *int `json:"stored,omitempty"`
	// Relisted is set once a row may have joined or left, or got another group, owner or users.
	Relisted bool `json:"relisted,omitempty"`
	// Earliest bounds the rows' times. It says nothing of derived rows, and is nil in releases up to model 4.
	Earliest *value.Earliest `json:"earliest,omitempty"`
	// Derived is Earliest for a chunk whose rows are derived. Only a revision stores it.
	Derived *value.Earliest `json:"derived,omitempty"`
}

// Encode returns the manifest's canonical JSON.
func (m *Manifest) Encode() []byte {
	return must.Have(json.Marshal(m)) // every field has a JSON form
}

// DecodeManifest reads what Encode wrote.
func DecodeManifest(data []byte) (*Manifest, error) {
	var m Manifest
	if err := json.Unmarshal(data, &m); err != nil && m.Format <= Format {
		return nil, fault.BadInputf("not a population's manifest: %w", err)
	}
	if err := m.check(); err != nil {
		return nil, err
	}
	return &m, nil
}

// Hash identifies the population. It is the SHA-256 of Encode.
func (m *Manifest) Hash() [sha256.Size]byte { return sha256.Sum256(m.Encode()) }

// Len returns the number of resolvers.
func (m *Manifest) Len() (n int) {
	for _, g := range m.Groups {
		n += g.Count + g.Rows
	}
	return n
}

// ChunkHashes lists the chunks that belong to the population.
func (m *Manifest) ChunkHashes() (hashes [][sha256.Size]byte) {
	for _, chunks := range [][]Chunk{m.Inventory, m.Caches} {
		for _, c := range chunks {
			if c.storedRows() > 0 {
				hashes = append(hashes, c.Hash)
			}
		}
	}
	for _, layer := range slices.Concat(m.Facts, m.CacheFacts) {
		for _, sheet := range layer.Sheets {
			hashes = append(hashes, sheet.Hash)
		}
	}
	return slices.Compact(hashes)
}

func (c *Chunk) storedRows() int {
	if c.Stored != nil {
		return *c.Stored
	}
	return c.Rows
}

// check refuses a manifest that Read cannot have made. In those, groups and chunks are sorted, none is empty or over
// its limit, and both count the same rows.
func (m *Manifest) check() error {
	if m.Format > Format {
		return store.NewerFormat(m.Format)
	}
	sound, rows := m.Format >= groupsFormat && len(m.Groups) > 0 && len(m.Groups) <= MaxGroups, 0
	for i, g := range m.Groups {
		sound = sound && min(g.Count, g.Rows) >= 0 && max(g.Count, g.Rows) > 0 &&
			max(g.Count, g.Rows) <= MaxResolvers &&
			(i == 0 || m.Groups[i-1].Name < g.Name)
		rows += g.Rows
	}
	for i, c := range m.Inventory {
		sound = sound && c.Rows <= ShardSize && c.Rows > 0 && (i == 0 || m.Inventory[i-1].FirstID < c.FirstID)
		rows -= c.Rows
	}
	switch {
	case !sound || rows != 0 || !m.Facts.IsSound() || !m.CacheFacts.IsSound():
		return value.Damaged()
	case m.Len() > MaxResolvers:
		return inventory.TooManyResolvers()
	}
	return nil
}

func tooManyGroups(groups, phases int) *fault.Error {
	return fault.BadInputf("the population has %d groups, and the limit for %d phases is %d",
		groups, phases, MaxGroupPhases/phases).
		WithFix("put what tells resolvers apart in their id or owner")
}

// The places from which a population's chunks are read.
type (
	// ChunkSource returns a chunk's stored bytes.
	ChunkSource = store.Source
	// ChunkFunc makes a function a ChunkSource.
	ChunkFunc = store.Func
	// Chunks is a ChunkSource in memory.
	Chunks = store.Chunks
)
