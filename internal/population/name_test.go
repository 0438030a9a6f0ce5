package population_test

import (
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
)

// idsOf lists ids that the root sees under one name.
var idsOf = map[string][]string{
	"192.0.2.1": {
		"192.0.2.1", "192.0.2.1.", "[192.0.2.1]", "192.0.2.1:53", "192.0.2.1:5353", "192.0.2.1#40211", "192.0.2.1@853",
		"192.0.2.1.40211", "192.0.2.1/32", "192.0.2.1/26", "::ffff:192.0.2.1", "::FFFF:c000:201/128",
		"[::ffff:192.0.2.1]:53", "192.0.2.1/unbound", "192.0.2.1:53/bind", "192.0.2.1/guests",
	},
	"2001:db8::1": {
		"2001:db8::1", "2001:DB8:0::01", "[2001:db8::1]:40211", "2001:db8::1#53", "2001:db8::1.40211", "2001:db8::1%eth0",
		"2001:db8::1/128", "[2001:db8::1]/64", "2001:db8::1/knot",
	},
	"ns1.example": {"ns1.example", "NS1.Example.", "ns1.example:53", "ns1.example#5353", "NS1.example/unbound"},
	"ns1":         {"ns1", "ns1/unbound"},
}

func signalOf(source string) string {
	return "id,source,anchors,observed_at\n" + source + ",signal,K1,3d"
}

func checkHeard(t *testing.T, r *population.Roster, want bool, ids ...string) {
	t.Helper()
	all := drawAll(r)
	same(t, []any{ids, len(ids)}, []any{ids, len(all)})
	for _, id := range ids {
		resolver := all[id]
		same(t, []any{ids, id, want}, []any{ids, id, resolver.ObservedAt() > 0})
	}
}

func TestASignalReachesEveryRowOfItsSourceUntilItIsRetracted(t *testing.T) {
	for source, ids := range idsOf {
		for i, id := range ids {
			other, sender := ids[(i+1)%len(ids)], ids[(i+2)%len(ids)]
			same(t, source, population.PlainID(id))
			for _, rows := range [][]string{{id}, {id, other}} {
				for _, signal := range []string{signalOf(source), signalOf(sender)} {
					files := "id\n" + strings.Join(rows, "\n") + "|" + signal
					checkHeard(t, after(t, files), true, rows...)
					checkHeard(t, after(t, files+"|-"+signal), false, rows...)
				}
			}
		}
	}
}

func TestASignalReachesItsPrefixInAnySpelling(t *testing.T) {
	for prefix, source := range map[string]string{
		"[2001:db8::]/64": "[2001:db8::1]:53", "[2001:db8::/64]": "2001:db8::1", "::ffff:192.0.2.0/120": "192.0.2.1#9",
	} {
		checkHeard(t, after(t, "id\n"+prefix+"|"+signalOf(source)), true, prefix)
	}
}

func TestAFurtherResolverOfAnAddressGetsOnlyTheKeys(t *testing.T) {
	for _, source := range []string{"signal", "traffic"} {
		r := after(t, "id,users\n192.0.2.1,5\n192.0.2.1/unbound,0|id,source,anchors,observed_at,users\n192.0.2.1,"+
			source+",K1,3d,7")
		checkHeard(t, r, true, "192.0.2.1", "192.0.2.1/unbound")
		same(t, []int64{7, 0}, []int64{drawAll(r)["192.0.2.1"].Users, drawAll(r)["192.0.2.1/unbound"].Users})
	}
}

func TestACarriedSignalReachesTheRowThatMissedIt(t *testing.T) {
	for _, id := range []string{"[2001:db8::1]", "[2001:db8::1]:5353", "[2001:db8::]/64"} {
		apart := must.Have(after(t, "id\n"+id).CarryFactsOf(t.Context(), after(t, "id\nx|"+signalOf("2001:db8::1"))))
		r := must.Have(bind(testPlan(), apart).WithSharedSignals(t.Context()))
		checkHeard(t, r, true, "2001:db8::1", id)
		same(t, true, r == must.Have(r.WithSharedSignals(t.Context())))
	}
}

func TestARegisteredSignalCannotMissItsResolver(t *testing.T) {
	_, err := combine("hosts.csv", "id\n192.0.2.1:53", "signals.csv", signalOf("192.0.2.1"))
	same(t, true, err != nil)
}

func TestWhatOnlyLooksLikeAnAddressIsRefused(t *testing.T) {
	known := after(t, "id\na")
	for ids, isRefused := range map[string]bool{
		"192.0.2 192.0.2.256 192.000.002.001 192.0.2.1:70000 192.0.2.1: 192.0.2.0/33 192.0.2.x 192.0.2.xxx " +
			"192.0.2.1-192.0.2.9 (192.0.2.1) [2001:db8::1 2001:db8::1:40211 2001:db8:0:1 2001:db8::g 192.0.2.1/": true,
		"1.2.0.192.in-addr.arpa 192.0.2.1.static.example 00:11:22:33:44:55 rack-1.2 1.2 eu/ns1 r1:2 dns:a ip/1.2": false,
	} {
		for id := range strings.FieldsSeq(ids) {
			_, registered := combine("i.csv", "id\n"+id)
			_, _, added := known.Revise(t.Context(), populationtest.Revision("id,users\n"+id+",2"))
			same(t, []any{id, isRefused, isRefused}, []any{id, registered != nil, added != nil})
		}
	}
}

