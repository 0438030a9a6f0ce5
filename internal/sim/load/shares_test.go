package load

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/keyset"
)

// A table is one site's shares, beside a list of its share over UDP in each second from the origin.
type table struct {
	*Shares
	seconds []Share
}

func (t table) plain(now int64) Share { return t.seconds[now-t.Origin] }

func randomTable(random *rand.Rand) table {
	t := table{Shares: NewShares(scheduleOf("{name: a}"))}
	for now := t.Origin; now < t.End; now = t.Origin + int64(len(t.seconds)) {
		share := All
		if random.IntN(2) == 0 {
			share = Share(random.Uint32() >> random.IntN(32)).Code().Share()
		}
		t.Set(0, now, [...]Share{share, All})
		t.seconds = append(t.seconds, slices.Repeat([]Share{share}, 1+random.IntN(1<<random.IntN(15)))...)
	}
	return t
}

func eachTable(check func(table, *rand.Rand)) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 3))
		check(randomTable(random), random)
	}
}

// demand holds other shares to the list before a second, and to dropping nothing from then on.
func (t table) demand(test *testing.T, got *Shares, until int64) {
	test.Helper()
	var share Share
	for now, holds := t.Origin, t.Origin; now < t.End; now++ {
		if now >= holds {
			share, holds = got.At(0, OverUDP, now)
		}
		want := t.plain(now)
		if now >= until {
			want = All
		}
		if share != want || got.Of(0, OverUDP, now) != want {
			test.Fatalf("second %d has the share %d or %d, want %d", now, share, got.Of(0, OverUDP, now), want)
		}
	}
}

func TestSharesAreTheSameInEverySecondOnceStored(t *testing.T) {
	eachTable(func(shares table, random *rand.Rand) {
		shares.demand(t, shares.Shares, keyset.Never)
		for _, until := range []int64{keyset.Never, shares.Phases[1].From, random.Int64N(shares.End)} {
			stored := must.Have(Decode(shares.Schedule, shares.Encode(0, until), shares.Encode(1, until)))
			shares.demand(t, stored, until)
			if stored.PlayedUntil != until {
				t.Errorf("the play ended at %d, want %d", stored.PlayedUntil, until)
			}
		}
	})
}

// The hash of that form is sealed, so it must not show in which order the play found the shares.
func TestPagesInAnyOrderHaveTheSameStoredForm(t *testing.T) {
	eachTable(func(shares table, random *rand.Rand) {
		shares.Close(shares.End)
		revisions, revised := shares.Revisions(), NewShares(shares.Schedule)
		for _, i := range random.Perm(len(revisions)) {
			revised.Revise(revisions[i])
		}
		shares.demand(t, revised, keyset.Never)
		for phase := range shares.Phases {
			if !bytes.Equal(shares.Encode(phase, keyset.Never), revised.Encode(phase, keyset.Never)) {
				t.Errorf("phase %d is stored otherwise", phase)
			}
		}
	})
}

func TestFirstDroppedIsAsIfEachTryWereDrawn(t *testing.T) {
	eachTable(func(shares table, random *rand.Rand) {
		lots := shares.Lots(1, 0)
		for range 2000 {
			first, period := random.Int64N(shares.End), 1+random.Int64N(1<<random.IntN(14))
			horizon, want := first+random.Int64N(shares.End-first), first
			for want < horizon && lots.Of(want) < shares.plain(want) {
				want += period
			}
			if got := shares.FirstDropped(0, OverUDP, lots, first, period, horizon); min(got, horizon) != min(want, horizon) {
				t.Fatalf("from %d to %d, every %d: it is %d, want %d", first, horizon, period, got, want)
			}
		}
	})
}

func TestDamagedSharesAreRefusedOrAtLeastCanBeRead(t *testing.T) {
	eachTable(func(shares table, random *rand.Rand) {
		data := shares.Encode(0, keyset.Never)
		refused := [][]byte{append(slices.Clone(data), 0), append([]byte{sharesFormat - 1}, data[1:]...)}
		for range 100 {
			refused = append(refused, data[:random.IntN(len(data))])
			changed := slices.Clone(data)
			changed[random.IntN(len(data))] = byte(random.Uint32())
			if read, err := Decode(shares.Schedule, changed, shares.Encode(1, keyset.Never)); err == nil {
				must.Have(Decode(shares.Schedule, read.Encode(0, keyset.Never)))
			}
		}
		for _, damaged := range refused {
			if _, err := Decode(shares.Schedule, damaged); err == nil {
				t.Fatalf("%d bytes of %d passed", len(damaged), len(data))
			}
		}
	})
}
