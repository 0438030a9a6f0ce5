package importer_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer"
	"halvard.example/rollcall/internal/importer/capture/capturetest"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// verdictsAfter returns those of some registered rows after an update.
func verdictsAfter(t *testing.T, p *plan.Plan, registered string, update *importer.Inventory) map[string]string {
	pop := must.Have(population.Parse("known.csv", []byte(registered)))
	roster := must.Have(population.Bind(pop.Manifest, pop.AllChunks(), p, must.Have(keyset.Build(p)), 1))
	updated, _, err := roster.Revise(t.Context(), updateBy(population.Source{Name: "update.csv", Data: update.CSV()}))
	maps.Copy(must.Have(updated, err).Chunks, pop.Chunks)
	return verdictsOf(t, p, updated)
}

// withStatistics is a pcapng file that ends with a block of some options, each a code and a count.
func withStatistics(t *testing.T, all packets, options ...uint64) traffic.File {
	order, length := binary.LittleEndian, uint32(28+6*len(options))
	content := order.AppendUint32(order.AppendUint32(capturetest.As("pcapng", all...), 5), length)
	content = append(content, make([]byte, 12)...)
	for option := range slices.Chunk(options, 2) {
		content = order.AppendUint64(order.AppendUint32(content, 8<<16|uint32(option[0])), option[1])
	}
	file := atSite(t, "north")
	must.Have(file, os.WriteFile(file.Path, order.AppendUint32(order.AppendUint32(content, 0), length), 0o600))
	return file
}

func TestNoGapInTheCapturesLetsATruncatedResolverValidate(t *testing.T) {
	const interfaceDrops, systemDrops = 5, 7
	onlyUDP := slices.Concat(cutShort(1, bankAddress), packets{asks(2, shopAddress, ".")})
	whole := slices.Concat(fallsBack(0, shopAddress), onlyUDP)
	garbled := asks(0.5, bankAddress, ".").OverTCP()
	garbled.Wire = garbled.Wire[:14]
	south, north := quietSouth(t), func(parts ...packets) traffic.File { return atSite(t, "north", slices.Concat(parts...)...) }
	for name, c := range map[string]struct {
		want  string
		files []traffic.File
	}{
		"no gap":           {"vvvf", []traffic.File{north(whole), south}},
		"no drops":         {"vvvf", []traffic.File{withStatistics(t, whole, interfaceDrops, 0, systemDrops, 0), south}},
		"no fault":         {"vvvv", []traffic.File{withStatistics(t, slices.Concat(fallsBack(1, bankAddress), whole), systemDrops, 8)}},
		"a site":           {"vvvu", []traffic.File{north(whole)}},
		"all TCP":          {"vvvu", []traffic.File{north(onlyUDP), south}},
		"a file's end":     {"vvvu", []traffic.File{north(whole[:5]), north(whole[5:]), south}},
		"a clipped query":  {"vvvu", []traffic.File{north(whole, packets{garbled}), south}},
		"drops at the NIC": {"vvvu", []traffic.File{withStatistics(t, whole, interfaceDrops, 8, systemDrops, 0), south}},
		"drops in the OS":  {"vvvu", []traffic.File{withStatistics(t, whole, interfaceDrops, 0, systemDrops, 8), south}},
	} {
		for _, set := range []given{nil, {"tcp": "true"}} {
			inventory := importTraffic(t, 0, set, c.files...)
			got := verdictsAfter(t, trafficPlan(""), "id,software\n"+bankAddress+",unbound", inventory)[bankAddress]
			if got != c.want {
				t.Errorf("%s, with %v: got %s from\n%s", name, set, got, inventory.CSV())
			}
			if said := strings.Join(inventory.Notes, " "); strings.Contains(said, "dropped at least 8") !=
				(strings.HasPrefix(name, "drops") || name == "no fault") {
				t.Errorf("%s: it says %s", name, said)
			}
		}
	}
}

