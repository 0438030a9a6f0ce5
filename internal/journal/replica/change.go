package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halvard.example/rollcall/internal/base/fault"
)

// Change changes the members, and calls done once with the Roster that results. done must not call the Core.
func (c *Core) Change(change Change, done func(any, error)) {
	c.propose(changeEntry, encodeJSON(change), func(result any, err error) {
		if refusal, refused := result.(error); refused {
			result, err = nil, refusal
		}
		done(result, err)
	})
}

// Change changes the members. Any replica will do. After an Unavailable error, repeat it.
func (n *Node) Change(ctx context.Context, change Change) (Roster, error) {
	index, err := n.call(ctx, func(c *Core, done func(any, error)) {
		c.propose(declinedEntry, encodeJSON(declined{}), func(_ any, err error) { done(c.applied, err) })
	})
	if err != nil {
		return Roster{}, err
	}
	change.RollCall, _ = index.(uint64)
	result, err := n.call(ctx, func(c *Core, done func(any, error)) { c.Change(change, done) })
	roster, _ := result.(Roster)
	return roster, err
}

// mayChange applies point 7 on a leader.
func (c *Core) mayChange() bool {
	state := c.raft.BasicStatus()
	return state.RaftState == raft.StateLeader && c.appliedTerm == state.GetTerm() &&
		c.declining != state.GetTerm() && c.changing != changing{state.GetTerm(), c.store.roster.Version}
}

// mayDecide reports whether a leader can now answer an entry that holds a Change.
func (c *Core) mayDecide(data []byte) bool {
	e, _ := decodeEntry(data)
	var change Change
	_ = json.Unmarshal(e.body, &change) // appendEntry refuses what cannot be read.
	return c.mayChange() && !c.awaitsRollCall(change)
}

// changing names a leader's latest change by its term, and by the version that it replaces.
type changing struct{ term, from uint64 }

// A declined is the body of the entry by which a leader answers a change that it does not make.
type declined struct {
	Kind    fault.Kind `json:"kind,omitempty"`
	Message string     `json:"message,omitempty"` // empty if there was nothing to do
	Fix     string     `json:"fix,omitempty"`
	// Subject is that of the change, unless this repeats an earlier refusal. At is its index, once it is applied.
	Subject string `json:"subject,omitempty"`
	At      uint64 `json:"at,omitempty"`
}

func (d declined) err() error { return fault.New(d.Kind, "%s", d.Message).WithFix("%s", d.Fix) }

func (c *Core) applyDeclined(body []byte) any {
	var d declined
	if json.Unmarshal(body, &d) != nil || d.Message == "" {
		return c.store.roster
	}
	if d.Subject != "" {
		if c.declining == c.appliedTerm {
			c.declining = 0
		}
		d.At = c.applied
		c.store.notes.Refusals[d.Subject] = d
		c.store.saveNotes()
	}
	return d.err()
}

// A KeyChecker is a StateMachine that knows whose keys are revoked.
type KeyChecker interface {
	// CheckKeys returns the refusal of a write whose sender's certificate rests on these, or nil.
	CheckKeys(keys ...string) error
}

// checkChange says why a change that has not been made yet must not be.
func (c *Core) checkChange(change Change, next Roster) error {
	if machine, ok := c.cfg.Machine.(KeyChecker); ok {
		if err := machine.CheckKeys(change.Keys...); err != nil {
			return err
		}
	}
	return cmp.Or(c.checkReleases(next), c.checkQuorum(next))
}

