package importer_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/importer/host"
)

func TestAHostMustAskTheRootThatIsMeant(t *testing.T) {
	const files = "-- a/own.hints --\n. 60 NS a.root.\na.root. 60 A 10.0.0.1\n-- a/unbound.conf --\nserver:\n"
	const hints = "root-hints: own.hints\n"
	for _, c := range []struct {
		root, settings string
		opaque         bool
	}{
		{"", "", false}, {"", hints, true}, {"10.0.0.1 10.0.0.2", hints, false}, {"10.0.0.2", hints, true},
		{"10.0.0.1", "", true}, {"10.0.0.1", hints + "do-not-query-address: 10.0.0.0/8\n", true},
	} {
		row := importArchive(t, files+c.settings+"trust-anchor: \". DS $NEWDS\"\n", func(o *importer.InventoryOptions) {
			o.Root = must.Have(host.RootNamed(strings.Fields(c.root)))
		})["a"]
		if (row["updates"] == "opaque") != c.opaque {
			t.Errorf("%+v: the row is %v", c, row)
		}
	}
}

// importPrivate imports a host that has the hints of a private root, whose keys are not the public root's.
func importPrivate(t *testing.T, root, file, text string) importer.Cells {
	t.Helper()
	record := map[bool]string{false: "A ", true: "AAAA "}[strings.Contains(root, ":")] + root
	archive := "-- a/own.hints --\n. 60 NS a.root.\na.root. 60 " + record + "\n-- a/" + file + " --\n" + text + "\n"
	return importArchive(t, archive, func(o *importer.InventoryOptions) {
		o.Root, o.Tags = must.Have(host.RootNamed([]string{root})), given{"9264": "new"}
		for name := range o.Plan.Keys {
			o.Plan.Keys[name] = dnskey.Key{Algorithm: 8, Bits: 2048}
		}
	})["a"]
}

const hintZone = `zone "." { type hint; file "own.hints"; };`

func TestNoProgramComesWithAPrivateRootsKeys(t *testing.T) {
	for file, text := range map[string]string{
		"recursor.conf": "hint-file=own.hints\ndont-query=", "named.conf": "options { };\n" + hintZone,
		"kresd.conf": "modules.load('hints')\nhints.root_file('own.hints')", "resolved.conf": "[Resolve]\nDNSSEC=yes",
	} {
		row := importPrivate(t, "10.0.0.1", file, text)
		if row["anchors"] != "other" || strings.Contains(row["candidates"], `"new"`) {
			t.Errorf("%s: the row is %v", file, row)
		}
	}
}

func TestEachProgramFindsItsWayToAPrivateRoot(t *testing.T) {
	const knot = "modules = {'hints', 'rebinding < iterate'}\nhints.root_file('own.hints')\n" +
		"trust_anchors.remove('.')\ntrust_anchors.add('. DS $NEWDS')"
	const older, yaml = "hint-file=own.hints\n", "recursor:\n  hint_file: own.hints\n"
	const unbound = "server:\nroot-hints: own.hints\ntrust-anchor: \". DS $NEWDS\"\n"
	for _, c := range []struct {
		root, file, text string
		opaque           bool
	}{
		{"10.0.0.1", "named.conf", "options { dnssec-validation no; };\n" + hintZone, false},
		{"10.0.0.1", "named.conf", "options { dnssec-validation no; };", true},
		{"10.0.0.1", "recursor.conf", older, true}, {"11.0.0.1", "recursor.conf", older, false},
		{"10.0.0.1", "recursor.conf", older + "dont-query=", false},
		{"10.0.0.1", "recursor.conf", older + "dont-query+=11.0.0.0/8", true},
		{"10.0.0.1", "recursor.conf", older + "dont-query+=!10.0.0.1", false},
		{"10.0.0.1", "recursor.conf", older + "dont-query=!10.0.0.0/8, 10.0.0.0/24", true},
		{"192.0.2.1", "recursor.yml", yaml, true},
		{"192.0.2.1", "recursor.yml", yaml + "outgoing:\n  dont_query: []", false},
		{"10.0.0.1", "unbound.conf", unbound + "private-address: 10.0.0.0/8", true},
		{"10.0.0.1", "unbound.conf", unbound + "private-address: 192.168.0.0/16", false},
		{"10.0.0.1", "unbound.conf", unbound + "private-address: 10.0.0.0/8\nprivate-domain: Root", true},
		{"fd00::1", "unbound.conf", unbound + "outgoing-interface: 10.0.0.2", true},
		{"fd00::1", "unbound.conf", unbound + "outgoing-interface: 10.0.0.2\noutgoing-interface: fd00::2", false},
		{"fd00::1", "recursor.conf", older + "dont-query=", true},
		{"fd00::1", "recursor.conf", older + "dont-query=\nquery-local-address=::", false},
		{"11.0.0.1", "recursor.yml", yaml + "outgoing:\n  source_address: ['::']", true},
		{"10.0.0.1", "kresd.conf", knot, true}, {"11.0.0.1", "kresd.conf", knot, false},
		{"127.0.0.2", "unbound.conf", unbound, true},
		{"127.0.0.2", "unbound.conf", unbound + "do-not-query-localhost: no", false},
	} {
		if row := importPrivate(t, c.root, c.file, c.text); (row["updates"] == "opaque") != c.opaque {
			t.Errorf("%+v: the row is %v", c, row)
		}
	}
}

