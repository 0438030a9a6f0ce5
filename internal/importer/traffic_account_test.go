package importer_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
	"halvard.example/rollcall/internal/importer/traffic"
)

func TestEveryFileAndSiteCountsOnceOrIsNamed(t *testing.T) {
	query := asks(1, "192.0.2.1", ".")
	first, silent := capturetest.File(t, query), capturetest.File(t, query.Truncated())
	for _, c := range []struct{ site, target, want string }{
		{"north", first, "1 files, 1 sources: []"},
		{"north", filepath.Dir(capturetest.File(t, asks(1, "192.0.2.2", "."))), "2 files, 2 sources: []"},
		{"north", capturetest.File(t, query), "same queries"},
		{"north", silent, "gave no query"},
		{"north", must.Have(filepath.Abs("traffic.go")), "what is not pcap"},
		{"north", "gone", "second"},
		{"north", capturetest.File(t, asks(1, "203.0.113.53", "ntp.")), "1 sources: [Left out 203.0.113.53"},
		{"south", silent, "south hold no DNS query"},
	} {
		folder := t.TempDir()
		must.Have(folder, os.Symlink(c.target, filepath.Join(folder, "second")))
		arguments := []string{c.site + "=" + folder, "north=" + first}
		if c.site == "north" {
			arguments = must.Have(arguments[:1], os.Symlink(first, filepath.Join(folder, "first")))
		}
		seen, err := traffic.Read(t.Context(), must.Have(traffic.Named(arguments)), []uint16{capture.Port})
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprintf("%d files, %d sources: %v", len(seen.Files), len(seen.Sources), seen.Notes())
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestNoTCPNeedsACaptureThatWouldHaveShownIt(t *testing.T) {
	cut := func(client string) packets { return packets{asks(1, client, "."), asks(1, client, ".").Truncated()} }
	probe := capturetest.Query(hour(2), "10.0.0.2", ".", dns.TypeDNSKEY, 1232,
		&dns.EDNS0_LOCAL{Code: capture.OwnOption, Data: []byte(capture.OwnMark)})
	clipped := asks(1, "10.0.0.3", ".").OverTCP()
	clipped.Wire = clipped.Wire[:14]
	whole := append(append(cut("10.0.0.1"), cut("10.0.0.3")...), clipped, asks(0, "10.0.0.2", "."), probe,
		probe.Truncated(), asks(0, "10.0.0.4", "."), asks(3, "10.0.0.5", ".").OverTCP())
	filtered := append(cut("10.0.0.4"), asks(3, "10.0.0.5", "."))
	checkColumns(t, importTraffic(t, 0, nil, atSite(t, "north", whole...), atSite(t, "south", filtered...)), "tcp",
		"10.0.0.1,false", "10.0.0.2,", "10.0.0.3,", "10.0.0.4,", "10.0.0.5,true")
}

func TestABriefCaptureMergesNobody(t *testing.T) {
	var all packets
	for i := range 3 {
		all = append(all, asks(float64(i)/100, fmt.Sprint("2001:db8::192:0:2:", i), "."))
	}
	if rows := importTraffic(t, 0, nil, atSite(t, "north", all...)).Rows; len(rows) != 3 {
		t.Errorf("got %v", rows)
	}
}

func TestOnlyFilesThatShareQueriesAreRefused(t *testing.T) {
	var all, logged packets
	for i := range 9 {
		all, logged = append(all, asks(float64(i), "192.0.2.1", ".")), append(logged, asks(float64(i)+1e-4, "192.0.2.1", "."))
	}
	for i, c := range []struct {
		one, other packets
		refused    bool
	}{{all[:5], all[5:], false}, {all[:6], all[5:], true}, {all[:1], logged[:1], false}, {all[:7], logged[3:], true}} {
		files := []traffic.File{atSite(t, "north", c.one...), atSite(t, "north", c.other...)}
		if _, err := traffic.Read(t.Context(), files, []uint16{capture.Port}); (err != nil) != c.refused {
			t.Errorf("case %d: got %v", i, err)
		}
	}
}

func TestTheResolverThatASitesHostAsksKeepsItsRow(t *testing.T) {
	frames := [][]byte{asks(1, "10.0.0.1", ".").Frame(), asks(1, "10.0.0.2", ".").Frame()}
	for i := range 20 {
		lookup := asks(1, "10.0.0.1", fmt.Sprint("ntp", i, "."))
		lookup.Wire[2] |= 1 // It asks for recursion.
		f := lookup.Frame()
		frames = append(frames, slices.Concat(f[:26], f[30:34], f[26:30], f[34:]))
	}
	path := filepath.Join(t.TempDir(), "north.pcap")
	must.Have(path, os.WriteFile(path, capturetest.Frames(layers.LinkTypeEthernet, hour(1), frames...), 0o600))
	checkColumns(t, importTraffic(t, 0, nil, traffic.File{Site: "north", Path: path}), "# queries", "10.0.0.1,1", "10.0.0.2,1")
}

func TestACopyOrAnExtractIsRefusedAtAnySite(t *testing.T) {
	for _, size := range []int{12, 20_000} {
		var all, part, later packets
		for i := range size {
			client := fmt.Sprintf("10.0.%d.%d", i/250, 1+i%250)
			all, later = append(all, asks(1, client, ".")), append(later, asks(2, client, "."))
			if i%3 == 0 {
				part = append(part, all[i])
			}
		}
		for _, site := range []string{"north", "south"} {
			for what, second := range map[string]packets{"copy": all, "extract": part, "other": later} {
				files := []traffic.File{atSite(t, site, second...), atSite(t, "north", all...)}
				_, err := traffic.Read(t.Context(), files, []uint16{capture.Port})
				if strings.Contains(fmt.Sprint(err), "same queries") == (what == "other") {
					t.Errorf("%s of %d queries at %s: %v", what, size, site, err)
				}
			}
		}
	}
}

func TestTwoFilesOfASiteShareNoPackets(t *testing.T) {
	var a, b packets
	for hours := range 4 {
		both := asks(float64(hours), "10.0.0.2", ".")
		a = append(a, both, asks(float64(hours), "10.0.0.1", "."))
		b = append(b, both, asks(float64(hours), "10.0.0.3", "."))
	}
	files := []traffic.File{atSite(t, "north", a...), atSite(t, "north", b...)}
	if _, err := traffic.Read(t.Context(), files, []uint16{capture.Port}); err == nil {
		t.Error("the shared packets count twice")
	}
}
