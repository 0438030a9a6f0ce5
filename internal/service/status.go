package service

import (
	"slices"

	"halvard.example/rollcall/report"
)

// Status describes the cluster.
type Status struct {
	Nodes []Node `json:"nodes"`
	// Runs holds the runs whose reports are still to come, oldest first, as far as a coordinator that answers has them.
	Runs []Activity `json:"runs"`
}

// An Activity says what is being done about a run, and so why its reports have not come yet.
type Activity struct {
	Run string `json:"run"`
	// Created and Operator are the run's Created and CreatedBy.
	Created     uint64 `json:"created"`
	Operator    string `json:"operator"`
	Coordinator string `json:"coordinator"`
	// Priority is foreground, background or unattended.
	Priority string `json:"priority"`
	Stage    Stage  `json:"stage"`
	// Place is that of a queued run among those of its operator, priority and coordinator, from 1.
	Place int `json:"place,omitempty"`
	// Round names the pass over the resolvers that is under way, if one is.
	Round    string  `json:"round,omitempty"`
	Fraction float64 `json:"fraction"`
	// Outlook is as in a report.
	Outlook *report.Outlook `json:"certain_no_go,omitempty"`
	// Workers counts those that hold some of the run's shards, and Threads their threads.
	Workers int `json:"workers"`
	Threads int `json:"threads"`
}

// A Stage is what a run is waiting for.
type Stage string

// The stages.
const (
	StageNoJournal Stage = "no-journal" // its coordinator cannot reach the journal
	StageNoWorker  Stage = "no-worker"  // its coordinator reaches no worker of its own release
	StageQueued    Stage = "queued"     // for a place among the runs that are computed at once
	StageRetrying  Stage = "retrying"   // for the end of a pause after a failure
	StageGivingWay Stage = "giving-way" // for the workers to finish more urgent runs
	StageAtLeader  Stage = "at-leader"  // for its coordinator to load inputs, or to add up results
	StageComputing Stage = "computing"  // for the workers
	StageSealing   Stage = "sealing"    // for the journal to save the reports
)

// Node is one process of the cluster.
type Node struct {
	Name string `json:"name"`
	// Role is journal, coordinator or worker.
	Role string `json:"role"`
	// Instance tells workers of one name apart. A worker draws a new one at each start.
	Instance string `json:"instance,omitempty"`
	PID      int    `json:"pid"`
	Data     string `json:"data"`
	Up       bool   `json:"up"`
	Leader   bool   `json:"leader"`
	// Voter is set on each replica but one that has joined, and has yet to be given its vote.
	Voter bool `json:"voter"`
	// Authority names the key that issued the certificate of a replica or coordinator.
	Authority string `json:"authority,omitempty"`
	// Computing is set on a coordinator that leads a run, and itself reaches all that the run needs.
	Computing bool `json:"computing,omitempty"`
	// HearsComputing is set on a replica that a coordinator has just told that it is computing.
	HearsComputing bool `json:"hears_computing,omitempty"`
	// Address is where the node listens. A worker has none.
	Address string `json:"address,omitempty"`
	// Condition names what is unusual about the node, and Detail words that for people.
	Condition Condition `json:"condition,omitempty"`
	Detail    string    `json:"detail,omitempty"`
}

// A Condition is what keeps a node from doing its work.
type Condition string

// The conditions of a node that is up.
const (
	CatchingUp   Condition = "catching-up"   // a replica may not yet vote or answer
	NoLeader     Condition = "no-leader"     // a replica knows of no leader
	MajorityLost Condition = "majority-lost" // most other replicas have empty disks
	OlderLeader  Condition = "older-leader"  // a replica follows one of an older release
	CannotWrite  Condition = "cannot-write"  // a replica's disk is full or does not answer
	OtherRelease Condition = "other-release" // its release is not that of whoever reports on it
)

// The conditions of a node that is down.
const (
	NoAnswer   Condition = "no-answer"
	RevokedKey Condition = "revoked-key"
	WrongNode  Condition = "wrong-node" // another node or cluster answers at its address
)

// Note gives the node a condition.
func (n *Node) Note(condition Condition, detail string) { n.Condition, n.Detail = condition, detail }

// Computing reports whether some run is being computed, although a long shard may show no progress. Only a coordinator
// can tell: one that leads a run and a worker that is up may be on different sides of a partition.
func (s Status) Computing() bool {
	return slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.Up && (n.Computing || n.HearsComputing) })
}
