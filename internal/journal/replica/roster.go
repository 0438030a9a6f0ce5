package replica

import (
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// A Part is what a member does for the log.
type Part string

// The parts.
const (
	Voter   Part = "voter"
	Learner Part = "learner" // gets the log, and becomes a voter once it has caught up
	Guest   Part = "guest"   // is only listed, so that one version covers all that members need to find each other
)

// A Seat is one member.
type Seat struct {
	Name    string `json:"name"`
	Address string `json:"address,omitempty"` // host:port
	Part    Part   `json:"part"`
	// Since is the version that gave it this address, or 0 if it has had that from the start.
	Since uint64 `json:"since,omitempty"`
	// Moves counts the addresses that it has been given without a change.
	Moves int `json:"moves,omitempty"`
}

func (s *Seat) moveTo(known Seat, version uint64) {
	if s.Address != "" && s.Address != known.Address {
		s.Since = version
	}
	s.Address, s.Moves = known.Address, known.Moves
}

// A Roster lists the members as of some entry. It is never modified.
type Roster struct {
	// Version counts the changes. The roster of version 0 has only the founders' names.
	Version uint64   `json:"version"`
	Seats   []Seat   `json:"seats"`
	Former  []string `json:"former,omitempty"` // whose names are never used again
	// Outgrown holds the last seats of the replicas that have been removed.
	Outgrown []Seat `json:"outgrown,omitempty"`
	// Warrant is that of the last Change.
	Warrant string `json:"warrant,omitempty"`
	// Group is the one that made it. A restored log holds the rosters of another, which mean nothing.
	Group string `json:"group"`
	// Format is the least that a member must know.
	Format int `json:"format"`
	// At is its entry, once that is applied.
	At point `json:"at"`
}

// A Change adds or removes one member, or neither. Repeating it changes nothing.
type Change struct {
	// Known has the addresses that its sender knows, which replace the roster's. The first change takes its guests too.
	Known  []Seat `json:"known,omitempty"`
	Add    Seat   `json:"add,omitzero"` // a learner or a guest
	Remove string `json:"remove,omitempty"`
	// Since, unless 0, is an index that was applied before the change was first sent. If the same has been refused
	// after that, so is this copy: its sender may have been told that nothing was saved.
	Since uint64 `json:"since,omitempty"`
	// Spare names replicas that are about to be shut out. Nothing changes, but it is refused if the journal needs them.
	Spare []string `json:"spare,omitempty"`
	// RollCall is the index of an entry that was saved just before. Only replicas that hold it are counted on.
	RollCall uint64 `json:"roll_call,omitempty"`
	// Warrant is kept in the roster, for members that must check who asked for it.
	Warrant string `json:"warrant,omitempty"`
	// Keys are those that its sender's certificate rests on.
	Keys []string `json:"keys,omitempty"`
}

func (c Change) subject() string { return c.Add.Name + "/" + c.Remove }

// fewestVoters is what a change needs, before and after. A disk that names one voter could never know that it is old.
const fewestVoters = 2

func (id Identity) founders() Roster {
	r := Roster{Group: id.group()}
	for _, name := range id.Members {
		r.Seats = append(r.Seats, Seat{Name: name, Part: Voter})
	}
	return r
}

// raftID follows from the name alone, so that a replica can follow a leader which its own roster does not list yet.
func (id Identity) raftID(name string) uint64 {
	if place := slices.Index(id.Members, name); place >= 0 {
		return uint64(place + 1)
	}
	return xxh3.HashString(name)>>2 | 1<<62
}

func (id Identity) confState(r Roster) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, name := range r.Names(Voter) {
		state.Voters = append(state.Voters, id.raftID(name))
	}
	for _, name := range r.Names(Learner) {
		state.Learners = append(state.Learners, id.raftID(name))
	}
	return state
}

// Names lists the members who have one of the parts.
func (r Roster) Names(parts ...Part) (names []string) {
	for _, seat := range r.Seats {
		if slices.Contains(parts, seat.Part) {
			names = append(names, seat.Name)
		}
	}
	return names
}

func (r Roster) place(name string) int {
	return slices.IndexFunc(r.Seats, func(s Seat) bool { return s.Name == name })
}

// Seat returns that of a member, or the zero Seat.
func (r Roster) Seat(name string) Seat {
	if i := r.place(name); i >= 0 {
		return r.Seats[i]
	}
	return Seat{}
}

// succeeded reports whether a member now listens where a removed replica did.
func (r Roster) succeeded(name string) bool {
	address := Roster{Seats: r.Outgrown}.Seat(name).Address
	return address != "" && slices.ContainsFunc(r.Seats, func(s Seat) bool { return s.Address == address })
}

// after returns the seats and former members that a change leaves.
func (r Roster) after(change Change) (Roster, error) {
	if len(r.Names(Voter)) < fewestVoters {
		return r, fault.Refusedf("a cluster with one replica cannot change its members").
			WithFix("move it to a larger one with `rollcall backup` and `rollcall restore`")
	}
	r.Seats, r.Warrant = slices.Clone(r.Seats), change.Warrant
	for _, known := range change.Known {
		if i := r.place(known.Name); i >= 0 {
			r.Seats[i].moveTo(known, r.Version+1)
		} else if r.Version == 0 && known.Part == Guest {
			r.Seats = append(r.Seats, known)
		}
	}
	switch {
	case change.Add != Seat{} && change.Remove != "":
		return r, fault.BadInputf("a change adds a member or removes one, not both")
	case change.Add != Seat{}:
		return r.with(change.Add)
	case change.Remove != "":
		return r.without(change.Remove)
	}
	return r, nil
}

func (r Roster) with(seat Seat) (Roster, error) {
	had := r.Seat(seat.Name)
	switch {
	case seat.Part != Learner && seat.Part != Guest:
		return r, fault.BadInputf("nobody joins as a %s", seat.Part)
	case had != Seat{} && had.Address == seat.Address:
		return r, nil
	case had != Seat{} || slices.Contains(r.Former, seat.Name):
		return r, fault.Refusedf("the name %s has been given to another member", seat.Name).WithFix("ask again")
	}
	seat.Since = r.Version + 1
	r.Seats = append(r.Seats, seat)
	return r, nil
}

func (r Roster) without(name string) (Roster, error) {
	switch part := r.Seat(name).Part; {
	case slices.Contains(r.Former, name):
		return r, nil
	case part == "":
		return r, input.Unknown("member", name, r.Names(Voter, Learner, Guest))
	case part == Voter && len(r.Names(Voter)) == fewestVoters:
		return r, fault.Refusedf("without %s, fewer than %d replicas would vote", name, fewestVoters).
			WithFix("first add another")
	case part == Guest && len(r.Names(Guest)) == 1:
		return r, fault.Refusedf("%s is the last of its kind", name).WithFix("first add another")
	}
	if seat := r.Seat(name); seat.Part != Guest {
		r.Outgrown = append(slices.Clip(r.Outgrown), seat)
	}
	r.Seats = slices.DeleteFunc(r.Seats, func(s Seat) bool { return s.Name == name })
	r.Former = append(slices.Clip(r.Former), name)
	return r, nil
}

// RecoveredSince reports whether the roster is of a later era than an identity of the same cluster.
func (r Roster) RecoveredSince(id Identity) bool { return id.precedes(r.Group) }
