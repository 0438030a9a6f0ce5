package lead

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

// outOfTouch is how many ticks a coordinator may go without the journal before it gives way.
// It outlasts an election there, which leaves every coordinator equally stuck.
const outOfTouch = 60

// Standing is what a coordinator tells its peers about itself.
type Standing struct {
	// Able is set when it can reach both the journal and some worker.
	Able bool
	// Version is the latest version of the journal that it has seen.
	Version uint64
	// Awaited names the runs that it has just been asked about.
	Awaited []string
	// Memory is its own budget, and OutgrownBy names the runs for which that is too little.
	Memory     int64
	OutgrownBy []string
	Use
}

type peer struct {
	Standing
	name  string
	heard int // tick
	lost  int // tick at which its link last broke
}

// InTouch reports whether the journal has been answering this coordinator.
func (m *Machine) InTouch() bool {
	return m.now-m.touched < outOfTouch && !slices.ContainsFunc(m.runs, func(r *run) bool {
		// A write that it has stopped repeating will never be answered, and must not count for ever.
		trying := r.writing || m.now-r.notBefore < outOfTouch
		return trying && r.writingSince > 0 && m.now-r.writingSince >= outOfTouch
	})
}

// Standing returns what to tell the peers, several times a second.
func (m *Machine) Standing() Standing {
	return Standing{
		Able: m.able(), Version: m.version, Awaited: m.askedAbout(), Use: m.use,
		Memory: m.memory.Coordinator, OutgrownBy: m.outgrownBy(),
	}
}

func (m *Machine) able() bool { return m.threads > 0 && m.InTouch() }

// Hear takes the standing of a peer with the same model version.
func (m *Machine) Hear(name string, standing Standing) {
	p := m.peer(name)
	if p == nil {
		p = &peer{name: name}
		m.peers = append(m.peers, p)
	}
	p.Standing, p.heard = standing, m.now
	for _, run := range standing.Awaited {
		m.awaited[run] = m.now
	}
	for _, r := range m.runs {
		if r.Coordinator == name {
			r.defeats.hearWinner(standing)
		}
	}
}

// Lose notes that a peer's link has broken, which spares the wait for its silence.
func (m *Machine) Lose(name string) {
	if p := m.peer(name); p != nil {
		p.heard, p.lost = m.now-dispatch.Silence, m.now
		m.decide()
	}
}

func (m *Machine) peer(name string) *peer {
	if i := slices.IndexFunc(m.peers, func(p *peer) bool { return p.name == name }); i >= 0 {
		return m.peers[i]
	}
	return nil
}

// myTurn reports whether this coordinator should claim a run that it does not lead.
func (m *Machine) myTurn(r *run, able bool, room Room) bool {
	if len(m.peers) < m.peerCount && m.now <= dispatch.Silence {
		return false // It has only just started, and the leader may be well.
	}
	least := m.leastToLead(r)
	if m.keepsTruce(r) || m.awaitsPeers() || m.memory.Coordinator < least {
		return false
	}
	return !slices.ContainsFunc(m.peers, func(p *peer) bool {
		switch {
		case m.now-p.heard >= dispatch.Silence, able && !p.Able, p.Memory < least:
			return false
		case p.Version < r.Version && m.now-r.seen >= outOfTouch:
			return false // Its replica is not telling it about the run.
		case p.name == r.Coordinator, p.Able && !able:
			return true
		case r.Background && p.Able && p.Room > room:
			return true
		case r.Background && p.Room < room && m.now-r.seen >= firstRefusal:
			return false
		default:
			return rank(r.Name, p.name) > rank(r.Name, m.name)
		}
	})
}

// noteIsolation keeps a coordinator that is cut off from claiming runs whose leaders are well. It takes itself to be
// so if it hears neither the journal nor any of several peers. Its links come back one by one, and each may take as
// long again, since TCP doubles its pauses.
func (m *Machine) noteIsolation() {
	const quiet = dispatch.Silence / 2
	away := m.now - m.touched
	heard := func(p *peer) bool { return m.now-p.heard < quiet }
	if away >= quiet && len(m.peers) > 1 && !slices.ContainsFunc(m.peers, heard) {
		m.isolated, m.listensUntil = m.now, m.now+min(away, outOfTouch)
	}
}

// Adrift reports whether this coordinator has been cut off, and has had no news from the journal since.
// Others have then most likely finished its runs.
func (m *Machine) Adrift() bool { return m.isolated > m.touched }

// awaitsPeers reports whether this coordinator has lately been cut off, and has yet to learn how some peer is.
func (m *Machine) awaitsPeers() bool {
	return m.now < m.listensUntil &&
		slices.ContainsFunc(m.peers, func(p *peer) bool { return max(p.heard, p.lost) < m.isolated })
}

// Succession names the peers in the order in which they would take a run over. Those that cannot now come last.
func (m *Machine) Succession(run string) []string {
	var able, others []string
	byRank := func(p, q *peer) int { return cmp.Compare(rank(run, q.name), rank(run, p.name)) }
	for _, p := range slices.SortedFunc(slices.Values(m.peers), byRank) {
		if p.Able && m.now-p.heard < dispatch.Silence {
			able = append(able, p.name)
		} else {
			others = append(others, p.name)
		}
	}
	return append(able, others...)
}

// rank spreads runs over coordinators, and lets each work out alone whose turn it is.
func rank(run, coordinator string) uint64 {
	return xxh3.HashStringSeed(coordinator, xxh3.HashString(run))
}
