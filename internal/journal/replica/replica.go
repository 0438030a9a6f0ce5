// Package replica keeps a replicated log for any deterministic state machine.
//
// A [Core] is one replica without goroutines, sockets or a clock: ticks, messages and requests go in,
// and messages, disk writes and results come out. A [Node] runs a Core on a file, a timer and HTTP.
//
// Consensus is Raft, as implemented by etcd. Raft trusts a replica's disk, so it can lose a committed
// entry when a replica returns with an old or empty one. The start-up rule in startup.go closes that hole.
//
// Members join and leave while it runs. members.go says how the rule holds through that.
package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// TickInterval is the time that one call of [Core.Tick] stands for.
const TickInterval = 50 * time.Millisecond

// MaxCommand is the size limit of a command, and of a blob.
const MaxCommand = 16 << 20

// Errors that a caller can tell apart with errors.Is.
var (
	// ErrLocked means that another process has the data folder open.
	ErrLocked = disk.ErrLocked
	// ErrDamaged means that the replica's file is.
	ErrDamaged = disk.ErrDamaged
	// ErrNoBlob means that this replica does not hold a blob, or not yet.
	ErrNoBlob = errors.New("the journal holds no such blob")
	// ErrMajorityLost means that a replica has a history, and most of the others have none.
	ErrMajorityLost = fault.Unavailablef("most replicas have lost their disks, so saved steps may be missing").
			WithFix("put one of those disks back, or go on with `rollcall cluster recover`")
	// ErrLost means that the journal has begun, and that no replica has it.
	ErrLost = errors.New("the journal has begun, but its replicas have lost their disks")
	// ErrIncomplete means that a replica lacks a blob that its state names.
	ErrIncomplete = errors.New("the journal lacks plans, populations or inventory chunks that its runs name")
)

// Lost returns ErrLost with the members who remember the journal, and the ways out.
func Lost(rememberedBy ...string) *fault.Error {
	var who string
	if len(rememberedBy) > 0 {
		who = " (it is remembered by " + strings.Join(rememberedBy, ", ") + ")"
	}
	return fault.Unavailablef("%w%s", ErrLost, who).WithFix("put the data back, as by mounting its volume; " +
		"or `rollcall restore` a backup into a new folder or cluster; to begin afresh, use a new one too")
}

// StateMachine is what the log replicates. These methods are called one at a time, and Checkpoint and Restore may take
// long. It must synchronise any readers of its own, and the methods of the other interfaces.
type StateMachine interface {
	// Apply carries out a committed command, identically on every replica.
	// The result goes to whoever proposed the command.
	Apply(command []byte) any
	// Checkpoint puts every change that it has not yet put into its records. They are then saved.
	Checkpoint()
	// Restore replaces the whole state by that of the records, which the machine may go on reading and changing.
	// Once it returns, nothing may read the earlier ones. The replica stops as soon as a read has failed.
	// The machine must leave the records under OwnPrefix alone.
	Restore(records *disk.Section) error
}

// Freeing may be implemented by a result of Apply, to have the disk space of deleted data given back.
type Freeing interface {
	// Freed reports whether the command deleted anything, and names the blobs that are no longer needed.
	Freed() (blobs [][32]byte, freed bool)
}

// Deleting may be implemented by a StateMachine, so that a nearly full disk still takes the commands that make room.
type Deleting interface {
	Deletes(command []byte) bool
}

// Identity names a replica. It is stored with the data, and can never change.
type Identity struct {
	Cluster string   `json:"cluster"`
	Name    string   `json:"name"`
	Members []string `json:"members"` // the replicas that the cluster began with
	// Era counts the recoveries from a lost majority. Each begins the cluster anew, and shuts the earlier disks out.
	Era int `json:"era,omitempty"`
}

// normal checks an identity and sorts its members.
func (id Identity) normal() (Identity, error) {
	members := slices.Compact(slices.Sorted(slices.Values(id.Members)))
	if len(members) != len(id.Members) || len(members) == 0 {
		return id, fault.BadInputf("the replicas %q must be distinct, and at least one", id.Members)
	}
	id.Members = members
	return id, nil
}

