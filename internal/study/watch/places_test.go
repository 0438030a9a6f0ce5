package watch_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/watch"
)

// captureIn is capture for a file in any subfolder, beside a calm campus.
func (f *fixture) captureIn(name string, from, length int64, source string, gap int64) {
	must.Have(0, os.MkdirAll(filepath.Dir(filepath.Join(f.Traffic.Path, name)), 0o700))
	f.capture(name, from, length, map[string]int64{campus: length/3 - 1, source: gap})
}

// post saves a round as a program would that has only its JSON.
func (f *fixture) post(t *testing.T, round *watch.Round) error {
	request := service.WatchRequest{}
	must.Have(0, json.Unmarshal(must.Have(json.Marshal(round)), &request))
	return f.Connect(func(_ context.Context, svc service.Service) error {
		_, err := svc.SaveWatch(t.Context(), request)
		return err
	})
}

// departs saves a round, and reports whether that has a departure.
func (f *fixture) departs(t *testing.T) bool {
	round := must.Have(f.Look(t.Context()))
	must.Have(f.Save(round))
	return !round.OK
}

func TestFoldersThatDifferOnlyInDatesAreOnePlace(t *testing.T) {
	testsize.Long(t)
	for _, c := range []struct {
		jumped, beside, calm string
		stands               bool
	}{
		{"north/2027-01-06T10", "south", "north/2027-Jan-08", false},
		{"10.0.1.5", "", "10.0.2.5", true},
		{"north", "", "north-2", true},
		{"2027-01-06/10.1.0.1", "", "2027-01-08/10.2.0.1", true},
		{"europe/north", "europe/south", "europe/south", true},
		{"europe/ams1", "", "europe/ams2", true},
		{"north-20270106", "", "south-20270108", true},
		{"2027/01/06/europe/north", "2027/01/06/europe/south", "2027/01/08/europe/north", false},
	} {
		f := watchingTraffic(t)
		f.captureIn(c.jumped+"/a", switchAt, hour, bank, 60)
		if c.beside != "" {
			f.captureIn(c.beside+"/a", switchAt, hour, stranger, hour)
		}
		if !f.departs(t) {
			t.Fatal("there is no jump")
		}
		f.captureIn(c.calm+"/b", switchAt+2*day, day, bank, 6*hour)
		if got := f.departs(t); got != c.stands {
			t.Errorf("%+v: it stands: %t", c, got)
		}
	}
}

// The source asks twelve times an hour, and usually once. No one site sees five of those.
func TestOneOfTheSitesOfASourceLiftsNoJump(t *testing.T) {
	f, sites := watchingTraffic(t), []string{"east", "north", "south", "west"}
	captureAll := func(name string, from, gap int64) {
		for i, site := range sites {
			f.captureIn(site+"/"+name, from+int64(i), day, bank, gap)
		}
	}
	captureAll("storm", switchAt, 20*60)
	if !f.departs(t) {
		t.Fatal("there is no jump")
	}
	for _, site := range sites {
		f.forget(site + "/storm")
	}
	f.captureIn("east/a", switchAt+2*day, day, bank, 20*60)
	if !f.departs(t) {
		t.Error("a quarter of its queries passes for calm")
	}
	captureAll("calm", switchAt+4*day, 4*hour)
	if f.departs(t) {
		t.Error("the jump stands after its repair")
	}
}

// It usually asks six times an hour.
func TestABusySourceIsCalmAtItsOwnRate(t *testing.T) {
	testsize.Long(t)
	for name, between := range map[string]func(*fixture){
		"it signalled no signer": func(f *fixture) { f.signal("lack", "K1", switchAt+hour-1, 1) },
		"it stormed on without its past": func(f *fixture) {
			f.departs(t)
			f.forget("before")
		},
	} {
		f := watchingTraffic(t)
		f.captureIn("before", switchAt-day, day, bank, 10*60)
		f.captureIn("storm", switchAt, hour, bank, 20)
		between(f)
		if !f.departs(t) {
			t.Fatalf("%s: there is no jump", name)
		}
		f.signal("repair", "K2", switchAt+2*day-1, 1)
		f.captureIn("calm", switchAt+2*day, day, bank, 10*60)
		if f.departs(t) {
			t.Errorf("%s: the jump stands after its repair", name)
		}
	}
}

