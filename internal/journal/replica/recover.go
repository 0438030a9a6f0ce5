package replica

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// A Survivor describes the file of a replica that is not running.
type Survivor struct {
	Identity
	last point
}

// Empty reports whether its log is.
func (s Survivor) Empty() bool { return s.last.Index == 0 }

// Compare orders survivors as an election would, so the greatest holds every saved entry that any of them does.
func (s Survivor) Compare(other Survivor) int {
	return cmp.Or(cmp.Compare(s.Era, other.Era),
		cmp.Compare(s.last.Term, other.last.Term), cmp.Compare(s.last.Index, other.last.Index))
}

// withFile opens the file of a replica that is not running.
func withFile(dir string, use func(d disk.Disk, owner Identity) error) error {
	path := filepath.Join(dir, FileName)
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fault.NotFoundf("there is no journal").At(path, 0)
	} else if err != nil {
		return describe(path, err)
	}
	var owner storedIdentity
	data, err := disk.Get(file, identityKey)
	if err == nil {
		err = json.Unmarshal(data, &owner)
	}
	if err == nil {
		err = use(file, owner.Identity)
	}
	return cmp.Or(err, file.Close())
}

// Inspect describes the file in dir.
func Inspect(dir string) (s Survivor, _ error) {
	err := withFile(dir, func(d disk.Disk, owner Identity) error {
		at, positionErr := readPosition(d)
		entries, logErr := loadEntries(d)
		s = Survivor{owner, at.Checkpoint}
		for _, e := range entries {
			s.last = point{e.GetIndex(), e.GetTerm()}
		}
		return errors.Join(positionErr, logErr)
	})
	return s, err
}

// RosterIn returns the roster that the whole log in dir would leave.
func RosterIn(dir string, machine StateMachine) (roster Roster, _ error) {
	err := withFile(dir, func(d disk.Disk, owner Identity) error {
		s, err := loadStore(d, owner, machine, time.Now)
		if err == nil {
			roster = s.newestRoster()
		}
		return err
	})
	return roster, err
}

// Refound makes a copy of a survivor's file the origin of a later era. Its whole log counts as saved, since any entry
// may have been. The machine is brought to that end, and then gives the commands with which the era begins.
func Refound(dir string, id Identity, machine StateMachine, commands func() ([][]byte, error)) error {
	id, err := id.normal()
	if err != nil {
		return err
	}
	return withFile(dir, func(d disk.Disk, owner Identity) error {
		s, err := loadStore(d, owner, machine, time.Now)
		if err != nil {
			return err
		}
		log, err := loadEntries(d)
		if err != nil {
			return err
		}
		for _, e := range log {
			if p, _ := decodeEntry(e.GetData()); e.GetType() == raftpb.EntryNormal && p.kind == commandEntry {
				machine.Apply(p.body)
			}
		}
		first, err := commands()
		if err := cmp.Or(s.state.Err(), err); err != nil {
			return err
		}
		return s.refound(id, first)
	})
}

func (s *store) refound(id Identity, commands [][]byte) error {
	origin := Origin{id.Cluster, s.lastIndex(), xxh3.Hash(slices.Concat(commands...))}
	term := s.hard.GetTerm() + 1
	entries := commandEntries(point{origin.Index, term}, commands)
	origin.Index += uint64(len(entries))
	log, err := s.appending(&raftpb.HardState{Term: &term, Commit: &origin.Index}, entries)
	if err != nil {
		return err
	}
	return s.disk.Write(append(log.batch, identityRecord(s.format, id), jsonRecord(originKey, origin)))
}

// commandEntries numbers some commands from the index after a point, in its term.
func commandEntries(after point, commands [][]byte) (entries []*raftpb.Entry) {
	for i, command := range commands {
		entries = append(entries, &raftpb.Entry{
			Term: &after.Term, Index: new(after.Index + 1 + uint64(i)),
			Data: entry{kind: commandEntry, body: command}.encode(),
		})
	}
	return entries
}
