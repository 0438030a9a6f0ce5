package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

const (
	// formatVersion is that of the records on disk and in backups.
	formatVersion = 1
	// swappedVersion is that of a disk whose state is under swappedPrefix, where earlier releases would miss it.
	swappedVersion = 2
)

// The keys on disk. State and blobs sort last: they are what a checkpoint consists of.
//
// The state has two places. A checkpoint from another replica is downloaded into the spare one, and
// then one small write swaps their roles. In pages and backups the state always has statePrefix.
const (
	identityKey   = "0/identity"
	labelKey      = "0/label"
	originKey     = "0/origin"
	positionKey   = "1/position"
	logPrefix     = "2/log/"
	statePrefix   = "3/state/"
	swappedPrefix = "3/swapped/"
	blobPrefix    = disk.SealedPrefix + "blob/"
)

// keptCheckpoints is how many checkpoints back the log reaches in memory, for followers that lag.
const keptCheckpoints = 4

func logKey(index uint64) string   { return fmt.Sprintf("%s%016x", logPrefix, index) }
func blobKey(hash [32]byte) string { return blobPrefix + string(hash[:]) }

type storedIdentity struct {
	Format int `json:"format"`
	Identity
}

// point is a place in the log.
type point struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
}

// position is Raft's durable state, and the entry up to which the state records are current.
type position struct {
	Term       uint64 `json:"term"`
	Vote       uint64 `json:"vote"`
	Commit     uint64 `json:"commit"`
	Checkpoint point  `json:"checkpoint"`
}

// store is a replica's durable state. Raft reads the copy in memory, which changes only after the disk has.
type store struct {
	*raft.MemoryStorage
	id     Identity
	origin ownOrigin
	label  uint64 // of its history
	notes  notes
	disk   disk.Disk
	format int
	state  *disk.Section
	blobs  *blobs
	rosters

	// The origin and the label are saved with the next entries, or the next checkpoint that is installed.
	savedOrigin ownOrigin
	savedLabel  uint64

	hard       *raftpb.HardState
	checkpoint point
	earlier    []uint64 // the last few checkpoints
	// backups has a context for each backup of this checkpoint, which ends with it.
	backups []context.Context

	freed        bool // something was deleted since the checkpoint
	droppedAhead bool // its blobs are gone from the disk already
	appliedBytes int  // since the checkpoint
}

// encodeJSON encodes a struct of numbers and strings, which cannot fail.
func encodeJSON(value any) []byte {
	data, _ := json.Marshal(value)
	return data
}

func jsonRecord(key string, value any) disk.Record {
	return disk.Record{Key: key, Value: encodeJSON(value)}
}

// readJSON leaves the value alone if there is no such record.
func readJSON(d disk.Disk, key string, value any) error {
	data, err := disk.Get(d, key)
	if data != nil {
		err = json.Unmarshal(data, value)
	}
	return err
}

func identityRecord(format int, id Identity) disk.Record {
	return jsonRecord(identityKey, storedIdentity{format, id})
}

// placeOfState returns the prefix of the state on a disk of some format.
func placeOfState(format int) string {
	if format == swappedVersion {
		return swappedPrefix
	}
	return statePrefix
}

// otherFormat is the disk's format after the next swap.
func (s *store) otherFormat() int { return formatVersion + swappedVersion - s.format }

func positionRecord(hard *raftpb.HardState, checkpoint point) disk.Record {
	return jsonRecord(positionKey, position{hard.GetTerm(), hard.GetVote(), hard.GetCommit(), checkpoint})
}

// claim marks an empty disk as this replica's, and refuses anybody else's. It returns the disk's format.
func claim(d disk.Disk, id Identity) (format int, err error) {
	data, err := disk.Get(d, identityKey)
	if err != nil {
		return 0, err
	}
	if data == nil {
		return formatVersion, d.Write([]disk.Record{identityRecord(formatVersion, id), positionRecord(nil, point{})})
	}
	var owner storedIdentity
	if err := json.Unmarshal(data, &owner); err != nil {
		return 0, err
	}
	if err := checkFormat(owner.Format, swappedVersion); err != nil {
		return 0, err
	}
	if owner.group() != id.group() || owner.Name != id.Name {
		return 0, fault.BadInputf("the journal belongs to replica %q of cluster %q, not to %q of %q",
			owner.Name, owner.group(), id.Name, id.group()).WithFix("give this replica a data folder of its own")
	}
	return owner.Format, nil
}

