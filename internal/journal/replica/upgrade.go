package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halvard.example/rollcall/internal/base/fault"
)

// A replica stops at a command in a format that it does not know, rather than apply it differently. So that an upgrade
// does not stop those that are still to be upgraded:
//
//  1. A newer replica follows and leads as usual, but leaves it to the older ones to take commands. Its clients turn
//     to them by themselves. A leader also drops a newer follower's commands, since that may not hear every peer.
//  2. Silence is no sign of an upgrade. An older peer is given up only after a long one, and only by a newer majority.
//  3. If it returns after all, it is sent nothing that it cannot read. It has no leader until it is
//     upgraded, and so does not pass for healthy.
//
// An older replica's command is applied by the older rules, even where those have since been found too lax. Only a
// leader can keep a command out of the log. So:
//
//  4. A newer replica takes the lead from an older one as soon as it has caught up.
//  5. A newer leader lets its state machine veto what an older follower forwards.

const (
	// goneTicks is the silence after which an older peer is no longer waited for.
	goneTicks = 20 * greetingTicks
	// unheardTicks is how long after its start a replica waits to hear which release a peer runs.
	unheardTicks = 2 * greetingTicks
	// oustTicks is the time that one newer replica is given to take the lead, before the next tries.
	oustTicks = 4
)

// Formatted may be implemented by a StateMachine whose commands have formats.
type Formatted interface {
	// Format is that of the newest command that the machine has applied, and so of its checkpoints.
	Format() int
	// FormatOf returns the format of a command.
	FormatOf(command []byte) int
	// Veto returns what is to enter the log instead of an older replica's command, or nil to let that pass.
	// The substitute has the command's format, and its result goes to the proposer.
	// The answer is sure if no later state could change it.
	Veto(command []byte) (substitute []byte, sure bool)
}

func (c *Core) appliedFormat() int {
	if machine, ok := c.cfg.Machine.(Formatted); ok {
		return max(machine.Format(), c.store.newestRoster().Format)
	}
	return 0
}

// formatOf returns the format that a replica must know to apply an entry.
func (c *Core) formatOf(data []byte) int {
	machine, formatted := c.cfg.Machine.(Formatted)
	if e, ok := decodeEntry(data); ok && formatted && e.kind == commandEntry {
		return machine.FormatOf(e.body)
	}
	return 0
}

// olderPeer returns a peer for whose sake no command of that format may enter the log yet, if there is one.
func (c *Core) olderPeer(format int) *peer {
	var gone *peer
	able, voters := 1, c.store.roster.Names(Voter)
	for _, p := range c.others(voters) {
		switch {
		case p.format >= format:
			able++
		case c.appliedFormat() >= format:
			return nil // It is too late to spare anybody.
		case p.boot == 0 && c.ticks < unheardTicks, p.boot != 0 && c.ticks-p.heard < goneTicks:
			return p
		default:
			gone = p
		}
	}
	if able > len(voters)/2 {
		return nil
	}
	return gone
}

// declineForOlderPeer fails this replica's commands if an older peer is left, and reports whether they must wait.
func (c *Core) declineForOlderPeer() bool {
	if len(c.requests.proposals) == 0 {
		return false
	}
	older := c.olderPeer(c.cfg.Format)
	if older != nil && older.boot != 0 {
		c.failProposals(func(p *proposal) error {
			if p.kind != commandEntry && p.kind != changeEntry || p.sent.term != 0 {
				return nil
			}
			return fault.Unavailablef("journal replica %s takes no writes while %s runs an older release",
				c.cfg.Identity.Name, older.name).
				WithFix("upgrade %s", older.name)
		})
	}
	return older != nil
}

// tooNewToAppend reports whether a leader must drop an entry that a follower has forwarded.
func (c *Core) tooNewToAppend(from *peer, data []byte) bool {
	if from.format <= c.cfg.Format && c.olderPeer(from.format) == nil {
		return false
	}
	format := c.formatOf(data)
	return format > c.cfg.Format || c.olderPeer(format) != nil
}

// tooNewFor reports whether a message would bring a peer something that it cannot read, or a leader
// that it cannot follow.
func (c *Core) tooNewFor(p *peer, m *raftpb.Message) bool {
	if p.format >= c.cfg.Format {
		return false
	}
	for _, e := range m.GetEntries() {
		if m.GetType() == raftpb.MsgApp && c.formatOf(e.GetData()) > p.format {
			return true
		}
	}
	return isFromLeader(m) && c.appliedFormat() > p.format
}

// ousting paces a newer replica's bids for the lead. Each costs an election, and one that is half cut off never wins.
type ousting struct {
	bids   int
	waited int // ticks under an older leader since the last bid
}

func (c *Core) hasOlderLeader() bool {
	leader := c.raft.BasicStatus().Lead
	return leader != raft.None && leader != c.id && c.peer(leader).format < c.cfg.Format
}

// oustOlderLeader applies point 4, once a tick. It calls the election that Raft holds for a transfer of leadership,
// in which voters do not stand by their leader. The start-up rule counts its votes like any others.
func (c *Core) oustOlderLeader() {
	state := c.raft.BasicStatus()
	switch {
	case state.Lead == raft.None || !c.caughtUp || !c.votesIn(c.store.roster):
		return
	case !c.hasOlderLeader():
		c.ousting = ousting{}
		return
	}
	due := min(oustTicks<<min(c.ousting.bids, 10), goneTicks) - oustTicks
	for _, p := range c.peers {
		if p.id < c.id && p.format >= c.cfg.Format {
			due += oustTicks
		}
	}
	c.ousting.waited++
	if c.ousting.waited > due && c.appliedTerm == state.GetTerm() {
		c.ousting = ousting{bids: c.ousting.bids + 1}
		c.backOff()
		c.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(state.Lead), To: new(c.id)})
	}
}

// vet applies point 5. It returns the entry to append for a forwarded one, or nil while the answer would rest on a
// state that may lack what the follower has seen. The follower then sends the entry again.
func (c *Core) vet(from *peer, forwarded []byte) []byte {
	e, _ := decodeEntry(forwarded)
	machine, formatted := c.cfg.Machine.(Formatted)
	if !formatted || e.kind != commandEntry || from.format >= c.cfg.Format {
		return forwarded
	}
	substitute, sure := machine.Veto(e.body)
	switch state := c.raft.BasicStatus(); {
	case !sure && (c.appliedTerm != state.GetTerm() || c.applied < state.GetCommit()):
		return nil
	case substitute == nil:
		return forwarded
	}
	c.cfg.Log.Warn("refused a write that must wait for the end of the upgrade", "through", from.name)
	e.body = substitute
	return e.encode()
}
