package rig

import (
	"slices"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/keyset"
)

// The client resends at growing gaps, in simulated time. It must outlast the resolver's own
// retries, and Unbound can take a quarter of an hour to get past a dead forwarder. But it gives
// up when the next event is due, so that waiting cannot carry it over a short outage.
const (
	firstResend   = 5 * time.Second
	leastPatience = 10 * time.Second
	patience      = 25 * time.Minute
)

// examine returns a resolver's status, and asks again where one query might mislead.
func (b *bench) examine(r *resolver) (Status, error) {
	began, wasCutOff := b.now, r.cutOff
	r.cutOff = r.process != nil && len(r.Upstreams) > 0 &&
		!slices.ContainsFunc(r.Upstreams, func(cache int) bool { return b.resolvers[cache].process != nil })
	status, err := b.probe(r)
	switch {
	case err != nil:
	case r.cutOff && !wasCutOff && status.answers() && b.now > began+leastPatience:
		// Every client waits while it finds out that its caches are gone. Later it
		// is slow only because it forgets that between our queries, which are so few.
		return Silent, nil
	case r.status().answers() && status == Error:
		// A step brings its own timers and our query together in one instant, which real traffic would rarely hit.
		b.moveClocks(b.now + 10*time.Second)
		err = b.settle()
		if err == nil {
			return b.probe(r)
		}
	}
	return status, err
}

// probe asks a resolver for a signed name, and for one that does not exist if the denial may be too large.
func (b *bench) probe(r *resolver) (Status, error) {
	if r.process == nil {
		return Off, nil
	}
	number := r.probeNumber(b.second())
	status, err := b.resolve(r, zone.Probe(number), dns.RcodeSuccess)
	if err == nil && status == Secure && b.mayLoseDenials() {
		status, err = b.resolve(r, zone.Missing(number), dns.RcodeNameError)
	}
	if err == nil && status == Secure && len(r.Upstreams) > 0 && outlivesItsKey(b.Timeline) {
		return b.resolve(r, zone.Lasting, dns.RcodeSuccess)
	}
	return status, err
}

// mayLoseDenials reports whether any path may fail to carry a reply because of its size.
func (b *bench) mayLoseDenials() bool {
	return slices.ContainsFunc(b.resolvers, func(r *resolver) bool { return !r.TCP || !r.Fragments }) ||
		slices.ContainsFunc(b.Timeline.Sites, func(site keyset.Site) bool {
			return !slices.Equal(site.Outages[keyset.TCP], site.Outages[keyset.UDP])
		})
}

// outlivesItsKey reports whether a zone-signing key is removed while its signatures may still be cached.
func outlivesItsKey(t *keyset.Timeline) bool {
	return slices.ContainsFunc(t.ZoneKeys, func(key keyset.ZoneKey) bool {
		return key.Published.To < min(key.Signing.To+t.DataTTL, t.End)
	})
}

func (b *bench) resolve(r *resolver, name string, rcode int) (Status, error) {
	status, err := b.ask(r, name, rcode, true)
	if err == nil && status == Insecure && r.program.relaysBogus {
		return b.ask(r, name, rcode, false)
	}
	return status, err
}

func (b *bench) ask(r *resolver, name string, rcode int, dnssecOK bool) (Status, error) {
	query := new(dns.Msg).SetQuestion(name, dns.TypeA).SetEdns0(dns.DefaultMsgSize, dnssecOK)
	query.AuthenticatedData = true
	reply, err := b.exchange(r, query, unix.SOCK_DGRAM)
	if reply != nil && reply.Truncated {
		reply, err = b.exchange(r, query, unix.SOCK_STREAM)
	}
	switch {
	case r.process.exited:
		return Down, err
	case reply == nil:
		return Silent, err
	}
	return StatusOf(reply, rcode), err
}

// exchange returns the resolver's reply, or nil if none comes. Time passes only while it sleeps on the query.
func (b *bench) exchange(r *resolver, query *dns.Msg, kind int) (*dns.Msg, error) {
	wire, err := query.Pack()
	if err != nil {
		return nil, err
	}
	fd, err := open(kind, r.address, unix.Connect)
	if err != nil {
		return nil, nil //nolint:nilerr // A refused connection is the resolver's failure, not the rig's.
	}
	var reply *dns.Msg
	receive := func(message []byte) {
		if m := new(dns.Msg); m.Unpack(message) == nil {
			reply = m
		}
	}
	if kind == unix.SOCK_STREAM {
		defer b.watchStream(fd, receive)()
		sendFramed(fd, wire)
	} else {
		defer b.watch(fd, func() {
			size, _ := unix.Read(fd, b.buffer[:])
			receive(b.buffer[:max(size, 0)])
		})()
	}

	began := b.now
	giveUp := began + min(max(b.nextEvent-began, leastPatience), patience)
	if r.status() == Silent && !r.ForwardFirst {
		giveUp = min(giveUp, began+time.Minute) // It has had its long wait, and has no other way to find.
	}
	defer func() {
		if waited := b.now - began; waited > firstResend {
			b.logf("%s at %s kept its client waiting for %s", r.Program, r.address, waited.Round(time.Second))
		}
	}()
	for resendAt := began; b.now < giveUp && !r.process.exited; b.moveToNextAlarm(b.now-began, min(resendAt, giveUp)) {
		if b.now >= resendAt {
			resendAt += resendAt - began + firstResend
			if kind == unix.SOCK_DGRAM {
				_, _ = unix.Write(fd, wire) // An error is a refusal, and so a lack of reply.
			}
		}
		if err := b.settle(); err != nil || reply != nil {
			return reply, err
		}
	}
	return reply, nil
}
