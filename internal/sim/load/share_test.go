package load

import (
	"math"
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// scheduleOf returns that of a plan with a day of past, and two phases of a day.
func scheduleOf(sites string) *Schedule {
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2030-01-01
end: 2d
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: later, at: 1d}]
sites: [`+sites+"]")))
	return NewSchedule(must.Have(keyset.BuildFromOrigin(p, -p.End/2)))
}

func (s Share) part() float64 { return float64(s) / float64(All) }

func TestALaneNeverServesMoreThanItsCapacityNorMuchLess(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	anySize := func(bits int) int64 { return random.Int64N(1 << random.IntN(bits)) }
	for range 100_000 {
		capacity, o := 1+anySize(24), Offered{Tries: Traffic{Rate(anySize(48))}, Floods: Traffic{Rate(anySize(48))}}
		site := Site{Capacity: [...]int64{capacity, keyset.Unlimited}}
		share, offered := site.Serve(&o)[keyset.UDP], o.Tries[0]+o.Floods[0]
		fair := min(float64(RoomFor(capacity))/float64(offered), 1) * float64(All)
		if (share == All) != (offered <= RoomFor(capacity)) || float64(share) > fair+1 || float64(share) < 0.965*fair-1 {
			t.Fatalf("a capacity of %d gives %+v the share %d, want %.0f", capacity, o, share, fair)
		}
		if share.Code().Share() != share {
			t.Fatalf("the code of %d stands for %d", share, share.Code().Share())
		}
	}
}

func TestOnlyWhatUDPAnswersGoesOnToTCP(t *testing.T) {
	shares := NewShares(scheduleOf("{name: a, udp_per_second: 64, tcp_per_second: 16}"))
	offered := Offered{Tries: Traffic{OverUDP - 1: 64 * PerSecond, OverTCP - 1: 32 * PerSecond, OverBoth - 1: 64 * PerSecond}}
	shares.Set(0, 0, shares.RegimeAt(0).Sites[0].Serve(&offered))
	for way, want := range map[Way]Share{OverUDP: 1 << 31, OverTCP: 1 << 30, OverBoth: 1 << 29} {
		if got := shares.Of(0, way, 0); got != want {
			t.Errorf("way %d has the share %.4f, want %.4f", way, got.part(), want.part())
		}
	}
}

// The play replays a resolver only if a share leaves the range of one of its draws.
func TestADrawGoesTheSameWayWithEveryShareInItsRange(t *testing.T) {
	random, shares := rand.New(rand.NewPCG(1, 2)), NewShares(scheduleOf("{name: a}"))
	settle := func(share, lot Share, most uint8) (d Draw, queries uint8) {
		shares.Guess(0, Guess{Span: keyset.Span{To: 1}, Shares: [...]Share{share, All}})
		same, queries := shares.Try(0, OverUDP, 0, lot, most)
		return Draw{Band: same}, queries
	}
	for range 20_000 {
		share, lot := max(Share(random.Uint32()>>random.IntN(6)), 1), Share(random.Uint32N(uint32(All)))
		most := uint8(random.IntN(10))
		d, queries := settle(share, lot, most)
		if d.Won() != (lot < share) || share < d.Least || share > d.Most {
			t.Fatalf("the lot %d against the share %d gives %+v", lot, share, d)
		}
		for _, other := range []Share{max(d.Least, 1), d.Most} {
			if again, sent := settle(other, lot, most); again.Won() != d.Won() || sent != queries {
				t.Fatalf("%+v with %d queries, but %+v with %d at the share %d", d, queries, again, sent, other)
			}
		}
	}
}

func TestLotsAreEvenAndIndependent(t *testing.T) {
	const tries = 100_000
	shares := NewShares(scheduleOf("{name: a}"))
	lots, other := shares.Lots(1, 0), *shares
	other.Lottery.Number = 1
	for name, beside := range map[string]func(now int64) Share{
		"the next second": func(now int64) Share { return lots.Of(now + 1) },
		"another kind":    shares.Lots(1, 1).Of, "another resolver": shares.Lots(2, 0).Of,
		"another lottery": other.Lots(1, 0).Of,
	} {
		var both float64
		for now := range int64(tries) {
			if lots.Of(now) < All/4 && beside(now) < All/2 {
				both++
			}
		}
		if math.Abs(both/tries-1.0/8) > 0.005 {
			t.Errorf("with %s, both win %.4f of the time, want an eighth", name, both/tries)
		}
	}
}

func TestACodeRoundsAShareDownByLessThanAThousandth(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		s := Share(random.Uint32()>>random.IntN(32)) | 1
		for _, s := range []Share{s, max(All-s+1, 1), s.Code().Share()} {
			if below := s.Code().Share(); below > s || s-below > s>>10 || below.Code() != s.Code() {
				t.Fatalf("%d is rounded to %d", s, below)
			}
		}
	}
}
