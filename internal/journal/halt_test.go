package journal_test

import (
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
)

func TestAClaimResumesARunAndItsSeedsOnlyIfTheyAwaitMemory(t *testing.T) {
	names := []string{"real", "real-seed-2"}
	for _, claimed := range names {
		for _, outgrown := range []journal.Memory{{}, {Worker: 64 << 20}} {
			l, o := journal.NewLedger(), outline(journal.Inputs{Plan: "publish"})
			o.Seeds = []journal.OtherSeed{{Seed: 2, Phases: o.Phases}}
			must.Have(0, apply(l, journal.Command{Run: "real", Register: &journal.Register{Outline: o}}).Err)
			halt := journal.Halt{Version: must.Have(l.Run(names[1])).Version, Reason: "no room", Outgrown: outgrown}
			must.Have(0, apply(l, journal.Command{Run: names[1], Halt: &halt}).Err)
			awaits := outgrown.Worker > 0
			if why := must.Have(l.Run("real")).Stopped(); strings.Contains(why.Error(), "over 64 MiB") != awaits {
				t.Errorf("with %+v: %v", outgrown, why)
			}
			err := apply(l, journal.Command{Run: claimed, Claim: &journal.Claim{Coordinator: "c"}}).Err
			for _, name := range names {
				if run := must.Have(l.Run(name)); run.Pending() != awaits || (err == nil) != awaits {
					t.Errorf("after a claim on %s (%v), %s is halted by %q", claimed, err, name, run.Halted)
				}
			}
		}
	}
}
