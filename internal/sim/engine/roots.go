package engine

import (
	"fmt"
	"maps"
	"sync"
	"weak"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// What a root has learned holds for any seed, and any population with the same first date. It changes no result.
// So the seeds of a sweep and the variants of a search share a root, until the last of their jobs is collected.
var roots = struct {
	sync.Mutex
	byPlan map[string]weak.Pointer[fastforward.Root]
}{byPlan: map[string]weak.Pointer[fastforward.Root]{}}

// rootFor returns the root of another job of a plan, if that has room to learn more, or else a new one.
func rootFor(p *plan.Plan, timeline *keyset.Timeline) *fastforward.Root {
	hash := fmt.Sprint(p.Hash(), " ", timeline.FirstDate)
	roots.Lock()
	defer roots.Unlock()
	if root := roots.byPlan[hash].Value(); root != nil && root.Roomy() {
		return root
	}
	maps.DeleteFunc(roots.byPlan, func(_ string, root weak.Pointer[fastforward.Root]) bool {
		return root.Value() == nil
	})
	root := fastforward.NewRoot(root.NewWorld(timeline))
	root.Enlarge(memory.Budget() / 16)
	roots.byPlan[hash] = weak.Make(root)
	return root
}
