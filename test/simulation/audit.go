package simulation

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"reflect"
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

// Each proposal travels under a label with its number, by which the audit finds it on any disk.
const (
	labelMark = "\x00proposal\x00"
	labelSize = len(labelMark) + 4
)

// audit sees every disk write, applied command, acknowledgement and read in the cluster.
// It checks the log here, and hands each command to a runAudit for the promises about runs.
type audit struct {
	*world
	// voters has a bit for each replica that votes. Entries that are committed with a change go by the earlier ones.
	voters, earlierVoters uint
	rosterVersion         uint64
	proposals             []*proposal
	order                 []*proposal // as applied by whichever replica was first
	blobs                 [][32]byte  // acknowledged ones

	ledger  *journal.Ledger // has applied order, and has never been restarted
	runs    map[string]*runAudit
	revoked map[string]bool // keys
	fates   map[[32]byte]fate
}

type proposal struct {
	command journal.Command
	write   *write // nil for a coordinator's
	holders uint   // a bit for each replica that has written it
	applied bool
	outcome journal.Outcome
	// rosterAtFirst is the version when it was proposed.
	rosterAtFirst uint64
	// savedIDs are its run's steps just after it was applied. The run may be deleted before the answer leaves.
	savedIDs []string
}

func newAudit(w *world) *audit {
	return &audit{
		world: w, ledger: journal.NewLedger(),
		runs: map[string]*runAudit{}, revoked: map[string]bool{}, fates: map[[32]byte]fate{},
	}
}

func (a *audit) label(command journal.Command, w *write) []byte {
	encoded, err := command.Encode()
	if err != nil {
		a.violate("a command cannot be encoded: %v", err)
	}
	labelled := binary.BigEndian.AppendUint32([]byte(labelMark), uint32(len(a.proposals)))
	a.proposals = append(a.proposals, &proposal{command: command, write: w, rosterAtFirst: a.rosterVersion})
	return append(labelled, encoded...)
}

func (a *audit) labelled(data []byte) *proposal {
	return a.proposals[binary.BigEndian.Uint32(data[len(labelMark):])]
}

func (a *audit) written(place int, batch []disk.Record) {
	for _, r := range batch {
		if at := bytes.Index(r.Value, []byte(labelMark)); at >= 0 {
			a.labelled(r.Value[at:]).holders |= 1 << place
		}
	}
}

// commit takes the next command in the one true order.
func (a *audit) commit(p *proposal, encoded []byte) {
	majorityOf := func(voters uint) bool { return 2*bits.OnesCount(p.holders&voters) > bits.OnesCount(voters) }
	if !majorityOf(a.voters) && (p.rosterAtFirst == a.rosterVersion || !majorityOf(a.earlierVoters)) {
		a.violate("promise 1: a command took effect when only %d replicas had written it", bits.OnesCount(p.holders))
	}
	if p.applied {
		a.violate("promise 1: one proposal was applied twice")
	}
	p.applied, a.order = true, append(a.order, p)
	before := must.Have(a.ledger.Runs())
	p.outcome, _ = a.ledger.Apply(encoded).(journal.Outcome)
	a.reviewWrite(p, before)
	a.counts["command"]++
	a.run(p.command.Run).review(p.command, p.outcome)
	a.reviewTwins(p)
	a.blobsFreed(p.outcome)
	p.savedIDs = a.runs[p.command.Run].savedIDs
	if p.outcome.Run.Deleted { // It is a repeat of a write to an earlier run.
		p.savedIDs = a.runs[p.command.Run].deletedIDs
	}
}

func (a *audit) run(name string) *runAudit {
	if a.runs[name] == nil {
		a.runs[name] = &runAudit{audit: a, name: name}
	}
	return a.runs[name]
}

