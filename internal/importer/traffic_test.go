package importer_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/miekg/dns"

	"halvard.example/rollcall"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

type packets = []capturetest.Packet

// trafficPlan has one key set that needs TCP, which is that of revoke.
func trafficPlan(sites string) *plan.Plan {
	return must.Have(plan.Parse("plan.yaml", []byte(`
name: test
start: 2027-01-01
end: 200d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 1024}}
keys: {K1: {algorithm: RSASHA256, bits: 2560}, K2: {algorithm: RSASHA256, bits: 2560}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: north, share: 50%`+sites+`}, {name: south, share: 50%`+sites+`}]
steps: [{id: publish, at: 10d, publish: [K2]}, {id: switch, at: 100d, sign: [K2]}, {id: revoke, at: 150d, revoke: [K1]}]`)))
}

// hour returns a time after the new key's hold-down.
func hour(hours float64) time.Time {
	return time.Date(2027, 3, 10, 0, 0, 0, 0, time.UTC).Add(time.Duration(hours * float64(time.Hour)))
}

func asks(hours float64, client, name string) capturetest.Packet {
	if name == "." {
		return capturetest.Fetch(hour(hours), client)
	}
	return capturetest.Query(hour(hours), client, name, dns.TypeA, 1232)
}

const oldKey, bothKeys = "_ta-1000.", "_ta-1000-2000."

func importTraffic(t *testing.T, users int64, set given, files ...traffic.File) *importer.Inventory {
	t.Helper()
	owners := must.Have(traffic.ParseOwners("f", []byte("prefix,owner\n192.0.2.0/24,Campus\n192.0.2.2,Library\n")))
	names := importer.KeyNames{Plan: trafficPlan(""), Tags: map[string]string{"4096": "K1", "8192": "K2"}}
	return must.Have(importer.ReadTraffic(t.Context(),
		importer.TrafficOptions{Files: files, Ports: []uint16{capture.Port}, Owners: owners, Users: users},
		importer.InventoryOptions{KeyNames: names, Fields: set}))
}

func atSite(t *testing.T, site string, all ...capturetest.Packet) traffic.File {
	return traffic.File{Site: site, Path: capturetest.File(t, all...)}
}

