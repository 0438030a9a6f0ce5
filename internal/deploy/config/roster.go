package config

import (
	"cmp"
	"encoding/json"
	"slices"

	"halvard.example/rollcall/internal/journal/replica"
	"halvard.example/rollcall/internal/transport/pki"
)

// Voters returns the replicas that have a vote.
func (l Layout) Voters() []Endpoint {
	return slices.DeleteFunc(slices.Clone(l.Replicas), func(e Endpoint) bool { return e.Learner })
}

// ReplicaIdentity is stored with a replica's data, which no other cluster can then use.
func (l Layout) ReplicaIdentity(cluster, name string) replica.Identity {
	return replica.Identity{Cluster: cluster, Name: name, Members: l.founders(), Era: l.Era}
}

func (l Layout) founders() []string {
	if l.Changes > 0 {
		return l.Founders
	}
	return Names(l.Replicas)
}

// Newer reports whether l has seen more changes than other.
func (l Layout) Newer(other Layout) bool {
	return cmp.Or(cmp.Compare(l.Era, other.Era), cmp.Compare(l.Changes, other.Changes)) > 0
}

// Seat returns the place that a node takes in the journal's roster when it joins.
func (e Endpoint) Seat(role pki.Role) replica.Seat {
	if role == pki.Coordinator {
		return replica.Seat{Name: e.Name, Address: e.Address, Part: replica.Guest, Moves: e.Moves}
	}
	return replica.Seat{Name: e.Name, Address: e.Address, Part: replica.Learner, Moves: e.Moves}
}

// Seats returns the nodes as a change of the roster tells of them.
func (l Layout) Seats() (seats []replica.Seat) {
	for _, peer := range l.Peers() {
		node, _ := l.Find(peer.Name)
		seats = append(seats, node.Seat(peer.Role))
	}
	return seats
}

// With returns the layout as a roster of its own era leaves it.
func (l Layout) With(roster replica.Roster) Layout {
	next := Layout{Era: l.Era, Changes: roster.Version, Founders: l.founders()}
	next.Removed = slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.Removed, roster.Former))))
	for _, seat := range roster.Seats {
		node := Endpoint{seat.Name, seat.Address, seat.Since, seat.Moves, seat.Part == replica.Learner}
		if seat.Part == replica.Guest {
			next.Coordinators = append(next.Coordinators, node)
		} else {
			next.Replicas = append(next.Replicas, node)
		}
	}
	return l.Updated(next)
}

// Updated returns next if that is newer. An address stays unless a change that l has not seen gave another:
// a node may have been moved while the journal was down, or be reached through a tunnel.
// A later move counts whichever of the two tells of it.
func (l Layout) Updated(next Layout) Layout {
	if !next.Newer(l) {
		return l.withMovesOf(next)
	}
	told := next
	next = next.Clone()
	for _, own := range slices.Concat(l.Replicas, l.Coordinators) {
		if node, stays := next.Find(own.Name); stays && next.Era == l.Era && node.Since <= l.Changes {
			node.Address, node.Moves = own.Address, own.Moves
		}
	}
	return next.withMovesOf(told).withMovesOf(l)
}

func (l Layout) withMovesOf(other Layout) Layout {
	l = l.Clone()
	for _, theirs := range slices.Concat(other.Replicas, other.Coordinators) {
		if node, listed := l.Find(theirs.Name); listed && other.Era == l.Era && theirs.Moves > node.Moves {
			node.Address, node.Moves = theirs.Address, theirs.Moves
		}
	}
	return l
}

type announcement struct {
	Layout
	Warrant string `json:"warrant,omitempty"`
}

// Announcement is the layout as a replica tells others of it. It is empty if that has never changed.
func (l Layout) Announcement(warrant string) string {
	moved := func(node Endpoint) bool { return node.Moves > 0 }
	if !l.Newer(Layout{}) && !slices.ContainsFunc(slices.Concat(l.Replicas, l.Coordinators), moved) {
		return ""
	}
	text, _ := json.Marshal(announcement{l, warrant}) // Strings and numbers cannot fail.
	return string(text)
}

// Announced reads an Announcement. Anything else gives a layout that is newer than none.
func Announced(text string) (l Layout) {
	if json.Unmarshal([]byte(text), &l) != nil || l.Validate() != nil || len(l.Voters()) == 0 {
		return Layout{}
	}
	return l
}
