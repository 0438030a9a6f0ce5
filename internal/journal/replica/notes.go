package replica

import (
	"maps"

	"go.etcd.io/raft/v3/raftpb"
)

// OwnPrefix begins the keys of the state that are the replica's own. So they travel with every checkpoint.
const OwnPrefix = "~"

const notesKey = OwnPrefix + "notes"

// notes are what must outlast the entries that are neither commands nor rosters.
type notes struct {
	// Markers holds the index of each replica's latest marker.
	Markers map[string]uint64 `json:"markers"`
	// Refusals holds the latest for each subject of a Change.
	Refusals map[string]declined `json:"refusals"`
	// pending holds whose each marker in the log is, by its index, until it is applied.
	pending map[uint64]string
}

func (s *store) loadNotes() error {
	s.notes = notes{map[string]uint64{}, map[string]declined{}, map[uint64]string{}}
	return readJSON(s.disk, placeOfState(s.format)+notesKey, &s.notes)
}

func (s *store) saveNotes() { s.state.Put(notesKey, encodeJSON(s.notes)) }

func (s *store) noteMarkers(entries []*raftpb.Entry) {
	for _, e := range entries {
		maps.DeleteFunc(s.notes.pending, func(index uint64, _ string) bool { return index >= e.GetIndex() })
		if p, _ := decodeEntry(e.GetData()); e.GetType() == raftpb.EntryNormal && p.kind == markerEntry {
			s.notes.pending[e.GetIndex()] = string(p.body)
		}
	}
}

func (s *store) applyMarker(name string, index uint64) {
	delete(s.notes.pending, index)
	if name != "" { // Those of format 5 and before name nobody.
		s.notes.Markers[name] = index
		s.saveNotes()
	}
}

// lastMarker returns the index of a replica's latest marker in the log, committed or not.
func (s *store) lastMarker(name string) uint64 {
	last := s.notes.Markers[name]
	for index, whose := range s.notes.pending {
		if whose == name {
			last = max(last, index)
		}
	}
	return last
}
