package reference_test

import (
	"testing"

	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// loadErrors holds how far the rule's load is known to be out, where that is more than 5% of the queries.
// Each excuses only its own direction.
var loadErrors = map[string]float64{
	"a starved site spills, with fixed pauses": -0.3,
	"chance overloads a small site":            0.3,
	"retries over UDP starve TCP":              0.2,
	"retries keep a site down":                 0.2,
	"a starved site of BIND's probes":          0.4,
	"an outage ends":                           0.1,
}

// meanLoad holds the queries of a whole plan, as a mean over the seeds.
type meanLoad map[lane]struct{ offered, dropped float64 }

type lane struct{ site, transport int }

func (m meanLoad) add(at lane, offered, dropped int64) {
	sum := m[at]
	sum.offered += float64(offered) / float64(*seeds)
	sum.dropped += float64(dropped) / float64(*seeds)
	m[at] = sum
}

func (m meanLoad) addReported(phases [][]report.Site) {
	for _, sites := range phases {
		for i, site := range sites {
			for transport, load := range [...]report.Load{keyset.UDP: site.UDP, keyset.TCP: site.TCP} {
				m.add(lane{i, transport}, load.Offered, load.Dropped)
			}
		}
	}
}

func (m meanLoad) addPlayed(phases [][][keyset.Transports]reference.Queries) {
	for _, sites := range phases {
		for i, site := range sites {
			for transport, q := range site {
				m.add(lane{i, transport}, q.Offered, q.Offered-q.Served)
			}
		}
	}
}

// The engine and Rehearse share the census and Solve, so only the played count is independent of both.
func (c trial) loadsAgree(t *testing.T, rule, played meanLoad) {
	t.Helper()
	for at, want := range played {
		got, known := rule[at], loadErrors[c.name]
		offered, dropped := got.offered-want.offered, got.dropped-want.dropped
		if min(offered, dropped) < min(known, -0.05)*want.offered || max(offered, dropped) > max(known, 0.05)*want.offered {
			t.Errorf("%+v: %.0f of %.0f dropped by the rule, %.0f of %.0f played",
				at, got.dropped, got.offered, want.dropped, want.offered)
		}
	}
}
