package simulation

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"
)

// mostEvents is about ten times what a busy schedule needs.
const mostEvents = 1_000_000

// world is the clock, and the one source of randomness.
type world struct {
	random    *rand.Rand
	now       time.Duration
	agenda    agenda
	scheduled int
	processes []*process
	weather   weather
	roundTrip time.Duration // between replicas

	trace     io.Writer
	digest    *xxh3.Hasher
	counts    map[string]int
	violation error
}

type event struct {
	at    time.Duration
	order int // settles ties
	do    func()
}

// agenda is a heap of events.
type agenda []*event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}

func (a *agenda) Push(value any) {
	e, _ := value.(*event)
	*a = append(*a, e)
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func (w *world) schedule(delay time.Duration, do func()) {
	w.scheduled++
	if w.scheduled > mostEvents {
		w.violate("no progress: messages are feeding on each other")
	}
	heap.Push(&w.agenda, &event{w.now + delay, w.scheduled, do})
}

// runUntil plays events up to a time or a violation. It stops early, and returns true, once done does.
func (w *world) runUntil(end time.Duration, done func() bool) bool {
	const lookEvery = 50 * time.Millisecond
	for look := w.now; w.violation == nil && w.agenda[0].at <= end; {
		e, _ := heap.Pop(&w.agenda).(*event)
		w.now = e.at
		_, _ = w.digest.Write(binary.BigEndian.AppendUint64(nil, uint64(e.at)))
		e.do()
		if done != nil && w.now >= look {
			if done() {
				return true
			}
			look = w.now + lookEvery
		}
	}
	return false
}

// note counts an occurrence and adds it to the trace.
func (w *world) note(kind, format string, args ...any) {
	w.counts[kind]++
	line := fmt.Sprintf("%9.4f %-12s %s\n", w.now.Seconds(), kind, fmt.Sprintf(format, args...))
	_, _ = w.digest.WriteString(line)
	if w.trace != nil {
		_, _ = io.WriteString(w.trace, line)
	}
}

func (w *world) violate(format string, args ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %.4f s: %s", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) chance(percent int) bool { return w.random.IntN(100) < percent }

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

// span draws a time up to the limit, with short ones about as likely in each order of magnitude.
func (w *world) span(limit time.Duration) time.Duration { return w.upTo(limit >> w.random.IntN(7)) }

func pick[T any](w *world, from []T) T { return from[w.random.IntN(len(from))] }

// process is something that can crash, pause or be cut off.
type process struct {
	*world
	name  string
	boot  func() // builds its state from nothing
	pace  int    // how slow its clock is, in percent
	up    bool
	life  int // counts its starts
	links []*link

	pausedUntil time.Duration
	backlog     []func() // what arrived during a pause
	cutUntil    map[*process]time.Duration
}

func (w *world) newProcess(name string, boot func()) *process {
	p := &process{world: w, name: name, boot: boot, cutUntil: map[*process]time.Duration{}}
	p.pace = 80 + w.random.IntN(41)
	w.processes = append(w.processes, p)
	return p
}

func (p *process) start() {
	if !p.up {
		p.up, p.life = true, p.life+1
		p.boot()
	}
}

// crash ends the process. After a power loss its peers only notice when their links time out.
func (p *process) crash(powerLoss bool) {
	p.up = false
	p.pausedUntil = 0
	p.backlog = nil
	var notice time.Duration
	if powerLoss {
		notice = linkTimeout
	}
	for _, l := range p.links {
		p.schedule(notice, l.sever)
	}
	p.links = nil
}

func (p *process) pause(length time.Duration) {
	p.pausedUntil = max(p.pausedUntil, p.now+length)
	p.schedule(length, func() {
		for p.up && p.now >= p.pausedUntil && len(p.backlog) > 0 {
			do := p.backlog[0]
			p.backlog = p.backlog[1:]
			do()
		}
	})
}

// handle lets the process do something, if it is still in the given life, as soon as it runs.
func (p *process) handle(life int, do func()) {
	switch {
	case !p.up || p.life != life:
	case p.now < p.pausedUntil || len(p.backlog) > 0:
		p.backlog = append(p.backlog, do)
	default:
		do()
	}
}

func (p *process) stretch(d time.Duration) time.Duration { return d * time.Duration(p.pace) / 100 }

// after sets a timer by the process's own clock.
func (p *process) after(delay time.Duration, do func()) {
	life := p.life
	p.schedule(p.stretch(delay), func() { p.handle(life, do) })
}

// every is like a Go ticker: a paused process misses ticks.
func (p *process) every(interval time.Duration, do func()) {
	var tick func()
	tick = func() {
		p.after(interval, tick)
		do()
	}
	p.after(p.upTo(interval), tick)
}
