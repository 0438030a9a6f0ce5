package zone

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/keyset"
)

// Listener is one address, open for both UDP and TCP.
type Listener struct {
	udp *net.UDPConn
	tcp *net.TCPListener
}

// Listen opens an address. Port zero takes a free one.
func Listen(address netip.AddrPort) (*Listener, error) {
	const attempts = 10 // A port that is free for TCP may be taken for UDP.
	var err error
	for range attempts {
		l := new(Listener)
		l.tcp, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
		if err != nil {
			break
		}
		l.udp, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(l.Address()))
		if err == nil {
			return l, nil
		}
		_ = l.tcp.Close()
	}
	return nil, fault.BadInputf("cannot listen on %s: %w", address, err).
		WithFix("name a free port on one of this machine's addresses; ports below 1024 need privileges")
}

// Address returns where it listens.
func (l *Listener) Address() netip.AddrPort { return l.tcp.Addr().(*net.TCPAddr).AddrPort() }

// Close frees the address.
func (l *Listener) Close() error { return errors.Join(l.udp.Close(), l.tcp.Close()) }

// Serve answers queries as the plan's first site, until the context ends.
// The clock says which moment of the plan it is.
func (z *Zone) Serve(ctx context.Context, l *Listener, clock func() int64) error {
	return l.Serve(ctx, func(query *dns.Msg, _ netip.Addr, over keyset.Transport) *dns.Msg {
		return z.Answer(query, &z.timeline.Sites[0], clock(), over)
	})
}

// Serve answers queries until the context ends, and then frees the address.
func (l *Listener) Serve(ctx context.Context, answer func(*dns.Msg, netip.Addr, keyset.Transport) *dns.Msg) error {
	handler := func(over keyset.Transport) dns.HandlerFunc {
		return func(w dns.ResponseWriter, query *dns.Msg) {
			client := w.RemoteAddr().(interface{ AddrPort() netip.AddrPort }).AddrPort()
			_ = w.WriteMsg(answer(query, client.Addr().Unmap(), over)) // The client may have gone.
		}
	}
	group, running := errgroup.WithContext(ctx)
	group.Go((&dns.Server{PacketConn: l.udp, Handler: handler(keyset.UDP), UDPSize: largestQuery}).ActivateAndServe)
	group.Go((&dns.Server{Listener: l.tcp, Handler: handler(keyset.TCP)}).ActivateAndServe)
	context.AfterFunc(running, func() { _ = l.Close() })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}
