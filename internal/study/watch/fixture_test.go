package watch_test

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/watch"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

const (
	day      = input.Day
	switchAt = 60 * day
)

var sites = []string{"north", "south", "east"}

// A fixture is a rehearsed rollover whose switch was an hour ago, with its signed zone.
type fixture struct {
	watch.Watcher
	*zone.Zone
	start time.Time
	// second is the one of the plan that the watcher's clock shows.
	second int64
}

func newFixture(t *testing.T, root ...netip.Addr) *fixture {
	return fixtureOf(t, "id,owner,users\n127.0.2.11,Campus,9000\n127.0.2.12,Bank,950\n2001:db8::/64,Mobile,50\n", root...)
}

func fixtureOf(t *testing.T, inventory string, root ...netip.Addr) *fixture {
	return fixtureWith(t, inventory, "", root...)
}

// fixtureWith gives the site east some changes.
func fixtureWith(t *testing.T, inventory, changes string, root ...netip.Addr) *fixture {
	f := &fixture{second: switchAt + input.Hour}
	f.start = time.Unix(time.Now().Unix()-f.second, 0)
	text := strings.NewReplacer("2027-04-01", input.FormatDate(f.start),
		"bits: 2048}\nkeys", "bits: 2048, rolls: [40d], overlap: 5d}\nkeys").Replace(servicetest.Plan) + `
sites: [{name: north, share: 50%}, {name: south, share: 25%},
  {name: east, share: 25%, propagation: 10m, changes: [` + changes + `]}]
limits: {users_failing: 1%, after: 72h}`
	svc := servicetest.Eager{Cluster: servicetest.New()}
	svc.Local = service.NewLocal(service.Config{Store: svc.Store, Compute: svc.Coordinator(), ReviewJumps: watch.Review})
	svc.Start(t, service.RehearseRequest{Run: "r"}, text, population.Source{Name: "a.csv", Data: []byte(inventory)})
	timeline := must.Have(keyset.Build(must.Have(plan.Parse("plan.yaml", []byte(text)))))
	f.Zone = must.Have(zone.New(timeline, root, zone.Keyring(t.TempDir())))
	f.Watcher = watch.Watcher{
		Run: "r", Tags: map[string]string{}, Now: func() time.Time { return f.time(f.second) },
		Connect: func(use func(context.Context, service.Service) error) error { return use(t.Context(), svc) },
	}
	for i, anchor := range f.Anchors(3) {
		f.Tags[fmt.Sprint(anchor.KeyTag())] = timeline.Keys[i].Name
	}
	return f
}

func (f *fixture) time(second int64) time.Time {
	return f.start.Add(time.Duration(second) * time.Second)
}

// expect makes a round, and demands one departure for each text, which is like "SITE KIND: PART OF THE MESSAGE".
func (f *fixture) expect(t *testing.T, want ...string) *watch.Round {
	t.Helper()
	round := must.Have(f.Look(t.Context()))
	var got []string
	for _, look := range round.Looks {
		for _, d := range look.Departures {
			got = append(got, fmt.Sprintf("%s %s: %s", look.Site, d.Kind, d.Message))
		}
	}
	same := len(got) == len(want) && round.OK == (len(want) == 0)
	for i := 0; same && i < len(got); i++ {
		subject, part, _ := strings.Cut(want[i], ": ")
		same = strings.HasPrefix(got[i], subject+":") && strings.Contains(got[i], part)
	}
	if !same {
		t.Errorf("at %s: got %q, want %q", input.FormatDuration(f.second), got, want)
	}
	return round
}