func TestHintsMustBeOfUseToTheProgram(t *testing.T) {
	const ns, a = ". 60 NS a.root.\n", "A.Root. 60 A 10.0.0.1\n"
	for hints, opaque := range map[string]bool{
		"; ours\n" + ns + a: false, a: true, "# ours\n" + ns + a: true, ". 60 NS b.root.\n" + a: true,
		a + ns: true, ns + "a.root. IN 60 A 10.0.0.1\n": true, ns + "a.root. 0 A 10.0.0.1\n": true,
		"\ufeff" + ns + a: true, ns + "a.root. 60 AAAA fd00::1\n": true,
	} {
		row := importArchive(t, "-- a/own.hints --\n"+hints+"-- a/unbound.conf --\nserver:\nroot-hints: own.hints\n"+
			"do-ip6: no\ntrust-anchor: \". DS $NEWDS\"\n", func(o *importer.InventoryOptions) {
			o.Root = must.Have(host.RootNamed([]string{"10.0.0.1", "fd00::1"}))
		})["a"]
		if (row["updates"] == "opaque") != opaque {
			t.Errorf("%q: the row is %v", hints, row)
		}
	}
}

func TestAPlansOwnKeysShowThatTheRootIsPrivate(t *testing.T) {
	row := importArchive(t, "-- a/recursor.conf --\nforward-zones-recurse=.=192.0.2.1\n",
		func(o *importer.InventoryOptions) { o.Tags = nil })["a"]
	if row["anchors"] != "other" {
		t.Errorf("the row is %v", row)
	}
}

func TestAGuardMustSpareTheRootsPresentNames(t *testing.T) {
	const hints = ". 60 NS a.root.%[1]s.\na.root.%[1]s. 60 A 10.0.0.1\n"
	present := filepath.Join(t.TempDir(), "root.hints")
	must.Have(t, os.WriteFile(present, fmt.Appendf(nil, hints, "new"), 0o600))
	for _, c := range []struct {
		own, spared string
		opaque      bool
	}{{"new", "Root.New", false}, {"old", "root.old", true}, {"old", "root.old\nprivate-domain: new", false}} {
		row := importArchive(t, "-- a/own.hints --\n"+fmt.Sprintf(hints, c.own)+"-- a/unbound.conf --\nserver:\n"+
			"root-hints: own.hints\ntrust-anchor: \". DS $NEWDS\"\nprivate-address: 10.0.0.0/8\nprivate-domain: "+c.spared,
			func(o *importer.InventoryOptions) { o.Root = must.Have(host.RootNamed([]string{present})) })["a"]
		if (row["updates"] == "opaque") != c.opaque {
			t.Errorf("%+v: the row is %v", c, row)
		}
	}
}
