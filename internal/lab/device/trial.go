package device

import (
	"context"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/internal/lab/zone"
)

// A trial plays the device's root, its operator and its client.
type trial struct {
	Options
	Result
	root root
	// clock is the last time that the device was given, and probes the number of names that it was asked for.
	clock  time.Time
	probes int
}

// A look is the device's status after its clock has moved, and whether that made it fetch the key set.
type look struct {
	status  rig.Status
	fetched bool
}

// visit takes the root and the device to a moment of a stage.
func (t *trial) visit(ctx context.Context, s *stage, at int64) (look, error) {
	t.root.serve(s, at)
	return t.lookAt(ctx, s.date(at))
}

// lookAt moves the device's clock. That brings all its timers and our query together in one instant,
// so a failure counts only if it is still there a little later.
func (t *trial) lookAt(ctx context.Context, date time.Time) (l look, err error) {
	const tries, gap = 3, 2 * time.Minute
	before := t.root.traffic().fetches
	for try := 0; try < tries && l.status != rig.Secure; try++ {
		t.clock = t.clock.Add(gap)
		if date.After(t.clock) {
			t.clock = date
		}
		if err := t.SetClock(ctx, t.clock); err != nil {
			return l, err
		}
		l.status = t.probe(ctx)
	}
	l.fetched = t.root.traffic().fetches > before
	return l, ctx.Err()
}

// probe asks for a name that the device has not cached, and lets it finish what that has set off.
func (t *trial) probe(ctx context.Context) rig.Status {
	t.probes++
	return t.ask(ctx, zone.Probe(t.probes%zone.Probes), false)
}

func (t *trial) ask(ctx context.Context, name string, checkingDisabled bool) rig.Status {
	const patience = 5 * time.Second
	// Without the DO bit, since systemd-resolved hands a bogus answer to a client that sets it.
	query := new(dns.Msg).SetQuestion(name, dns.TypeA).SetEdns0(dns.DefaultMsgSize, false)
	query.AuthenticatedData, query.CheckingDisabled = true, checkingDisabled
	client := dns.Client{Timeout: patience}
	reply, _, err := client.ExchangeContext(ctx, query, t.Device.String())
	if err == nil && reply.Truncated {
		client.Net = "tcp"
		reply, _, err = client.ExchangeContext(ctx, query, t.Device.String())
	}
	t.settle(ctx)
	if err != nil {
		return rig.Silent
	}
	return rig.StatusOf(reply, dns.RcodeSuccess)
}

// settle waits for a Pause without a query to the root. A failing device may never leave one.
func (t *trial) settle(ctx context.Context) {
	const mostPauses = 10
	for range mostPauses {
		before := t.root.traffic().queries
		parallel.Sleep(ctx, t.Pause)
		if t.root.traffic().queries == before {
			return
		}
	}
}

// await probes until the device is ready or Wait has passed, and returns its last status.
func (t *trial) await(ctx context.Context, ready func(rig.Status) bool) (status rig.Status, ok bool) {
	for deadline := time.Now().Add(t.Wait); ; parallel.Sleep(ctx, 50*time.Millisecond) {
		status = t.probe(ctx)
		ok = ready(status)
		if ok || ctx.Err() != nil || time.Now().After(deadline) {
			return status, ok
		}
	}
}
