package storm

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/lab/labtest"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

const (
	// The key set has 1,425 bytes from day 1, and the site serves 10 TCP attempts a second.
	revokingPlan = `
start: 2027-01-01
end: 3d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1, K2], sign: [K1, K2]}
sites: [{name: only, tcp_per_second: 10}]
steps: [{id: revoke, at: 1d, sign: [K2], revoke: [K1]}]`
	restartingFleet = `groups: [{name: fleet, count: 60, updates: package, restarts: [{at: 2d}]}]`
)

func fleet(t *testing.T) Inputs {
	t.Helper()
	p, err := plan.Parse("plan", []byte(revokingPlan))
	if err != nil {
		t.Fatal(err)
	}
	people, err := population.Parse("fleet.yaml", []byte(restartingFleet))
	if err != nil {
		t.Fatal(err)
	}
	return Inputs{p, people.Manifest, people.Chunks, 1}
}

func withRealServer(t *testing.T) Options {
	t.Helper()
	program, err := FindProgram(labtest.Programs())
	labtest.Need(t, err)
	return Options{Seconds: 3, Processes: 1, Program: program, Keyring: zone.Keyring(t.TempDir())}
}

// startServer serves the revocation.
func startServer(t *testing.T, o Options) (*server, error) {
	t.Helper()
	timeline, err := keyset.Build(fleet(t).Plan)
	if err != nil {
		t.Fatal(err)
	}
	return start(t.Context(), o, timeline, &keyset.Site{MaxReply: 4096}, timeline.End-1)
}

func TestARealServerAbsorbsASmallStorm(t *testing.T) {
	testsize.Long(t)
	r, err := Run(t.Context(), fleet(t), withRealServer(t))
	if err != nil {
		t.Fatal(err)
	}
	if r.Phase != "revoke" || r.Site != "only" || r.ResponseBytes != 1425 {
		t.Errorf("chose %s at %s, with %d bytes", r.Phase, r.Site, r.ResponseBytes)
	}
	if r.AsPlanned.Overloaded == 0 || r.AsMeasured.Overloaded != 0 || *r.AsMeasured.TCPPerSecond > r.TCP.PerSecond {
		t.Errorf("as planned %+v; as measured, at %d a second, %+v", r.AsPlanned, r.TCP.PerSecond, r.AsMeasured)
	}
	// How much a starved machine gets done is open, but the books must balance.
	total := r.Total()
	udp, tcp := total.UDP, total.TCP
	if udp.Attempts != 60 || tcp.Predicted != 60 || udp.Sent+udp.Unsent != 60 ||
		total.Truncated != udp.Answered || tcp.Sent+tcp.Unsent != total.Truncated || tcp.Answered > tcp.Sent {
		t.Errorf("the replay does not add up: %+v", total)
	}
	if tcp.Answered == 0 && !r.GeneratorLimited {
		t.Errorf("no truncated answer led to the key set: %+v", total)
	}
}

func TestOnlyATightBufferIsTruncated(t *testing.T) {
	s, err := startServer(t, withRealServer(t))
	if err != nil {
		t.Fatal(err)
	}
	defer s.stop()
	clients, err := s.udpClients(1)
	if err != nil {
		t.Fatal(err)
	}
	defer closeAll(clients)
	var got []bool
	for n := range int64(6) {
		err := errors.Join(clients[0].SetDeadline(time.Now().Add(time.Minute)),
			clients[0].send(7, n, attemptsInSecond{udp: 6, tcp: 2}))
		id, truncated, lost := clients[0].receive()
		if err != nil || lost != nil || id&^hasTCP != 7 {
			t.Fatalf("query %d: id %d, %v, %v", n, id, err, lost)
		}
		got = append(got, truncated)
	}
	if diff := cmp.Diff([]bool{true, false, false, true, false, false}, got); diff != "" {
		t.Error(diff)
	}
}

func TestAnImpossibleRateIsBlamedOnTheGenerator(t *testing.T) {
	s, err := startServer(t, withRealServer(t))
	if err != nil {
		t.Fatal(err)
	}
	defer s.stop()
	const attempts = 1e9
	var r Result
	r.Seconds, err = s.replay([]attemptsInSecond{{udp: attempts}})
	if err != nil {
		t.Fatal(err)
	}
	r.judge(0)
	if udp := r.Total().UDP; !r.GeneratorLimited || udp.Sent+udp.Unsent != attempts {
		t.Errorf("generator limited: %t, with %+v", r.GeneratorLimited, udp)
	}
}

