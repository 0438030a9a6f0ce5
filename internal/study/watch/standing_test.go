package watch_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// stands saves a round, and reports whether a departure then stands in the run.
func (f *fixture) stands(t *testing.T) bool {
	return must.Have(f.Save(must.Have(f.Look(t.Context())))).Departs()
}

func (f *fixture) forget(name string) { must.Have(0, os.Remove(filepath.Join(f.Traffic.Path, name))) }

// signal writes a file in which the bank signals one key, and fetches once a minute.
func (f *fixture) signal(name, key string, from, fetches int64) {
	var packets []capturetest.Packet
	for tag, named := range f.Tags {
		if named == key {
			label := fmt.Sprintf("_ta-%04x.", must.Have(strconv.Atoi(tag)))
			packets = append(packets, capturetest.Query(f.time(from), bank, label, dns.TypeNULL, 1232))
		}
	}
	for i := range fetches {
		packets = append(packets, capturetest.Fetch(f.time(from+i*60), bank))
	}
	must.Have(0, os.WriteFile(filepath.Join(f.Traffic.Path, name), capturetest.As("pcap", packets...), 0o600))
	f.second = from + (fetches-1)*60
}

func TestAJumpStandsUntilItsSourceIsHeardCalm(t *testing.T) {
	testsize.Long(t)
	const revoked = 80 * day
	calm := map[string]int64{campus: 12 * hour, stranger: 12 * hour}
	for name, c := range map[string]struct {
		later  func(*fixture)
		stands bool
	}{
		"only others are heard": {func(f *fixture) { f.capture("b", switchAt+2*day, day, calm) }, true},
		"it is heard calm": {func(f *fixture) {
			f.capture("b", switchAt+2*day, day, map[string]int64{bank: 12 * hour})
		}, false},
		"it asks once, and signals no signer": {func(f *fixture) { f.signal("b", "K1", switchAt+2*day, 1) }, true},
		"it is as loud before another step as after": {func(f *fixture) {
			f.capture("b", revoked-day, 2*day, map[string]int64{bank: 120})
		}, true},
		"it is heard in a damaged file": {func(f *fixture) {
			f.capture("b", switchAt+2*day, day, map[string]int64{bank: 12 * hour})
			path := filepath.Join(f.Traffic.Path, "b")
			must.Have(0, os.Truncate(path, must.Have(os.Stat(path)).Size()-5))
			f.capture("c", switchAt+2*day, day, map[string]int64{campus: 6 * hour})
		}, true},
	} {
		f := watchingTraffic(t)
		f.capture("a", switchAt, hour, map[string]int64{bank: 60})
		if !f.stands(t) {
			t.Fatal("there is no jump")
		}
		f.forget("a")
		c.later(f)
		for range 2 {
			round := must.Have(f.Look(t.Context()))
			if look := round.Looks[0]; (look.Unsure || look.Departures != nil) != c.stands {
				t.Errorf("if %s: %+v", name, look)
			}
			must.Have(f.Save(round))
		}
	}
}

// The files' names are against the order of their dates, and no server tells which key signs.
func TestAQuietSourceJumpsByItsLatestSignal(t *testing.T) {
	for key, jumps := range map[string]bool{"K1": true, "K2": false} {
		f := watchingTraffic(t)
		f.signal("root.pcap.0", "K2", switchAt+hour, 1)
		f.signal("root.pcap", key, switchAt+3*hour, 6)
		if round := must.Have(f.Look(t.Context())); round.OK == jumps {
			t.Errorf("with %s: %+v", key, round.Traffic)
		}
	}
}

func TestOnlyItsOwnServerLiftsADeparture(t *testing.T) {
	f, served := watchingServers(t)
	f.Servers[1].Site = f.Servers[0].Site
	all := f.Servers
	served[1].Store(switchAt - 1)
	f.stands(t)
	served[1].Store(switchAt)
	f.second, f.Servers = f.second+60, all[:1]
	unasked := f.stands(t)
	f.second, f.Servers = f.second+60, all
	if asked := f.stands(t); !unasked || asked {
		t.Errorf("the departure stands without its server: %t, and with it: %t", unasked, asked)
	}
}

func TestTheRunsNamesOfKeysCount(t *testing.T) {
	f, served := watchingServers(t)
	must.Have(0, f.Connect(func(ctx context.Context, svc service.Service) error {
		_, err := svc.SaveSignals(ctx, service.SignalsRequest{
			Run: f.Run, Inputs: must.Have(svc.Run(ctx, f.Run)).Inputs, Tags: f.Tags,
			Signals: report.Signals{Day: signals.DayOf(f.time(day)).Time(), Sources: 1, Keys: []string{"K1"}},
		})
		return err
	}))
	f.Tags, f.Servers = nil, f.Servers[:1]
	served[0].Store(switchAt - 1)
	f.expect(t, "north signers: stale")
}

// Both sites have one address, and the bank sends no signals.
func TestOneQueryAtAnotherSiteLiftsNoJump(t *testing.T) {
	for _, isRotated := range []bool{true, false} {
		f := watchingTraffic(t)
		f.capture("north", switchAt, hour, map[string]int64{bank: 60})
		if !f.stands(t) {
			t.Fatal("there is no jump")
		}
		from := switchAt + 2*day
		if isRotated {
			f.forget("north")
			from = switchAt + hour
		}
		f.capture("south", from, 12*hour, map[string]int64{bank: day, campus: 3 * hour, stranger: 3 * hour})
		if must.Have(f.Look(t.Context())).OK || !f.stands(t) {
			t.Errorf("the jump is taken for over, with its file removed: %t", isRotated)
		}
	}
}

// The bank goes on asking at the other site, at any rate that is no jump.
func TestOnlyCapturesOfItsOwnSiteLiftAJump(t *testing.T) {
	testsize.Long(t)
	for seed := range uint64(6) {
		random, f := rand.New(rand.NewPCG(seed, 84)), watchingTraffic(t)
		for _, folder := range []string{"north/2027-06-01", "north/2027-06-02", "south"} {
			must.Have(0, os.MkdirAll(filepath.Join(f.Traffic.Path, folder), 0o700))
		}
		f.capture("north/2027-06-01/a", switchAt, hour, map[string]int64{bank: 20 + random.Int64N(100)})
		f.stands(t)
		if seed%2 == 0 {
			f.forget("north/2027-06-01/a")
		}
		calm := map[string]int64{bank: 4*hour + random.Int64N(8*hour), campus: 3 * hour, stranger: 3 * hour}
		from := switchAt + day + random.Int64N(day)
		f.capture("south/a", from, day, calm)
		f.stands(t)
		f.capture("south/b", from+day, day, calm)
		elsewhere := !must.Have(f.Look(t.Context())).OK
		f.capture("north/2027-06-02/a", from+2*day, day, calm)
		if own := !must.Have(f.Look(t.Context())).OK; !elsewhere || own {
			t.Errorf("case %d: it stands after the other site's captures: %t, and its own: %t", seed, elsewhere, own)
		}
	}
}
