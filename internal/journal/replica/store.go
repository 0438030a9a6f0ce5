package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	blobPrefix    = "4/blob/"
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
	origin Origin
	label  uint64 // of its history
	notes  notes
	disk   disk.Disk
	format int
	state  *disk.Section
	blobs  *blobs
	rosters

	hard       *raftpb.HardState
	checkpoint point
	earlier    []uint64 // the last few checkpoints
	// backups has a context for each backup of this checkpoint, which ends with it.
	backups []context.Context

	freed        bool // something was deleted since the checkpoint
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
	s.noteRosters(entries)
	s.noteMarkers(entries)
	if len(id.Members) == 1 {
		at.Commit = s.lastIndex() // One disk is a majority.
	}
	s.hard = &raftpb.HardState{Term: &at.Term, Vote: &at.Vote, Commit: &at.Commit}
	return s, s.restore(machine)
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

func (s *store) restore(machine StateMachine) error {
	s.state = disk.NewSection(s.disk, placeOfState(s.format))
	return machine.Restore(s.state)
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

// orCurrent returns the hard state that a Ready stands for: an empty one means no change.
func (s *store) orCurrent(hard *raftpb.HardState) *raftpb.HardState {
	if raft.IsEmptyHardState(hard) {
		return s.hard
	}
	return hard
}

// noteCommit keeps a new commit index for the next write. It is not worth a write of its own.
func (s *store) noteCommit(hard *raftpb.HardState) { s.hard = s.orCurrent(hard) }

// append saves entries, which replace any at or after their place.
func (s *store) append(hard *raftpb.HardState, entries []*raftpb.Entry) error {
	hard = s.orCurrent(hard)
	batch := []disk.Record{positionRecord(hard, s.checkpoint)}
	for _, e := range entries {
		data, err := proto.Marshal(e)
		if err != nil {
			return err
		}
		batch = append(batch, disk.Record{Key: logKey(e.GetIndex()), Value: data})
	}
	if len(entries) > 0 {
		batch = append(batch, dropEntries(entries[len(entries)-1].GetIndex(), s.lastIndex())...)
	}
	if err := s.disk.Write(batch); err != nil {
		return err
	}
	s.hard = hard
	s.noteRosters(entries)
	s.noteMarkers(entries)
	return s.Append(entries)
}

func dropEntries(after, through uint64) (batch []disk.Record) {
	for index := after + 1; index <= through; index++ {
		batch = append(batch, disk.Record{Key: logKey(index)})
	}
	return batch
}

// saveCheckpoint replaces the log up to the machine's last entry by the records that those entries changed.
func (s *store) saveCheckpoint(machine StateMachine, at point) error {
	machine.Checkpoint()
	batch := append(dropEntries(s.checkpoint.Index, at.Index), positionRecord(s.hard, at))
	if err := s.state.Save(append(batch, s.blobs.unsaved()...)...); err != nil {
		return err
	}
	s.blobs.saved()
	s.checkpoint, s.backups = at, nil
	s.appliedBytes = 0
	s.earlier = append(s.earlier, at.Index)
	s.savedRoster = s.roster
	_, err := s.CreateSnapshot(at.Index, s.id.confState(s.roster), nil)
	if err != nil || len(s.earlier) <= keptCheckpoints {
		return err
	}
	oldest := s.earlier[0]
	s.earlier = s.earlier[1:]
	return s.Compact(oldest)
}

// install replaces the log and the state by another replica's checkpoint, which is in the spare place.
func (s *store) install(hard *raftpb.HardState, at point, droppedBlobs []disk.Record) error {
	// Entries that follow the checkpoint are saved later, so they cannot be marked as committed yet.
	hard = proto.CloneOf(s.orCurrent(hard))
	hard.Commit = &at.Index
	batch := dropEntries(s.checkpoint.Index, s.lastIndex())
	batch = append(batch, positionRecord(hard, at), identityRecord(s.otherFormat(), s.id))
	if err := s.disk.Write(append(batch, droppedBlobs...)); err != nil {
		return err
	}
	s.hard, s.format = hard, s.otherFormat()
	s.blobs.replaced()
	return s.reset(at)
}
