package importer_test

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/txtar"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/profile"
)

func unpack(t *testing.T, archive string) (folder string, files *txtar.Archive) {
	t.Helper()
	folder, files = t.TempDir(), txtar.Parse([]byte(withKeys(archive)))
	if err := txtar.Write(files, folder); err != nil {
		t.Fatal(err)
	}
	return folder, files
}

// TestHosts imports each archive as a folder of hosts. The text above its files has a line for each host, written
// by hand from the program's manual: "ID | column=value | ...". Of the note, a part is enough.
func TestHosts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txtar")
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			folder, archive := unpack(t, string(text))
			hosts, err := importer.HostsIn(folder)
			if err != nil {
				t.Fatal(err)
			}
			p := rolloverPlan(t)
			inventory, err := importer.ReadHosts(hosts, optionsFor(p))
			got := acceptedRows(t, p, inventory, err)
			for _, cells := range got {
				delete(cells, "assumed") // These have tests of their own.
				delete(cells, "source")
			}
			want := wantedRows(string(archive.Comment), got)
			for _, id := range slices.Sorted(maps.Keys(got)) {
				if !maps.Equal(got[id], want[id]) {
					t.Errorf("%s:\n got %v\nwant %v", id, got[id], want[id])
				}
			}
			if len(got) != len(want) {
				t.Errorf("got %d rows, want %d", len(got), len(want))
			}
		})
	}
}

// spellOut adds the defaults that a row must state. A line says "column=" where its files do not settle that one,
// and "BARE" where they settle none.
func spellOut(want importer.Cells) {
	defaults := importer.Cells{"validation": "enforcing"}
	if want["anchors"] != "" {
		defaults["anchor_form"] = "dnskey"
	}
	if want["validation"] == "off" {
		defaults["updates"] = "automatic"
	}
	if understood := want["updates"] != "opaque" || want["candidates"] != ""; understood {
		defaults["tcp"], defaults["forward_first"] = "true", "false"
		if !strings.Contains(want["candidates"], "assumed: [upstream]") {
			defaults["upstream"] = "none"
		}
		if software, ok := profile.Builtin(want["software"]); ok {
			defaults["edns"], defaults["max_ttl"] = strconv.Itoa(software.EDNS), input.FormatDuration(software.MaxTTL)
			defaults["forwarding"], defaults["max_reply"] = "pass", strconv.Itoa(software.MaxReply)
		}
	}
	want["stated"] = cmp.Or(want["stated"], "none")
	_, bare := want["BARE"]
	for column, value := range defaults {
		if _, stated := want[column]; !stated && !bare {
			want[column] = value
		}
	}
	maps.DeleteFunc(want, func(_, value string) bool { return value == "" })
}

func wantedRows(text string, got map[string]importer.Cells) map[string]importer.Cells {
	shorthand := strings.NewReplacer(
		"EITHER", "updates=opaque | candidates="+eitherCandidate,
		"BUILT-IN", `updates=opaque | note=came with its program | `+
			`candidates=[{updates: package}, {updates: package, anchors: ["new","old"]}`,
		"STUCK", `{updates: manual, anchors: ["old"], installs: [], anchor_refresh: none, `+
			`repair_after: null, assumed: [upstream]}`,
		"note=", "# note=")
	want := map[string]importer.Cells{}
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		parts := strings.Split(strings.ReplaceAll(shorthand.Replace(line), "| note=", "| # note="), " | ")
		cells := importer.Cells{}
		for _, part := range parts[1:] {
			column, value, _ := strings.Cut(part, "=")
			if note := got[parts[0]][column]; column == "# note" && strings.Contains(note, value) {
				value = note
			}
			cells[column] = value
		}
		spellOut(cells)
		want[parts[0]] = cells
	}
	return want
}

func TestNothingOutsideTheFolderIsRead(t *testing.T) {
	outer, _ := unpack(t, `
-- secret/anchor.conf --
trust-anchor: ". DS $NEWDS"
-- dots/unbound.conf --
include: "../secret/anchor.conf"
-- link/unbound.conf --
include: "anchor.conf"
-- linked-folder/unbound.conf --
include: "more/*.conf"
-- absolute/unbound.conf --
`)
	for _, err := range []error{
		os.Symlink("../secret/anchor.conf", filepath.Join(outer, "link/anchor.conf")),
		os.Symlink("../secret", filepath.Join(outer, "linked-folder/more")),
		os.WriteFile(filepath.Join(outer, "absolute/unbound.conf"),
			[]byte("include: "+outer+"/secret/anchor.conf"), 0o600),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []string{"dots", "link", "linked-folder", "absolute"} {
		for _, path := range []string{filepath.Join(outer, name), filepath.Join(outer, name, "unbound.conf")} {
			p := rolloverPlan(t)
			inventory, err := importer.ReadHosts([]importer.Host{importer.HostNamed(path)}, optionsFor(p))
			if row := acceptedRows(t, p, inventory, err)[name]; row["updates"] != "opaque" || row["anchors"] != "" {
				t.Errorf("%s: got %v", path, row)
			}
		}
	}
}

func TestTheDateOfTheCopyDecidesWhoIsStuck(t *testing.T) {
	// 1790000000 is 2026-09-21T14:13:20Z, before the new key appears.
	path := saveWithKeys(t, "root.key",
		";;id: . 1\n;;last_success: 1790000000\n. DNSKEY $OLD ;;state=2 ;;lastchange=1\n")
	for _, c := range []struct{ observed, now, want string }{
		{now: "2026-09-22", want: "automatic 2026-09-21T14:13:20Z"},
		{now: "2027-02-01", want: "opaque 2026-09-21T14:13:20Z"},
		{now: "2027-02-01", observed: "2026-09-22", want: "automatic 2026-09-22"},
		{now: "2027-02-01", observed: "2026-09-23", want: "opaque 2026-09-23"}, // It has let two probes pass.
		{now: "2027-02-01", observed: "2026-09-25", want: "opaque 2026-09-25"},
		{now: "2027-02-01", observed: "2026-10-25", want: "opaque 2026-10-25"},
	} {
		options := optionsFor(rolloverPlan(t))
		options.Now, _ = time.Parse(time.DateOnly, c.now)
		options.Observed, _ = time.Parse(time.DateOnly, c.observed)
		inventory, err := importer.ReadHosts([]importer.Host{{ID: "a", Path: path}}, options)
		if row := acceptedRows(t, options.Plan, inventory, err)["a"]; row["updates"]+" "+row["observed_at"] != c.want {
			t.Errorf("%+v: got %v", c, row)
		}
	}
}
