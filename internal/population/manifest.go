package population

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/population/value"
)

// Format is the version of chunks, and of manifests with an inventory. In format 1 a chunk was exactly a shard.
const Format = 2

// groupsFormat is the version of manifests without an inventory.
const groupsFormat = 1

// Stated limits.
const (
	MaxResolvers  = value.MaxResolvers
	MaxGroups     = 100_000
	MaxCandidates = value.MaxCandidates
	MaxUpstreams  = value.MaxUpstreams
	// MaxGroupPhases bounds the groups times the phases, since each pair is counted in memory.
	MaxGroupPhases = 2_000_000
	// MaxUsers bounds one resolver's users and a zipf total, so that no sum overflows.
	MaxUsers = value.MaxUsers
	// MaxEvents bounds one resolver's restarts, and its outages, in one plan.
	MaxEvents = 200_000
	// MaxChain bounds the length of a chain of caches.
	MaxChain = 100
)

// ShardSize is the number of resolvers in a full shard.
const ShardSize = 2000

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
	// Mends alone keeps the order in which it was written, since a later one wins.
	Mends []Mend `json:"mends,omitempty"`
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

// Chunk names up to ShardSize stored rows.
type Chunk struct {
	Hash    Hash   `json:"hash"`
	FirstID string `json:"first_id"`
	Rows    int    `json:"rows"`
	// Users is the rows' total, unless it depends on the seed.
	Users *int64 `json:"users,omitempty"`
	// Assumed counts the rows by the fields that are assumed for want of input.
	Assumed map[string]int `json:"assumed,omitempty"`
	// Earliest bounds the rows' times. It is nil in the manifests of releases up to model 4.
	Earliest *value.Earliest `json:"earliest,omitempty"`
}

// Hash is the SHA-256 of a chunk's stored bytes.
type Hash [sha256.Size]byte

// MarshalText writes the hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return hex.ErrLength
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Encode returns the manifest's canonical JSON.
func (m *Manifest) Encode() []byte {
	data, err := json.Marshal(m)
	if err != nil {
		panic(err) // every field has a JSON form
	}
	return data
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
			hashes = append(hashes, c.Hash)
		}
	}
	return hashes
}

// check refuses a manifest that Read cannot have made.
func (m *Manifest) check() error {
	if m.Format > Format {
		return newerFormat(m.Format)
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
	case !sound || rows != 0:
		return value.Damaged()
	case m.Len() > MaxResolvers:
		return tooManyResolvers()
	}
	return nil
}

func newerFormat(format int) *fault.Error {
	return fault.BadInputf("the population is stored in format %d, and this program reads format %d", format, Format).
		WithFix("use a newer release")
}

func tooManyResolvers() *fault.Error {
	return fault.BadInputf("the population is over the limit of %d million resolvers", MaxResolvers/1_000_000).
		WithFix("rehearse it in parts")
}

func tooManyGroups(groups, phases int) *fault.Error {
	return fault.BadInputf("the population has %d groups, and the limit for %d phases is %d",
		groups, phases, MaxGroupPhases/phases).
		WithFix("put what tells resolvers apart in their id or owner")
}

// ChunkSource returns a chunk's stored bytes. It must be safe for concurrent use.
type ChunkSource interface {
	Chunk(hash [sha256.Size]byte) ([]byte, error)
}

// ChunkFunc makes a function a ChunkSource.
type ChunkFunc func(hash [sha256.Size]byte) ([]byte, error)

// Chunk calls f.
func (f ChunkFunc) Chunk(hash [sha256.Size]byte) ([]byte, error) { return f(hash) }

// Chunks is a ChunkSource in memory.
type Chunks map[[sha256.Size]byte][]byte

// Chunk returns the chunk with that hash.
func (c Chunks) Chunk(hash [sha256.Size]byte) ([]byte, error) {
	data, ok := c[hash]
	if !ok {
		return nil, fmt.Errorf("chunk %x of the inventory is missing", hash[:8])
	}
	return data, nil
}
