package lead

import (
	"fmt"

	"halvard.example/rollcall/internal/journal"
)

// seal offers every unsealed phase in one write, or raises the alarm if what
// was computed contradicts the journal.
func (m *Machine) seal(r *run) {
	m.beginWrite(r)
	if r.alarm == "" {
		r.alarm = contradiction(r.Run, r.seals)
	}
	if r.alarm != "" {
		m.actions.Alarm = append(m.actions.Alarm, journal.Alarm{Run: r.Name, Epoch: r.Epoch, Reason: r.alarm})
		return
	}
	m.actions.Seal = append(m.actions.Seal, r.sealing(r.seals))
}

// sealEarly makes one try, and leaves any trouble to seal.
func (m *Machine) sealEarly(r *run) {
	first, sealing := r.Run, r.sealing(r.early)
	first.Phases = first.Phases[:min(len(r.early), len(first.Phases))]
	if len(sealing.Seals) > 0 && contradiction(first, r.early) == "" {
		m.beginWrite(r)
		m.actions.Seal = append(m.actions.Seal, sealing)
	}
	r.early = nil
}

func (r *run) sealing(seals []journal.Seal) journal.Sealing {
	sealing := journal.Sealing{Run: r.Name, Epoch: r.Epoch}
	for i, seal := range seals {
		if r.Awaits(i) || i > r.Saved && i <= r.Target {
			sealing.Seals = append(sealing.Seals, seal)
		}
	}
	return sealing
}

func contradiction(state journal.Run, seals []journal.Seal) string {
	if len(seals) != len(state.Phases) {
		return fmt.Sprintf("the journal has %d phases, but the plan gives %d", len(state.Phases), len(seals))
	}
	for i, seal := range seals {
		switch phase := state.Phases[i]; {
		case seal.Key != phase.Key:
			return fmt.Sprintf("phase %s has key %s in the journal, but its inputs give %s",
				phase.Step, phase.Key, seal.Key)
		case phase.Seal != nil && phase.Seal.Report != journal.ResultOf(seal.Report):
			return fmt.Sprintf("phase %s was sealed with digest %s, but now gives another report, with digest %s",
				phase.Step, phase.Seal.Digest, seal.Report.Digest)
		}
	}
	return ""
}