// Only the first machine sees the storm. Its site has the same address as the second's, and no subfolder.
func TestAnotherMachineLiftsNoJump(t *testing.T) {
	testsize.Long(t)
	for _, format := range []string{"pcap", "dnstap"} {
		f := watchingTraffic(t)
		departsAfter := func(machine byte, from, length, gap int64) bool {
			var packets []capturetest.Packet
			for at := from; at < from+length; at += gap {
				packets = append(packets, capturetest.Fetch(f.time(at), bank))
				packets[len(packets)-1].Machine = machine
			}
			f.Traffic, f.second = &traffic.Folder{Path: t.TempDir(), Ports: f.Traffic.Ports}, from+length
			must.Have(0, os.WriteFile(filepath.Join(f.Traffic.Path, "a"), capturetest.As(format, packets...), 0o600))
			return f.departs(t)
		}
		if !departsAfter(1, switchAt, hour, 60) {
			t.Fatal("there is no jump")
		}
		if !departsAfter(2, switchAt+2*day, day, 6*hour) {
			t.Errorf("%s: the other site lifts the jump", format)
		}
		if departsAfter(1, switchAt+4*day, day, 6*hour) {
			t.Errorf("%s: the jump stands after its repair", format)
		}
	}
}

// Only the first site sees the storm, and its captures stop. They name no machine.
func TestSitesWithOneAddressAndFolderLiftNoJumpOfEachOther(t *testing.T) {
	lifted := errors.New("the other site lifts the jump")
	for _, isWatchedApart := range []bool{false, true} {
		t.Run(fmt.Sprint("watched apart: ", isWatchedApart), func(t *testing.T) {
			f := watchingTraffic(t)
			f.captureIn("north.pcap", switchAt, hour, bank, 60)
			if !f.departs(t) {
				t.Fatal("there is no jump")
			}
			if isWatchedApart {
				f.Traffic = &traffic.Folder{Path: t.TempDir(), Ports: f.Traffic.Ports}
			}
			f.captureIn("south.pcap", switchAt+2*day, day, bank, 6*hour)
			var err error
			if !f.departs(t) {
				err = lifted
			}
			known.Issue(t, err, lifted)
		})
	}
}

func TestAJumpThatWasSavedWithoutItsPlaceIsNotLiftedElsewhere(t *testing.T) {
	testsize.Long(t)
	for _, isRotated := range []bool{false, true} {
		f := watchingTraffic(t)
		f.captureIn("north/a", switchAt, hour, bank, 60)
		round := must.Have(f.Look(t.Context()))
		list := []byte(`["` + bank + `"]`)
		round.Looks[0].Jumped, round.Looks[0].List = journal.Hash(list), list
		round.Looks[0].Follows = 0
		must.Have(0, f.post(t, round))
		if isRotated {
			f.forget("north/a")
		}
		f.captureIn("south/a", switchAt+2*day, day, bank, 6*hour)
		elsewhere := f.departs(t)
		f.captureIn("north/b", switchAt+3*day, day, bank, 6*hour)
		if own := f.departs(t); !elsewhere || own != isRotated {
			t.Errorf("rotated: %t; it stands after another site's captures: %t, and its own: %t", isRotated, elsewhere, own)
		}
	}
}

// The gate may come to weigh it against a narrower margin.
func TestAJumpWithinTheLimitLastsUntilItsSourceIsCalm(t *testing.T) {
	const phone = "2001:db8::1"
	f := watchingTraffic(t)
	f.captureIn("north/a", switchAt, hour, phone, 60)
	if f.departs(t) {
		t.Fatal("it is a departure")
	}
	for i, name := range []string{"south/a", "south/b"} {
		f.captureIn(name, switchAt+int64(2+i)*day, day, bank, 6*hour)
		checkJumps(t, f.expect(t), phone+" Mobile 50")
		f.departs(t)
	}
	f.captureIn("north/b", switchAt+4*day, day, "2001:db8::2", 6*hour)
	checkJumps(t, f.expect(t), phone+" Mobile 50")
	f.captureIn("north/c", switchAt+5*day, day, phone, 6*hour)
	checkJumps(t, f.expect(t))
}

func TestOnePacketLiftsNoJump(t *testing.T) {
	testsize.Long(t)
	const later = switchAt + 3*day
	for name, c := range map[string]struct {
		gap   int64
		stray func(*fixture)
	}{
		"after calm hours from before the jump": {60, func(f *fixture) {
			f.forget("storm")
			f.captureIn("b", later, day, bank, day)
		}},
		"after a slow storm": {20 * 60, func(f *fixture) {
			f.captureIn("a", switchAt+day, day, bank, 20*60)
			f.captureIn("b", later, day, bank, day)
		}},
		"a signal, while the signer's tag is not known": {60, func(f *fixture) {
			f.signal("a", "K1", later, 0)
			f.captureIn("b", later, day, stranger, day)
			f.Watcher = watch.Watcher{Run: f.Run, Connect: f.Connect, Traffic: f.Traffic, Now: f.Now}
		}},
	} {
		f := watchingTraffic(t)
		f.captureIn("before", switchAt-2*day, day, bank, 12*hour)
		f.captureIn("storm", switchAt, day, bank, c.gap)
		if !f.departs(t) {
			t.Fatalf("%s: there is no jump", name)
		}
		c.stray(f)
		if !f.departs(t) {
			t.Errorf("%s: the jump is lifted", name)
		}
	}
}
