package importer_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/population"
)

// survives reports whether a row, and all that it forwards to, would certainly validate once the new key signs.
func survives(rows map[string]importer.Cells, id string) bool {
	row := rows[id]
	hasKey := strings.Contains(row["anchors"]+row["learned"], "new") ||
		row["updates"] == "automatic" || row["updates"] == ""
	return row["updates"] != "opaque" && row["validation"] != "off" && hasKey &&
		!slices.ContainsFunc(strings.Fields(row["upstream"]), func(next string) bool {
			return next != "none" && !survives(rows, next)
		})
}

// troubledMachines returns every combination of a resolver, its anchors, and where it forwards, as an archive each.
// Some would survive the switch, and most would not.
func troubledMachines() (archives []string) {
	const (
		healthyState = ";;id: . 1\n;;last_success: 1798761600\n. DNSKEY $OLD ;;state=2 ;;lastchange=1\n" +
			". DNSKEY $NEW ;;state=2 ;;lastchange=1\n"
		stuckState = ";;id: . 1\n;;last_success: 1654041600\n. DNSKEY $OLD ;;state=2 ;;lastchange=1\n"
		stuckBIND  = "@ IN SOA . . 6 0 0 0 0\n KEYDATA 20270102000000 20200101000000 19700101000000 $OLD\n"
		unbound    = "-- a/etc/unbound/unbound.conf --\n" +
			"include: /etc/unbound/anchor.conf\ninclude: /etc/unbound/site.conf\n" +
			"-- a/etc/unbound/anchor.conf --\nserver: auto-trust-anchor-file: /var/lib/unbound/root.key\n"
		bind = "-- a/etc/bind/named.conf --\ninclude \"/etc/bind/named.conf.options\";\n" +
			"-- a/var/cache/bind/managed-keys.bind --\n" + stuckBIND + "-- a/etc/bind/named.conf.options --\n"
		cache = "-- cache/etc/unbound/unbound.conf --\nserver:\ninterface: 192.0.2.1\ntrust-anchor: \". DNSKEY $OLD\"\n"
	)
	for _, state := range []string{healthyState, stuckState} {
		for _, site := range []string{
			"", `module-config: "iterator"`, "forward-zone: name: . forward-addr: 192.0.2.1",
		} {
			archives = append(archives, unbound+"-- a/var/lib/unbound/root.key --\n"+state+
				"-- a/etc/unbound/site.conf --\nserver:\n"+site+"\n"+cache)
		}
	}
	for _, keys := range []string{". IN DS $OLDDS\n", ". IN DS $OLDDS\n. IN DS $NEWDS\n"} {
		archives = append(archives,
			"-- a/etc/dnsmasq.conf --\ndnssec\n-- a/etc/resolv.conf --\nnameserver 192.0.2.1\n"+
				"-- a/usr/share/dns/root.ds --\n"+keys+cache,
			"-- a/etc/systemd/resolved.conf --\n[Resolve]\nDNSSEC=yes\n"+
				"-- a/etc/systemd/resolved.conf.d/a.conf --\n[Resolve]\nDNS=192.0.2.1\n"+
				"-- a/etc/dnssec-trust-anchors.d/a.positive --\n"+keys+cache,
			"-- a/etc/powerdns/recursor.conf --\nlua-config-file=recursor.lua\nforward-zones-recurse=.=192.0.2.1\n"+
				"-- a/etc/powerdns/recursor.lua --\nreadTrustAnchorsFromFile('root.ds')\n"+
				"-- a/etc/powerdns/root.ds --\n"+keys+cache)
	}
	return append(archives,
		bind+"options { dnssec-validation auto; };\n",
		bind+"options { dnssec-validation yes; }; trust-anchors { . initial-key $OLD; };\n",
		"-- a/etc/knot-resolver/kresd.conf --\nnet.listen('::1')\n"+
			"-- a/var/lib/knot-resolver/root.keys --\n. DNSKEY $OLD ; Valid:\n",
		"-- a/etc/dnsmasq.conf --\ndnssec\nno-resolv\nserver=127.0.0.1#54\ntrust-anchor=.,$NEWCSV\n"+
			unbound+"-- a/etc/unbound/site.conf --\nserver: port: 54\n-- a/var/lib/unbound/root.key --\n"+stuckState)
}

