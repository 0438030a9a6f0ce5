package device

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// The box caches nothing, and loses its key after so many answers. One probe may be lost.
func TestAFetchThatAProbeSetOffShowsNoRestart(t *testing.T) {
	testsize.Long(t)
	for _, c := range []struct {
		answers, lost int32
		wait          time.Duration
		want          Fact
	}{{0, 0, time.Minute, No}, {4, 0, time.Minute, No}, {6, 1, time.Minute, No}, {1000, 0, time.Second / 4, Open}} {
		socket := must.Have(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		t.Cleanup(func() { _ = socket.Close() })
		tried := &trial{Result: Result{Learns: Yes, KeepsState: Open}, Options: Options{
			Device: netip.MustParseAddrPort(socket.LocalAddr().String()), Wait: c.wait, Notef: t.Logf,
			Restart:  func(context.Context) error { return nil },
			SetClock: func(context.Context, time.Time) error { return nil },
		}}
		address, exam := tried.Device.Addr(), examFor(must.Have(plan.Parse("plan", []byte(standby))))
		tried.root.expect(address)
		tried.root.serve(must.Have(newStage(exam, address, zone.Keyring(t.TempDir()))), 0)
		var answered atomic.Int32
		box := dns.Server{PacketConn: socket, Handler: dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
			if answered.Add(1) == c.lost {
				return
			}
			tried.root.answer(new(dns.Msg).SetQuestion(".", dns.TypeDNSKEY), address, keyset.UDP)
			reply := tried.root.answer(query, address, keyset.UDP)
			reply.AuthenticatedData = answered.Load() <= c.answers
			_ = w.WriteMsg(reply)
		})}
		go func() { _ = box.ActivateAndServe() }()
		if err := tried.tryRestart(t.Context(), nil); err != nil || tried.KeepsState != c.want {
			t.Errorf("%+v: got %s and %v", c, tried.KeepsState, err)
		}
	}
}
