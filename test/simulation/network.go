package simulation

import (
	"slices"
	"time"
)

const (
	// linkTimeout is how long a stream outlasts silence.
	linkTimeout = 3 * time.Second
	// retransmission is what a lost packet costs a stream.
	retransmission = 200 * time.Millisecond
	// longestDelay is how long a stray message can linger. It outlasts restarts and elections.
	longestDelay = 4 * time.Second
)

// weather holds the percentages of messages that are lost, sent twice, or held up and so reordered.
type weather struct{ loss, duplication, delay int }

func (w *world) latency() time.Duration { return 100*time.Microsecond + w.upTo(2*time.Millisecond) }

func (p *process) reaches(to *process) bool { return p.now >= p.cutUntil[to] }

// post sends a message without any guarantee. It goes to whichever life of the addressee it finds.
func (p *process) post(to *process, way time.Duration, deliver func()) {
	if !p.reaches(to) || p.chance(p.weather.loss) {
		return
	}
	for again := true; again; again = p.chance(p.weather.duplication) {
		delay := way + p.latency()
		if p.chance(p.weather.delay) {
			delay += p.span(longestDelay)
		}
		p.schedule(delay, func() { to.handle(to.life, deliver) })
	}
}

// link is a stream between two processes. It delivers in order, or breaks.
type link struct {
	ends   [2]linkEnd
	broken bool
}

type linkEnd struct {
	*process
	life        int
	lastArrival time.Duration
	onBreak     func()
}

func connect(a, b *process, aBroke, bBroke func()) *link {
	l := &link{
		ends: [2]linkEnd{{process: a, life: a.life, onBreak: aBroke}, {process: b, life: b.life, onBreak: bBroke}},
	}
	for _, p := range []*process{a, b} {
		p.links = append(slices.DeleteFunc(p.links, func(old *link) bool { return old.broken }), l)
	}
	return l
}

func (l *link) send(from *process, deliver func()) {
	to := &l.ends[0]
	if to.process == from {
		to = &l.ends[1]
	}
	now := from.now
	if max(from.cutUntil[to.process], to.pausedUntil) > now+linkTimeout {
		from.schedule(linkTimeout, l.sever)
	}
	arrival := max(now, from.cutUntil[to.process]) + from.latency()
	if from.chance(from.weather.loss) {
		arrival += retransmission
	}
	to.lastArrival = max(to.lastArrival, arrival)
	from.schedule(to.lastArrival-now, func() {
		if !l.broken {
			to.handle(to.life, deliver)
		}
	})
}

func (l *link) sever() {
	if l.broken {
		return
	}
	l.broken = true
	for _, end := range l.ends {
		end.handle(end.life, end.onBreak)
	}
}
