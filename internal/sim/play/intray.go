package play

import (
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/troupe"
)

// An intray adds up the answers that come early, while the play would only wait for the last. If the round then fails,
// the next begins afresh, and forgets them with all else from the frontier on.
type intray struct {
	addUp func([]*troupe.Answer)

	mu sync.Mutex
	// waiting holds those that the clerk has not begun on, and taken the others.
	waiting, taken []*troupe.Answer
	// isOpen is set while the sites are left to it, and busy while the clerk is at work.
	isOpen, busy bool
	clerk        sync.WaitGroup
	panicked     error
}

// put is a Cue's Early.
func (in *intray) put(a *troupe.Answer) { in.change(func() { in.waiting = append(in.waiting, a) }) }

// open must wait until all before the frontier has been read.
func (in *intray) open() { in.change(func() { in.isOpen = true }) }

func (in *intray) change(change func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	change()
	if !in.isOpen || in.busy || len(in.waiting) == 0 || in.panicked != nil {
		return
	}
	answers := in.waiting
	in.waiting, in.taken = nil, append(in.taken, answers...)
	in.busy = true
	in.clerk.Go(func() {
		err := parallel.Catch(func() error { in.addUp(answers); return nil })
		in.change(func() { in.busy, in.panicked = false, err })
	})
}

// close returns those of a round's answers that it has not taken.
func (in *intray) close(answers []*troupe.Answer) []*troupe.Answer {
	in.change(func() { in.isOpen, in.waiting = false, nil })
	in.clerk.Wait()
	if in.panicked != nil {
		panic(in.panicked)
	}
	if taken := in.taken; len(taken) > 0 {
		in.taken = nil
		isTaken := func(a *troupe.Answer) bool { return slices.Contains(taken, a) }
		return slices.DeleteFunc(slices.Clone(answers), isTaken)
	}
	return answers
}