// appendEntry adds a proposal to a leader's log. Only the leader knows who answers, so it decides a change.
func (c *Core) appendEntry(data []byte) error {
	e, _ := decodeEntry(data)
	if e.kind != changeEntry {
		c.underWay += len(data)
		return c.raft.Propose(data)
	}
	var change Change
	unreadable := json.Unmarshal(e.body, &change)
	next, err := c.store.roster.after(change)
	err = cmp.Or(unreadable, err)
	answer := declined{Subject: change.subject()}
	switch earlier := c.store.notes.Refusals[answer.Subject]; {
	case err == nil && len(change.Spare) > 0:
		answer.Subject, err = "", c.checkQuorum(c.store.roster, change.Spare...)
	case err == nil && slices.Equal(next.Seats, c.store.roster.Seats):
	case change.Since != 0 && change.Since < earlier.At:
		answer.Subject, err = "", earlier.err()
	case err == nil:
		err = c.checkChange(change, next)
		if err == nil {
			return c.appendChange(e, next, cmp.Or(change.Remove, change.Add.Name))
		}
	}
	if err != nil {
		refusal := fault.From(err)
		answer.Kind = refusal.Kind
		answer.Message, answer.Fix = refusal.Message, refusal.Fix
	}
	if err != nil && answer.Subject != "" { // Until that is applied, a copy would not meet the refusal.
		c.declining = c.raft.BasicStatus().GetTerm()
	}
	e.kind, e.body = declinedEntry, encodeJSON(answer)
	return c.raft.Propose(e.encode())
}

// appendChange proposes a roster, in which at most the named member has another part.
func (c *Core) appendChange(e entry, next Roster, name string) error {
	change := &raftpb.ConfChange{NodeId: new(c.cfg.Identity.raftID(name))}
	switch next.Seat(name).Part {
	case Voter:
		change.Type = raftpb.ConfChangeAddNode.Enum()
	case Learner:
		change.Type = raftpb.ConfChangeAddLearnerNode.Enum()
	default:
		change.Type = raftpb.ConfChangeRemoveNode.Enum() // Raft passes over one that it does not know.
	}
	c.changing = changing{c.raft.BasicStatus().GetTerm(), next.Version}
	next.Version, next.Format = next.Version+1, c.cfg.Format
	e.body = encodeJSON(next)
	change.Context = e.encode()
	return c.raft.ProposeConfChange(change)
}

func (c *Core) checkReleases(next Roster) error {
	for _, p := range c.others(next.Names(Voter)) {
		if p.boot != 0 && p.format < c.cfg.Format {
			return fault.Refusedf("%s runs an older release", p.name).WithFix("upgrade it first")
		}
	}
	return nil
}

// checkQuorum refuses a roster that could not work with the replicas that can now save an entry, but for some.
func (c *Core) checkQuorum(next Roster, spared ...string) error {
	voters := next.Names(Voter)
	absent := slices.DeleteFunc(slices.Clone(voters), func(name string) bool {
		return !slices.Contains(spared, name) && (name == c.cfg.Identity.Name && c.ableItself() || c.ableByName(name))
	})
	if 2*len(absent) < len(voters) {
		return nil
	}
	return fault.Refusedf(quorumRefusal+": of %d voters, it could not count on %s",
		len(voters), strings.Join(absent, " and ")).WithFix("first start or remove those that are down")
}

// quorumRefusal stands in for a code, which the entries of the last release's leaders do not have.
const quorumRefusal = "the journal would lose its quorum"

// LacksQuorum reports whether a change was refused for want of able voters, which passes if they are only slow.
func LacksQuorum(err error) bool {
	return fault.KindOf(err) == fault.Refused && strings.HasPrefix(fault.From(err).Message, quorumRefusal)
}

func (c *Core) ableByName(name string) bool {
	return slices.ContainsFunc(c.others([]string{name}), c.able)
}

// promoteLearner gives a vote to a learner that has caught up, as far as point 9 allows.
func (c *Core) promoteLearner() {
	roster := c.store.roster
	unready := func(p *peer) bool { return !c.able(p) || p.log.rosters.saved < roster.Version }
	ready := slices.DeleteFunc(c.others(roster.Names(Learner)), unready)
	if len(ready) == 0 || !c.mayChange() {
		return
	}
	voters, unsaved := roster.Names(Voter), c.store.savedRoster.Version < roster.Version
	if len(voters)%2 == 0 && (unsaved || slices.ContainsFunc(c.others(voters), unready)) {
		return
	}
	roster.Seats = slices.Clone(roster.Seats)
	roster.Seats[roster.place(ready[0].name)].Part = Voter
	if c.checkReleases(roster) == nil && c.checkQuorum(roster) == nil {
		c.stopOn(c.appendChange(entry{kind: changeEntry}, roster, ready[0].name))
	}
}
