// Package device takes a closed resolver through a rollover on a stepped clock, and describes it as a population.
//
// All that it knows of the device is what that answers, and what it asks the root. First comes an exam, a small
// rollover of its own in which each failure has only one explanation. Then the device walks the operator's plan, and
// the description stands only if the model, given it, does what the device did.
package device

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/plan"
)

// Options says how to reach and operate a device.
type Options struct {
	// Listen is where the root is served, and Device where the device answers its clients.
	Listen, Device netip.AddrPort
	Keyring        zone.Keyring
	// SetClock returns once the device has a new time, which is never earlier than the last.
	SetClock func(context.Context, time.Time) error
	// Restart may be nil. It need not wait for the device to come back.
	Restart func(context.Context) error
	// Wait is how long the device may take to come up. It is at rest once it has asked the root nothing for Pause.
	Wait, Pause time.Duration
	// Notef reports progress.
	Notef func(format string, args ...any)
}

// A Fact is the answer to one question about the device.
type Fact string

// The answers.
const (
	Yes  Fact = "yes"
	No   Fact = "no"
	Open Fact = "open"
)

func factOf(yes bool) Fact {
	if yes {
		return Yes
	}
	return No
}

// Result is what a device has shown.
type Result struct {
	// Inconclusive says why the trial does not describe the device, or is empty.
	Inconclusive string `json:"inconclusive,omitempty"`
	// Enforces is No if it answers without validation where that fails.
	Enforces Fact `json:"enforces"`
	Learns   Fact `json:"learns"`
	// KeepsState stays Open for a device that learns nothing.
	KeepsState Fact `json:"keeps_state"`
	TCP        Fact `json:"tcp"`
	// EDNS is the largest buffer that it offered for a key set.
	EDNS int `json:"edns,omitempty"`
	// Phases is empty unless it came as far as the plan.
	Phases []Phase `json:"phases"`
}

// Phase is how the device fared from one step of the plan to the next.
type Phase struct {
	Step string `json:"step"`
	// Status is that of its first failure, if any, and FirstFailure the plan's date for it.
	Status       rig.Status `json:"status"`
	FirstFailure time.Time  `json:"first_failure,omitzero"`
	FailingAtEnd bool       `json:"failing_at_end"`
}

// inconclusiveError ends a trial with a Result.
type inconclusiveError string

func (e inconclusiveError) Error() string { return string(e) }

func inconclusivef(format string, args ...any) error {
	return inconclusiveError(fmt.Sprintf(format, args...))
}

// Anchors returns the throwaway keys with which a device must begin.
func Anchors(p *plan.Plan, keyring zone.Keyring) ([]*dns.DNSKEY, error) {
	s, err := newStage(examFor(p), netip.IPv4Unspecified(), keyring)
	if err != nil {
		return nil, err
	}
	return s.zone.Anchors(s.InitialSigners), nil
}

// Try takes the device through the exam and the plan. That leaves it with a late clock and other anchors.
func Try(ctx context.Context, p *plan.Plan, o Options) (*Result, error) {
	p = asServed(p)
	exam, err := newStage(examFor(p), o.Listen.Addr(), o.Keyring)
	if err != nil {
		return nil, err
	}
	rollover, err := newStage(p, o.Listen.Addr(), o.Keyring)
	if err != nil {
		return nil, err
	}
	listener, err := zone.Listen(o.Listen)
	if err != nil {
		return nil, err
	}
	t := &trial{Options: o, Result: Result{Enforces: Open, Learns: Open, KeepsState: Open, Phases: []Phase{}}}
	exam.Start = time.Now().UTC().Truncate(time.Second)
	t.root.serve(exam, 0)

	serving, stop := context.WithCancel(ctx)
	defer stop()
	group, ctx := errgroup.WithContext(serving)
	t.root.expect(o.Device.Addr())
	group.Go(func() error { return listener.Serve(ctx, t.root.answer) })
	group.Go(func() error {
		defer stop()
		if err := t.examine(ctx, exam); err != nil {
			return err
		}
		if err := t.walk(ctx, rollover, p); err != nil {
			return err
		}
		if err := t.tryForgery(ctx, rollover, p); err != nil {
			return err
		}
		return t.tryTCP(ctx)
	})
	err = group.Wait()
	seen := t.root.traffic()
	t.TCP, t.EDNS = seen.usesTCP(), seen.buffer
	if err == nil {
		err = t.confirm(p)
	}
	if why, ok := errors.AsType[inconclusiveError](err); ok {
		t.Inconclusive, err = string(why), nil
	}
	return &t.Result, err
}

// asServed returns the plan with the one sound site that the lab has, and a sound signer.
func asServed(p *plan.Plan) *plan.Plan {
	served, first := *p, p.Sites[0]
	served.Zone.Faults = nil
	served.Sites = []plan.Site{{Name: first.Name, Share: whole, MaxReply: first.MaxReply, NoCookies: first.NoCookies}}
	return &served
}