func TestWithholdingFilesNeverImprovesAHost(t *testing.T) {
	testsize.Long(t)
	p := rolloverPlan(t)
	survivors := 0
	for _, archive := range troubledMachines() {
		_, files := unpack(t, archive)
		survivesWithout := func(withheld uint) bool {
			folder, _ := unpack(t, archive)
			for i, file := range files.Files {
				if withheld>>i&1 == 1 {
					if err := os.Remove(filepath.Join(folder, file.Name)); err != nil {
						t.Fatal(err)
					}
				}
			}
			hosts, _ := importer.HostsIn(folder)
			inventory, err := importer.ReadHosts(hosts, optionsFor(p))
			return survives(acceptedRows(t, p, inventory, err), "a")
		}
		if survivesWithout(0) {
			survivors++
			continue
		}
		for withheld := uint(1); withheld < 1<<len(files.Files); withheld++ {
			if survivesWithout(withheld) {
				t.Errorf("it survives without the files %b, counted from the right, of\n%s", withheld, archive)
			}
		}
	}
	if survivors != 1 {
		t.Errorf("%d machines survive with all their files, and only the healthy Unbound should", survivors)
	}
}

// Each host is imported beside the others of its archive, once without each of its files.
func TestWithholdingAnyFileOfAFixtureNeverImprovesItWithoutAMark(t *testing.T) {
	testsize.Long(t)
	p := rolloverPlan(t)
	// Nothing shows that these were ever there: no other file names them.
	traceless := []string{
		"default/*", "*.service", "*.service.d/*", "stubby.yml", "powerdns-any/etc/powerdns/recursor.*",
		"beside-packaged/var/lib/knot-resolver/root.keys", "windows-whole/Program Files/Unbound/service.conf",
	}
	for _, path := range must.Have(filepath.Glob("testdata/*.txtar")) {
		// A host with the new key for the old one survives, unless something else is wrong with it.
		text := string(must.Have(os.ReadFile(path)))
		for _, text := range []string{text, strings.NewReplacer("$OLD", "$NEW", "$NEW", "$OLD").Replace(text)} {
			folder, archive := unpack(t, text)
			rowsOf := func() map[string]importer.Cells {
				inventory, err := importer.ReadHosts(must.Have(importer.HostsIn(folder)), optionsFor(p))
				return acceptedRows(t, p, inventory, err)
			}
			whole := rowsOf()
			for _, file := range archive.Files {
				id, _, inFolder := strings.Cut(file.Name, "/")
				if !inFolder || survives(whole, id) || matchesEnd(file.Name, traceless) {
					continue
				}
				if err := os.Remove(filepath.Join(folder, file.Name)); err != nil {
					t.Fatal(err)
				}
				rows := rowsOf()
				marked := strings.TrimPrefix(rows[id]["assumed"], "drop-ins ") != "users" // That would excuse any file.
				if survives(rows, id) && !marked && rows[id]["software"] == whole[id]["software"] {
					t.Errorf("%s: without %s, %v becomes %v", path, file.Name, whole[id], rows[id])
				}
				if err := os.WriteFile(filepath.Join(folder, file.Name), file.Data, 0o600); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
}

func matchesEnd(name string, patterns []string) bool {
	parts := strings.Split(name, "/")
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		end := parts[max(len(parts)-strings.Count(pattern, "/")-1, 0):]
		return must.Have(filepath.Match(pattern, strings.Join(end, "/")))
	})
}

func TestAnUndatedCopyThatWouldBeStuckTodayIsMarked(t *testing.T) {
	const archive = "-- a/unbound.conf --\nserver:\nauto-trust-anchor-file: root.key\n-- a/root.key --\n" +
		";;id: . 1\n;;last_success: 1798761600\n. DNSKEY $OLD ;;state=2 ;;lastchange=1\n" +
		". DNSKEY $NEW ;;state=2 ;;lastchange=1\n"
	for days, want := range map[int]string{10: "users", 20: "updates users"} {
		rows := importArchive(t, archive, func(o *importer.InventoryOptions) { o.Now = o.Now.AddDate(0, 0, days) })
		if rows["a"]["assumed"] != want {
			t.Errorf("after %d days, got %v", days, rows["a"])
		}
	}
}

func TestAnImageIsNotTakenForAllThatWasTrusted(t *testing.T) {
	for _, c := range []struct{ observed, updates, want string }{
		{"2026-12-01", "", "2026-12-01 " + eitherCandidate},
		{"2026-12-01", "automatic", "2026-12-01 "},
		{"2027-02-20", "", "2027-02-20 [{updates: automatic, observed_at: null}, {updates: manual}]"},
		{"2027-02-20", "automatic", " "},
	} {
		row := importArchive(t, "-- a/etc/named.conf --\noptions { };\n", func(o *importer.InventoryOptions) {
			o.Observed = must.Have(time.Parse(time.DateOnly, c.observed))
			if c.updates != "" {
				o.Fields = map[string]string{"updates": c.updates}
			}
		})["a"]
		if row["observed_at"]+" "+row["candidates"] != c.want {
			t.Errorf("%+v: got %v", c, row)
		}
	}
}

func TestAPartOfThePathThatDidNotComeIsMarked(t *testing.T) {
	for line, want := range map[string]string{
		"port: 53": "users", "port: 5335": "upstream users", "root-hints: /var/lib/unbound/root.hints": "upstream users",
	} {
		rows := importArchive(t, "-- a/etc/unbound.conf --\nserver:\ntrust-anchor: '. DNSKEY $NEW'\n"+line+"\n",
			func(*importer.InventoryOptions) {})
		if !survives(rows, "a") || rows["a"]["assumed"] != want {
			t.Errorf("with %s, got %v", line, rows["a"])
		}
	}
}

func TestADigestThatCannotBeComparedMayBeWrong(t *testing.T) {
	sha1 := "server: trust-anchor: '. DS $NEWTAG 15 1 " + strings.Repeat("ab", 20) + "'\n"
	archive := "-- a/unbound.conf --\n" + sha1 + "-- b/unbound.conf --\n" + sha1 + "trust-anchor: '. DS $NEWDS'\n" +
		"-- c/unbound.conf --\nserver:\ntrust-anchor-file: root.ds\n-- c/root.ds --\n. DS $NEWTAG 15 1 " +
		strings.Repeat("ab", 20) + "\n. DS $NEWDS\n"
	rows := importArchive(t, archive, func(o *importer.InventoryOptions) {
		o.Plan.Keys["new"] = must.Have(dnskey.Scan("", []byte(withKeys(". DS $NEWDS")))).Entries[0].Key
	})
	if !strings.Contains(rows["a"]["candidates"], `anchors: ["other"]`) || !survives(rows, "b") || !survives(rows, "c") {
		t.Errorf("got %v", rows)
	}
	rows = importArchive(t, archive, func(o *importer.InventoryOptions) {
		o.Plan.Keys["new"] = must.Have(dnskey.Scan("", []byte(withKeys(". DS $NEWDS")))).Entries[0].Key
		o.Fields = given{"anchors": "new"}
	})
	if rows["a"]["stated"] != "anchors" || rows["b"]["stated"] != "none" {
		t.Errorf("with the user's word, got %v", rows)
	}
}

func TestAHostsRowInTheTableDoesNotSettleItsSecondResolver(t *testing.T) {
	rows := importArchive(t, "-- a/etc/dnsmasq.conf --\ndnssec\nno-resolv\nserver=::1#54\n"+
		"-- a/etc/unbound.conf --\nserver:\nport: 54\ntrust-anchor: '. DNSKEY $OLD'\n", func(o *importer.InventoryOptions) {
		o.Table = map[string]map[string]string{"a": {"anchors": "old new", "updates": "package", "restarts": "every 7d"}}
	})
	if row := rows["a/unbound"]; row["anchors"] != "old" || row["updates"] != "manual" || row["restarts"] != "every 7d" {
		t.Errorf("got %v", row)
	}
}

func TestTheUsersOwnProfileKeepsItsDefaults(t *testing.T) {
	folder, _ := unpack(t, "-- unbound.conf --\nserver:\ntrust-anchor: '. DNSKEY $OLD'\n")
	for software, want := range map[string]string{"": "1232", "resolved": "1472", "old-box": ""} {
		options := optionsFor(rolloverPlan(t))
		if software != "" {
			options.Table = map[string]given{"a": {"software": software}}
		}
		inventory := must.Have(importer.ReadHosts([]importer.Host{{ID: "a", Path: folder}}, options))
		if got := inventory.Rows[0].Cells; got["edns"] != want {
			t.Errorf("got %v", got)
		}
	}
}

func importArchive(t *testing.T, archive string, change func(*importer.InventoryOptions)) map[string]importer.Cells {
	t.Helper()
	folder, _ := unpack(t, archive)
	hosts, err := importer.HostsIn(folder)
	if err != nil {
		t.Fatal(err)
	}
	options := optionsFor(rolloverPlan(t))
	change(&options)
	inventory, err := importer.ReadHosts(hosts, options)
	return acceptedRows(t, options.Plan, inventory, err)
}

func TestWhatIsAssumedIsInTheRow(t *testing.T) {
	const archive = `
-- lone/named.conf --
options { };
-- copy/etc/named.conf --
options { };
-- stub.conf --
dnssec
trust-anchor=.,$NEWCSV
`
	for date, want := range map[string]string{
		"2026-12-20": "lone: updates users, copy:opaque learned users, stub:package upstream users",
		"2026-12-26": "lone:opaque learned users, copy:opaque learned users, stub:package upstream users",
	} {
		rows := importArchive(t, archive, func(o *importer.InventoryOptions) {
			o.Now, _ = time.Parse(time.DateOnly, date)
		})
		var got []string
		for _, id := range []string{"lone", "copy", "stub"} {
			got = append(got, id+":"+rows[id]["updates"]+" "+rows[id]["assumed"])
		}
		if strings.Join(got, ", ") != want {
			t.Errorf("on %s, got %q", date, got)
		}
	}
}

func TestADirectoryThatIsTakenToBeWholeIsMarked(t *testing.T) {
	const anchor = "server: trust-anchor: \". DNSKEY $NEW\"\n"
	rows := importArchive(t, "-- wild/unbound.conf --\ninclude: d/*.conf\n-- wild/d/a.conf --\n"+anchor+
		"-- named/unbound.conf --\ninclude: d/a.conf\n-- named/d/a.conf --\n"+anchor,
		func(*importer.InventoryOptions) {})
	if rows["wild"]["assumed"] != "drop-ins users" || rows["named"]["assumed"] != "users" {
		t.Errorf("got %v", rows)
	}
}

func TestAnotherDoubtDoesNotHideThatTrackingWasAssumed(t *testing.T) {
	row := importArchive(t, "-- a/unbound.conf --\nserver:\nauto-trust-anchor-file: root.key\n"+
		"forward-zone: name: . forward-addr: 192.0.2.1\n-- a/root.key --\n. DNSKEY $OLD\n. DNSKEY $NEW\n",
		func(*importer.InventoryOptions) {})["a"]
	if !strings.HasPrefix(row["candidates"], "[{updates: automatic}, {updates: manual}, ") {
		t.Errorf("got %v", row)
	}
}

func TestOnlyNamingAForwarderSettlesIt(t *testing.T) {
	const archive = "-- a/kresd.conf --\ntrust_anchors.add('. DNSKEY $NEW')\n" +
		"policy.add(policy.all(policy.FORWARD('2001:DB8::9')))\n"
	for want, change := range map[string]func(*importer.InventoryOptions){
		"opaque": func(o *importer.InventoryOptions) { o.Fields = map[string]string{"updates": "automatic"} },
		"manual": func(o *importer.InventoryOptions) { o.Upstreams = map[string]string{"2001:db8::9": importer.Sound} },
		"package": func(o *importer.InventoryOptions) {
			o.Fields = map[string]string{"updates": "package", "upstream": "sound"}
		},
	} {
		row := importArchive(t, archive, change)["a"]
		if row["updates"] != want || (row["upstream"] == "none") == (want == "opaque") {
			t.Errorf("want %s, got %v", want, row)
		}
	}
}

func TestWhatIsSetForAllHostsOnlyFillsGaps(t *testing.T) {
	const archive = `
-- stateless/etc/named.conf --
options { };
-- static/unbound.conf --
server:
interface: 192.0.2.1
trust-anchor: ". DNSKEY $OLD"
-- stuck/unbound.conf --
server:
auto-trust-anchor-file: root.key
-- stuck/root.key --
;;id: . 1
;;last_success: 1654041600
. DNSKEY $OLD ;;state=2 ;;lastchange=1
-- partial/unbound.conf --
server:
include: /etc/unbound/missing.conf
trust-anchor: ". DNSKEY $NEW"
-- client/unbound.conf --
server:
trust-anchor: ". DNSKEY $NEW"
forward-zone: name: . forward-addr: 192.0.2.1
-- stray/unbound.conf --
server:
trust-anchor: ". DNSKEY $NEW"
forward-zone: name: . forward-addr: 192.0.2.2
`
	type fields = map[string]string
	for _, c := range []struct {
		set   fields
		table map[string]fields
		want  string
	}{
		{set: fields{"updates": "automatic", "upstream": "sound"}, want: "stateless stray"},
		{
			set:   fields{"updates": "automatic", "upstream": "stateless"},
			table: map[string]fields{"stateless": {"upstream": "sound"}},
			want:  "stateless stray",
		},
		{
			table: map[string]fields{
				"stuck": {"updates": "automatic"}, "partial": {"updates": "automatic"}, "client": {"upstream": "sound"},
			},
			want: "client stuck",
		},
	} {
		rows := importArchive(t, archive, func(o *importer.InventoryOptions) { o.Fields, o.Table = c.set, c.table })
		failing := func(id string) bool { return !survives(rows, id) }
		if got := slices.DeleteFunc(slices.Sorted(maps.Keys(rows)), failing); strings.Join(got, " ") != c.want {
			t.Errorf("with %v and %v, those that survive are %v", c.set, c.table, got)
		}
	}
}

func TestNoNameMakesAWrongDigestRight(t *testing.T) {
	archive := "-- a/unbound.conf --\nserver:\ntrust-anchor: '. DS $NEWTAG 15 2 " + strings.Repeat("ab", 32) + "'\n"
	rows := importArchive(t, archive, func(o *importer.InventoryOptions) {
		o.Tags = map[string]string{withKeys("$NEWTAG"): "new"}
	})
	if rows["a"]["anchors"] != population.OtherKey {
		t.Errorf("got %v", rows["a"])
	}
}

func TestALinkIsFollowedInsideTheCopy(t *testing.T) {
	folder, _ := unpack(t, "-- chroot/dns/unbound.conf --\nserver:\ntrust-anchor: '. DNSKEY $NEW'\n-- etc/README --\n")
	if err := os.Symlink("/chroot/dns/unbound.conf", filepath.Join(folder, "etc/unbound.conf")); err != nil {
		t.Fatal(err)
	}
	p := rolloverPlan(t)
	inventory, err := importer.ReadHosts([]importer.Host{{ID: "a", Path: folder}}, optionsFor(p))
	if rows := acceptedRows(t, p, inventory, err); !survives(rows, "a") {
		t.Errorf("got %v", rows)
	}
}

func TestATableGivesOwnersAndUsers(t *testing.T) {
	table, err := population.ReadTable(saveWithKeys(t, "owners.csv",
		"Our resolvers\n\nID;Owner;Users;# phone\na;Acme, Inc;4000;1\n192.0.2.1;Globex;7;\ngone;Nobody;1;\n"))
	if err != nil {
		t.Fatal(err)
	}
	withTable := func(o *importer.InventoryOptions) { o.Table, o.Fields = table, map[string]string{"owner": "Rest"} }
	rows := importArchive(t, `
-- a/etc/dnsmasq.conf --
dnssec
server=::1#54
-- a/etc/unbound.conf --
server:
port: 54
trust-anchor: ". DNSKEY $NEW"
-- b/unbound.conf --
server:
trust-anchor: ". DNSKEY $NEW"
`, withTable)
	options := optionsFor(rolloverPlan(t))
	withTable(&options)
	log := saveWithKeys(t, "log", "2027-01-01 192.0.2.1 $OLDTAG\n2027-01-01 192.0.2.2 $OLDTAG\n")
	inventory, err := importer.ReadSignals([]string{log}, options)
	got := map[string]string{}
	for _, rows := range []map[string]importer.Cells{rows, acceptedRows(t, options.Plan, inventory, err)} {
		for id, row := range rows {
			got[id] = fmt.Sprintf("%s|%s|%t", row["owner"], row["users"], strings.Contains(row["assumed"], "users"))
		}
	}
	want := map[string]string{
		"a": "Acme, Inc|4000|false", "a/unbound": "Acme, Inc|0|false", "b": "Rest||true",
		"192.0.2.1": "Globex|7|false", "192.0.2.2": "Rest||true",
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
	if notes := strings.Join(inventory.Notes, " "); !strings.Contains(notes, "2 ids that nothing was imported for") {
		t.Errorf("got %s", notes)
	}
}

// BIND stores only when it will probe next, which is half a TTL after it last did.
func TestABINDStateIsDatedByTheTTLOfItsTime(t *testing.T) {
	p := rolloverPlan(t)
	p.Steps[0].DNSKEYTTL = 20 * input.Day
	folder, _ := unpack(t, "-- a/etc/bind/named.conf --\noptions { dnssec-validation auto; };\n"+
		"-- a/var/cache/bind/managed-keys.bind --\n@ IN SOA . . 6 0 0 0 0\n"+
		" KEYDATA 20270320000000 20200101000000 19700101000000 $OLD\n"+
		" KEYDATA 20270320000000 20270110000000 19700101000000 $NEW\n")
	hosts, _ := importer.HostsIn(folder)
	options := optionsFor(p)
	options.Now = p.Time(70 * input.Day)
	inventory, err := importer.ReadHosts(hosts, options)
	if got := acceptedRows(t, p, inventory, err)["a"]["observed_at"]; !strings.HasPrefix(got, "2027-03-10") {
		t.Errorf("it is observed at %s", got)
	}
}
