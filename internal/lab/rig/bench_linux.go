package rig

import (
	"errors"
	"fmt"
	"os"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/lab/zone"
)

// bench is a trial in progress, inside its sandbox.
type bench struct {
	*order
	network
	zone      *zone.Zone
	resolvers []*resolver
	// now is the time since the plan's start, and nextEvent when something is next done to the root or a resolver.
	now, nextEvent time.Duration
	// connections holds the way to close each of the root's TCP connections.
	connections []func()
	// heldBack holds the way to send each of the root's replies that wait until all is quiet.
	heldBack []func()
	// droppedAt is when the root, or a cache that is off, last left a query unanswered.
	droppedAt time.Duration
}

const longAgo = -time.Duration(LongestPast+day) * time.Second

func runTrial(o *order) ([]History, error) {
	addresses := rootAddresses(o.Timeline)
	if o.Box != nil {
		addresses, o.Timeline.Start = nil, time.Now()
	}
	z, err := zone.New(o.Timeline, addresses, o.Keyring)
	if err != nil {
		return nil, err
	}
	b := &bench{order: o, zone: z, network: network{handlers: map[int]func(){}}, now: longAgo, droppedAt: longAgo}
	if o.Capture != "" {
		if err := b.capture(addresses); err != nil {
			return nil, fmt.Errorf("capturing the root's traffic: %w", err)
		}
	}
	for _, address := range addresses {
		if err := b.listen(address); err != nil {
			return nil, fmt.Errorf("serving the root: %w", err)
		}
	}
	for i := range o.Links {
		r, err := newResolver(o, i, z)
		if err != nil {
			return nil, err
		}
		defer r.stop()
		b.resolvers = append(b.resolvers, r)
	}
	if o.Box != nil {
		return nil, b.serveBox()
	}
	stops := newSchedule(&o.Trial)
	for at := o.Begins() - warmUp; at < o.Timeline.End; at = stops.next(at) {
		b.nextEvent = seconds(min(stops.nextEvent(at), o.Timeline.End))
		if err := b.step(at); err != nil {
			return nil, fmt.Errorf("at %s: %w", input.FormatDuration(at), err)
		}
	}
	var histories []History
	for _, r := range b.resolvers {
		histories = append(histories, r.history)
	}
	return histories, nil
}

// step brings everything to one moment of the plan, and probes each resolver.
// The clocks may already be a little past it, if the last step had to wait for timeouts.
func (b *bench) step(at int64) error {
	if err := b.stopAtHoldDowns(seconds(at)); err != nil {
		return err
	}
	for _, r := range b.resolvers {
		r.stopIfDue(at)
		if err := r.protectState(at); err != nil {
			return err
		}
	}
	if err := b.arrive(at); err != nil {
		return err
	}
	for _, r := range b.resolvers {
		status, err := b.examine(r)
		if err != nil {
			return err
		}
		if r.note(at, status) {
			b.logf("%s at %s: %s", r.Program, r.address, status)
		}
	}
	if err := b.waitOutTimeouts(); err != nil || len(b.connections) == 0 {
		return err
	}
	b.hangUp()
	return b.settle()
}

// arrive moves the clocks to a step and starts what is due. A step makes timers coincide that would be far
// apart in life, so each cache comes to rest before the clocks of its clients move. Else a client could meet
// the closed port of a cache whose restart takes no time, or get a key set in the last second of its TTL.
func (b *bench) arrive(at int64) error {
	b.now = max(seconds(at), b.now)
	for _, r := range b.resolvers {
		r.clock.move(b.now)
		if err := b.silence(r, b.SilentCaches && !r.shouldRun(at)); err != nil {
			return err
		}
		if r.process == nil && r.shouldRun(at) {
			if err := r.start(at); err != nil {
				return err
			}
		}
		if err := b.settle(); err != nil {
			return err
		}
		b.noteHoldDown(r)
	}
	return nil
}

// waitOutTimeouts goes from alarm to alarm while a resolver may be waiting for a reply that the
// root dropped. In one long step all its timeouts would end at once, and it would never retry.
func (b *bench) waitOutTimeouts() error {
	const longestTimeout, longestWait = 12 * time.Second, 2 * time.Minute
	for until := b.now + longestWait; b.now < min(b.droppedAt+longestTimeout, until); {
		b.moveToNextAlarm(0, b.droppedAt+longestTimeout)
		if err := b.settle(); err != nil {
			return err
		}
	}
	return nil
}

// second returns the second of the plan that the clocks are in.
func (b *bench) second() int64 { return int64(b.now / time.Second) }

// moveToNextAlarm moves the clocks to the first timeout of any resolver, but no further than a limit.
// Some tick many times a second, so the least move grows with the time that has been spent waiting.
func (b *bench) moveToNextAlarm(waited, limit time.Duration) {
	leastMove, wait := max(10*time.Millisecond, waited/32), limit-b.now
	for _, r := range b.resolvers {
		if r.process != nil && !r.process.exited {
			wait = min(wait, max(r.clock.untilAlarm(), leastMove))
		}
	}
	b.moveClocks(b.now + wait)
}

func (b *bench) moveClocks(to time.Duration) {
	b.now = to
	for _, r := range b.resolvers {
		r.clock.move(to)
	}
}

// settle serves the root until no resolver can do anything more without a packet or a later time.
func (b *bench) settle() error {
	const shortestWait, longestWait, mostWork = 10 * time.Microsecond, 2 * time.Millisecond, 10 * time.Second
	// The limit is in processor time, which a busy machine does not stretch.
	for wait, limit := time.Duration(0), b.processorTime()+mostWork; b.processorTime() < limit; {
		yield()
		switch {
		case b.serve(wait):
			wait = 0
		case b.allAsleep() && !b.serve(0):
			if len(b.heldBack) == 0 {
				return nil
			}
			b.heldBack[0]()
			b.heldBack = b.heldBack[1:]
		default:
			wait = min(wait+wait/2+shortestWait, longestWait)
		}
	}
	return errors.New("a resolver never came to rest")
}

// allAsleep reports whether there was an instant at which every thread slept. We look at
// them one by one, and one could wake another behind our back, but not without running.
func (b *bench) allAsleep() bool {
	before := b.processorTime()
	for _, r := range b.resolvers {
		if r.process != nil && !r.process.asleep() {
			return false
		}
	}
	return b.processorTime() == before
}

func (b *bench) processorTime() (sum time.Duration) {
	for _, r := range b.resolvers {
		if r.process != nil {
			sum += r.process.processorTime()
		}
	}
	return sum
}

// logf adds a line to the trial's log, which the resolvers write to as well.
func (b *bench) logf(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "[%s] %s\n", input.FormatDuration(b.second()), fmt.Sprintf(format, args...))
}
