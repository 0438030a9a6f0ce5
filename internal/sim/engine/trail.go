package engine

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"reflect"
	"slices"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/play"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// A moved step gives the phase before it another key. But what happens in a second depends only on what the root has
// served until then, and not on when the phase will end. So a play follows the trail of an earlier one in place of its
// troupes. It still looks for each calm and holds each review, as a fresh one would, and so comes to the same legs.

// A stretch is a time that a play went through at one go, with every query.
type stretch struct {
	keyset.Span
	Phase int
	// From Stirred on, no query was lost and no event counted. After is how the play stood then, unless it is still.
	Stirred int64
	After   *play.Saved
}

func (s *stretch) isStill() bool { return s.Stirred <= s.From }

// A trail is how a lottery went from the beginning of a phase: through that, and on for as long as all was still.
type trail struct {
	Stretches []stretch
	// Leg is the key of the phase's leg, and End when it ended. Steps holds the later ones that change the root.
	Leg   Key
	End   int64
	Steps []plan.Step
	// Shares are those of the leg. The shelf has only their Hash here, since another play may replace that leg.
	Shares Shares
	Hash   Key
}

// trailKey covers the leg before a phase, and all of the plan but for when that phase and later ones end.
func (j *Job) trailKey(p *Play, before Key, phase int) Key {
	rest := *j.plan
	rest.Steps, rest.End = rest.Steps[:phase], 0
	determines := []any{"trail", before, rest.Hash(), j.root.FirstDate, p.Terms.AmpleUntil, p.Terms.LeftOpen}
	return sha256.Sum256(must.Have(json.Marshal(determines)))
}

// changesAfter returns what the steps that follow a phase's own do to the root, and when.
func (j *Job) changesAfter(phase int) (steps []plan.Step) {
	for _, step := range j.plan.Steps[phase:] {
		step.ID, step.Destroy = "", nil
		if !reflect.DeepEqual(step, plan.Step{At: step.At}) {
			steps = append(steps, step)
		}
	}
	return steps
}

// leaveTrails shelves one for each phase of a play that has just ended.
func (r *Rehearsal) leaveTrails(p *Play, legKeys []Key) {
	// Resolvers begin again in the second before the first date, but only if the play goes on from there.
	if r.Job.stopsEarly || r.Job.schedule.SpanOf(p.phases()-1).To == r.Job.root.FirstDate {
		return
	}
	for i, first := range p.Stretches {
		phase := first.Phase
		if phase < 1 || i > 0 && p.Stretches[i-1].Phase == phase {
			continue
		}
		t := trail{Leg: legKeys[phase], End: r.Job.schedule.SpanOf(phase).To, Steps: r.Job.changesAfter(phase)}
		t.Hash = sha256.Sum256(p.Legs[phase].Shares)
		for _, s := range p.Stretches[i:] {
			if s.Phase > phase && !s.isStill() {
				break
			}
			t.Stretches = append(t.Stretches, s)
		}
		keep(r.Shelf, r.Job.trailKey(p, legKeys[phase-1], phase), t)
	}
}

// onTrail returns a play with the trail for its next phase, if that has not begun and the shelf has one.
func (r *Rehearsal) onTrail(ctx context.Context, p *Play, legKeys []Key) *Play {
	j, phase := r.Job, p.finished()
	if phase == 0 || phase != len(p.Legs) || phase == p.phases() ||
		j.schedule.SpanOf(p.phases()-1).To == j.root.FirstDate {
		return p
	}
	for _, t := range fetch[*trail](ctx, r.Shelf, j.trailKey(p, legKeys[phase-1], phase)) {
		if legs := fetch[leg](ctx, r.Shelf, t.Leg); len(legs) > 0 && sha256.Sum256(legs[0].Shares) == t.Hash {
			t.Shares = legs[0].Shares
			other := *p
			other.Trail = t
			return &other
		}
	}
	return p
}

// partsAt returns the first second in which the root may serve another set than with some other changes.
func (t *trail) partsAt(steps []plan.Step) int64 {
	never := plan.Step{At: keyset.Never}
	own, others := append(slices.Clip(t.Steps), never), append(slices.Clip(steps), never)
	for len(own) > 1 && reflect.DeepEqual(own[0], others[0]) {
		own, others = own[1:], others[1:]
	}
	return min(own[0].At, others[0].At)
}

// A tracker is a holding's way along a trail. The play stands as the earlier one did, for as long as any is ahead.
type tracker struct {
	ahead  []stretch
	shares *load.Shares
	// until is where the two plans part.
	until int64
}

func (h *holding) findTrail() (err error) {
	t := h.order.Trail
	if t == nil {
		return nil
	}
	soFar := h.Job.outcome(h.order).Shares[:h.Phase+1]
	soFar[h.Phase] = t.Shares
	h.tracker = tracker{ahead: slices.Clone(t.Stretches), until: t.partsAt(h.Job.changesAfter(h.Phase))}
	h.tracker.shares, err = load.DecodeEndingAt(h.Job.schedule.Under(h.order.Terms), t.End, soFar...)
	return err
}

// follow takes the play along the trail, to its next stop at most. It reports whether it could.
func (h *holding) follow(phase keyset.Span) (bool, error) {
	t, now := &h.tracker, h.play.Reached
	for len(t.ahead) > 0 && t.ahead[0].To <= now && t.ahead[0].isStill() {
		t.ahead = t.ahead[1:]
	}
	if len(t.ahead) == 0 || h.play.Events > h.Budget {
		return false, nil
	}
	s := &t.ahead[0]
	stop := min(s.To, t.until, h.nextLook(phase, func(at int64) bool { return t.shares.MaySettle(at, at) }))
	// A trail holds how the play stood only after all that stirred in a stretch. So one that is not still is taken
	// from its beginning, through all of that and in its own phase, or not at all.
	if now < s.From || stop <= now || !s.isStill() && (now > s.From || stop < s.Stirred || s.Phase != h.Phase) {
		t.ahead = nil
		return false, nil
	}
	saved, stirred := *h.play.Save(), h.play.Stirred
	if !s.isStill() {
		saved, stirred = *s.After, s.Stirred
		s.Stirred = s.From
	}
	saved.Reached = stop
	err := h.takeUp(&saved, encode(t.shares, h.Phase+1, stop))
	h.play.Stirred = stirred
	return true, err
}

// noteStretch adds the time since a second to the last stretch, unless the play has stopped there.
func (h *holding) noteStretch(from int64) {
	if h.stopped {
		h.stretches = append(h.stretches, stretch{Span: keyset.Span{From: from}, Phase: h.Phase})
	}
	s := &h.stretches[len(h.stretches)-1]
	s.To, s.Stirred = h.play.Reached, h.play.Stirred
	h.stopped = false
}

// stop ends the last stretch.
func (h *holding) stop() {
	if last := len(h.stretches) - 1; !h.stopped && !h.stretches[last].isStill() {
		h.stretches[last].After = h.play.Save()
	}
	h.stopped = true
}
