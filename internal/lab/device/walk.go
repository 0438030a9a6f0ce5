package device

import (
	"context"
	"time"

	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/rfc5011"
)

// learningTime is a hold-down, with room for the probes around it.
const learningTime = rfc5011.HoldDown + 15*day

// emptying lies between two stages, so that all that the device has cached of the first expires.
const emptying = 8 * day

// walk takes the device through the plan, from the publication of any standby key.
func (t *trial) walk(ctx context.Context, s *stage, p *plan.Plan) error {
	moments := stops(s.Timeline)
	t.Notef("Taking it through the plan, in %d moves of its clock.", len(moments))
	s.Start = t.clock.Add(time.Duration(emptying-moments[0]) * time.Second)
	for _, phase := range s.Phases {
		t.Phases = append(t.Phases, Phase{Step: phase.Step, Status: rig.Secure})
	}
	for _, at := range moments {
		l, err := t.visit(ctx, s, at)
		if err != nil {
			t.Phases = t.Phases[:s.PhaseAt(at)]
			return err
		}
		if phase := &t.Phases[s.PhaseAt(at)]; at >= 0 {
			phase.FailingAtEnd = l.status != rig.Secure
			if phase.FailingAtEnd && phase.Status == rig.Secure {
				phase.Status, phase.FirstFailure = l.status, p.Time(at)
			}
		}
	}
	return nil
}

// stops returns the moments of the walk: each phase's first and last, one a day while anything may be changing
// in the device, and otherwise one in five days.
func stops(t *keyset.Timeline) (moments []int64) {
	var from, busyUntil int64
	for _, key := range t.Keys {
		if key.PublishedSince != keyset.Always {
			from, busyUntil = min(from, max(key.PublishedSince, -learningTime)), learningTime
		}
	}
	published := t.Sets[0].Published
	for _, phase := range t.Phases {
		set := &t.Sets[t.SetAt(phase.From)]
		busyUntil = max(busyUntil, phase.From+2*set.TTL)
		if set.Published&^published != 0 {
			busyUntil = max(busyUntil, phase.From+learningTime)
		}
		last := max(phase.From, phase.To-10*minute) // A failure takes some minutes to confirm.
		for at := from; at < last; at += day + minute {
			moments = append(moments, at)
			if at >= busyUntil {
				at += 4 * day
			}
		}
		if last < phase.To {
			moments = append(moments, last)
		}
		from, published = phase.To, set.Published
	}
	return moments
}
