package watch_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/study/watch"
)

const hour = input.Hour

func watchingTraffic(t *testing.T) *fixture {
	f := newFixture(t, netip.IPv6Loopback())
	f.Traffic = &traffic.Folder{Path: t.TempDir(), Ports: []uint16{capture.Port}}
	return f
}

// capture writes a file in which each source fetches with its own gap, and turns to TCP each time.
func (f *fixture) capture(name string, from, length int64, gaps map[string]int64) {
	var packets []capturetest.Packet
	for source, gap := range gaps {
		for at := from; at < from+length; at += gap {
			fetch := capturetest.Fetch(f.time(at), source)
			packets = append(packets, fetch, fetch.Truncated(), fetch.OverTCP())
		}
	}
	must.Have(f, os.WriteFile(filepath.Join(f.Traffic.Path, name), capturetest.As("pcap", packets...), 0o600))
	f.second = from + length
}

func checkJumps(t *testing.T, round *watch.Round, want ...string) {
	t.Helper()
	var got []string
	for _, j := range round.Traffic.Jumps {
		got = append(got, fmt.Sprintf("%s %s %d", j.Address, j.Owner, j.Users))
	}
	if !slices.Equal(got, want) {
		t.Errorf("got the jumps %q, want %q", got, want)
	}
}

const campus, bank, stranger = "127.0.2.11", "127.0.2.12", "192.0.2.1"

func TestAJumpIsMeasuredAgainstTheSourcesOwnPast(t *testing.T) {
	f := watchingTraffic(t)
	if round := f.expect(t); round.Traffic != nil || len(round.Looks) > 0 || len(round.Notes) != 1 {
		t.Errorf("an empty folder gives %+v", round)
	}
	must.Have(f, os.WriteFile(filepath.Join(f.Traffic.Path, "README"), []byte("Our captures"), 0o600))
	f.capture("before", switchAt-3*day, 2*day, map[string]int64{campus: 60, bank: day})
	f.capture("after", switchAt, 20*60, map[string]int64{campus: 50, bank: day, stranger: hour})
	checkJumps(t, f.expect(t))

	f.capture("after", switchAt, hour, map[string]int64{campus: 50, bank: day, "2001:db8::1": 12, "2001:db8::2": 60})
	checkJumps(t, f.expect(t), "2001:db8::1 Mobile 50", "2001:db8::2 Mobile 0")

	f.capture("after", switchAt, day, map[string]int64{campus: 50, bank: hour, stranger: hour})
	checkJumps(t, f.expect(t, " jump: 950 users"), bank+" Bank 950")

	f.capture("later", 80*day, day, map[string]int64{campus: 60, bank: hour, stranger: 60})
	round := f.expect(t, " jump: 4,284 users")
	checkJumps(t, round, stranger+"  3334", bank+" Bank 950")

	var metrics watch.Metrics
	metrics.Show(round)
	page := httptest.NewRecorder()
	metrics.Handler().ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for _, want := range []string{`ok{run="r"} 0`, `jumping_users{run="r"} 4284`, `allowed_users{run="r"} 100`, `grace_left_seconds{run="r"} 172800`} {
		if !strings.Contains(page.Body.String(), "rollcall_watch_"+want+"\n") {
			t.Errorf("%s is not in\n%s", want, page.Body)
		}
	}

	f.capture("mended", 83*day, day, map[string]int64{campus: 60, bank: day})
	checkJumps(t, f.expect(t))
}

func TestBeforeTheFirstStepAJumpIsMeasuredAgainstEarlierDays(t *testing.T) {
	f := watchingTraffic(t)
	f.capture("first", day, 2*day, map[string]int64{campus: 60, bank: day})
	f.capture("second", 3*day, hour, map[string]int64{campus: 60, bank: 60})
	checkJumps(t, f.expect(t, " jump: "), bank+" Bank 950")
}

func TestNoStrayDateHidesAJump(t *testing.T) {
	f := watchingTraffic(t)
	f.second = switchAt + 9*day
	var packets []capturetest.Packet
	for at := int64(0); at < 2*hour; at += 120 {
		packets = append(packets, capturetest.Fetch(f.time(switchAt+3*day+at), bank))
	}
	for _, off := range []int64{-40 * day, -2 * day, -hour, 5 * hour, 2 * day, 10 * day, 40 * day} {
		for _, place := range []int{0, 1, 30, len(packets) - 1, len(packets)} {
			stray := capturetest.Fetch(f.time(switchAt+3*day+off), stranger)
			file := capturetest.As("pcap", slices.Insert(slices.Clone(packets), place, stray)...)
			f.Traffic = &traffic.Folder{Path: t.TempDir(), Ports: f.Traffic.Ports}
			must.Have(f, os.WriteFile(filepath.Join(f.Traffic.Path, "a.pcap"), file, 0o600))
			if round := must.Have(f.Look(t.Context())); round.OK {
				t.Errorf("packet %d hides it, if it is off by %s", place, input.FormatDuration(off))
			}
		}
	}
}

