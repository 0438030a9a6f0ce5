package reference_test

import (
	"cmp"
	"math"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// loadErrors holds how far the rule's load is known to be out, where that is more than 5% of the queries.
var loadErrors = map[string]float64{
	"a starved site spills, with fixed pauses": 0.3, // the only one that is too low
	"chance overloads a small site":            0.3,
	"retries over UDP starve TCP":              0.3,
	"retries keep a site down":                 0.2,
	"a starved site of BIND's probes":          0.55,
	"BIND's probes beside a short TTL":         0.15,
	"an outage ends":                           0.2,
}

// The engine and Rehearse share the census and Solve, so only this count is independent of both.
func TestReportedLoadAgreesWithCountingEveryQuery(t *testing.T) {
	for _, c := range trials {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			timeline, roster := c.bind(t, 1)
			phases := must.Have(reference.Rehearse(t.Context(), timeline, roster)).Loads
			for site, transports := range must.Have(reference.PlayEveryQuery(t.Context(), timeline, roster, 1)).Queries {
				for transport, played := range transports {
					offered, dropped := totalLoad(phases, site, transport)
					margin := cmp.Or(loadErrors[c.name], 0.05) * float64(played.Offered)
					lost := played.Offered - played.Served
					if math.Abs(float64(offered-played.Offered)) > margin || math.Abs(float64(dropped-lost)) > margin {
						t.Errorf("site %d, transport %d: %d of %d dropped by the rule, %d of %d played", site, transport, dropped, offered, lost, played.Offered)
					}
				}
			}
		})
	}
}

func totalLoad(phases [][]report.Site, site, transport int) (offered, dropped int64) {
	for _, sites := range phases {
		load := [...]report.Load{keyset.UDP: sites[site].UDP, keyset.TCP: sites[site].TCP}[transport]
		offered, dropped = offered+load.Offered, dropped+load.Dropped
	}
	return offered, dropped
}
