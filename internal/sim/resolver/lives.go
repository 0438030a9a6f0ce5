package resolver

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

// lives passes over one life after another.
type lives struct {
	r *Resolver
	// a is the asker that fetches first, cycle how it goes on, and lag how long any fetch takes.
	a *asker
	cycle
	lag int64
	// No life may reach the horizon, or last for longest.
	horizon, longest int64
	// repeats is set if a fetches again. refetchGap is the period of the refetches beside it, or zero.
	repeats    bool
	refetchGap int64
	// brief is the longest life that is sure to have only its first fetch.
	brief int64
	// counts is set if the meter or a coming loss needs the number of fetches.
	counts bool
	// Until the meter gets them, singles holds a's lone fetches, and runs its short series of one length.
	singles, runs Times
	// Each of those fetches made the attempts in reached, which holds until sameSizeUntil.
	reached       uint64
	sameSizeUntil int64
	// sameKeysUntil is how long an outage misses no more keys than the last did.
	sameKeysUntil int64
}

// skipRest takes the pattern of the present life, and passes over what is left of it.
func (s *lives) skipRest(got *reply) bool {
	r, a := s.r, s.a
	s.counts = !got.inherited && (r.env.Meter != nil || s.lag > 0 || !r.mayNotCount())
	s.repeats, s.brief = a.due != Never, s.longest-1
	if s.repeats {
		s.brief = min(s.brief, 2*s.period-max(s.interval, s.period))
	}
	nextRefetch := keyset.Never
	if a.kind == probe && !s.renews {
		nextRefetch = r.askers[refetch].due.Second()
		s.refetchGap = nextRefetch - a.began
		s.brief = min(s.brief, s.refetchGap)
	}
	return !s.counts || s.count(0, a.due.Second(), nextRefetch, r.life.planned)
}

// skipToUpheaval passes over lives that begin with a restart. It reports whether it reached another kind of event.
func (s *lives) skipToUpheaval() bool {
	r, l := s.r, &s.r.life
	for l.planned < l.upheaval {
		start, end := l.planned, min(r.restartAt(l.restart+1), l.upheaval)
		if end-start == r.restartAt(l.restart+2)-end && s.skipRegular(start, end-start) {
			continue
		}
		if !s.skip(start, end) {
			return false
		}
		l.planned, l.restart = end, l.restart+1
	}
	return true
}

// skipRegular passes over a run of lives of one length, and meters their first fetches as one series.
func (s *lives) skipRegular(start, length int64) bool {
	r, l := s.r, &s.r.life
	// Each gap costs the meter a table, so only the usual ones get a series.
	if length >= s.longest || length <= s.lag || length != s.period && day%length != 0 {
		return false
	}
	s.reach(start)
	end, n := min(s.horizon, l.upheaval, s.sameSizeUntil), int64(0)
	most := min(s.a.untilLoss, population.MaxEvents)
	for _, next := range r.behaviour.Restarts[l.restart+1:] {
		if next != start+(n+1)*length || next >= end || n == most {
			break
		}
		if s.counts && length > s.brief && !s.countAfterFirst(next-length, next) {
			break
		}
		n++
	}
	if n == 0 {
		return false
	}
	l.planned, l.restart = start+n*length, l.restart+int32(n)
	if s.counts {
		if length <= s.brief {
			s.a.untilLoss -= n
		}
		run := Times{Count: n, Gap: length}
		run.Add(start)
		s.meter(&run)
	}
	return true
}

// countAfterFirst counts a life, but leaves its first fetch for the caller to meter.
func (s *lives) countAfterFirst(start, end int64) bool {
	s.a.untilLoss--
	counted := s.count(0, s.again(start), s.nextRefetch(start), end)
	if !counted {
		s.a.untilLoss++
	}
	return counted
}

// skipOutage passes over an outage that is due, and the life after it.
func (s *lives) skipOutage(now int64) bool {
	r, b, l := s.r, s.r.behaviour, &s.r.life
	if int(l.outage) == len(b.Outages) || b.Outages[l.outage].From != l.planned {
		return false
	}
	back := b.Outages[l.outage].To
	installs := int(l.install) < len(b.Installs) && b.Installs[l.install].At <= back
	failure := r.currentFailure(now)
	if back >= s.horizon || installs || failure != verdict.NoCause && s.lag > 0 {
		return false // In the last case, it fails again only once its first fetch has.
	}
	before := *l
	if r.advanceSchedules(back); !s.skip(back, l.planned) {
		*l = before
		return false
	}
	if account := r.env.Account; account != nil && failure != verdict.NoCause {
		r.failure = failure
		account.note(r, now)
		account.credit(before.planned)
		account.since = back
	}
	if w := r.env.World; back >= s.sameKeysUntil {
		r.missKeys(back)
		s.sameKeysUntil = w.era(w.setAt(back)).keysUntil
	}
	return true
}

