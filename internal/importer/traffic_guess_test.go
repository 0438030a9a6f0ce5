package importer_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"maps"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

const bankAddress, shopAddress = "10.0.0.1", "10.0.1.1"

func TestEveryTruncationCounts(t *testing.T) {
	for withTCP := range 5 {
		files := []traffic.File{quietSouth(t)}
		for i := range 5 {
			at := float64(i)
			last := asks(at+0.9, shopAddress, ".")
			last.TCP = i == withTCP
			files = append(files, atSite(t, "north", append(cutShort(at, bankAddress), last)...))
		}
		checkColumns(t, importTraffic(t, 0, given{"tcp": "true"}, files...), "tcp", bankAddress+",false", shopAddress+",true")
	}
}

func TestATruncationThatHasAnExcuseMustBeRepeated(t *testing.T) {
	for _, usedTCP := range []bool{false, true} {
		all, files := packets{asks(0, bankAddress, "."), asks(9, shopAddress, ".").OverTCP()}, []traffic.File(nil)
		if usedTCP { // The other excuse is that south was not captured.
			all, files = append(all, fallsBack(0.5, bankAddress)...), append(files, quietSouth(t))
		}
		for cuts, want := range []string{"true", "", "", "false"} {
			checkColumns(t, importTraffic(t, 0, given{"tcp": "true"}, append(files, atSite(t, "north", all...))...), "tcp",
				bankAddress+","+want, shopAddress+",true")
			all = append(all, cutShort(float64(cuts+1), bankAddress)...)
		}
	}
}

func TestTrafficReplacesOnlyWhatItSaw(t *testing.T) {
	all := fallsBack(0, bankAddress)
	for day := range 6 {
		all = append(all, asks(24*float64(day+1), bankAddress, "."))
	}
	p := trafficPlan("")
	file := population.Source{Name: "traffic.csv", Data: importTraffic(t, 0, nil, atSite(t, "north", all...)).CSV()}
	bind := func(pop *population.Population) *population.Roster {
		return must.Have(population.Bind(pop.Manifest, pop.AllChunks(), p, must.Have(keyset.Build(p)), 1))
	}
	for _, c := range []struct{ field, known, want string }{
		{"site", "", ""}, {"site", "north", "north"}, {"site", "south", ""},
		{"max_ttl", "", ""}, {"max_ttl", "7d", "7d"}, {"tcp", "false", "false"}, {"edns", "4096", "1232"},
	} {
		known := must.Have(population.Parse("known.csv",
			fmt.Appendf(nil, "id,software,observed_at,%s\n%s,bind,2027-03-12,%s\n", c.field, bankAddress, c.known)))
		updated, _, err := bind(known).Revise(t.Context(), updateBy(file))
		maps.Copy(must.Have(updated, err).Chunks, known.Chunks)
		written := must.Have(bind(updated).Files(t.Context()))
		lines, cells := must.Have(csv.NewReader(bytes.NewReader(written[len(written)-1].Data)).ReadAll()), given{}
		for i, name := range lines[0] {
			cells[name] = strings.TrimSuffix(lines[1][i], "null")
		}
		if got := cells[c.field]; got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestTheFormOfAnAddressMergesNobody(t *testing.T) {
	all := packets{asks(0, bankAddress, "."), asks(47.9, bankAddress, ".")}
	for i, at := range []float64{5, 17, 40} {
		all = append(all, asks(at, fmt.Sprintf("2001:db8:0:1:9a3c:41e%d:7b21:54d0", i), oldKey))
	}
	if rows := importTraffic(t, 0, nil, atSite(t, "north", all...)).Rows; len(rows) != 4 {
		t.Errorf("got %v", rows)
	}
}

func TestNoSettingHidesATruncationInARotatedFileWithoutTCP(t *testing.T) {
	for _, first := range []packets{{asks(0, shopAddress, ".").OverTCP()}, fallsBack(0, bankAddress)} {
		quiet := append(cutShort(1, bankAddress), asks(1.9, shopAddress, "."))
		files := []traffic.File{quietSouth(t), atSite(t, "north", first...), atSite(t, "north", quiet...)}
		checkColumns(t, importTraffic(t, 0, given{"tcp": "true"}, files...), "tcp", bankAddress+",", shopAddress+",true")
		files = []traffic.File{atSite(t, "south", first...), atSite(t, "north", quiet...)}
		checkColumns(t, importTraffic(t, 0, given{"tcp": "true"}, files...), "tcp", bankAddress+",", shopAddress+",true")
	}
}
