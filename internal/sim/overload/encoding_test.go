package overload_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
)

const twoSites = "{name: a, udp_per_second: 10, outages: [{from: 30h, for: 1h}]}, {name: b, udp_per_second: 3}"

// parts returns the censuses of several workers, who share some classes.
func parts(calendar *overload.Calendar) (all []*overload.Count) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 6 {
		census := newCensus(calendar)
		for range 3 {
			demand := patient
			demand.Home = uint8(random.IntN(2))
			demand.Period = 6 * 3600 << random.IntN(2)
			demand.Pause = 5
			census.fleet(demand, 100, 80_000+random.Int64N(3))
			census.fleet(demand, 1, 0, population.Cycle{First: 1 + random.Int64N(input.Day), Every: input.Day})
		}
		census.flood(1, random.Int64N(calendar.End))
		all = append(all, &census.Count)
	}
	return all
}

func merged(all []*overload.Count) *overload.Count {
	total := new(overload.Count)
	for _, part := range all {
		total.Merge(part)
	}
	return total
}

func encoded(t *testing.T, calendar *overload.Calendar, census *overload.Count) [][]byte {
	t.Helper()
	shares, _ := solve(t, calendar, census)
	return [][]byte{shares.Encode(calendar.Phases[0].Span), shares.Encode(calendar.Phases[1].Span)}
}

func TestCensusesAddUpInAnyOrderAndThroughTheirEncoding(t *testing.T) {
	calendar := calendarOf(twoSites)
	all := parts(calendar)
	want := merged(all)
	slices.Reverse(all)
	for i, part := range all {
		var err error
		all[i], err = overload.ReadCount(&varint.Reader[[]byte]{Rest: part.Append(nil)})
		if err != nil {
			t.Fatal(err)
		}
	}
	relayed, err := overload.ReadCount(&varint.Reader[[]byte]{Rest: merged(all[:2]).Append(nil)})
	if err != nil {
		t.Fatal(err)
	}
	got := merged([]*overload.Count{relayed, merged(all[2:])})
	if !slices.EqualFunc(encoded(t, calendar, got), encoded(t, calendar, want), bytes.Equal) {
		t.Error("the shares differ")
	}
	got.Unpack()
	if !bytes.Equal(got.Append(nil), want.Append(nil)) {
		t.Error("the counts differ")
	}
}

func TestACensusThatIsCutShortIsRefused(t *testing.T) {
	data := merged(parts(calendarOf(twoSites))).Append(nil)
	for n := range data {
		if _, err := overload.ReadCount(&varint.Reader[[]byte]{Rest: data[:n]}); err == nil {
			t.Fatalf("%d of %d bytes were accepted", n, len(data))
		}
	}
}

func TestStoredSharesAreTheSameInEverySecond(t *testing.T) {
	calendar := calendarOf(twoSites)
	census := merged(parts(calendar))
	want, _ := solve(t, calendar, census)
	got, err := overload.Decode(calendar.Timeline, encoded(t, calendar, census)...)
	if err != nil {
		t.Fatal(err)
	}
	seen := map[float64]bool{}
	for second := range calendar.End {
		for site := range calendar.Sites {
			seen[shareAt(want, site, second)] = true
			if shareAt(got, site, second) != shareAt(want, site, second) {
				t.Fatalf("site %d differs in second %d", site, second)
			}
		}
	}
	if len(seen) < 20 || !seen[0] {
		t.Errorf("only %d shares were tried", len(seen))
	}
}

func TestDamagedSharesAreRefused(t *testing.T) {
	calendar := calendarOf(twoSites)
	phases := encoded(t, calendar, merged(parts(calendar)))
	first := phases[0]
	damaged := [][][]byte{
		{append(slices.Clone(first), 0)}, {append([]byte{1}, first[1:]...)}, {first, phases[1], phases[1]},
	}
	for n := range first {
		damaged = append(damaged, [][]byte{first[:n]})
	}
	for i, data := range damaged {
		if _, err := overload.Decode(calendar.Timeline, data...); err == nil {
			t.Errorf("damage %d was accepted", i)
		}
	}
	// A changed share cannot be told from a true one here. It must still cover the phase.
	for n := range first {
		changed := slices.Clone(first)
		changed[n] ^= 0x55
		if shares, err := overload.Decode(calendar.Timeline, changed); err == nil &&
			shareAt(shares, 1, input.Day) != 1 {
			t.Errorf("with byte %d changed, the shares reach beyond their phase", n)
		}
	}
}
