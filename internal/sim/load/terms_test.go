package load

import (
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/keyset"
)

func TestShortfallsNeverOpenMoreConnectionsThanASiteHas(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		site := &keyset.Site{Idle: 1 + random.Int64N(40), Connections: 40 + random.Int64N(300)}
		// opened has the idle time before second zero, and then as many as may be answered in each.
		opened, left := make([]Rate, site.Idle), site.Connections
		for range 5 {
			burst := random.Int64N(left + 1)
			opened[random.Int64N(site.Idle)] += Rate(burst) * PerSecond
			left -= burst
		}
		shortfalls := Shortfalls(site, 0, opened)
		for now := range 3 * site.Idle {
			answered, open := site.Connections/site.Idle, Rate(0)
			for _, short := range shortfalls {
				if short.Contains(now) {
					answered = short.PerSecond
				}
			}
			opened = append(opened[1:], Rate(answered)*PerSecond)
			for _, some := range opened {
				open += some
			}
			if open.Whole() > site.Connections {
				t.Fatalf("seed %d: %d of %d are open in second %d", seed, open.Whole(), site.Connections, now)
			}
		}
	}
}