func TestNoFileOfStrayDatesHidesAJump(t *testing.T) {
	const begins = switchAt + 3*day
	crowd := map[string]int64{bank: 120}
	for i := range 8 {
		crowd[fmt.Sprint("198.51.100.", i)] = day
	}
	for _, off := range []int64{-40 * day, -2 * day, -hour, 5 * hour, 2 * day, 5 * day, 40 * day} {
		for _, c := range []struct{ sound, strays map[string]int64 }{
			{map[string]int64{bank: 120}, map[string]int64{stranger: 9 * day}},
			{crowd, map[string]int64{stranger: day, campus: 9 * day, "2001:db8::1": 7 * hour}},
		} {
			f := watchingTraffic(t)
			f.capture("sound", begins, 2*hour, c.sound)
			f.capture("strays", begins+off, 2*day, c.strays)
			f.second = switchAt + 12*day
			if round := must.Have(f.Look(t.Context())); round.OK {
				t.Errorf("%v hides it, if that is off by %s", c.strays, input.FormatDuration(off))
			}
		}
	}
}

func TestCapturesThatEndAheadOfTheClockProveNoCalm(t *testing.T) {
	f := watchingTraffic(t)
	f.capture("after", switchAt, day, map[string]int64{bank: 6 * hour})
	sure := !f.expect(t).Looks[0].Unsure
	f.second = switchAt + hour
	if ahead := f.expect(t).Looks[0]; !sure || !ahead.Unsure {
		t.Errorf("sure in time: %t; then %+v", sure, ahead)
	}
}

func TestACaptureThatDroppedPacketsProvesNoCalm(t *testing.T) {
	for _, dropped := range []uint64{0, 3} {
		f := watchingTraffic(t)
		var file bytes.Buffer
		w := must.Have(pcapgo.NewNgWriter(&file, layers.LinkTypeEthernet))
		frame := capturetest.Fetch(f.time(switchAt), bank).Frame()
		info := gopacket.CaptureInfo{Timestamp: f.time(switchAt), CaptureLength: len(frame), Length: len(frame)}
		must.Have(w, w.WritePacketWithOptions(info, frame, pcapgo.NgPacketOptions{DropCount: &dropped}))
		must.Have(w, w.Flush())
		must.Have(f, os.WriteFile(filepath.Join(f.Traffic.Path, "a.pcapng"), file.Bytes(), 0o600))
		if look := f.expect(t).Looks[0]; look.Unsure != (dropped > 0) {
			t.Errorf("with %d dropped: %+v", dropped, look)
		}
	}
}

func TestOneServersCapturesAreNoNewsOfAnother(t *testing.T) {
	testsize.Long(t)
	for _, slow := range []int64{0, 7 * hour, 2 * day} {
		for gap, jumps := range map[int64]bool{60: true, 4 * hour: false} {
			f := watchingTraffic(t)
			var packets []capturetest.Packet
			for at := 6 * hour; at > 0; at -= gap {
				// Over IPv6 they go to another server.
				packets = slices.Insert(packets, 0, capturetest.Fetch(f.time(switchAt+at-slow), "2001:db9::1"))
			}
			must.Have(f, os.WriteFile(filepath.Join(f.Traffic.Path, "north"), capturetest.As("pcap", packets...), 0o600))
			f.capture("south", switchAt+4*hour, 2*hour+1, map[string]int64{campus: 2 * hour, stranger: 2 * hour})
			round := must.Have(f.Look(t.Context()))
			named := strings.Contains(strings.Join(round.Notes, ""), "north ends")
			if look := round.Looks[0]; round.OK == jumps || look.Unsure != (slow > 0) || named != (slow > 0) ||
				jumps && !look.At.Equal(round.At.Add(-time.Second)) {
				t.Errorf("%s slow, with a query every %d seconds: %+v, %q", input.FormatDuration(slow), gap, look, round.Notes)
			}
		}
	}
}

func TestAJumpHasTheUsersOfEveryRowOfItsSource(t *testing.T) {
	f := fixtureOf(t, "id,owner,users,upstream\n127.0.2.11,Campus,9000,\n127.0.2.12,Bank,950,127.0.2.12/unbound\n"+
		"127.0.2.12/unbound,Bank,0,\n127.0.2.12:5353,Bank,1,\n", netip.IPv6Loopback())
	f.Traffic = &traffic.Folder{Path: t.TempDir(), Ports: []uint16{capture.Port}}
	f.capture("first", day, 2*day, map[string]int64{campus: 60, bank: day})
	f.capture("second", 3*day, hour, map[string]int64{campus: 60, bank: 60})
	checkJumps(t, f.expect(t, " jump: "), bank+" Bank 951")
}
