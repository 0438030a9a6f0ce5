package watch_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/watch"
)

var drawnJumps = flag.Uint64("jumps", 12, "how many jumps to follow through drawn looks")

func (f *fixture) update(rows string) {
	must.Have(0, f.Connect(func(ctx context.Context, svc service.Service) error {
		file := service.File{Name: "new.csv", Data: []byte("id,users\n" + rows + "\n")}
		_, err := svc.Amend(ctx, service.AmendRequest{Run: f.Run, Update: must.Have(json.Marshal(file))})
		return err
	}))
}

func (f *fixture) gateSeesAJump(t *testing.T) (sees bool) {
	must.Have(0, f.Connect(func(ctx context.Context, svc service.Service) error {
		svc.(servicetest.Eager).Compute(t, f.Run)
		shown, err := svc.Report(ctx, f.Run)
		sees = strings.Contains(shown.Objections.String(), "jump")
		return err
	}))
	return sees
}

// A source jumps at one site. Then come all sorts of looks, rotations and counts of users, but no news of its repair.
func TestNothingButItsOwnCalmLiftsADrawnJump(t *testing.T) {
	testsize.Long(t)
	for seed := range *drawnJumps {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			followDrawnJump(t, seed)
		})
	}
}

func followDrawnJump(t *testing.T, seed uint64) {
	layouts := [][2]string{
		{"north/", "south/"}, {"eu/ams1/", "eu/ams2/"}, {"north-", "south-"}, {"north/2027-06-0%d/", "south/2027-06-0%d/"},
	}
	random, f := rand.New(rand.NewPCG(seed, 86)), watchingTraffic(t)
	source, gap := []string{bank, stranger, "2001:db8::1"}[seed%3], []int64{120, 450, 1800}[random.IntN(3)]
	row := strings.Replace(source, "::1", "::/64", 1)
	f.asActual(2, "1%")
	var files, done []string
	var today int64
	capture := func(site int, source string, gap int64) {
		name := strings.Replace(layouts[seed%4][site], "%d", fmt.Sprint(today+1), 1) + fmt.Sprint(today, ".pcap")
		f.captureIn(name, switchAt+today*day, day, source, gap)
		files, done = append(files, name), append(done, fmt.Sprint(name, " ", source, " ", gap))
	}
	// Another watcher has only calm captures, which end later.
	other := *f
	other.Traffic = &traffic.Folder{Path: t.TempDir(), Ports: f.Traffic.Ports}
	other.captureIn("east/a", switchAt, day+hour, source, 6*hour)
	other.Now = func() time.Time { return f.time(f.second + hour) }
	early := must.Have(other.Look(t.Context()))
	if random.IntN(2) == 0 {
		must.Have(other.Save(early))
	}

	today = -1
	capture(0, source, day/2)
	today = 0
	capture(0, source, gap)
	capture(1, "2001:db9::1", day)
	if round := must.Have(f.Look(t.Context())); random.IntN(2) == 0 {
		must.Have(f.Save(round))
	} else {
		must.Have(0, f.post(t, round))
	}
	f.update(row + ",960")
	// Its queries elsewhere would tell of a repair if its own site were captured without any.
	heard := source
	if random.IntN(2) == 0 {
		heard, gap = "2001:db9::1", day
	}
	for today = 1; today <= 5; today++ {
		if random.IntN(2) == 0 {
			capture(0, heard, gap)
		}
		capture(1, heard, 6*hour)
		switch random.IntN(6) {
		case 0, 1:
			keep := 1 + random.IntN(min(len(files), 2))
			for _, name := range files[:len(files)-keep] {
				f.forget(name)
			}
			files, done = files[len(files)-keep:], append(done, fmt.Sprint("keep ", keep))
		case 2:
			f.update(row + ",1")
		case 3:
			f.update("crowd,9000000")
		case 4:
			if _, err := other.Save(early); err != nil && !errors.Is(err, watch.ErrOvertaken) {
				t.Fatal(err)
			}
			other.departs(t)
		}
		f.departs(t)
		if !f.gateSeesAJump(t) {
			t.Fatalf("the jump is lifted after %q", done)
		}
	}
	for ; today <= 8; today++ {
		capture(0, source, day/2)
		capture(1, "2001:db9::2", 6*hour)
	}
	if f.departs(t) || f.gateSeesAJump(t) {
		t.Errorf("the jump stands after its repair, and %q", done)
	}
}

func TestTwoWatchersAtOnceLoseNoJump(t *testing.T) {
	f := watchingTraffic(t)
	other := *f
	other.Traffic = &traffic.Folder{Path: t.TempDir(), Ports: f.Traffic.Ports}
	f.captureIn("north/a", switchAt, hour, "2001:db8::1", 60)
	other.captureIn("south/a", switchAt-60, hour, bank, 60)
	late := must.Have(other.Look(t.Context()))
	f.departs(t)
	if _, err := other.Save(late); !errors.Is(err, watch.ErrOvertaken) {
		t.Errorf("a look that has missed a jump gives %v", err)
	}
	other.departs(t)
	round := f.expect(t, " jump: 1,000 users")
	if f.IsNews(round) {
		t.Errorf("the watchers disagree: %+v", round.Looks)
	}
}

// The sites share the server's address, and one's captures end on the day of the storm.
func TestNoSiteThatGoesOnHidesAnothersJump(t *testing.T) {
	for _, names := range [][2]string{{"north/a", "south/a"}, {"north", "south"}} {
		f := watchingTraffic(t)
		f.captureIn(names[0], switchAt, 6*hour, bank, 60)
		f.captureIn(names[1], switchAt, 2*day, stranger, hour)
		if round := f.expect(t, " jump: 950 users"); !strings.Contains(strings.Join(round.Notes, ""), names[0]+" ends") {
			t.Errorf("%s is not in %q", names[0], round.Notes)
		}
	}
}
