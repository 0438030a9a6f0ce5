package journal_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
)

func TestAPlannerChangesOnlyTheirOwnRehearsals(t *testing.T) {
	o, other := outline(journal.Inputs{Plan: "publish"}), outline(journal.Inputs{Plan: "publish@2"})
	at := journal.Position{Inputs: o.Inputs}
	rehearsal, actual := journal.Register{Outline: o}, journal.Register{Outline: o, Actual: true}
	swept := func(sweep string) *journal.Register {
		return &journal.Register{Outline: o, Background: true, Sweep: sweep}
	}
	setting := []journal.Command{
		{Actor: "pat", Run: "real", Register: &actual}, // Pat was an operator once.
		{Actor: "pat", Run: "own", Register: &rehearsal},
		{Actor: "ann", Run: "anns", Register: &rehearsal},
		{Actor: "ann", Run: "cancelled", Register: &rehearsal},
		{Actor: "ann", Run: "cancelled", Cancel: true},
		{Actor: "pat", Run: "s1", Register: swept("own-sweep")},
		{Actor: "ann", Run: "s2", Register: swept("anns-sweep")},
		{Actor: "pat", Run: "s2", Register: swept("own-sweep")},
	}
	for _, parent := range []string{"own", "anns"} {
		forecast := journal.Branch{Register: *swept(""), Parent: parent, ParentInputs: o.Inputs}
		setting = append(setting, journal.Command{Actor: "ann", Run: parent + "-forecast-01234567", Branch: &forecast})
	}
	branch := &journal.Branch{Register: rehearsal, Parent: "real", ParentInputs: o.Inputs}
	allowed := []journal.Command{
		{Run: "new", Register: &rehearsal},
		{Run: "new", Branch: branch},
		{Run: "own", Delete: &journal.Delete{Runs: []string{"own", "own-forecast-01234567"}}},
		{Run: "own", Cancel: true, CancelAlso: []string{"own-forecast-01234567"}},
		{Run: "own-sweep", Delete: &journal.Delete{Runs: []string{"s1"}, Sweep: "own-sweep"}},
		{Run: "s1", Cancel: true, CancelAlso: []string{"s2"}, CancelSweeps: []string{"own-sweep"}},
	}
	forbidden := []journal.Command{
		{Run: "new", Register: &actual},
		{Run: "cancelled", Register: &rehearsal},
		{Run: "s2", Register: &rehearsal},
		{Run: "anns-forecast-01234567", Cancel: true},
		{Run: "real", Register: &rehearsal, Note: "A remark"},
		{Run: "real", KeepStudy: must.Have(journal.NewKeepStudy("remedy", at, []byte("{}")))},
		{Run: "real-forecast-01234567", Branch: branch},
		{Run: "real", Approve: &journal.Approve{Step: "publish"}},
		{Run: "real", Observe: &journal.Observe{}},
		{Run: "anns-sweep", Delete: &journal.Delete{Sweep: "anns-sweep"}},
		{Run: "sweeps", Delete: &journal.Delete{Runs: []string{"s1", "s2"}}},
		{Run: "s2", Cancel: true, CancelSweeps: []string{"anns-sweep"}},
	}
	for run, list := range map[string]*[]journal.Command{"own": &allowed, "anns": &forbidden, "real": &forbidden} {
		*list = append(*list,
			journal.Command{Run: run, Step: &journal.Step{ID: "publish", After: at}},
			journal.Command{Run: run, Amend: &journal.Amend{Outline: other, After: at}},
			journal.Command{Run: run, Cancel: true},
			journal.Command{Run: run, Delete: &journal.Delete{Runs: []string{run}}})
	}
	for want, commands := range map[fault.Kind][]journal.Command{"": allowed, fault.Forbidden: forbidden} {
		for _, c := range commands {
			ledger := journal.NewLedger()
			for _, earlier := range setting {
				must.Have(0, apply(ledger, earlier).Err)
			}
			c.Actor, c.Planner = "pat", true
			if err := apply(ledger, c).Err; fault.KindOf(err) != want {
				t.Errorf("%s: got %v, want %q", must.Have(c.Encode()), err, want)
			}
		}
	}
}