func TestNothingIsSentOnceTheServerHasStopped(t *testing.T) {
	s, err := startServer(t, withRealServer(t))
	if err != nil {
		t.Fatal(err)
	}
	s.stop()
	seconds, err := s.replay([]attemptsInSecond{{udp: 100, tcp: 200}})
	if !errors.Is(err, context.Canceled) || seconds[0].UDP.Sent+seconds[0].TCP.Sent != 0 {
		t.Errorf("got %+v, %v", seconds, err)
	}
}

func TestAServerThatWillNotStartIsQuoted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "nsd")
	if err := os.WriteFile(path, []byte("#!/bin/sh\necho no such option >&2\nexit 1\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	_, err := startServer(t, Options{Processes: 1, Program: Program{path: path}, Keyring: zone.Keyring(t.TempDir())})
	if err == nil || !strings.Contains(err.Error(), "no such option") {
		t.Errorf("got %v", err)
	}
}

func TestAnIdleServerGivesOnlyALowerBound(t *testing.T) {
	if got, want := newCapacity(37_654.3, 0.5), (Capacity{37_000, 0.5, true}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if newCapacity(37_654.3, 0.97).GeneratorLimited {
		t.Error("a busy server was not taken for the limit")
	}
}

func TestLossesAreTheServersOnlyWhileItIsBusy(t *testing.T) {
	halfLost := Traffic{Attempts: 100, Sent: 100, Answered: 50}
	if halfLost.starved(0.99) || !halfLost.starved(0.4) {
		t.Errorf("blamed on the generator: %t when busy, %t when idle", halfLost.starved(0.99), halfLost.starved(0.4))
	}
}

func burst(second int64, attempts ...int64) report.Load {
	return report.Load{Peak: attempts[0], PeakExact: true, BusiestFrom: time.Unix(second, 0), Busiest: attempts}
}

func TestWindow(t *testing.T) {
	for name, c := range map[string]struct {
		site report.Site
		from int64
		want []attemptsInSecond
	}{
		"UDP alone": {report.Site{UDP: burst(5, 70, 80)}, 5, []attemptsInSecond{{70, 0}, {80, 0}}},
		"retries outlast UDP": {
			report.Site{UDP: burst(4, 9, 50), TCP: burst(5, 50, 30)}, 5, []attemptsInSecond{{50, 50}, {0, 30}},
		},
		"UDP peaks elsewhere": {report.Site{UDP: burst(900, 99), TCP: burst(5, 50)}, 5, []attemptsInSecond{{50, 50}}},
		"too long": {
			report.Site{UDP: burst(5, 1, 2, 9, 8, 7, 1)}, 7, []attemptsInSecond{{9, 0}, {8, 0}, {7, 0}},
		},
	} {
		if from, got := window(c.site, 3); from.Unix() != c.from ||
			!cmp.Equal(got, c.want, cmp.AllowUnexported(attemptsInSecond{})) {
			t.Errorf("%s: got %v from second %d", name, got, from.Unix())
		}
	}
}

func TestBusiest(t *testing.T) {
	phases := []report.Phase{
		{Step: "calm", Sites: []report.Site{{Name: "north"}, {Name: "south"}}},
		{Step: "storm", Sites: []report.Site{{Name: "north", UDP: burst(0, 900)}, {Name: "south", TCP: burst(0, 50)}}},
	}
	for site, want := range map[string]place{"": {1, 1}, "north": {1, 0}} {
		if got, err := busiest(phases, "", site); got != want || err != nil {
			t.Errorf("site %q: got %v, %v", site, got, err)
		}
	}
	for _, choice := range [][2]string{{"calm", ""}, {"strom", ""}, {"", "west"}} {
		if _, err := busiest(phases, choice[0], choice[1]); fault.KindOf(err) != fault.BadInput {
			t.Errorf("%q: got %v", choice, err)
		}
	}
}

func TestTCPGetsWhatAStormsUDPLeaves(t *testing.T) {
	r := Result{UDP: Capacity{PerSecond: 200_000}, TCP: Capacity{PerSecond: 30_000}}
	for peak, want := range map[int64]int64{0: 30_000, 50_000: 22_000, 100_000: 15_000, 900_000: 3_000} {
		if got := r.tcpBeside([]attemptsInSecond{{udp: peak}, {udp: peak}, {udp: 0}}); got != want {
			t.Errorf("beside %d over UDP: %d over TCP, want %d", peak, got, want)
		}
	}
}
