package traffic_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fuzztest"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/traffic"
)

func TestTheLongestPrefixCounts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() netip.Addr {
		return netip.AddrFrom4([4]byte{10, 0, byte(random.IntN(64)), byte(random.Uint32())})
	}
	var prefixes []netip.Prefix
	text := []byte("prefix,owner\n::/0,six\n")
	for range 200 {
		prefix := netip.PrefixFrom(draw(), 22+random.IntN(11)).Masked()
		prefixes, text = append(prefixes, prefix), fmt.Appendf(text, "%s,%[1]s\n", prefix)
	}
	owners := must.Have(traffic.ParseOwners("f", text))
	for range 2000 {
		address, want := draw(), ""
		longest := 0
		for _, prefix := range prefixes {
			if prefix.Contains(address) && prefix.Bits() > longest {
				want, longest = prefix.String(), prefix.Bits()
			}
		}
		if got := owners.Of(address); got != want {
			t.Fatalf("%s: got %q, want %q", address, got, want)
		}
	}
}

var ownerTables = map[string]string{
	"Our networks\r\n\r\nAS;Owner;Prefix\r\n1; Campus ;192.0.2.7/24\r\n;;\r\nAS;Owner;Prefix\r\n": "Campus",
	"prefix\towner\r::ffff:192.0.2.1\tCampus\r":                                                   "Campus",
	"192.0.2.0/24,Campus\nprefix,owner\n":                                                         "f:1: no row of headings",
	"prefix,owner\n192.0.2/24,Campus\n":                                                           `f:2: "192.0.2/24" is not a prefix`,
	"prefix,owner\n192.0.2.0/24,Campus, Inc.\n":                                                   "f:2: the row has 3 cells",
	"prefix,owner\n192.0.2.0/24,=cmd()\n":                                                         "f:2: a spreadsheet would take",
	"prefix,owner\n192.0.2.0/24,A\n192.0.2.0/24,A\n192.0.2.0/24,B\n":                              "f:4: 192.0.2.0/24 has another owner on line 3",
}

func TestTablesOfOwners(t *testing.T) {
	for text, want := range ownerTables {
		owners, err := traffic.ParseOwners("f", []byte(text))
		got := fmt.Sprint(err)
		if err == nil {
			got = owners.Of(netip.MustParseAddr("192.0.2.1"))
		}
		if !strings.HasPrefix(got, want) {
			t.Errorf("%q: got %q, want %q", text, got, want)
		}
	}
}

func FuzzOwners(f *testing.F) {
	for text := range ownerTables {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		fuzztest.Bounded(t, func() error {
			owners, err := traffic.ParseOwners("f", text)
			if err == nil {
				owners.Of(netip.MustParseAddr("192.0.2.1"))
			}
			return err
		})
	})
}