// skip passes over one whole life, if it may.
func (s *lives) skip(start, end int64) bool {
	switch length := end - start; {
	case end >= s.horizon || length >= s.longest || length <= s.lag:
		return false
	case !s.counts:
		return true
	case length <= s.brief && s.a.untilLoss > 0:
		s.a.untilLoss--
		s.addSingle(start)
		return true
	}
	return s.count(start, s.again(start), s.nextRefetch(start), end)
}

// again returns when a fetches for the second time in a life.
func (s *lives) again(start int64) int64 {
	if !s.repeats {
		return keyset.Never
	}
	return start + s.r.firstGap(start, s.interval, s.period)
}

func (s *lives) nextRefetch(start int64) int64 {
	if s.refetchGap == 0 {
		return keyset.Never
	}
	return start + s.refetchGap
}

// count counts the fetches of a life: one at its start, unless that is zero, and the two series.
// It refuses a life in which a fetch would be lost, or cut short by the end.
func (s *lives) count(start, again, nextRefetch, end int64) bool {
	r, a, other := s.r, s.a, &s.r.askers[refetch]
	first := min(start, 1)
	later, whole := s.fetches(again, s.period, end)
	refetches, wholeToo := s.fetches(nextRefetch, s.refetchGap, end)
	if !whole || !wholeToo || first+later > a.untilLoss || refetches > other.untilLoss {
		return false
	}
	a.untilLoss -= first + later
	if refetches > 0 {
		other.untilLoss -= refetches
		r.count(a, other.background, nextRefetch, s.refetchGap, refetches)
	}
	switch {
	case r.env.Meter == nil:
	case first > 0 && again == start+s.period && !a.background:
		s.reach(start)
		s.add(false, start, 1+later)
	default:
		if first > 0 {
			s.addSingle(start)
		}
		s.add(a.background, again, later)
	}
	return true
}

// fetches returns the length of a series that stops at end, and whether its last fetch is over by then.
func (s *lives) fetches(first, period, end int64) (n int64, whole bool) {
	if first >= end {
		return 0, true
	}
	if first+period < end {
		n = int64(uint32(end-first-1) / uint32(period))
	}
	return n + 1, first+n*period+s.lag < end
}

// add meters a series of a's fetches.
func (s *lives) add(background bool, first, fetches int64) {
	const longestBatched = 4
	switch {
	case fetches == 0:
	case fetches == 1 && !background:
		s.addSingle(first)
	case first+fetches*s.period > s.sameSizeUntil:
		s.r.count(s.a, background, first, s.period, fetches)
	case background || fetches > longestBatched || fetches != s.runs.Count && s.runs.length > 0:
		s.r.countAttempts(s.reached, background, first, s.period, fetches)
	default:
		if s.runs.Count, s.runs.Gap = fetches, s.period; s.runs.Add(first) {
			s.meter(&s.runs)
		}
	}
}

func (s *lives) addSingle(at int64) {
	if s.reach(at); s.singles.Add(at) {
		s.meter(&s.singles)
	}
}

// reach prepares the batches for a fetch that may find a set of another size.
func (s *lives) reach(now int64) {
	if now >= s.sameSizeUntil {
		s.flush()
		s.reached, s.sameSizeUntil = s.r.reachedAt(s.a, now)
	}
}

func (s *lives) flush() {
	s.meter(&s.singles)
	s.meter(&s.runs)
}

// meter is Resolver.count for a batch of fetches that are not background load. It empties the batch.
func (s *lives) meter(began *Times) {
	if meter := s.r.env.Meter; meter != nil && began.length > 0 {
		for reached := s.reached; reached != 0; reached &= reached - 1 {
			lane, delay := s.r.firstAttempt(reached)
			meter.AddEach(lane, began.after(delay), s.period)
		}
	}
	began.length = 0
}

// reachedAt returns the attempts that a repeat of the asker's fetch would make at some time, and until when that holds.
func (r *Resolver) reachedAt(a *asker, now int64) (reached uint64, until int64) {
	if a.reached != truncatedAtOnce {
		return a.reached, keyset.Never
	}
	truncated, until := r.truncates(now)
	if truncated {
		return truncatedAtOnce, until
	}
	return truncatedAtOnce &^ everyTCP, until
}
