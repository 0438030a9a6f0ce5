package watch_test

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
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
