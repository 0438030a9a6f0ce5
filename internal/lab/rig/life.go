package rig

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// LongestPast is how far before the plan's start a trial goes back. Whatever is older is done then.
const LongestPast = 400 * day

// FirstDate returns the earliest moment at which anything is done to the root or a link, or else the plan's start.
func (t *Trial) FirstDate() int64 {
	dates := []int64{0}
	for _, key := range t.Timeline.Keys {
		dates = append(dates, key.PublishedSince)
	}
	for _, link := range t.Links {
		dates = append(dates, link.dates()...)
	}
	dates = append(dates, t.rootDates()...)
	return slices.Min(slices.DeleteFunc(dates, func(at int64) bool { return at == keyset.Always }))
}

// Begins returns the moment from which the trial follows its links' descriptions.
func (t *Trial) Begins() int64 { return max(t.FirstDate(), -LongestPast) }

// rootDates returns the moments at which a fault of the root begins or ends.
func (t *Trial) rootDates() (dates []int64) {
	for i, set := range t.Timeline.Sets {
		if before := t.Timeline.Sets[max(i-1, 0)]; before.BadSigners != set.BadSigners {
			dates = append(dates, set.From)
		} else if before.Expiration < set.From {
			dates = append(dates, before.Expiration+1, set.From)
		}
	}
	dates = append(dates, edges(t.Timeline.BadData)...)
	for _, site := range t.Timeline.Sites {
		dates = append(dates, edges(slices.Concat(site.Outages[keyset.UDP], site.Outages[keyset.TCP], site.Frozen))...)
	}
	return dates
}

func edges(spans []keyset.Span) (moments []int64) {
	for _, span := range spans {
		moments = append(moments, span.From, span.To)
	}
	return moments
}

// dates returns the moments at which anything is done to it, apart from restarts that repeat.
func (l *Link) dates() []int64 {
	dates := slices.Concat([]int64{l.Born, l.ReadOnlyFrom}, l.Restarts.Times, edges(l.Outages))
	for _, install := range l.Installs {
		dates = append(dates, install.At)
	}
	for _, mend := range l.Mends {
		dates = append(dates, mend.At)
		// One that has always run accepted its key long ago, so setting its clock back leaves that in the past.
		if l.Born == keyset.Always && l.Profile.DistrustsLaterKeys && mend.Then.ClockOffset < l.ClockOffset {
			dates = append(dates, min(mend.At, 0)-holdDown)
		}
	}
	for _, look := range l.looks() {
		if look.Observed {
			dates = append(dates, look.At)
		}
	}
	return dates
}

// looks returns its observations in order. One without a date is made at the warm-up before the plan's start.
func (l *Link) looks() (looks []population.Observation) {
	for i := range len(l.SeenBefore) + 1 {
		look := l.Observation(i)
		if !look.Observed {
			look.At -= warmUp
		}
		if look.Observed || look.HasLearned {
			looks = append(looks, look)
		}
	}
	return looks
}

func inAny(spans []keyset.Span, at int64) bool {
	return slices.ContainsFunc(spans, func(s keyset.Span) bool { return s.Contains(at) })
}

// shouldRun reports whether the resolver is switched on at a moment.
func (l *Link) shouldRun(at int64) bool { return l.Born <= at && !inAny(l.Outages, at) }

// starts returns the moments at which it is switched on or restarted, in no order.
func (l *Link) starts(begins int64) []int64 {
	starts := append(l.Restarts.During(keyset.Span{From: max(l.Born+1, begins), To: plan.MaxLength}), l.Born)
	for _, install := range l.Installs {
		starts = append(starts, install.At)
	}
	for _, mend := range l.Mends {
		if mend.Restarts {
			starts = append(starts, mend.At)
		}
	}
	for _, outage := range l.Outages {
		starts = append(starts, outage.To)
	}
	return starts
}

// A life is a link on its way through a trial. Its Behaviour changes with each mend.
type life struct {
	Link
	begins int64
	starts []int64
	// operatedAt is when it was last brought in line with its schedule.
	operatedAt int64
	// image holds the anchors that it is configured with.
	image keyset.Keys
	// given is a state that its next start must find, and forgets is set if that must find none.
	given   *population.Observation
	forgets bool
}