// Each source takes one course through five days, on each of which TCP works, is blocked or is not needed.
// The key set needs TCP from the revocation on, which the last three days follow.
func TestAFaultThatWasMendedDuringTheCapturesKeepsItsPast(t *testing.T) {
	const works, blocked, revocation = '1', '2', 82 * 24
	courses, known := map[string]string{}, "id,software"
	all := packets{asks(revocation+200, shopAddress, ".")}
	for n := range 243 {
		address, course := fmt.Sprint("10.1.0.", n), strconv.FormatInt(int64(243+n), 3)[1:]
		courses[address], known = course, known+"\n"+address+",unbound"
		for i, day := range []float64{-20, -10, 1, 3, 5} {
			switch at := revocation + 24*day + 1; course[i] {
			case works:
				all = append(append(all, fallsBack(at, address)...), asks(at, address, bothKeys))
			case blocked:
				all = append(all, cutShort(at, address)...)
			default:
				all = append(all, asks(at, address, "a."))
			}
		}
	}
	inventory := importTraffic(t, 0, nil, atSite(t, "north", all...), quietSouth(t))
	got := verdictsAfter(t, trafficPlan(""), known, inventory)
	alone := verdictsOf(t, trafficPlan(""), must.Have(population.Parse("a.csv", inventory.CSV())))
	for address, course := range courses {
		mayFail := strings.LastIndexByte(course, blocked) > strings.LastIndexByte(course[:2], works)
		// Only the last day with TCP bounds the fault's end.
		isHealthy := !strings.ContainsRune(course, blocked) || !mayFail && !strings.ContainsRune(course[2:], works)
		if mayFail && (got[address][3] == 'v' || alone[address][3] == 'v') || isHealthy && got[address] != "vvvv" {
			t.Errorf("%s is %s, and %s alone", course, got[address], alone[address])
		}
	}
}

func TestTCPLiftsADoubtOnlyOnALaterDay(t *testing.T) {
	file := atSite(t, "north", slices.Concat(
		cutShort(1, "10.0.0.2"), fallsBack(2, "10.0.0.2"),
		cutShort(1, "10.0.0.3"), cutShort(25, "10.0.0.3"), fallsBack(49, "10.0.0.3"),
		cutShort(1, "10.0.0.4"), packets{asks(1.015, "10.0.0.4", ".").OverTCP()})...)
	inventory := importTraffic(t, 0, nil, file)
	if said := strings.Join(inventory.Notes, " "); !strings.Contains(said, "For 1 of those that used it") {
		t.Errorf("it says %s", said)
	}
	checkColumns(t, inventory, "tcp,settings_before", "10.0.0.2,,",
		"10.0.0.3,true,[{at: 2027-03-10, changed_by: 2027-03-10, tcp: false}, {at: 2027-03-11, changed_by: 2027-03-11, tcp: false}]",
		"10.0.0.4,true,")
}

func TestARowListsWhatTheUserStated(t *testing.T) {
	file := atSite(t, "north", append(fallsBack(0, bankAddress), asks(1, shopAddress, "."))...)
	checkColumns(t, importTraffic(t, 0, given{"tcp": "true", "edns": "512", "owner": "us", "group": "all"}, file), "stated",
		bankAddress+",group", shopAddress+",group tcp")
}

// Registering a host as healthy must not take away any doubt or fault that its files show.
func TestNoHostsDoubtIsLostInAnUpdate(t *testing.T) {
	p := rolloverPlan(t)
	for _, path := range must.Have(filepath.Glob("testdata/*.txtar")) {
		folder, _ := unpack(t, string(must.Have(os.ReadFile(path))))
		inventory := must.Have(importer.ReadHosts(must.Have(importer.HostsIn(folder)), optionsFor(p)))
		known := "id,software\n"
		for _, row := range inventory.Rows {
			known += row.ID + "," + cmp.Or(row.Cell("software"), "unbound") + "\n"
		}
		updated := verdictsAfter(t, p, known, inventory)
		for id, alone := range verdictsOf(t, p, must.Have(population.Parse("a.csv", inventory.CSV()))) {
			for phase := range alone {
				if updated[id][phase] == 'v' && alone[phase] != 'v' {
					t.Errorf("%s: %s is %s alone, and %s in an update", path, id, alone, updated[id])
					break
				}
			}
		}
	}
}
