package rig

import (
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/lab/zone"
)

// The client resends at growing gaps, in simulated time. It must outlast the resolver's own
// retries, and Unbound can take a quarter of an hour to get past a dead forwarder.
const (
	firstResend = 5 * time.Second
	patience    = 25 * time.Minute
)

// probeTwiceIfNews gives a resolver that has just begun to give errors a second chance. A step brings
// its own timers and our query together in one instant, which real traffic would rarely hit.
func (b *bench) probeTwiceIfNews(r *resolver) (Status, error) {
	const pause = 10 * time.Second
	status, err := b.probe(r)
	if err != nil || status != Error || len(r.history) == 0 || r.history[len(r.history)-1].Status != Secure {
		return status, err
	}
	b.moveClocks(b.now + pause)
	if err := b.settle(); err != nil {
		return status, err
	}
	return b.probe(r)
}

// probe asks a resolver for a signed name.
func (b *bench) probe(r *resolver) (Status, error) {
	if r.process == nil {
		return Off, nil
	}
	query := new(dns.Msg).SetQuestion(zone.Probe, dns.TypeA).SetEdns0(dns.DefaultMsgSize, true)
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
	case reply.Rcode != dns.RcodeSuccess || len(reply.Answer) == 0:
		return Error, err
	case !reply.AuthenticatedData:
		return Insecure, err
	}
	return Secure, err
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
	for resendAt := began; b.now < began+patience && !r.process.exited; b.moveToNextAlarm(min(resendAt, began+patience)) {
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
