package examples_test

import (
	"testing"

	"halvard.example/rollcall/report"
)

// The cache has no users of its own, so only its client can keep the phase from being a go.
func TestAClientOfAnOpaqueCacheIsNeverCountedSafe(t *testing.T) {
	for _, candidates := range []string{"[]", "[{updates: automatic}, {updates: manual}]", "[{updates: manual}, {updates: automatic}]"} {
		phases, _ := rehearseSmall(t, `
  - {name: box, count: 1, users: 0, forwarding: strict, updates: opaque, candidates: `+candidates+`}
  - {name: client, count: 1, upstream: box}`)
		if got := phases[2].Decision; got != report.Undecided {
			t.Errorf("behind the candidates %s, the switch is %s", candidates, got)
		}
	}
}