func checkFormat(version, newest int) error {
	if version < formatVersion || version > newest {
		return fault.BadInputf("the journal has format %d, and this program reads format %d", version, newest).
			WithFix("use a newer release")
	}
	return nil
}

// loadStore reads a disk, and restores the machine to the checkpoint on it.
func loadStore(d disk.Disk, id Identity, machine StateMachine, now func() time.Time) (*store, error) {
	format, err := claim(d, id)
	if err != nil {
		return nil, err
	}
	at, positionErr := readPosition(d)
	entries, logErr := loadEntries(d)
	origin, originErr := readOrigin(d)
	if err := errors.Join(positionErr, logErr, originErr); err != nil {
		return nil, err
	}
	if err := checkLog(at, entries); err != nil {
		return nil, err
	}
	s := &store{
		MemoryStorage: raft.NewMemoryStorage(), id: id, origin: origin, disk: d, format: format,
		blobs: newBlobs(d, now),
	}
	if err := errors.Join(readJSON(d, labelKey, &s.label), s.reset(at.Checkpoint), s.Append(entries)); err != nil {
		return nil, err
	}
	s.savedOrigin, s.savedLabel = s.origin, s.label
	s.note(entries)
	if len(id.Members) == 1 {
		at.Commit = s.lastIndex() // One disk is a majority.
	}
	s.hard = &raftpb.HardState{Term: &at.Term, Vote: &at.Vote, Commit: &at.Commit}
	s.state = disk.NewSection(d, placeOfState(format))
	return s, machine.Restore(s.state)
}

func readPosition(d disk.Disk) (at position, err error) {
	data, err := disk.Get(d, positionKey)
	if err == nil {
		err = json.Unmarshal(data, &at)
	}
	return at, err
}

// checkLog refuses what Raft would panic at: a log with a gap, or a commit index outside it.
func checkLog(at position, entries []*raftpb.Entry) error {
	last := at.Checkpoint.Index
	for _, e := range entries {
		last++
		if e.GetIndex() != last {
			return fmt.Errorf("%w: entry %d of the log is missing", disk.ErrDamaged, last)
		}
	}
	if at.Commit < at.Checkpoint.Index || at.Commit > last {
		return fmt.Errorf("%w: the log does not hold entry %d, which was committed", disk.ErrDamaged, at.Commit)
	}
	return nil
}

func loadEntries(d disk.Disk) ([]*raftpb.Entry, error) {
	records, err := disk.List(d, logPrefix)
	entries := make([]*raftpb.Entry, len(records))
	for i, r := range records {
		entries[i] = &raftpb.Entry{}
		err = errors.Join(err, proto.Unmarshal(r.Value, entries[i]))
	}
	return entries, err
}

// reset empties the log in memory, which then continues from a checkpoint.
func (s *store) reset(checkpoint point) error {
	s.checkpoint = checkpoint
	s.earlier, s.backups = nil, nil
	s.appliedBytes = 0
	if err := errors.Join(s.loadRoster(), s.loadNotes()); err != nil {
		return err
	}
	return s.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: s.id.confState(s.roster), Index: &checkpoint.Index, Term: &checkpoint.Term,
	}})
}

// InitialState implements raft.Storage.
func (s *store) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hard, s.id.confState(s.roster), nil
}

func (s *store) lastIndex() uint64 {
	index, _ := s.LastIndex() // Memory does not fail.
	return index
}

// note follows entries into Raft's log, where they replace any at or after their place.
func (s *store) note(entries []*raftpb.Entry) {
	s.noteRosters(entries)
	s.noteMarkers(entries)
}

