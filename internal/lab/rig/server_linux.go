package rig

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/keyset"
)

// path is the way by which a query reached the root.
type path struct {
	asker  *resolver
	server netip.Addr
	over   keyset.Transport
}

// listen serves the root on one of its addresses.
func (b *bench) listen(address netip.Addr) error {
	udp, udpErr := open(unix.SOCK_DGRAM, address, unix.Bind)
	tcp, tcpErr := open(unix.SOCK_STREAM, address, unix.Bind)
	if err := errors.Join(udpErr, tcpErr); err != nil {
		return err
	}
	b.watch(udp, func() { b.serveDatagram(address, udp) })
	b.watch(tcp, func() { b.accept(address, tcp) })
	return unix.Listen(tcp, unix.SOMAXCONN)
}

// silence has the datagrams for a resolver that is off dropped, or ends that.
func (b *bench) silence(r *resolver, silent bool) error {
	switch {
	case silent && r.endSilence == nil:
		udp, err := open(unix.SOCK_DGRAM, r.address, unix.Bind)
		if err != nil {
			return err
		}
		r.endSilence = b.watch(udp, func() {
			_, _, _ = unix.Recvfrom(udp, b.buffer[:], unix.MSG_DONTWAIT) // Nothing is lost if it has gone already.
			b.droppedAt = b.now
		})
	case !silent && r.endSilence != nil:
		r.endSilence()
		r.endSilence = nil
	}
	return nil
}

func (b *bench) serveDatagram(server netip.Addr, fd int) {
	size, client, err := unix.Recvfrom(fd, b.buffer[:], unix.MSG_DONTWAIT)
	if err != nil {
		return
	}
	asker := b.asker(client)
	reply := b.answer(b.buffer[:size], path{asker, server, keyset.UDP})
	send := func() { _ = unix.Sendto(fd, reply, 0, client) } // The client may have stopped listening.
	switch {
	case reply == nil:
	case b.hasFailingRival(asker):
		b.heldBack = append(b.heldBack, send)
	case asker.program.savesBehind && asker.automatic():
		b.heldBack = slices.Insert(b.heldBack, 0, send)
	default:
		send()
	}
}

// hasFailingRival reports whether a sound cache shares a client with one that gives errors. In life the
// error usually comes first. Here it would be a toss-up, so the sound one's replies wait until all is quiet.
func (b *bench) hasFailingRival(cache *resolver) bool {
	isFailing := func(i int) bool { return b.resolvers[i].status() == Error }
	return !isFailing(cache.position) && slices.ContainsFunc(b.Links, func(client Link) bool {
		return slices.Contains(client.Upstreams, cache.position) && slices.ContainsFunc(client.Upstreams, isFailing)
	})
}

func (b *bench) accept(server netip.Addr, listener int) {
	fd, client, err := unix.Accept4(listener, unix.SOCK_CLOEXEC)
	if err != nil {
		return
	}
	b.connections = append(b.connections, b.watchStream(fd, func(query []byte) {
		if reply := b.answer(query, path{b.asker(client), server, keyset.TCP}); reply != nil {
			sendFramed(fd, reply)
		}
	}))
}

// asker returns the resolver that sends from an address. Only systemd-resolved
// cannot be told to use its own, and the first of those stands in for any other.
func (b *bench) asker(client unix.Sockaddr) *resolver {
	from := netip.AddrFrom4(client.(*unix.SockaddrInet4).Addr)
	i := slices.IndexFunc(b.resolvers, func(r *resolver) bool { return r.address == from })
	if i < 0 {
		i = slices.IndexFunc(b.resolvers, func(r *resolver) bool { return r.Program == "resolved" })
	}
	return b.resolvers[max(i, 0)]
}

// hangUp closes the root's TCP connections, as any server does once they are idle.
func (b *bench) hangUp() {
	for _, hangUp := range b.connections {
		hangUp()
	}
	b.connections = nil
}

// answer returns the root's reply as it reaches the asker, if it does.
func (b *bench) answer(wire []byte, p path) []byte {
	var query dns.Msg
	if query.Unpack(wire) != nil || len(query.Question) != 1 {
		return nil
	}
	question, index := query.Question[0], p.asker.siteAt(b.Timeline, p.server)
	site := &b.Timeline.Sites[index]
	logf := func(outcome any) {
		over := "TCP"
		if p.over == keyset.UDP {
			over = "UDP"
			if edns := query.IsEdns0(); edns != nil {
				over = fmt.Sprint("UDP/", edns.UDPSize())
			}
		}
		b.logf("root: %s asks %s at %s for %s %s over %s: %v",
			p.asker.address, site.Name, p.server, question.Name, dns.Type(question.Qtype), over, outcome)
	}
	if b.spares(question, p) || !inAny(site.Outages[p.over], b.second()) {
		reply, _ := b.zone.Answer(&query, site, b.zoneDate(index), p.over).Pack()
		if p.over == keyset.TCP || p.asker.Fragments || b.second() < p.asker.begins ||
			len(reply) <= p.asker.Unfragmented() {
			logf(len(reply))
			return reply
		}
	}
	logf("dropped")
	b.droppedAt = b.now
	return nil
}

// spares reports whether a query is answered although every site is out. The probe's name then stands for those whose
// delegation the resolver has cached. A denial that has been truncated is lost, as the key set is.
func (b *bench) spares(question dns.Question, p path) bool {
	truncated := zone.IsMissing(question.Name) && p.asker.reachesRoot(b.Timeline, keyset.UDP, b.second())
	return question.Qtype != dns.TypeDNSKEY && !truncated && !p.asker.reachesRoot(b.Timeline, p.over, b.second())
}

// zoneDate returns when the signer had the zone that a site is serving.
func (b *bench) zoneDate(site int) int64 {
	s, now := &b.Timeline.Sites[site], b.second()
	if i := slices.IndexFunc(s.Frozen, func(frozen keyset.Span) bool { return frozen.Contains(now) }); i >= 0 {
		now = s.Frozen[i].From - 1
	}
	return now - s.Propagation
}
