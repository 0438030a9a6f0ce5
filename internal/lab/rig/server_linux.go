package rig

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
)

// rootAddresses returns the addresses of the root's servers: two for each site, and one more.
// Knot would give up for good on a lone one if its TCP were refused.
func rootAddresses(timeline *keyset.Timeline) []netip.Addr {
	const most = 13
	addresses := make([]netip.Addr, min(2*len(timeline.Sites)+1, most))
	for i := range addresses {
		addresses[i] = netip.AddrFrom4([4]byte{127, 0, 1, byte(i + 1)})
	}
	return addresses
}

// path is the way by which a query reached the root.
type path struct {
	asker  *resolver
	server int
	over   keyset.Transport
}

// listen serves the root on one of its addresses.
func (b *bench) listen(server int, address netip.Addr) error {
	udp, udpErr := open(unix.SOCK_DGRAM, address, unix.Bind)
	tcp, tcpErr := open(unix.SOCK_STREAM, address, unix.Bind)
	if err := errors.Join(udpErr, tcpErr); err != nil {
		return err
	}
	b.watch(udp, func() { b.serveDatagram(server, udp) })
	b.watch(tcp, func() { b.accept(server, tcp) })
	return unix.Listen(tcp, unix.SOMAXCONN)
}

func (b *bench) serveDatagram(server, fd int) {
	size, client, err := unix.Recvfrom(fd, b.buffer[:], unix.MSG_DONTWAIT)
	if err != nil {
		return
	}
	if reply := b.answer(b.buffer[:size], path{b.asker(client), server, keyset.UDP}); reply != nil {
		_ = unix.Sendto(fd, reply, 0, client) // The client may have stopped listening.
	}
}

func (b *bench) accept(server, listener int) {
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
// cannot be told to use its own, and the first that asks the root stands in for it.
func (b *bench) asker(client unix.Sockaddr) *resolver {
	from := netip.AddrFrom4(client.(*unix.SockaddrInet4).Addr)
	return b.resolvers[max(slices.IndexFunc(b.resolvers, func(r *resolver) bool { return r.address == from }), 0)]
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
	question, site := query.Question[0], &b.Timeline.Sites[b.site(p)]
	logf := func(outcome any) {
		b.logf("root: %s asks %s for %s %s over %s: %v",
			p.asker.address, site.Name, question.Name, dns.Type(question.Qtype), [...]string{"UDP", "TCP"}[p.over], outcome)
	}
	// An outage spares the probe's name, which stands for those whose delegation the resolver has cached.
	if question.Qtype != dns.TypeDNSKEY || !inAny(site.Outages[p.over], b.second()) {
		reply, _ := b.zone.Answer(&query, b.zoneDate(b.site(p)), p.over).Pack()
		if p.over == keyset.TCP || p.asker.Fragments || b.now < 0 || len(reply) <= keyset.UnfragmentedBytes {
			logf(len(reply))
			return reply
		}
	}
	logf("dropped")
	b.droppedAt = b.now
	return nil
}

// site returns the site that a query reaches. A resolver that has only one finds it at every address.
// For others the sites take the addresses in turn. All are equally near, so a program that keeps
// to one server keeps to the first or the last, and those two are its home.
func (b *bench) site(p path) int {
	if p.asker.Site != population.None {
		return p.asker.Site
	}
	last := len(rootAddresses(b.Timeline)) - 1
	return (p.asker.Home + p.server%last) % len(b.Timeline.Sites)
}

// zoneDate returns when the signer had the zone that a site is serving.
func (b *bench) zoneDate(site int) int64 {
	date := b.second() - b.Timeline.Sites[site].Propagation
	if set, _ := b.Timeline.Served(site, b.second()); set+1 < len(b.Timeline.Sets) {
		return min(date, b.Timeline.Sets[set+1].From-1) // The site may be frozen.
	}
	return date
}
