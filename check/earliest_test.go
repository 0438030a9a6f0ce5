package check

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
)

func TestAStepOnItsEarliestDateKeepsTheRule(t *testing.T) {
	testsize.Long(t)
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 1))
		actions := [][]string{
			{"publish: B", "sign: B"}, {"publish: B", "sign: B", "sign: A", "sign: B"},
			{"publish: B", "remove: B", "publish: B", "sign: [A, B]", "sign: B"}, {"publish: B, sign: B"},
		}[r.IntN(4)]
		steps, at := "", 0
		for i, action := range append(actions, "revoke: A", "remove: A") {
			at += 1 + r.IntN([]int{30, 1000}[r.IntN(2)])
			ttl := []string{"", "", ", dnskey_ttl: 1h", ", dnskey_ttl: 6d"}[r.IntN(4)]
			steps += fmt.Sprintf("{id: s%d, at: %dh, %s%s}, ", i, at, action, ttl)
		}
		p, result := judge(t, steps, "200d", "400d")
		for _, f := range result.Findings {
			i := p.StepIndex(f.Step)
			if f.Earliest == nil || i < 0 || !f.At.Equal(p.Time(p.Steps[i].At)) {
				continue
			}
			moved := must.Have(p.Validated())
			for j := i; j < len(p.Steps); j++ {
				moved.Steps[j].At += f.Earliest.Unix() - f.At.Unix()
			}
			again := func(g Finding) bool { return g.Rule == f.Rule && g.Step == f.Step }
			if slices.ContainsFunc(must.Have(Plan(moved)).Findings, again) {
				t.Fatalf("%s: %s still breaks %s on %s", steps, f.Step, f.Rule, f.Earliest)
			}
		}
	}
}
