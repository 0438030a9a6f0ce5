package story_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/story"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

type fields = map[string]any

func drawPlan(r *rand.Rand) *plan.Plan {
	steps, at := "", 0
	actions := [][]string{{"sign: K2", "sign: K2"}, {"sign: K2", "sign: K1", "sign: K2"}}[r.IntN(2)]
	for i, action := range append([]string{"publish: K2"}, actions...) {
		at += 1 + r.IntN([]int{3, 50}[r.IntN(2)])
		steps += fmt.Sprintf("{id: s%d, at: %dd, %s}, ", i, at, action)
	}
	return must.Have(plan.Parse("plan", fmt.Appendf(nil, `start: 2027-01-01
end: %dd
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: 8}}
keys: {K1: {algorithm: 8}, K2: {algorithm: 8, bits: %d}}
initial: {publish: K1, sign: K1}
steps: [%s]`, at+40, 2048<<r.IntN(2), steps)))
}

func drawResolver(r *rand.Rand) fields {
	group := fields{"name": "box", "count": 1, "software": []string{"unbound", "bind", "knot"}[r.IntN(3)]}
	for _, fault := range []fields{
		{"updates": "manual"}, {"born": fmt.Sprint(r.IntN(80), "d2h")}, {"restarts": fields{"every": "7d"}},
		{"clock_offset": []string{"-3d", "40d"}[r.IntN(2)]}, {"state": []string{"lost", "read-only"}[r.IntN(2)]},
		{"tcp": false}, {"max_ttl": "1h"}, {"offline": fields{"at": fmt.Sprint(r.IntN(40), "d3h"), "for": "30d"}},
	} {
		for name, value := range fault {
			if r.IntN(3) == 0 {
				group[name] = value
			}
		}
	}
	return group
}

var supply = regexp.MustCompile(`^Put (K\d) in its (image|stored anchor state) before ([\d-]+)\.$`)

// follow does what the remedies say, each an hour before its deadline, and returns the mends that this takes.
func follow(remedies []string, group fields) (mends []fields) {
	undone := map[string]string{
		verdict.ClockError.Remedy(): "clock_offset", verdict.ReadOnlyState.Remedy(): "state",
		verdict.ResponseTooLarge.Remedy(): "tcp",
	}
	for _, remedy := range remedies {
		delete(group, undone[remedy])
		parts := supply.FindStringSubmatch(remedy)
		if parts == nil {
			continue
		}
		at := must.Have(time.Parse(time.DateOnly, parts[3])).Add(-time.Hour)
		if parts[2] == "image" {
			group["installs"] = fields{"at": at, "anchors": []string{"K1", parts[1]}}
		} else {
			mends = append(mends, fields{"owners": "box", "from": at, "add_keys": parts[1]})
		}
	}
	return mends
}

func TestWhatWouldHaveSavedItDoes(t *testing.T) {
	testsize.Long(t)
	for seed, followed := uint64(0), 0; followed < 500; seed++ {
		r := rand.New(rand.NewPCG(seed, 2))
		p, group := drawPlan(r), drawResolver(r)
		tell := func(mends []fields) *story.Story {
			text := must.Have(json.Marshal(fields{"groups": []fields{group}, "mends": mends}))
			stories, _ := tellAll(t, p, must.Have(population.Parse("box.yaml", text)))
			return stories[0]
		}
		before, was := tell(nil), fmt.Sprint(group)
		if len(before.Causes) == 0 {
			continue
		}
		followed++
		if after := tell(follow(before.Remedies, group)); len(after.Causes) > 0 {
			t.Errorf("seed %d, %s: after %q: %s", seed, was, strings.Join(before.Remedies, " "), after.Summary)
		}
	}
}