// group is what replicas must agree on before they talk. It includes the founders, who define the first majority.
func (id Identity) group() string {
	group := fmt.Sprintf("%s (%s)", id.Cluster, strings.Join(id.Members, ", "))
	if id.Era > 0 {
		group += fmt.Sprint(eraPrefix, id.Era)
	}
	return group
}

const eraPrefix = " after recovery "

// precedes reports whether a group is of the same cluster, after a later recovery.
func (id Identity) precedes(group string) bool {
	_, number, _ := strings.Cut(group, eraPrefix)
	era, _ := strconv.Atoi(number)
	return era > id.Era && strings.HasPrefix(group, id.Cluster+" (")
}

// Status is what a replica knows about itself.
type Status struct {
	Name      string `json:"name"`
	Leader    string `json:"leader"` // empty while there is none
	Term      uint64 `json:"term"`
	Applied   uint64 `json:"applied"`
	CaughtUp  bool   `json:"caught_up"`
	DiskError string `json:"disk_error,omitempty"` // why it cannot write, if it cannot
	// OlderLeader is set while the leader has an older release.
	OlderLeader bool `json:"older_leader,omitempty"`
	// Voter is set unless the replica is still to be given a vote, or has been removed.
	Voter bool `json:"voter"`
	// Stalled is set on a leader whose entries too few replicas have room for.
	Stalled bool `json:"stalled,omitempty"`
	// MajorityLost is set while most voters have empty disks, so that saved entries may be gone.
	MajorityLost bool `json:"majority_lost,omitempty"`
	// AllLost is set beside it if no replica is left that has the journal.
	AllLost bool `json:"all_lost,omitempty"`
}

// Message passes between replicas. It may be lost, delayed, reordered or repeated.
// At most one of the fields from Raft on is set. With none it is a hello, which only tells the boot ID.
// Every post describes all the types in here, so rare parts travel as bytes.
type Message struct {
	Group            string
	From, To         string
	FromBoot, ToBoot uint64
	Recovering       bool   // the sender has not caught up since it started
	Format           int    // of the newest commands that the sender can apply
	Lineage          []byte // an encoded lineage
	Tag              []byte // an encoded tag; every post spells out the names of these fields

	Raft    []byte
	Forward *Forward
	Fetch   *Fetch
	Page    *Page
	Stock   []byte // an encoded stockTalk

	bulk     bool  // it is of a kind that can be large
	urgent   bool  // it is small, and a lost packet ahead of it would cost much
	entries  cargo // set if it holds a leader's
	reminder bool  // it is a hello that even a revoked key may be given
}

// size is roughly the length of the encoded message.
func (m Message) size() int {
	size := 128 + len(m.Raft) + len(m.Stock)
	if m.Forward != nil {
		size += len(m.Forward.Entry)
	}
	if m.Page != nil {
		for _, r := range m.Page.Records {
			size += len(r.Key) + len(r.Value)
		}
	}
	return size
}

// A tag is what each message says of its sender.
type tag struct {
	history uint64 // its label
	marked  uint64 // the index of the marker by which its boot last caught up
	roster  uint64 // the version in its folder; hearsay is not passed on, or it would outlive every restart
	full    uint64 // 1 while its disk has no room
	// writeTicks is what its last write took.
	writeTicks uint64
	poll       pollWord
	room       uint64 // 1 more than its disk has, or 0 for plenty
	pledge     uint64 // see pledgeWord
}

// numbers lists the fields as they travel. An earlier release reads the first four.
func (t *tag) numbers() []*uint64 {
	return []*uint64{
		&t.history, &t.marked, &t.roster, &t.full, &t.writeTicks,
		&t.poll.asks, &t.poll.answers, &t.poll.term, &t.poll.commit, &t.poll.roster, &t.room, &t.pledge,
	}
}

func (t *tag) encode() (data []byte) {
	for _, number := range t.numbers() {
		data = binary.AppendUvarint(data, *number)
	}
	return bytes.TrimRight(data, "\x00")
}

func (m Message) tag() (t tag) {
	rest := bytes.NewReader(m.Tag)
	for _, number := range t.numbers() {
		*number, _ = binary.ReadUvarint(rest)
	}
	return t
}