// noteAnew forgets the entries that were noted and never saved.
func (s *store) noteAnew(applied uint64) {
	s.logged = nil
	clear(s.notes.pending)
	if applied < s.lastIndex() {
		entries, _ := s.Entries(applied+1, s.lastIndex()+1, math.MaxUint64) // None of these has been compacted.
		s.note(entries)
	}
}

// noteCommit keeps a commit index for the next write.
func (s *store) noteCommit(index uint64) {
	if index > s.hard.GetCommit() {
		s.hard = &raftpb.HardState{Term: s.hard.Term, Vote: s.hard.Vote, Commit: &index}
	}
}

// An update is a write to the disk, and what brings the store in line once that has succeeded.
// No other write may come in between.
type update struct {
	batch []disk.Record
	done  func() error
}

// head returns the update of all that is neither log nor state. A nil hard state stands for the present one.
func (s *store) head(hard *raftpb.HardState, commit uint64, checkpoint point) update {
	hard = cmp.Or(hard, s.hard)
	hard = &raftpb.HardState{Term: hard.Term, Vote: hard.Vote, Commit: new(max(commit, s.hard.GetCommit()))}
	batch := []disk.Record{positionRecord(hard, checkpoint)}
	origin, label := s.origin, s.label
	if origin != s.savedOrigin {
		batch = append(batch, jsonRecord(originKey, origin))
	}
	if label != s.savedLabel {
		batch = append(batch, jsonRecord(labelKey, label))
	}
	return update{batch, func() error {
		hard.Commit = new(max(hard.GetCommit(), s.hard.GetCommit()))
		s.hard = hard
		s.savedOrigin, s.savedLabel = origin, label
		return nil
	}}
}

// appending saves entries, which replace any at or after their place.
func (s *store) appending(hard *raftpb.HardState, entries []*raftpb.Entry) (update, error) {
	head := s.head(hard, hard.GetCommit(), s.checkpoint)
	batch := head.batch
	for _, e := range entries {
		data, err := proto.Marshal(e)
		if err != nil {
			return update{}, err
		}
		batch = append(batch, disk.Record{Key: logKey(e.GetIndex()), Value: data})
	}
	if len(entries) > 0 {
		batch = append(batch, dropEntries(entries[len(entries)-1].GetIndex(), s.lastIndex())...)
	}
	return update{batch, func() error { return errors.Join(head.done(), s.Append(entries)) }}, nil
}

func dropEntries(after, through uint64) (batch []disk.Record) {
	for index := after + 1; index <= through; index++ {
		batch = append(batch, disk.Record{Key: logKey(index)})
	}
	return batch
}

// checkpointing replaces the log up to the machine's last entry by the records that those entries changed.
// Further entries may be applied before it is done.
func (s *store) checkpointing(at point) (update, error) {
	state, stateSaved := s.state.Changes()
	blobs := s.blobs.unsaved()
	head, roster := s.head(nil, at.Index, at), s.roster
	bytes := s.appliedBytes
	return update{slices.Concat(dropEntries(s.checkpoint.Index, at.Index), head.batch, blobs, state), func() error {
		stateSaved()
		s.blobs.saved(blobs)
		s.checkpoint, s.backups = at, nil
		s.appliedBytes -= bytes
		s.earlier = append(s.earlier, at.Index)
		s.savedRoster = roster
		_, err := s.CreateSnapshot(at.Index, s.id.confState(roster), nil)
		if err := cmp.Or(err, head.done()); err != nil || len(s.earlier) <= keptCheckpoints {
			return err
		}
		oldest := s.earlier[0]
		s.earlier = s.earlier[1:]
		return s.Compact(oldest)
	}}, s.state.Err()
}

// installing replaces the log and the state by another replica's checkpoint, which is in the spare place.
func (s *store) installing(hard *raftpb.HardState, at point, droppedBlobs []disk.Record) update {
	head, swap := s.head(hard, at.Index, at), []disk.Record{identityRecord(s.otherFormat(), s.id)}
	batch := slices.Concat(dropEntries(s.checkpoint.Index, s.lastIndex()), head.batch, swap, droppedBlobs)
	return update{batch, func() error {
		s.format = s.otherFormat()
		s.blobs.replaced()
		return errors.Join(head.done(), s.reset(at))
	}}
}
