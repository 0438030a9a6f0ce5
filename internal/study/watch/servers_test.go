package watch_test

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/watch"
)

// watchingServers returns the second of the plan whose zone each site serves.
func watchingServers(t *testing.T) (*fixture, *[3]atomic.Int64) {
	return withServers(t, newFixture(t, loopback.Addr()))
}

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

func withServers(t *testing.T, f *fixture) (*fixture, *[3]atomic.Int64) {
	served := new([3]atomic.Int64)
	for i, site := range sites {
		listener := must.Have(zone.Listen(loopback))
		t.Cleanup(func() { listener.Close() })
		served[i].Store(switchAt)
		go func() { _ = f.Serve(t.Context(), listener, served[i].Load) }()
		f.Servers = append(f.Servers, watch.Server{Site: site, Address: listener.Address()})
	}
	return f, served
}

func TestASiteMayLagForAsLongAsItsPropagation(t *testing.T) {
	f, served := watchingServers(t)
	served[2].Store(switchAt - 1)
	f.second = switchAt + 599
	f.expect(t)
	f.second++
	f.expect(t, "east signers: stale")
}

func TestADelayHoldsOnlyForWhatIsSignedInItsTime(t *testing.T) {
	for change, mayLag := range map[string]bool{"60d20m": false, "59d": true} {
		f, served := withServers(t, fixtureWith(t, "id\nisp\n", "{at: "+change+", propagation: 2d}", loopback.Addr()))
		served[2].Store(switchAt - 1)
		if mayLag {
			f.expect(t)
		} else {
			f.expect(t, "east signers: stale")
		}
	}
}

func TestASiteMayNotBeAhead(t *testing.T) {
	f, served := watchingServers(t)
	f.second = switchAt - 60
	served[0].Store(f.second)
	served[1].Store(f.second)
	f.expect(t, "east signers: it has the keys of switch, which is not due")
}

func TestSitesAreHeldToEachOtherWhereThePlanHasOnlyShapes(t *testing.T) {
	f, served := watchingServers(t)
	f.Tags = nil
	if round := f.expect(t); !round.Looks[0].Unsure {
		t.Errorf("got %+v", round.Looks)
	}
	served[1].Store(switchAt - 1)
	f.expect(t, "north keys: where south has", "south keys: where north has", "east keys: where south has")
}

func TestTheWatchOutlastsTheJournal(t *testing.T) {
	f, served := watchingServers(t)
	f.expect(t)
	f.Connect = func(func(context.Context, service.Service) error) error { return fault.Unavailablef("no quorum") }
	served[0].Store(switchAt - 1)
	if round := f.expect(t, "north signers: stale"); !round.Unread {
		t.Error("the round does not say that its record may be old")
	}
}

// The revocation makes the key set too large for UDP.
func TestARootThatIsOneStepAheadOnlyShowsThatStep(t *testing.T) {
	for saved, step := range []string{"publish", "switch", "revoke"} {
		f, served := watchingServers(t)
		f.asActual(saved, "1%")
		f.second = []int64{10, 60, 80}[saved]*day + 60
		for i := range served {
			served[i].Store(f.second)
		}
		for _, look := range must.Have(f.Look(t.Context())).Looks {
			if !look.OnlyShows(step) {
				t.Errorf("before %s is saved, %s has %+v", step, look.Site, look.Departures)
			}
		}
	}
}

func TestServersThatShowTheStepCrowdOutNoBrokenOne(t *testing.T) {
	f, _ := watchingServers(t)
	f.asActual(1, "1%")
	f.second = switchAt + 60
	for i := range 20 {
		listener := must.Have(zone.Listen(netip.MustParseAddrPort("127.0.0.1:0")))
		t.Cleanup(func() { listener.Close() })
		second := map[bool]int64{false: f.second, true: day}[i == 19]
		go func() { _ = f.Serve(t.Context(), listener, func() int64 { return second }) }()
		f.Servers = append(f.Servers, watch.Server{Site: "north", Address: listener.Address()})
	}
	looks := must.Have(f.Look(t.Context())).Looks
	if north := looks[looks.Of("north")]; north.OnlyShows("switch") || !looks[looks.Of("south")].OnlyShows("switch") {
		t.Errorf("the looks are %+v", looks)
	}
}

func TestSitesThatShowTheNextStepAreHeldToEachOther(t *testing.T) {
	f, served := watchingServers(t)
	other, _ := watchingServers(t) // It has keys of its own, in the same shapes.
	f.Tags, f.second = nil, 10*day+60
	f.asActual(0, "1%")
	for i := range served {
		served[i].Store(f.second)
	}
	if looks := must.Have(f.Look(t.Context())).Looks; !looks[0].OnlyShows("publish") {
		t.Errorf("sites that agree give %+v", looks)
	}
	listener := must.Have(zone.Listen(netip.MustParseAddrPort("127.0.0.1:0")))
	t.Cleanup(func() { listener.Close() })
	go func() { _ = other.Serve(t.Context(), listener, served[0].Load) }()
	f.Servers[1].Address = listener.Address()
	if looks := must.Have(f.Look(t.Context())).Looks; looks[0].OnlyShows("publish") {
		t.Errorf("sites with different keys give %+v", looks)
	}
}
