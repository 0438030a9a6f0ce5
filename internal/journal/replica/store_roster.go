package replica

import (
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
)

const rosterKey = OwnPrefix + "roster"

// rosters is what a store knows of the members.
type rosters struct {
	// roster is as of the last entry that was applied, and savedRoster as of the checkpoint.
	roster, savedRoster Roster
	// logged holds those in the log that have not been applied.
	logged []Roster
}

// newestRoster is the one that the whole log would leave.
func (r *rosters) newestRoster() Roster {
	if len(r.logged) == 0 {
		return r.roster
	}
	return r.logged[len(r.logged)-1]
}

func (r *rosters) news() rosterNews {
	return rosterNews{r.savedRoster.Version, r.savedRoster.At, r.newestRoster().Version}
}

// loadRoster reads that of the checkpoint on disk.
func (s *store) loadRoster() error {
	var saved Roster
	err := readJSON(s.disk, placeOfState(s.format)+rosterKey, &saved)
	if saved.Group != s.id.group() {
		earlier := saved
		saved = s.id.founders()
		if strings.HasPrefix(earlier.Group, s.id.Cluster+" (") { // A recovery keeps calling them.
			saved.Outgrown = earlier.Outgrown
		}
	}
	s.rosters = rosters{roster: saved, savedRoster: saved}
	return err
}

func (s *store) noteRosters(entries []*raftpb.Entry) {
	for _, e := range entries {
		s.logged = slices.DeleteFunc(s.logged, func(r Roster) bool { return r.At.Index >= e.GetIndex() })
		if _, _, next, ok := decodeChange(e); ok && next.Group == s.roster.Group {
			s.logged = append(s.logged, next)
		}
	}
}

// seat takes a roster that has been applied.
func (s *store) seat(next Roster) {
	s.roster = next
	s.logged = slices.DeleteFunc(s.logged, func(r Roster) bool { return r.Version <= next.Version })
	s.state.Put(rosterKey, encodeJSON(next))
}
