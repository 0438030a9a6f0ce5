package keyset

import (
	"slices"
	"testing"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/must"
)

func TestAStoppedSignerCatchesUpWhenItResumes(t *testing.T) {
	timeline := build(
		"{algorithm: 8, rolls: [40d], overlap: 10d}, faults: [{from: 15d, for: 20d, kind: signer-stopped}]",
		"{id: publish, at: 22d, publish: B}")
	if set := timeline.on(34); set.From != 10*day || set.Published != timeline.Named("A") {
		t.Errorf("during the stop the root serves %+v", set)
	}
	if set := timeline.on(35); set.From != 35*day || set.Published != timeline.Named("A", "B") || set.Bytes != 1414 {
		t.Errorf("after it the root serves %+v", set)
	}
	if got := timeline.ZoneKeys[1].Published.From; got != 35*day {
		t.Errorf("the next ZSK appears on day %d, not 35", got/day)
	}
}

func TestBadSignaturesDoNotVerify(t *testing.T) {
	timeline := build(rsa+", faults: [{from: 15d, for: 1d, kind: bad-signatures}]", "")
	for days, sound := range map[int64]bool{14: true, 15: false, 16: true} {
		set := timeline.on(days)
		answer := must.Have(timeline.Response(set, realKeys{})).Answer
		err := answer[2].(*dns.RRSIG).Verify(answer[1].(*dns.DNSKEY), answer[:2])
		if err == nil != sound || set.Signers != 0 != sound || set.Bytes != 864 {
			t.Errorf("day %d: %+v verifies with error %v", days, set, err)
		}
	}
}

func TestALaterFaultLeavesEarlierSetsAlone(t *testing.T) {
	sound := build(rsa, "")
	for _, kind := range []string{"signer-stopped", "bad-signatures"} {
		faulty := build(rsa+", faults: [{from: 45d, for: 30d, kind: "+kind+"}]", "")
		if n := sound.SetAt(45*day) + 1; !slices.Equal(sound.Sets[:n], faulty.Sets[:n]) {
			t.Errorf("%s changes the past", kind)
		}
	}
}

func TestASiteFreezesAndChangesCapacity(t *testing.T) {
	timeline := must.Have(Build(parse(rsa, `initial: {publish: A, sign: A}
sites: [{name: s, propagation: 1d, udp_per_second: 9, frozen: [{from: -25d, for: 27d}, {from: 21d, for: 15d}],
  changes: [{at: 5d, udp_per_second: 3}, {at: 6d, tcp_per_second: 0}]}]`)))
	// The day, the day on which its set was signed, and until when it is served.
	for _, c := range [][3]int64{{0, -30, 2}, {2, 0, 11}, {11, 10, 21}, {21, 10, 36}, {35, 10, 36}, {36, 30, 41}} {
		set, until := timeline.Served(0, c[0]*day)
		if got := [3]int64{c[0], timeline.Sets[set].From / day, until / day}; got != c {
			t.Errorf("got %v, want %v", got, c)
		}
	}
	for _, c := range [][4]int64{
		{0, 4 * day, 9, 5 * day}, {0, 5 * day, 3, Never}, {1, 0, Unlimited, 6 * day}, {1, 6 * day, 0, Never},
	} {
		if capacity, until := timeline.Sites[0].CapacityAt(Transport(c[0]), c[1]); capacity != c[2] || until != c[3] {
			t.Errorf("%v: capacity %d until %d", c, capacity, until)
		}
	}
}

func TestEachAlgorithmRollsByItself(t *testing.T) {
	timeline := build("[{algorithm: 8, rolls: [30d], overlap: 1h}, {algorithm: 13}]", "")
	set := timeline.on(25)
	for algorithm, until := range map[uint8]int64{8: 30 * day, 13: Never, 15: Never} {
		got := timeline.ZoneSigned(&set, func(a uint8) bool { return a == algorithm })
		if got != (Span{Always, until}) {
			t.Errorf("algorithm %d signs in %v", algorithm, got)
		}
	}
}
