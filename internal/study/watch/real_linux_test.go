package watch_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/lab/labtest"
	"halvard.example/rollcall/internal/study/watch"
)

var (
	programs = []string{"nsd", "knotd", "named"}
	root     = []netip.Addr{labtest.Address(1), labtest.Address(2), labtest.Address(3)}
)

// A realRoot has one of the programs at each site.
type realRoot struct {
	*fixture
	running [3]*labtest.Server
}

func newRealRoot(t *testing.T) *realRoot {
	r := &realRoot{fixture: newFixture(t, root...)}
	for i, site := range sites {
		r.Servers = append(r.Servers, watch.Server{Site: site, Address: netip.AddrPortFrom(root[i], 53)})
	}
	return r
}

// serve gives some sites the zone of one moment.
func (r *realRoot) serve(t *testing.T, second int64, sites ...int) {
	for _, i := range sites {
		if r.running[i] != nil {
			r.running[i].Stop()
		}
		r.running[i] = labtest.ServeRoot(t, programs[i], root[i], must.Have(r.File(second)))
	}
}

func TestRealServersGoThroughASoundRolloverQuietly(t *testing.T) {
	if !labtest.Isolated(t) {
		return
	}
	r, truncated := newRealRoot(t), 0
	for _, r.second = range []int64{0, 10*day - 1, 10 * day, 39 * day, switchAt, 80*day + input.Hour, 119 * day} {
		r.serve(t, r.second, 0, 1, 2)
		round := r.expect(t)
		for _, answer := range round.Answers {
			if answer.Truncated {
				truncated++
			}
		}
		if len(round.Notes) > 0 {
			t.Errorf("it notes %q", round.Notes)
		}
	}
	if truncated != 9 {
		t.Errorf("%d replies were truncated, where each server has three sets too large for UDP", truncated)
	}
}

func TestEachRealServerIsNamedWhileItIsStale(t *testing.T) {
	if !labtest.Isolated(t) {
		return
	}
	r := newRealRoot(t)
	r.serve(t, switchAt, 0, 1, 2)
	for i, site := range sites {
		r.serve(t, switchAt-1, i)
		r.expect(t, site+" signers: it is signed by K1, where the plan has K2; it is stale, with the keys of publish")
		r.running[i].Stop()
		labtest.Await(t, "it to stop", func() bool { return r.running[i].Ask(".", dns.TypeSOA) == nil })
		r.expect(t, site+" unreachable: over TCP", site+" unreachable: over UDP")
		r.serve(t, switchAt, i)
	}
}

func TestAStrandedRealUnboundIsNamed(t *testing.T) {
	if !labtest.Isolated(t) {
		return
	}
	r := newRealRoot(t)
	r.Traffic = &traffic.Folder{Path: t.TempDir(), Ports: []uint16{capture.Port}}
	r.serve(t, r.second, 0, 1, 2)
	stopNorth := labtest.Tcpdump(t, "lo", root[0], filepath.Join(r.Traffic.Path, "north.pcap"))
	stopSouth := labtest.Tcpdump(t, "any", root[1], filepath.Join(r.Traffic.Path, "south.pcap"))
	stopEast := labtest.Tcpdump(t, "lo", root[2], filepath.Join(r.running[2].Folder, "east.pcap"))
	healthy := labtest.Unbound(t, labtest.Address(11), root, r.Anchors(3))
	stranded := labtest.Unbound(t, labtest.Address(12), root, r.Anchors(1))
	if !healthy.Ask(".", dns.TypeSOA).AuthenticatedData || stranded.Ask(".", dns.TypeSOA).Rcode != dns.RcodeServerFailure {
		t.Fatal("only the Unbound with the old key alone should fail")
	}
	r.running[2].Ask(".", dns.TypeNS)
	for range 5 { // The watch must not take its own queries for a jump.
		must.Have(r.Look(t.Context()))
	}
	stopNorth()
	stopSouth()
	stopEast()
	east := r.running[2].Folder
	r.serve(t, r.second, 2) // BIND finishes its log as it stops.
	tap := filepath.Join(r.Traffic.Path, "east.dnstap")
	must.Have(tap, os.Rename(filepath.Join(east, "root.dnstap"), tap))

	round := r.expect(t, " jump: from 1 source, led by 127.0.2.12, with 950 users where the limit allows 100")
	others := strings.Count(strings.Join(round.Notes, ""), "for another port") // The lab's captures hold such packets.
	if jumps := round.Traffic.Jumps; len(jumps) != 1 || jumps[0].Owner != "Bank" || round.GraceLeft != 71*input.Hour || len(round.Notes) != others {
		t.Errorf("got %+v and %+v", round, round.Traffic)
	}

	count := func(path string) int64 {
		return must.Have(capture.Read(t.Context(), path, r.Traffic.Ports, func([]capture.Message) {})).Queries
	}
	// Before tcpdump began, the test asked whether BIND was up.
	if logged, captured := count(tap), count(filepath.Join(east, "east.pcap")); captured == 0 || logged <= captured {
		t.Errorf("BIND's dnstap gives %d queries, and tcpdump's capture %d", logged, captured)
	}
}
