package engine

import (
	"context"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/keyset"
)

// Once the drops have ceased, a census against the shares so far may show that no site is short for a long time. The
// play then passes over that, and casts its troupes anew if it has to go on. When it looks, and what it does then,
// depends only on final shares and on the phase at hand. So it is the same on every machine, and for any later steps.

// A play looks only so far apart, counted from the beginning of the phase.
const betweenLooks = 8 * input.Day

// Troupes are dismissed only for a calm of so many census.Fetches. It takes fewer if that lasts to the phase's end,
// since they may never be needed again.
const worthRecasting, worthDismissing = 2500, 600

// nextLook returns the next second at which to look for a calm, or else the phase's end.
func (h *holding) nextLook(phase keyset.Span, maySettle func(at int64) bool) int64 {
	p, t := h.play, h.Job.root.Timeline
	if h.Resting {
		return p.Reached
	}
	worth := worthDismissing + 2*h.Job.sample(census.Look{}).Cost(t)
	at := phase.From + (max(p.Reached, h.NextLook)-phase.From+betweenLooks-1)/betweenLooks*betweenLooks
	for ; h.Job.budget != PlayAll && at < phase.To; at += betweenLooks {
		if census.Fetches(t, keyset.Span{From: at, To: phase.To}) < worth {
			break
		}
		if maySettle(at) {
			return at
		}
	}
	return phase.To
}

// unsure returns all that may be short in the rest of the phase, if the first census still tells that.
func (h *holding) unsure() census.View {
	if views := h.order.Unsure; views != nil && views[1+h.Phase].From >= h.play.Reached && !h.play.Dropped() &&
		views[1+h.Phase].From == h.order.ShortFrom[1+h.Phase] {
		return views[1+h.Phase]
	}
	return census.View{}
}

// passCalm takes the play on to the next second in which a site may be short, if that is worth it.
func (h *holding) passCalm(ctx context.Context, phase keyset.Span) error {
	t, now := h.Job.root.Timeline, h.play.Reached
	fetchesUntil := func(until int64) int64 { return census.Fetches(t, keyset.Span{From: now, To: until}) }
	isWorth := func(until int64) bool {
		fetches := fetchesUntil(until)
		return h.Resting || fetches >= worthRecasting || until == phase.To && fetches >= worthDismissing
	}
	shares := h.encode(max(h.Phase, 0)+1, keyset.Never)
	count := func(look census.Look) (*census.Census, error) { return h.count(ctx, shares, h.order.Lottery, look) }
	c, err := census.Doubting(h.Phase, h.unsure()), error(nil)
	if h.unsure() == (census.View{}) {
		c, err = count(census.At(h.Phase, census.Everywhere(keyset.Span{From: now, To: phase.To})))
	}
	if err != nil {
		return err
	}
	if atBest := min(c.OverFrom[1+h.Phase], phase.To); isWorth(atBest) {
		spare := fetchesUntil(atBest) / 2
		if h.Resting {
			spare += worthRecasting
		}
		affords := func(look census.Look) bool { return h.Job.sample(look).Cost(t) <= spare }
		if err := c.Sharpen(t, affords, count); err != nil {
			return err
		}
	}
	const mostInVain = 3
	until := min(c.MostFrom[1+h.Phase], phase.To)
	if until == now && h.unsure() != (census.View{}) {
		h.Resting, h.NextLook = false, now+1
		return nil
	}
	if !isWorth(until) || until == now {
		h.Resting, h.NextLook = false, max(until+1, now+(phase.To-now)/mostInVain)
		return nil
	}
	h.dismiss()
	h.play = h.play.Skip(until)
	h.Resting, h.NextLook = until == phase.To, until+1
	return nil
}
