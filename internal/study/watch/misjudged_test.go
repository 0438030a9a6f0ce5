package watch_test

import (
	"encoding/base64"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/internal/study/watch"
	"halvard.example/rollcall/keyset"
)

// watchingAltered has one server, whose replies are altered on their way.
func watchingAltered(t *testing.T, alter func(reply *dns.Msg, over keyset.Transport)) *fixture {
	loopback := netip.MustParseAddrPort("127.0.0.1:0")
	f, listener := newFixture(t, loopback.Addr()), must.Have(zone.Listen(loopback))
	t.Cleanup(func() { listener.Close() })
	var site keyset.Site
	site.MaxReply = 1232
	go func() {
		_ = listener.Serve(t.Context(), func(query *dns.Msg, _ netip.Addr, over keyset.Transport) *dns.Msg {
			reply := f.Answer(query, &site, switchAt, over).Copy()
			alter(reply, over)
			return reply
		})
	}()
	f.Servers = []watch.Server{{Site: "north", Address: listener.Address()}}
	return f
}

func TestOnlySteadyTruncationIsADeparture(t *testing.T) {
	var slips atomic.Int64
	f := watchingAltered(t, func(reply *dns.Msg, over keyset.Transport) {
		reply.Truncated = over == keyset.UDP && slips.Add(-1) >= 0
	})
	slips.Store(2)
	f.expect(t)
	slips.Store(100)
	f.expect(t, "north truncation: it truncates")
}

func TestAWholeReplyAboveTheSitesLimitIsADeparture(t *testing.T) {
	watchingAltered(t, func(reply *dns.Msg, _ keyset.Transport) {
		reply.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_PADDING{Padding: make([]byte, 1300-reply.Len())}}
	}).expect(t, "north size: ", "north truncation: without truncating")
}

func TestAServedTTLOfZeroIsADeparture(t *testing.T) {
	watchingAltered(t, func(reply *dns.Msg, _ keyset.Transport) {
		for _, record := range reply.Answer {
			record.Header().Ttl = 0
		}
	}).expect(t, "north ttl: ")
}

func TestALargeExponentMakesNoSignatureBad(t *testing.T) {
	for exponent, bad := range map[string]bool{"\x03\x01\x00\x01": true, "\x05\x01\x00\x00\x00\x01": false} {
		key := must.Have(dns.NewRR(". DNSKEY 257 3 8 " +
			base64.StdEncoding.EncodeToString([]byte(exponent+strings.Repeat("\xcd", 128))))).(*dns.DNSKEY)
		round := must.Have(watchingAltered(t, func(reply *dns.Msg, _ keyset.Transport) {
			sig := reply.Answer[len(reply.Answer)-1].(*dns.RRSIG)
			sig.KeyTag, sig.Algorithm = key.KeyTag(), key.Algorithm
			reply.Answer = []dns.RR{key, sig}
		}).Look(t.Context()))
		if look := round.Looks[0]; look.Unsure == bad || strings.Contains(round.Looks.String(), "does not verify") && !bad {
			t.Errorf("with the exponent %x: %+v", exponent[1:], look)
		}
	}
}

func TestOneBadCaptureHidesNoOther(t *testing.T) {
	f := watchingTraffic(t)
	f.capture("fast", switchAt+2*day, hour, map[string]int64{stranger: 30 * 60})
	f.capture("sound", switchAt, hour, map[string]int64{bank: 60})
	checkJumps(t, f.expect(t, " jump: 950 users"), bank+" Bank 950")

	unread := capturetest.As("pcap", capturetest.Fetch(f.time(switchAt), bank))
	unread = slices.Replace(unread, 20, 21, 239) // The link is nflog.
	must.Have(f, os.WriteFile(filepath.Join(f.Traffic.Path, "nflog"), unread, 0o600))
	if round, err := f.Look(t.Context()); err == nil || round == nil || round.OK || !round.Looks[0].Unsure {
		t.Errorf("got %+v and %v", round, err)
	}
}

func TestAnUnreadableSubfolderHidesNoCapture(t *testing.T) {
	f := watchingTraffic(t)
	f.capture("sound", switchAt, hour, map[string]int64{bank: 60})
	root := must.Have(os.OpenRoot(f.Traffic.Path))
	defer root.Close()
	// No path reaches so deep, whoever the user is.
	must.Have(f, root.MkdirAll(strings.Repeat(strings.Repeat("a", 200)+"/", 25), 0o700))
	if round, err := f.Look(t.Context()); err == nil || round == nil || round.OK || !round.Looks[0].Unsure {
		t.Errorf("got %+v and %v", round, err)
	}
}

func TestACacheJumpsWithItsClientsUsers(t *testing.T) {
	f := fixtureOf(t, "id,owner,users,upstream\n127.0.2.20,Provider,0,\nmiddle,Bank,50,127.0.2.20\nclient,Bank,900,middle\n",
		netip.IPv6Loopback())
	f.Traffic = watchingTraffic(t).Traffic
	f.capture("after", switchAt, hour, map[string]int64{"127.0.2.20": 60})
	checkJumps(t, f.expect(t, " jump: 950 users"), "127.0.2.20 Provider 950")
}

func TestACopyOfACaptureMakesNoJump(t *testing.T) {
	f := watchingTraffic(t)
	for _, name := range []string{"first", "second"} {
		f.capture(name, switchAt, hour, map[string]int64{bank: 600})
	}
	checkJumps(t, f.expect(t))
}

func TestAClientOfTwoJumpedCachesCountsOnce(t *testing.T) {
	f := fixtureOf(t, "id,owner,users,upstream\n127.0.2.20,A,1,\n127.0.2.21,B,1,\nclient,Bank,600,\"[127.0.2.20, 127.0.2.21]\"\n",
		netip.IPv6Loopback())
	f.Traffic = watchingTraffic(t).Traffic
	f.capture("after", switchAt, hour, map[string]int64{"127.0.2.20": 50, "127.0.2.21": 60})
	checkJumps(t, f.expect(t, " jump: 602 users"), "127.0.2.20 A 601", "127.0.2.21 B 1")
}

func TestAGarbledCaptureLeavesALookUnsure(t *testing.T) {
	f := watchingTraffic(t)
	f.capture("sound", switchAt, hour, map[string]int64{campus: 30 * 60})
	if f.expect(t).Looks[0].Unsure {
		t.Error("a sound capture leaves doubt")
	}
	garbled := capturetest.As("pcap", capturetest.Fetch(f.time(switchAt), bank))
	copy(garbled[len(garbled)-16:], strings.Repeat("\x3f", 16))
	must.Have(f, os.WriteFile(filepath.Join(f.Traffic.Path, "garbled"), garbled, 0o600))
	if !f.expect(t).Looks[0].Unsure {
		t.Error("this look could lift a jump")
	}
}
