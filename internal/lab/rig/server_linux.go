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

// rootAddresses all serve the same. There are several because Knot, if its TCP is refused, gives up for good on a lone one.
var rootAddresses = []netip.Addr{
	netip.MustParseAddr("127.0.1.1"), netip.MustParseAddr("127.0.1.2"), netip.MustParseAddr("127.0.1.3"),
}

// largestUnfragmented is what one Ethernet frame carries over IPv4.
const largestUnfragmented = 1472

// listen serves the root on one of its addresses.
func (b *bench) listen(address netip.Addr) error {
	udp, udpErr := open(unix.SOCK_DGRAM, address, unix.Bind)
	tcp, tcpErr := open(unix.SOCK_STREAM, address, unix.Bind)
	if err := errors.Join(udpErr, tcpErr); err != nil {
		return err
	}
	b.watch(udp, func() { b.serveDatagram(udp) })
	b.watch(tcp, func() { b.accept(tcp) })
	return unix.Listen(tcp, unix.SOMAXCONN)
}

func (b *bench) serveDatagram(fd int) {
	size, client, err := unix.Recvfrom(fd, b.buffer[:], unix.MSG_DONTWAIT)
	if err != nil {
		return
	}
	if reply := b.answer(b.buffer[:size], keyset.UDP); reply != nil {
		_ = unix.Sendto(fd, reply, 0, client) // The client may have stopped listening.
	}
}

func (b *bench) accept(listener int) {
	fd, _, err := unix.Accept4(listener, unix.SOCK_CLOEXEC)
	if err != nil {
		return
	}
	b.connections = append(b.connections, b.watchStream(fd, func(query []byte) {
		if reply := b.answer(query, keyset.TCP); reply != nil {
			sendFramed(fd, reply)
		}
	}))
}

// hangUp closes the root's TCP connections, as any server does once they are idle.
func (b *bench) hangUp() {
	for _, hangUp := range b.connections {
		hangUp()
	}
	b.connections = nil
}

// answer returns the root's reply as it reaches the first resolver of the chain, if it does.
func (b *bench) answer(wire []byte, over keyset.Transport) []byte {
	var query dns.Msg
	if query.Unpack(wire) != nil {
		return nil
	}
	asker := b.resolvers[0]
	site, inService := b.site(asker.Link, over)
	// An outage spares the probe's name, which stands for all that a resolver has cached below the root.
	spared := len(query.Question) == 1 && query.Question[0].Qtype != dns.TypeDNSKEY
	if inService || spared {
		reply, _ := b.zone.Answer(&query, b.second()-site.Propagation, over).Pack()
		if over == keyset.TCP || asker.Fragments || b.now < 0 || len(reply) <= largestUnfragmented {
			b.logf("root: %v over %v, %d bytes", query.Question, over, len(reply))
			return reply
		}
	}
	b.logf("root: %v over %v, dropped", query.Question, over)
	b.droppedAt = b.now
	return nil
}

// site returns the first of the sites that the resolver may use, preferring one in service.
func (b *bench) site(link *Link, over keyset.Transport) (site keyset.Site, inService bool) {
	sites := b.Timeline.Sites
	if link.Site != population.None {
		sites = sites[link.Site : link.Site+1]
	}
	i := slices.IndexFunc(sites, func(site keyset.Site) bool { return !inAny(site.Outages[over], b.second()) })
	return sites[max(i, 0)], i >= 0
}
