package lab_test

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/lab"
	"halvard.example/rollcall/internal/lab/labtest"
	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/internal/lab/zone"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// importCaptured runs the real resolvers of an inventory together, and imports what the root saw of them.
// The key set fits none of their buffers.
func importCaptured(t *testing.T, rows []string) map[string]importer.Row {
	t.Helper()
	t.Parallel()
	labtest.Rig(t)
	p := must.Have(plan.Parse("plan.yaml", []byte(`
name: captured
start: 2027-04-01
end: 4d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256, bits: 3072}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -1d}}
steps: [{id: review, at: 3d}]`)))
	inventory := "id,software,updates,anchors,edns,tcp,max_ttl,restarts,born\n" + strings.Join(rows, "\n")
	rehearsal := must.Have(lab.NewRehearsal(p, must.Have(population.Parse("a.csv", []byte(inventory))), 1))
	trial, ids := rig.Trial{Capture: filepath.Join(t.TempDir(), "root.pcap")}, map[string]string{}
	for i, row := range rows {
		id, _, _ := strings.Cut(row, ",")
		one := must.Have(rehearsal.Case(id)).Trial
		trial.Timeline, trial.Links = one.Timeline, append(trial.Links, one.Links...)
		ids[fmt.Sprintf("127.0.2.%d", i+1)] = id
		if one.Links[0].Program == "resolved" { // It cannot be told to send from its own address.
			ids["127.0.0.1"] = id
		}
	}
	ring := zone.Keyring(t.TempDir())
	if _, log, err := must.Have(rig.New(t.Context(), labtest.Programs(), ring)).Run(t.Context(), trial); err != nil {
		t.Fatalf("%v\n%s", err, log)
	}

	names := importer.KeyNames{Plan: p, Tags: map[string]string{}}
	root := must.Have(zone.New(trial.Timeline, []netip.Addr{netip.IPv6Loopback()}, ring))
	for _, name := range p.KeyNames() {
		names.Tags[fmt.Sprint(root.Anchors(trial.Timeline.Named(name))[0].KeyTag())] = name
	}
	imported := must.Have(importer.ReadTraffic(t.Context(),
		importer.TrafficOptions{Files: []traffic.File{{Site: "root", Path: trial.Capture}}, Ports: []uint16{capture.Port}},
		importer.InventoryOptions{KeyNames: names}))
	t.Logf("%s\n%s", strings.Join(imported.Notes, "\n"), imported.CSV())
	if file := imported.Captures[0]; file.Malformed > 0 || file.Broken != "" || len(imported.Rows) != len(rows) {
		t.Errorf("%d rows came of %+v", len(imported.Rows), file)
	}
	byID := map[string]importer.Row{}
	for _, row := range imported.Rows {
		byID[ids[row.ID]] = row
	}
	return byID
}

func TestCapturesOfRealResolversGiveBackTheirSettings(t *testing.T) {
	testsize.Long(t)
	known := [][2]string{ // A row, and the anchors, edns, tcp and max_ttl that it shows if it is asked once an hour.
		{"r1,unbound,manual,K1,1232,true,330m,", "K1,1232,true,6h"},
		{"r2,unbound,manual,K1 K2,1300,true,150m,", "K1 K2,1300,true,3h"},
		{"r3,unbound,manual,K1,1232,false,,", "K1,1232,false"},
		{"r4,bind,manual,K1 K2,1280,true,,", "K1 K2,1280,true"},
		{"r5,bind,manual,K1,1232,false,,", "K1,1232,false"},
		{"r6,knot,manual,K1,1250,true,,", ",1250,true"},
		{"r7,knot,manual,K1,1232,false,,", ",1232,false"},
		{"r8,powerdns,manual,K1,1220,true,,", ",1220,true"},
		{"r9,powerdns,manual,K1,1232,false,,", ",1232,false"},
		{"r10,dnsmasq,manual,K1,1280,true,,", ",1280,true"},
		{"r11,dnsmasq,manual,K1,1232,false,,", ",1232,false"},
		{"r12,resolved,manual,K1,,true,,", ",*,true"},
	}
	var rows []string
	for _, k := range known {
		rows = append(rows, k[0]+",")
	}
	imported := importCaptured(t, rows)
	for _, k := range known {
		id, _, _ := strings.Cut(k[0], ",")
		for i, want := range strings.Split(k[1], ",") {
			if column := []string{"anchors", "edns", "tcp", "max_ttl"}[i]; want != "*" && imported[id].Cell(column) != want {
				t.Errorf("%s: got the %s %q", k[0], column, imported[id].Cell(column))
			}
		}
	}
}

func TestARealFleetThatWasRestartedTogetherIsFound(t *testing.T) {
	testsize.Long(t)
	var rows []string
	for i := range 16 {
		program := []string{"unbound", "bind", "knot", "powerdns"}[i%4]
		if i < 8 {
			rows = append(rows, fmt.Sprintf("fleet-%d,%s,manual,K1,,,,at 62h,%dh", i, program, 1+i))
		} else {
			rows = append(rows, fmt.Sprintf("other-%d,%s,manual,K1,,,,,%dh", i, program, 7+i))
		}
	}
	for id, row := range importCaptured(t, rows) {
		if found := strings.HasPrefix(row.Cell("restarts"), "at 2027-04-03T14:0"); found != strings.HasPrefix(id, "fleet") {
			t.Errorf("%s is in the group %s, with the restarts %q", id, row.Cell("group"), row.Cell("restarts"))
		}
	}
}