func newLife(t *Trial, link Link) *life {
	l := &life{Link: link, begins: t.Begins(), operatedAt: keyset.Always, image: link.Observation(0).Anchors}
	l.starts = link.starts(l.begins)
	// Fixed anchors may have come as late as the day on which they were seen, which is the worst that can have been.
	if first := link.Observation(0); !l.automatic() && first.Observed && first.At > max(link.Born, 0) &&
		l.image&t.Timeline.InitialSigners != 0 {
		l.image &= t.Timeline.InitialSigners | t.Timeline.OtherKey()
	}
	l.given = l.firstState(t.Timeline.InitialSigners)
	return l
}

// firstState returns the state that it must begin with, if any. One that is seen to have stored an initial signer has
// had that all along, and could not have learned it from an image that has none. Only an install before its birth
// reaches its state.
func (l *life) firstState(initial keyset.Keys) *population.Observation {
	first := l.Observation(0)
	accepted, _ := first.Stored()
	if !l.automatic() || !first.Observed || first.At <= l.Born || l.State == population.Lost ||
		l.image&initial != 0 || accepted&initial == 0 || len(l.Installs) > 0 && l.Installs[0].At <= l.Born {
		return nil
	}
	return &population.Observation{At: max(l.Born, l.begins-warmUp), Anchors: accepted & initial}
}

func (l *life) automatic() bool {
	return l.Updates == population.Automatic && programs[l.Program].stateFile != ""
}

// startsIn reports whether it is started after one moment, up to and including another.
func (l *life) startsIn(after, upTo int64) bool {
	return slices.ContainsFunc(l.starts, func(at int64) bool { return after < at && at <= upTo })
}

// clockOffset returns by how much its clock is set wrong at a moment.
func (l *life) clockOffset(at int64) int64 {
	if l.ClockSetAfter > 0 && !l.startsIn(at-l.ClockSetAfter, at) {
		return 0
	}
	return l.ClockOffset
}

// advance does what is dated up to a moment, and reports whether the daemon must be stopped for that.
func (l *life) advance(now int64) (stops bool) {
	isDue := func(at int64) bool { return l.operatedAt < at && at <= now }
	for _, look := range l.looks() {
		if isDue(look.At) {
			stops = l.becomeAsSeen(look) || stops
		}
	}
	if l.startsIn(l.operatedAt, now) {
		stops = true
		if l.State == population.Lost {
			l.given, l.forgets = nil, true
		}
	}
	for _, install := range l.Installs {
		if isDue(install.At) {
			l.image = install.Anchors
		}
	}
	for _, mend := range l.Mends {
		if isDue(mend.At) {
			l.mend(mend)
		}
	}
	l.operatedAt = now
	return stops || !l.shouldRun(now)
}

// becomeAsSeen gives it the anchors that were observed, and reports whether the daemon must read them.
func (l *life) becomeAsSeen(look population.Observation) bool {
	was := l.image
	accepted, _ := look.Stored()
	switch {
	case l.automatic() && look.HasLearned:
		l.given = l.withPromisedKeys(look)
		return true
	case accepted != 0:
		l.image = (l.image | look.Anchors) & accepted
	default:
		l.image = look.Anchors
	}
	return !l.automatic() && l.image != was
}

// withPromisedKeys returns a state with the keys that mends have added, unless it has a date and so outranks them.
func (l *life) withPromisedKeys(look population.Observation) *population.Observation {
	for _, m := range l.Mends {
		if !look.Observed && m.At <= look.At && m.Keys != 0 {
			trusted, _ := look.Shown()
			promised := population.Learned{Key: trusted | m.Keys, PendingSince: keyset.Always}
			look.Learned = append(slices.Clone(look.Learned), promised)
		}
	}
	return &look
}

func (l *life) mend(m population.Mended) {
	m.Then.Upstreams, m.Then.Mends = l.Upstreams, l.Mends
	l.Behaviour = m.Then
	if m.Keys != 0 { // Its owner writes a new state from the image.
		l.image |= m.Keys
		l.given = &population.Observation{At: m.At, Anchors: l.image}
	}
}
