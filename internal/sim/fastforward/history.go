package fastforward

import (
	"cmp"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

// history is what a shared cache offered in each second of a pass.
type history struct {
	feed
	// services holds each Service in turn, and notices the seconds in which they end, the last at keyset.Never.
	services []resolver.UpstreamState
	notices  []int64
	// serviceIn holds the place among them of each stretch's. A Service is large, and lasts for many stretches.
	serviceIn []int32
	rhythms   []rhythm
	// views sums up the stretches, which most clients then never have to read.
	views    []viewed
	lapses   resolver.Lapses
	renewal  resolver.Renewal
	silences resolver.Silences
	// kept holds what it keeps in each phase, if the Scene has played it.
	kept keeper
}

type keeper []resolver.Kept

// Keeps implements resolver.Keeper.
func (k *keeper) Keeps(phase int) resolver.Kept { return (*k)[phase] }

// Lapses implements resolver.Upstream.
func (h *history) Lapses() *resolver.Lapses { return &h.lapses }

// Renewal implements resolver.Upstream.
func (h *history) Renewal() resolver.Renewal { return h.renewal }

// Silences implements resolver.Upstream.
func (h *history) Silences() resolver.Silences { return h.silences }

// newHistory has room for each set that the root serves, unless a cache may well miss most, and for a few outages.
func newHistory(w *root.World) *history {
	const mostSets, spare = 256, 16
	h := &history{serviceIn: make([]int32, 0, min(len(w.Sets), mostSets)+spare)}
	h.stretches = make([]root.Stretch, 0, cap(h.serviceIn))
	return h
}

func (h *history) service(stretch int) resolver.UpstreamState {
	return h.services[h.serviceIn[stretch]]
}

// rhythm is renewals of the cached set: at first, and so many more times a period apart. Each copy lasts for life.
type rhythm struct{ first, period, more, life int64 }

func (r *rhythm) last() int64 { return r.first + r.more*r.period }

func (r *rhythm) expires(now int64) int64 {
	if now >= r.last() {
		return r.last() + r.life
	}
	return now - (now-r.first)%r.period + r.life
}

// note records the offer at the end of a second.
func (h *history) note(now int64, offer *resolver.UpstreamAnswer) {
	last := len(h.stretches) - 1
	if last < 0 || offer.Set != h.stretches[last].Set || offer.UpstreamState != h.service(last) {
		h.begin(now, offer.Set, offer.UpstreamState)
	}
	if last := len(h.rhythms) - 1; last < 0 ||
		offer.Set != root.NoSet && offer.Expires != h.rhythms[last].expires(now) {
		h.renew(rhythm{first: now, life: offer.Expires - now})
	}
}

// begin starts a stretch.
func (h *history) begin(now int64, set int32, service resolver.UpstreamState) {
	if last := len(h.stretches) - 1; last < 0 {
		h.services = append(h.services, service)
	} else {
		h.stretches[last].To = now
		if service != h.service(last) {
			h.services, h.notices = append(h.services, service), append(h.notices, now)
		}
	}
	h.stretches = append(h.stretches, root.Stretch{Span: keyset.Span{From: now, To: keyset.Never}, Set: set})
	h.serviceIn = append(h.serviceIn, int32(len(h.services)-1))
}

// mirror records the sets that some renewals brought from a root site, and returns the last.
func (h *history) mirror(site *feed, renewals rhythm) (set int32) {
	at := 0
	for now := renewals.first; now <= renewals.last(); {
		at = gallop(at, len(site.stretches), func(i int) bool { return site.stretches[i].From <= now })
		set = site.stretches[at].Set
		if last := len(h.stretches) - 1; h.stretches[last].Set != set && h.stretches[last].Set != root.NoSet {
			h.begin(now, set, h.service(last))
		}
		lasts := min(site.stretches[at].To-1, renewals.last()) - now
		now += (lasts/renewals.period + 1) * renewals.period
	}
	return set
}

// renew records renewals that come after all others. Where they keep up the last rhythm, they join it.
func (h *history) renew(next rhythm) {
	if n := len(h.rhythms); n > 0 {
		r := &h.rhythms[n-1]
		gap := next.first - r.last()
		if r.life == next.life && gap > 0 && (r.more == 0 || r.period == gap) &&
			(next.more == 0 || next.period == gap) {
			r.period, r.more = gap, r.more+1+next.more
			return
		}
	}
	h.rhythms = append(h.rhythms, next)
}

// growEarly lengthens a long list before append would, which asks nobody.
func growEarly[T any](list *[]T, allocator memory.Allocator) error {
	const long = 1 << 15
	if len(*list) < long || len(*list) < cap(*list)/8*7 {
		return nil
	}
	return memory.Reserve(allocator, list, cap(*list)/4*5)
}

// grow makes room for what is noted next. A nil history needs none.
func (h *history) grow(allocator memory.Allocator) error {
	if h == nil {
		return nil
	}
	return cmp.Or(growEarly(&h.stretches, allocator), growEarly(&h.serviceIn, allocator),
		growEarly(&h.services, allocator), growEarly(&h.notices, allocator), growEarly(&h.rhythms, allocator))
}

func (h *history) complete(root *Root, end int64, allocator memory.Allocator) error {
	h.notices = append(h.notices, keyset.Never)
	if err := memory.Reserve(allocator, &h.outlooks, len(h.stretches)); err != nil {
		return err
	}
	h.lookAhead(root.World, end, func(i int) *resolver.UpstreamState { return &h.services[h.serviceIn[i]] })
	views := 0
	for i, s := range h.stretches {
		if h.outlooks[i].until == s.To {
			views++
		}
	}
	if err := memory.Reserve(allocator, &h.views, views); err != nil {
		return err
	}
	for i, s := range h.stretches {
		if last := len(h.views) - 1; last < 0 || h.views[last].until <= s.From {
			h.views = append(h.views, root.viewOf(h.service(i), s.Set, &h.outlooks[i]))
		}
	}
	return nil
}

// viewed is a time in which a cache gives one view.
type viewed struct {
	outlook
	// view is the number of that without its dates, and exact with them.
	view, exact uint16
}

func (root *Root) viewOf(service resolver.UpstreamState, set int32, ahead *outlook) viewed {
	a, keys := root.automaton, root.FirstLike(set)
	v := viewed{*ahead, a.number(view{service.Undated(root.World), keys}), a.number(view{service, keys})}
	if v.exact == unknownView || len(root.Sets) >= unknownView { // Their numbers would not fit into a showing.
		v.view = unknownView
	}
	return v
}

// reader is one client's place in a history. It only moves forwards.
type reader struct {
	*history
	stretch, rhythm, notice, view int
}

func (r *reader) seek(now int64) {
	if r.stretches[r.stretch].To <= now {
		r.stretch = gallop(r.stretch+1, len(r.stretches), func(i int) bool { return r.stretches[i].From <= now })
	}
}

// Answer implements resolver.Upstream.
func (r *reader) Answer(now int64, offer *resolver.UpstreamAnswer) {
	r.seek(now)
	offer.UpstreamState = r.services[r.serviceIn[r.stretch]]
	offer.Set, offer.Expires = r.stretches[r.stretch].Set, 0
	if offer.Set != root.NoSet {
		offer.Expires = r.expires(now)
	}
}

// expires returns when the cache's copy does, if it has one.
func (r *reader) expires(now int64) int64 {
	r.rhythm = gallop(r.rhythm, len(r.rhythms), func(i int) bool { return r.rhythms[i].first <= now })
	return r.rhythms[r.rhythm].expires(now)
}

func (r *reader) viewAt(now int64) *viewed {
	for r.views[r.view].until <= now {
		r.view++
	}
	return &r.views[r.view]
}

// withinUntil returns until when the cache keeps its view, with sets whose measures are within some ranges.
func (r *reader) withinUntil(w *root.World, now int64, wanted *ranges) int64 {
	if v := r.viewAt(now); v.within(wanted) {
		return v.until
	}
	r.seek(now)
	return r.alikeUntil(w, r.stretch, &r.services[r.serviceIn[r.stretch]].Offers, now, wanted)
}

// gallop returns the last place below end that has begun, given one that has. It looks near that one first.
func gallop(known, end int, begun func(int) bool) int {
	step := 1
	for ; known+step < end && begun(known+step); step *= 2 {
		known += step
	}
	for step /= 2; step > 0; step /= 2 {
		if known+step < end && begun(known+step) {
			known += step
		}
	}
	return known
}

// beatsEvery reports whether the present rhythm has held since a second, and repeats after a period.
func (r *reader) beatsEvery(since, period int64) bool {
	beat := &r.rhythms[r.rhythm]
	return beat.more > 0 && beat.first <= since && period%beat.period == 0
}

// steadyUntil returns until when a client that asks every period, as it just has, finds a remaining TTL in a range.
func (r *reader) steadyUntil(now, period int64, wanted resolver.Range) int64 {
	beat, next := &r.rhythms[r.rhythm], keyset.Never
	if r.rhythm+1 < len(r.rhythms) {
		next = r.rhythms[r.rhythm+1].first
	}
	inRange := beat.life <= wanted.Most && beat.life-beat.period >= wanted.Least
	if now < beat.last() && (inRange || period%beat.period == 0) {
		return min(beat.last()+beat.period, next)
	}
	// Until the copy is renewed, its TTL only runs down.
	expires := beat.expires(now)
	if now < beat.last() {
		next = expires - beat.life + beat.period
	}
	return min(expires-wanted.Least+1, next)
}
