package population

import (
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
)

func TestOneThatFailsCoversEveryForecastThatIsLeftOut(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 1))
		all := make([]Behaviour, MaxBehaviours+r.IntN(2)*r.IntN(300))
		own, readings := 1+r.IntN(100), r.IntN(10)
		for k := own; k < len(all); k++ {
			b := &all[k]
			b.Users, b.Believed = int64(k), keyset.Span{From: keyset.Always, To: int64(2000 - k)}
			b.IsReading = r.IntN(10) < readings
			b.HoldOnly(r.Int64N(1000), keyset.Never)
		}
		limited := Resolver{Changing: true, Behaviours: slices.Clone(all)}
		limitForecasts(&limited)
		rest := limited.Behaviours[own]
		if len(limited.Behaviours) > MaxBehaviours || len(limited.Own()) != own || rest.LossPPB != draw.Billion {
			t.Fatalf("seed %d: %d behaviours, and the first forecast is %+v", seed, len(limited.Behaviours), rest)
		}
		for _, b := range all[own:] {
			isKept := slices.ContainsFunc(limited.Behaviours[own+1:], func(c Behaviour) bool { return c.Users == b.Users })
			if !isKept && (rest.Holds().From > b.Holds().From || rest.Believed.To < b.Believed.To) {
				t.Fatalf("seed %d: nothing stands for forecast %d", seed, b.Users)
			}
		}
	}
}
