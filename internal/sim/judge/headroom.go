package judge

import (
	"slices"
	"sort"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A Headroom holds many doubts in turn against one Complete tally that breaks no limit. It finds most of them harmless
// at a cost that follows their own length, where Frame.BrokenWith goes through the whole phase.
type Headroom struct {
	frame         *Frame
	tally         *Tally
	allowed, peak int64
	// levels is nil until it is needed. over holds the times in which the tally may be over users_failing by itself.
	levels []level
	over   []keyset.Span
}

// A level is the most users who may fail in any minute of a span, which ends where the next begins.
type level struct{ to, users int64 }

func (f *Frame) levelsOf(t *Tally) (levels []level) {
	for s := range f.stretches(t) {
		levels = append(levels, level{s.To, s.possible().roundedUp()})
	}
	return levels
}

// after leaves out the first of some levels if it has ended by a moment.
func after(levels []level, at int64) []level { return levels[count(levels[0].to <= at):] }

// Headroom returns that of a tally.
func (f *Frame) Headroom(t *Tally) *Headroom { return &Headroom{frame: f, tally: t} }

// BrokenWith equals that of the Frame, for doubts that take nobody away.
func (h *Headroom) BrokenWith(more *Tally) *report.Limit {
	if more.IsCalm() || !h.mayBreak(more) {
		return nil
	}
	return h.frame.BrokenWith(h.tally, more)
}

func (h *Headroom) measure() {
	f, users := h.frame, h.tally.Users
	h.allowed = roundedDown(shareOf(users, f.limits.UsersFailingPPB))
	h.peak = roundedDown(shareOf(users, f.limits.Peak()))
	h.levels = f.levelsOf(h.tally)
	from := f.phase.From
	for _, l := range h.levels {
		if l.users > h.allowed {
			h.over = append(h.over, keyset.Span{From: from, To: l.to})
		}
		from = l.to
	}
	h.over = keyset.Merge(h.over)
}

func (h *Headroom) mayBreak(more *Tally) bool {
	f := h.frame
	if more.exposure.UsersUnknown != 0 {
		return true
	}
	if h.levels == nil {
		h.measure()
	}
	var over []keyset.Span
	for s := range f.stretches(more) {
		added := s.possible().roundedUp()
		i := sort.Search(len(h.levels), func(i int) bool { return h.levels[i].to > s.From })
		for from := s.From; added > 0 && from < s.To; i++ {
			users, to := h.levels[i].users+added, min(h.levels[i].to, s.To)
			if users > h.peak || users > h.allowed && to == f.phase.To {
				return true
			}
			if users > h.allowed {
				over = append(over, keyset.Span{From: from, To: to})
			}
			from = to
		}
	}
	lasts := func(s keyset.Span) bool { return s.To-max(s.From, f.graceEnd) > f.limits.For }
	return len(over) > 0 && slices.ContainsFunc(keyset.Merge(append(over, h.over...)), lasts)
}