func checkColumns(t *testing.T, inventory *importer.Inventory, columns string, want ...string) {
	t.Helper()
	var got []string
	for _, row := range inventory.Rows {
		cells := []string{row.ID}
		for name := range strings.SplitSeq(columns, ",") {
			cells = append(cells, row.Cell(name))
		}
		got = append(got, strings.Join(cells, ","))
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
	acceptedRows(t, trafficPlan(""), inventory, nil)
}

func TestTrafficGivesEachSourceItsRow(t *testing.T) {
	inventory := importTraffic(t, 1000, nil,
		atSite(t, "north", asks(0, "192.0.2.1", "."), asks(2, "192.0.2.1", "."), asks(4.001, "192.0.2.1", "."),
			asks(0, "192.0.2.1", bothKeys), asks(1, "192.0.2.2", "a."), asks(1, "2001:db8::1", "a."), asks(2, "2001:db8::1", "b."),
			capturetest.Query(hour(25), "2001:db8::1", ".", dns.TypeDNSKEY, 4096)),
		atSite(t, "south", asks(1, "192.0.2.2", oldKey), capturetest.Query(hour(1), "198.51.100.1", "a.", dns.TypeA, 0)))
	checkColumns(t, inventory, "owner,users,site,edns,mtu,anchors,observed_at,max_ttl,# family",
		"192.0.2.1,Campus,400,north,1232,,K1 K2,2027-03-10,2h,ipv4",
		"192.0.2.2,Library,200,,1232,,K1,2027-03-10,,ipv4",
		"198.51.100.1,,100,south,512,,,2027-03-10,,ipv4",
		"2001:db8::1,,300,north,4096,1480,,2027-03-11,,ipv6")
	if said := must.Have(population.Parse("a.csv", inventory.CSV())).Manifest.Assumptions(); len(said) != 2 ||
		!strings.HasPrefix(said[1], "For 4 resolvers the users are assumed") {
		t.Errorf("the report would say %q", said)
	}
}

func TestASourceWithHalfOfTheQueriesIsNoRowOfTotals(t *testing.T) {
	checkColumns(t, importTraffic(t, 4, nil, atSite(t, "north",
		asks(0, "192.0.2.1", "a."), asks(0, "192.0.2.2", "a."), asks(0, "2001:db8::1", "a."), asks(1, "2001:db8::1", "a."))),
		"users", "192.0.2.1,1", "192.0.2.2,1", "2001:db8::1,2")
}

func cutShort(hours float64, client string) packets {
	return packets{asks(hours, client, "."), asks(hours, client, ".").Truncated()}
}

func fallsBack(hours float64, client string) packets {
	return append(cutShort(hours, client), asks(hours, client, ".").OverTCP())
}

func quietSouth(t *testing.T) traffic.File { return atSite(t, "south", asks(0, "10.0.0.1", "a.")) }

func TestTCPIsSaidOnlyWhereItWasPutToTheTest(t *testing.T) {
	file := atSite(t, "north", slices.Concat(fallsBack(0, "10.0.0.1"), cutShort(0.3, "10.0.0.2"), packets{asks(0.6, "10.0.0.3", ".")},
		fallsBack(1, "10.0.0.4"), cutShort(2, "10.0.0.4"), cutShort(3, "10.0.0.5"))...)
	checkColumns(t, importTraffic(t, 0, nil, file, quietSouth(t)), "tcp", "10.0.0.1,true", "10.0.0.2,false", "10.0.0.3,", "10.0.0.4,", "10.0.0.5,")
	checkColumns(t, importTraffic(t, 0, given{"tcp": "true"}, file, quietSouth(t)), "tcp",
		"10.0.0.1,true", "10.0.0.2,false", "10.0.0.3,true", "10.0.0.4,", "10.0.0.5,true")

	onlyUDP := slices.Concat(cutShort(0, "10.0.0.1"), cutShort(1, "10.0.0.2"), cutShort(1.001, "10.0.0.2"), cutShort(1.002, "10.0.0.2"))
	checkColumns(t, importTraffic(t, 0, nil, atSite(t, "north", onlyUDP...)), "tcp", "10.0.0.1,", "10.0.0.2,false")
}

// verdictsOf gives each resolver the first letter of its verdict in each phase.
func verdictsOf(t *testing.T, p *plan.Plan, pop *population.Population) map[string]string {
	result, verdicts := must.Have(rollcall.Rehearse(t.Context(), p, pop, 1)), map[string]string{}
	for _, phase := range result.Phases {
		for _, record := range must.Have(result.Records(phase.Step)) {
			verdicts[record.Resolver] += record.Verdict.String()[:1]
		}
	}
	return verdicts
}

func TestWhatTrafficCannotShowStaysOpen(t *testing.T) {
	large := capturetest.Query(hour(9), "10.0.0.7", ".", dns.TypeDNSKEY, 4096)
	file := population.Source{Name: "traffic.csv", Data: importTraffic(t, 0, nil, quietSouth(t), atSite(t, "north", slices.Concat(
		fallsBack(0, "10.0.0.1"), cutShort(1, "10.0.0.2"), fallsBack(2, "10.0.0.4"), fallsBack(3, "10.0.0.5"), packets{
			asks(5, "10.0.0.1", bothKeys), asks(5, "10.0.0.2", bothKeys), asks(5, "10.0.0.3", bothKeys), asks(5, "10.0.0.4", oldKey),
			asks(5, "10.0.0.6", "a."), asks(5, "10.0.0.7", bothKeys), large, large.OverTCP(),
		})...)).CSV()}
	want := map[string]string{
		"10.0.0.1": "vvvv", "10.0.0.2": "vvvf", "10.0.0.3": "vvvu", "10.0.0.4": "vvuu", "10.0.0.5": "vvuu", "10.0.0.6": "uuuu",
		"10.0.0.7": "vvvv",
	}
	p, registered := trafficPlan(""), must.Have(population.Combine(file))
	if diff := cmp.Diff(want, verdictsOf(t, p, registered)); diff != "" {
		t.Errorf("registered:\n%s", diff)
	}
	if got := verdictsOf(t, trafficPlan(", max_reply: 4096"), registered); got["10.0.0.1"]+got["10.0.0.7"] != "vvvv"+"vvvu" {
		t.Errorf("only a large buffer may lose fragments, but got %v", got)
	}

	known := must.Have(population.Parse("known.csv", []byte("id,software\n10.0.0.3,unbound\n10.0.0.5,unbound\n")))
	update := func(pop *population.Population, file population.Source) *population.Population {
		roster := must.Have(population.Bind(pop.Manifest, pop.AllChunks(), p, must.Have(keyset.Build(p)), 1))
		updated, _, err := roster.Revise(t.Context(), updateBy(file))
		maps.Copy(must.Have(updated, err).Chunks, pop.Chunks)
		return updated
	}
	want["10.0.0.3"], want["10.0.0.5"] = "vvvv", "vvvv"
	if diff := cmp.Diff(want, verdictsOf(t, p, update(known, file))); diff != "" {
		t.Errorf("as an update, which must spoil no resolver that was known:\n%s", diff)
	}

	answers := population.Source{
		Name: "answers.csv", Data: []byte("id,tcp,updates\n10.0.0.3,true,\n10.0.0.5,,automatic\n10.0.0.6,true,\n"),
	}
	if diff := cmp.Diff(want, verdictsOf(t, p, update(registered, answers))); diff != "" {
		t.Errorf("with answers, each of which settles only its own question:\n%s", diff)
	}
}

func TestAFleetStormsInTheRehearsalAsInTheCapture(t *testing.T) {
	const size = 300
	var all packets
	for i := range size {
		for _, at := range []float64{3, 27, 51} {
			all = append(all, asks(at+float64(i%2)/3599, fmt.Sprintf("10.1.%d.%d", i/200, i%200), "."))
		}
		all = append(all, asks(float64(i)/5, fmt.Sprintf("2001:db8:%d::1", i), "."))
	}
	inventory := importTraffic(t, 0, nil, atSite(t, "north", all...))
	if first := inventory.Rows[1]; first.Cell("group") != "fleet-1" || first.Cell("restarts") != "every 1d offset 3h1s" {
		t.Errorf("got %v", first)
	}
	result := must.Have(rollcall.Rehearse(t.Context(), trafficPlan(""), must.Have(population.Parse("a.csv", inventory.CSV())), 1))
	if load := result.Phases[1].Sites[0].UDP; load.Peak < size/2 || load.Peak > size/2+20 || load.PeakAt.Hour() != 3 {
		t.Errorf("the peak is %d at %v", load.Peak, load.PeakAt)
	}
}

func TestOnlyShortLivedAddressesThatAreAlikeAreMerged(t *testing.T) {
	var all packets
	for i := range 4 {
		at := 30 * float64(i)
		all = append(all, asks(at, fmt.Sprintf("2001:db8:0:1:a%d::1", i), bothKeys), asks(at, fmt.Sprintf("10.0.0.%d", i), "a."),
			asks(at, "10.0.0.53", "a."), asks(1, fmt.Sprintf("10.0.1.%d", i%3), fmt.Sprintf("a%d.", i)))
	}
	all = append(all, asks(30, "2001:db8:0:1:bad::1", oldKey))
	checkColumns(t, importTraffic(t, 0, nil, atSite(t, "north", all...)), "anchors,# queries",
		"10.0.0.0/24,,4", "10.0.0.53,,4", "10.0.1.0,,2", "10.0.1.1,,1", "10.0.1.2,,1",
		"2001:db8:0:1::/64,K1 K2,4", "2001:db8:0:1:bad::1,K1,1")
}

func TestTheOrderOfPacketsAndFilesChangesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 7))
	var all packets
	for range 20_000 {
		name := []string{".", ".", "a.", oldKey, fmt.Sprintf("_ta-1000-%04x.", random.IntN(40))}[random.IntN(5)]
		p := capturetest.Query(hour(72*random.Float64()), fmt.Sprintf("10.0.0.%d", random.IntN(1+random.IntN(250))), name,
			dns.TypeDNSKEY, uint16(512<<random.IntN(3)))
		all = append(all, packets{p, p, p, p.OverTCP(), p.Truncated()}[random.IntN(5)])
	}
	split := importTraffic(t, 1e6, nil, atSite(t, "north", all[:7000]...), atSite(t, "north", all[7000:]...))
	slices.SortFunc(all, func(a, b capturetest.Packet) int { return a.At.Compare(b.At) })
	if diff := cmp.Diff(string(importTraffic(t, 1e6, nil, atSite(t, "north", all...)).CSV()), string(split.CSV())); diff != "" {
		t.Error(diff)
	}
}

func TestALargeInventoryIsWrittenAsAnEncoderWould(t *testing.T) {
	inventory := importTraffic(t, 7, nil, atSite(t, "north", asks(0, "192.0.2.1", "."), asks(1, "192.0.2.2", oldKey)))
	inventory.Rows = slices.Repeat(inventory.Rows, 5000)
	var got strings.Builder
	if err := inventory.WriteJSON(&got, "  "); err != nil || got.String() != string(must.Have(json.MarshalIndent(inventory, "", "  ")))+"\n" {
		t.Errorf("got %.300s and %v", got.String(), err)
	}
}

func TestOneSiteIsOnlyAssumedUnlessAllWereCaptured(t *testing.T) {
	north := atSite(t, "north", asks(5, "10.0.0.1", bothKeys))
	for want, rows := range map[bool][]byte{
		true: importTraffic(t, 0, nil, north).CSV(), false: importTraffic(t, 0, nil, quietSouth(t), north).CSV(),
	} {
		if _, body, _ := strings.Cut(string(rows), "\n"); strings.Contains(body, "path") != want {
			t.Errorf("got %s", rows)
		}
	}
}