// reviewTwins follows a command into the runs that it changes besides its own: the twins
// that compute a run's other seeds, and the run that takes a twin's reports.
func (a *audit) reviewTwins(p *proposal) {
	c, run := p.command, p.outcome.Run
	if c.Delete != nil && p.outcome.Err == nil {
		for _, name := range c.Delete.Runs {
			a.run(name).reviewDeletion(c, run.Version)
		}
	}
	if run.SeedOf != "" {
		run, _ = a.ledger.Run(run.SeedOf)
		a.run(run.Name).reviewHistory(c, run.Epoch)
	}
	for _, name := range twinsOf(run) {
		twin, err := a.ledger.Run(name)
		twin.Seed = run.Seed
		if err != nil || twin.Inputs != run.Inputs {
			a.violate("promise 2: %s has other inputs than its run, or is gone", name)
		}
		a.run(name).reviewHistory(c, twin.Epoch)
	}
}

// acknowledged takes an answer that is about to go to a client.
func (a *audit) acknowledged(labelled []byte) {
	p := a.labelled(labelled)
	switch step := p.command.Step; {
	case !p.applied:
		a.violate("promise 1: a command was acknowledged when %d replicas had written it", bits.OnesCount(p.holders))
	case step != nil && p.outcome.Err == nil && !slices.Contains(p.savedIDs, step.ID):
		a.violate("promise 1: step %s of %s was acknowledged but is not saved", step.ID, p.command.Run)
	}
}

// beginRead returns the check for the end of a read. Since all replicas apply one order,
// reads are linearizable if each sees at least what had taken effect anywhere when it began.
func (a *audit) beginRead(r *replicaNode) (finished func()) {
	commands, blobs := len(a.order), a.blobs
	return func() {
		a.counts["read"]++
		if r.machine.applied < commands {
			a.violate("stale read: %s answered after %d commands, when %d had taken effect",
				r.name, r.machine.applied, commands)
		}
		if len(blobs) > 0 {
			a.checkBlob(r, pick(a.world, blobs))
		}
	}
}

// compareLedgers demands that restarts and checkpoints have left no trace in any replica's state.
func (a *audit) compareLedgers(replicas []*replicaNode) {
	if a.violation != nil {
		return
	}
	for _, r := range replicas {
		if len(must.Have(r.machine.ledger.Runs())) != len(must.Have(a.ledger.Runs())) {
			a.violate("promise 1: %s ends with a run that was deleted, or without one that was not", r.name)
		}
		if r.machine.ledger.Version() != a.ledger.Version() {
			a.violate("promise 1: %s ends at another version", r.name)
		}
		for _, run := range must.Have(a.ledger.Runs()) {
			want, _ := a.ledger.History(run.Name)
			got, err := r.machine.ledger.History(run.Name)
			if err != nil || got.Verify() != nil || got.Head != want.Head {
				a.violate("promise 1: %s ends with another history of %s", r.name, run.Name)
			}
		}
	}
}

// machine is a replica's ledger, with a count of the commands in it.
type machine struct {
	audit   *audit
	name    string
	ledger  *journal.Ledger
	applied int
	records *disk.Section
}

const appliedKey = "applied"

func (a *audit) newMachine(name string) *machine {
	return &machine{audit: a, name: name, ledger: journal.NewLedger()}
}

// Apply implements replica.StateMachine.
func (m *machine) Apply(data []byte) any {
	a, p := m.audit, m.audit.labelled(data)
	if m.applied == len(a.order) {
		a.commit(p, data[labelSize:])
	}
	outcome, _ := m.ledger.Apply(data[labelSize:]).(journal.Outcome)
	if a.order[m.applied] != p {
		a.violate("promise 1: the journal has forked: %s has another command in place %d", m.name, m.applied+1)
	} else if !reflect.DeepEqual(outcome.Run, p.outcome.Run) || (outcome.Err == nil) != (p.outcome.Err == nil) {
		a.violate("promise 1: command %d had another outcome on %s", m.applied+1, m.name)
	}
	m.applied++
	return outcome
}

// Checkpoint implements replica.StateMachine.
func (m *machine) Checkpoint() {
	m.ledger.Checkpoint()
	m.records.Put(appliedKey, []byte(strconv.Itoa(m.applied)))
}

// Restore implements replica.StateMachine. The ledger passes over a record that it does not know.
func (m *machine) Restore(records *disk.Section) error {
	if m.records != nil {
		m.audit.note("transfer", "%s installs a checkpoint", m.name)
	}
	m.records = records
	m.applied, _ = strconv.Atoi(string(records.Get(appliedKey)))
	return m.ledger.Restore(records)
}