// A log keeps the plain form of its sources, and parses that again when it is read back.
func TestAPlainIDIsItsOwnPlainForm(t *testing.T) {
	parts := strings.Fields("192.0.2.1 2001:DB8::1 ::ffff: NS1 example xn--caf-dma é . . : # @ % / / [ ] 53 24 0 unbound")
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		var id string
		for range 1 + random.IntN(6) {
			id += parts[random.IntN(len(parts))]
		}
		if plain := population.PlainID(id); plain == "" || population.PlainID(plain) != plain {
			t.Fatalf("%q gives %q, and that %q", id, plain, population.PlainID(plain))
		}
	}
}

func TestAGeneratedGroupIsOneInEitherUnicodeForm(t *testing.T) {
	groups := func(name string) []byte { return []byte("groups: [{name: " + name + ", count: 3}]") }
	first := bind(testPlan(), must.Have(population.Parse("a.yaml", groups("cafe\u0301"))))
	_, err := first.Extend(t.Context(), population.Source{Name: "b.yaml", Data: groups("caf\u00e9")})
	same(t, true, err != nil)
}

// trustsK2 reports whether a resolver's first candidate was last seen with that key.
func trustsK2(r *population.Roster, id string) bool {
	b := drawAll(r)[id].Behaviours[0]
	accepted, _ := b.Stored()
	return (b.Anchors|accepted)&2 != 0
}

func TestASignalThatMayBeAnothersGivesNoKey(t *testing.T) {
	const sound = "|id,source,anchors,observed_at\n192.0.2.1,signal,K1 K2,90d"
	for fixed, other := range map[string]string{
		"192.0.2.1": "192.0.2.1:5353", "192.0.2.1:5353": "192.0.2.1", "192.0.2.1/bind": "192.0.2.1",
	} {
		row := "id,updates,anchors\n" + fixed + ",manual,K1"
		for files, want := range map[string]bool{
			row + sound: true, row + "\n" + other + ",," + sound: false,
			"id\n" + other + "|" + row + sound: false, "id\n" + other + sound + "|" + row: false,
		} {
			r := after(t, files)
			carried := must.Have(r.WithSharedSignals(t.Context()))
			same(t, []any{files, want, want}, []any{files, trustsK2(r, fixed), trustsK2(carried, fixed)})
		}
	}
}

func TestANewcomerHearsWhatItsSourceHasSignalled(t *testing.T) {
	for _, id := range []string{"192.0.2.1:5353", "192.0.2.1/unbound", "192.0.2.0/24"} {
		signal, row := signalOf("192.0.2.1"), "id,users\n"+id+",9"
		together := populationtest.Revision(row)
		together.Update = append(populationtest.Revision(signal).Update, together.Update...)
		pop, _, err := after(t, "id\na").Revise(t.Context(), together)
		for i, r := range []*population.Roster{
			after(t, "id\na|"+row+"|"+signal), after(t, "id\na|"+signal+"|"+row), bind(testPlan(), must.Have(pop, err)),
		} {
			resolver := drawAll(r)[id]
			same(t, []any{id, i, true, int64(9)}, []any{id, i, resolver.ObservedAt() > 0, resolver.Users})
		}
	}
}

func TestAnIdThatNoSignalFindsIsRefused(t *testing.T) {
	for _, address := range []string{"192.0.2.7", "192.0.2.7:53", "[2001:db8::7]:853", "2001:db8::7", "[::1]"} {
		for _, form := range []string{"udp://@", "https://@/dns-query", "dns+tls://@", "<TCP:@>", "udp6/@", "ip=@"} {
			id := strings.Replace(form, "@", address, 1)
			same(t, []any{id, true}, []any{id, population.CheckID(id) != nil})
		}
	}
	for _, address := range []netip.Addr{netip.MustParseAddr("192.0.2.7"), netip.MustParseAddr("2001:db8::7")} {
		for bits := 1; bits <= address.BitLen(); bits++ {
			network := netip.PrefixFrom(address, bits)
			for _, id := range []string{network.String(), network.Masked().String(), network.Masked().String() + "/bind"} {
				_, err := combine("i.csv", "id\n"+id)
				isRefused := bits != population.PrefixOf(address).Bits() && !strings.HasPrefix(id, address.String())
				same(t, []any{id, isRefused}, []any{id, err != nil})
				if err == nil {
					checkHeard(t, after(t, "id\n"+id+"|"+signalOf(address.String())), true, id)
				}
			}
		}
	}
}
