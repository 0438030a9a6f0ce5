package census

import (
	"testing"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/profile"
)

func TestNoFloodIsSampledMoreThinlyThanTheMarginAllows(t *testing.T) {
	for _, name := range profile.Names() {
		p, _ := profile.Builtin(name)
		for users := int64(1); users < 1e6; users += users/3 + 1 {
			b := &population.Behaviour{Profile: p, Users: users}
			if denser := loudness(b); resolver.Loudest(b) > load.Rate(denser)*load.PerSecond {
				t.Errorf("%s with %d users is sampled only %d times as densely", name, users, denser)
			}
		}
	}
}
