package lead

import (
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal"
)

// A Stage is how far a coordinator has come with a run.
type Stage int

// The stages, in order.
const (
	Queued Stage = iota
	Retrying
	Computing
	Sealing
)

// A Charge is a pending run that a coordinator leads, or is the one to claim.
type Charge struct {
	journal.Run
	Priority dispatch.Priority
	Stage    Stage
	// Place is that of a queued run in its queue, from 1.
	Place int
	// Outranked is set if some pending run is more urgent.
	Outranked bool
}

// Charges lists this coordinator's, oldest first.
func (m *Machine) Charges() (charges []Charge) {
	urgent, able := m.underWay().urgent, m.able()
	lengths := map[queue]int{}
	for _, r := range m.runs {
		if !m.wanted(r) || r.Coordinator != m.name && !r.claiming && !m.myTurn(r, able, m.use.Room) {
			continue
		}
		c := Charge{Run: r.Run, Priority: m.priority(r)}
		c.Outranked = c.Priority > urgent
		switch {
		case r.computing != nil:
			c.Stage = Computing
		case r.seals != nil:
			c.Stage = Sealing
		case r.setbacks > 0 && m.now < r.notBefore:
			c.Stage = Retrying
		default:
			q := queueOf(&r.Run, c.Priority)
			lengths[q]++
			c.Place = lengths[q]
		}
		charges = append(charges, c)
	}
	return charges
}
