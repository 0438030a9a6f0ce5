package verdictblock_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/sim/verdictblock"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

func keys(names ...string) (keys []keyset.Key) {
	for _, name := range names {
		keys = append(keys, keyset.Key{Name: name})
	}
	return keys
}

func records(old, next keyset.Keys) []verdict.Record {
	return []verdict.Record{
		{Verdict: verdict.Validates, Trusts: old | next, UsedTCP: true},
		{Verdict: verdict.Validates, Trusts: old, Risk: verdict.LostState},
		{
			Verdict: verdict.Fails, Cause: verdict.Overload, Trusts: next, FirstFailure: 1 << 27,
			SecondsFailing: 906, FailingAtEnd: true, NewlyFailing: true, OpenAtEnd: true, MayFailLonger: 4000, MayFailLess: 6,
			Later: verdict.LaterCauses("").With(verdict.ClockError, 300).With(verdict.StaleAnchor, 6),
		},
		{Cause: verdict.Opaque},
	}
}

func TestABlockDoesNotChangeWhenAnAmendmentAddsAKey(t *testing.T) {
	before := verdictblock.Append(nil, []byte("heading"), keys("B", "D"), records(0b01, 0b10))
	amended := keys("A", "B", "C", "D")
	after := verdictblock.Append(nil, []byte("heading"), amended, records(0b0010, 0b1000))
	if !bytes.Equal(before, after) {
		t.Errorf("%x became %x", before, after)
	}
	got := make([]verdict.Record, 4)
	if err := verdictblock.Read(before, amended, got); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(records(0b0010, 0b1000), got); diff != "" {
		t.Error(diff)
	}
}

func TestABlockOfAnotherLengthIsDamaged(t *testing.T) {
	block := verdictblock.Append(nil, nil, keys("B", "D"), records(1, 2))
	for length := range len(block) + 2 {
		err := verdictblock.Read(append(block, 0)[:length], keys("B", "D"), make([]verdict.Record, 4))
		if errors.Is(err, verdictblock.ErrDamaged) != (length != len(block)) {
			t.Errorf("%d bytes of %d: %v", length, len(block), err)
		}
	}
}

func TestRecordsThatBeginAlikeKeepWhatTheyDifferIn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	all := keys("A", "B", "C", "D", "E", "F", "G", "H")
	want := make([]verdict.Record, 5000)
	for i := range want {
		r := records(1<<random.IntN(8), 1<<random.IntN(8))[random.IntN(4)]
		if r.Verdict == verdict.Fails {
			r.FirstFailure, r.SecondsFailing = random.Int64N(1<<28), random.Int64N(1<<random.IntN(28))
			if random.IntN(4) > 0 {
				r.OpenAtEnd = false
				r.MayFailLonger, r.MayFailLess = 0, 0
			}
			if random.IntN(4) > 0 {
				r.Later = ""
			}
		}
		want[i] = r
	}
	got := make([]verdict.Record, len(want))
	if err := verdictblock.Read(verdictblock.Append(nil, nil, all, want), all, got); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}
