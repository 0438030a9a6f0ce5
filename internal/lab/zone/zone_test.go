package zone

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

const day = 24 * 3600

var loopback = netip.MustParseAddr("127.0.0.1")

func textbook(t *testing.T, ring Keyring) *Zone {
	t.Helper()
	p, err := plan.Read("../../../examples/textbook/plan.yaml")
	if err != nil {
		t.Fatal(err)
	}
	timeline, err := keyset.Build(p)
	if err != nil {
		t.Fatal(err)
	}
	z, err := New(timeline, []netip.Addr{loopback}, ring)
	if err != nil {
		t.Fatal(err)
	}
	return z
}

func query(name string, rrtype, buffer uint16) *dns.Msg {
	return new(dns.Msg).SetQuestion(name, rrtype).SetEdns0(buffer, true)
}

func only[T dns.RR](section []dns.RR) (records []dns.RR) {
	for _, rr := range section {
		if _, ok := rr.(T); ok {
			records = append(records, rr)
		}
	}
	return records
}

// verifies reports whether one of the keys has a good signature over the records at a time.
func verifies(keys, records, signatures []dns.RR, at time.Time) bool {
	for _, key := range keys {
		for _, rr := range signatures {
			if sig := rr.(*dns.RRSIG); sig.ValidityPeriod(at) && sig.Verify(key.(*dns.DNSKEY), records) == nil {
				return true
			}
		}
	}
	return false
}

func TestEverySetValidatesWithItsSignersAlone(t *testing.T) {
	z := textbook(t, Keyring(t.TempDir()))
	for _, set := range z.timeline.Sets {
		now := z.timeline.Start.Add(time.Duration(set.From) * time.Second)
		keySet := z.Answer(query(".", dns.TypeDNSKEY, 512), &z.timeline.Sites[0], set.From, keyset.TCP)
		if wire, _ := keySet.Pack(); len(wire) != set.Bytes {
			t.Errorf("on %v the response has %d bytes, and the model thinks %d", now, len(wire), set.Bytes)
		}
		keys, signatures := only[*dns.DNSKEY](keySet.Answer), only[*dns.RRSIG](keySet.Answer)
		for i, key := range z.timeline.Keys {
			signs := set.Signers&^set.Revoked&(1<<i) != 0
			if got := verifies([]dns.RR{z.Anchors(1 << i)[0]}, keys, signatures, now); got != signs {
				t.Errorf("on %v, verifying with %s gives %t", now, key.Name, got)
			}
		}
		probe := z.Answer(query("PRObe.", dns.TypeA, 1232), &z.timeline.Sites[0], set.From, keyset.UDP).Answer
		if !verifies(keys, only[*dns.A](probe), only[*dns.RRSIG](probe), now) {
			t.Errorf("on %v the probe's name does not verify", now)
		}
	}
}

func TestDenialCoversTheName(t *testing.T) {
	z := textbook(t, Keyring(t.TempDir()))
	for name, owner := range map[string]string{"com.": ".", "org.": Server(0), "below.probe.": Probe(0)} {
		reply := z.Answer(query(name, dns.TypeA, 1232), &z.timeline.Sites[0], 0, keyset.UDP)
		if proof := only[*dns.NSEC](reply.Ns); reply.Rcode != dns.RcodeNameError || proof[0].Header().Name != owner {
			t.Errorf("%s should be denied by the record of %s:\n%v", name, owner, reply)
		}
	}
	reply := z.Answer(query(Probe(0), dns.TypeTXT, 1232), &z.timeline.Sites[0], 0, keyset.UDP)
	if reply.Rcode != dns.RcodeSuccess || len(reply.Answer) > 0 {
		t.Errorf("a missing type should give an empty answer:\n%v", reply)
	}
}

func TestKeysLastFromOneStartToTheNext(t *testing.T) {
	ring := Keyring(t.TempDir())
	first, second := textbook(t, ring).Anchors(1)[0], textbook(t, ring).Anchors(1)[0]
	if first.PublicKey != second.PublicKey {
		t.Error("the anchor changed")
	}
}

func TestServerTruncatesOverUDPAndAnswersOverTCP(t *testing.T) {
	z := textbook(t, Keyring(t.TempDir()))
	z.timeline.Sites[0].MaxReply = 4096
	listener, err := Listen(netip.AddrPortFrom(loopback, 0))
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	const whileRevoked = 110 * day // The response has 1,425 bytes.
	go func() { stopped <- z.Serve(ctx, listener, func() int64 { return whileRevoked }) }()

	for _, test := range []struct {
		network   string
		buffer    uint16
		truncated bool
	}{{"udp", 1424, true}, {"udp", 1425, false}, {"tcp", 1232, false}} {
		client := dns.Client{Net: test.network, Timeout: time.Minute}
		reply, _, err := client.Exchange(query(".", dns.TypeDNSKEY, test.buffer), listener.Address().String())
		if err != nil {
			t.Fatal(err)
		}
		if reply.Truncated != test.truncated || (len(reply.Answer) == 0) != test.truncated {
			t.Errorf("%+v: got\n%v", test, reply)
		}
	}
	stop()
	if err := <-stopped; err != nil {
		t.Error(err)
	}
}

func TestADenialHasTheSizeThatTheModelGivesIt(t *testing.T) {
	z := textbook(t, Keyring(t.TempDir()))
	wire, _ := z.Answer(query(Missing(3), dns.TypeA, 1232), &z.timeline.Sites[0], 0, keyset.UDP).Pack()
	if want := z.timeline.DenialBytes(0); len(wire) != want {
		t.Errorf("the denial has %d bytes, want %d", len(wire), want)
	}
}

func TestASiteTruncatesAboveItsMaxReplyWithTheCookie(t *testing.T) {
	z := textbook(t, Keyring(t.TempDir()))
	asked := query(".", dns.TypeDNSKEY, 4096)
	asked.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_COOKIE{Code: dns.EDNS0COOKIE, Cookie: "0123456789abcdef"}}
	for _, test := range []struct {
		site      keyset.Site
		truncated bool
	}{
		{keyset.Site{MaxReply: 863}, true},
		{keyset.Site{MaxReply: 864}, false},
		{keyset.Site{MaxReply: 863 + keyset.CookieBytes, Cookies: true}, true},
		{keyset.Site{MaxReply: 864 + keyset.CookieBytes, Cookies: true}, false},
	} {
		if got := z.Answer(asked, &test.site, 0, keyset.UDP).Truncated; got != test.truncated {
			t.Errorf("%+v: truncated is %t", test.site, got)
		}
	}
}
