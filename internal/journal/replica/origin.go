package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"halvard.example/rollcall/internal/journal/replica/disk"
)

// Raft takes logs with the same terms and indexes for the same history. Those of replicas that were
// restored from different backups need not be, so each message says where its sender's log came from.

// An Origin is the backup with which a log begins. It is zero if there was none.
type Origin struct {
	Cluster string `json:"cluster"`
	Index   uint64 `json:"index"` // of the backup's last entry
	// Hash is that of the backup's file. A name and an index do not tell a history, since a data folder can be copied.
	Hash uint64 `json:"hash"`
}

// A lineage is a replica's origin, whether its log has gone on from there, and to which rosters.
type lineage struct {
	origin    Origin
	continued bool
	rosters   rosterNews
}

func (l lineage) encode() []byte {
	number := l.origin.Index << 1
	if l.continued {
		number |= 1
	}
	data := binary.AppendUvarint(binary.AppendUvarint(nil, number), l.origin.Hash)
	data = append(data, l.origin.Cluster...)
	if l.rosters.newest == 0 {
		return data
	}
	return l.rosters.append(append(data, 0))
}

// decodeLineage gives that of an empty log for what it cannot read.
func decodeLineage(data []byte) lineage {
	number, size := binary.Uvarint(data)
	if size <= 0 {
		return lineage{}
	}
	hash, hashSize := binary.Uvarint(data[size:])
	if hashSize <= 0 {
		return lineage{}
	}
	cluster, rosters, _ := bytes.Cut(data[size+hashSize:], []byte{0})
	return lineage{Origin{string(cluster), number >> 1, hash}, number&1 == 1, decodeRosterNews(rosters)}
}

// joins reports whether two logs are known to be parts of one history.
func (l lineage) joins(other lineage) bool {
	return l.origin == other.origin || l == lineage{} || other == lineage{}
}

func (o Origin) String() string {
	if o == (Origin{}) {
		return "no backup"
	}
	return fmt.Sprintf("a backup of cluster %s up to entry %d (SHA-256 %016x...)", o.Cluster, o.Index, o.Hash)
}

// An ownOrigin is that of a replica's own log.
type ownOrigin struct {
	Origin
	// Copied is set if it came from a leader. The log may then be only a part of it, and a later one may be lost.
	Copied bool `json:"copied,omitempty"`
}

func readOrigin(d disk.Disk) (origin ownOrigin, err error) {
	err = readJSON(d, originKey, &origin)
	return origin, err
}

func (s *store) lineage() lineage {
	return lineage{s.origin.Origin, s.lastIndex() > s.origin.Index, s.news()}
}

// isFilling reports whether the replica has started empty, and its log has yet to get past the origin.
func (s *store) isFilling() bool {
	return !s.lineage().continued && (s.origin.Copied || s.origin.Index == 0)
}
