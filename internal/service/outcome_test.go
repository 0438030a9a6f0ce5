package service_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

// atOnce returns a service whose writes all begin now, in whichever order they arrive.
func atOnce(t *testing.T, c *servicetest.Cluster) servicetest.Delivering {
	t.Helper()
	return servicetest.Delivering{Service: c, Delivery: service.Delivery{Since: must.Have(c.Version(t.Context()))}}
}

// atTheGate makes a run whose next step is revoke, with all its reports.
func atTheGate(t *testing.T, c *servicetest.Cluster) journal.Run {
	t.Helper()
	request := shortRehearsal("r")
	request.Through = "switch"
	must.Have(c.Rehearse(t.Context(), request))
	return c.Compute(t, "r")
}

func TestOfTwoWordingsOfARealStepOneIsRefused(t *testing.T) {
	for name, second := range map[string]struct {
		actual       bool
		hour         int // The step is planned for midnight.
		note, reason string
		want         fault.Kind
	}{
		"another note, late":   {actual: true, hour: 9, note: "Bob was there", want: fault.Refused},
		"another reason, late": {actual: true, hour: 9, note: "Ann was there", reason: "it was late", want: fault.Refused},
		"the same words, late": {actual: true, hour: 9, note: "Ann was there"},

		"another note":   {actual: true, note: "Bob was there", want: fault.Refused},
		"another reason": {actual: true, note: "Ann was there", reason: "it was late", want: fault.Refused},
		"the same words": {actual: true, note: "Ann was there"},
		"a rehearsal":    {note: "Bob was there"},
	} {
		c, request := servicetest.New(), shortRehearsal("r")
		request.Actual = second.actual
		if !second.actual {
			request.Through = journal.Baseline
		}
		must.Have(c.Rehearse(t.Context(), request))
		ctx, together := t.Context(), atOnce(t, c)
		step := service.StepRequest{
			Run: "r", Step: "publish", Note: "Ann was there", RequestID: "ann",
			PerformedAt: time.Date(2027, 4, 11, second.hour, 0, 0, 0, time.UTC),
		}
		saved := must.Have(together.Step(ctx, step))
		step.Note, step.Reason = second.note, second.reason
		step.RequestID = "bob"
		for range 2 { // A repeat gets the same answer.
			if _, err := together.Step(ctx, step); fault.KindOf(err) != second.want {
				t.Errorf("%s: got %v, want %q", name, err, second.want)
			}
		}
		if must.Have(c.Run(ctx, "r")).Head != saved.Head {
			t.Errorf("%s: the second step changed the run", name)
		}
	}
}

func TestAnAnsweredRequestDoesNothingToALaterRunOfThatName(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	atTheGate(t, c)
	must.Have(c.Step(ctx, service.StepRequest{Run: "r", Step: "revoke"}))
	repeat := service.StepRequest{Run: "r", Step: "revoke", RequestID: "repeat"}
	must.Have(c.Step(ctx, repeat))
	resume := shortRehearsal("r")
	resume.RequestID = "resume"
	must.Have(c.Rehearse(ctx, resume))
	must.Have(c.Delete(ctx, service.RunRequest{Run: "r"}))

	later := atTheGate(t, c)
	for _, answer := range []journal.Run{must.Have(c.Step(ctx, repeat)), must.Have(c.Rehearse(ctx, resume))} {
		if !answer.Deleted {
			t.Errorf("a late copy is answered with a run of %d steps", answer.Saved)
		}
	}
	if run := must.Have(c.Run(ctx, "r")); run.Head != later.Head {
		t.Errorf("a late copy changed the later run, which has %d steps", run.Saved)
	}
}

func TestAWriteThatWasNeverAnsweredSparesALaterRunOfThatName(t *testing.T) {
	c := servicetest.New()
	atTheGate(t, c)
	late := atOnce(t, c)
	must.Have(c.Delete(t.Context(), service.RunRequest{Run: "r"}))
	atTheGate(t, c)
	_, stepped := late.Step(t.Context(), service.StepRequest{Run: "r", Step: "revoke"})
	_, branched := late.Branch(t.Context(), service.BranchRequest{Run: "r", At: "switch", Name: "b"})
	_, cancelled := late.Cancel(t.Context(), service.RunRequest{Run: "r"})
	for i, err := range []error{stepped, branched, cancelled} {
		if fault.KindOf(err) != fault.NotFound || !strings.Contains(err.Error(), "r was deleted") {
			t.Errorf("write %d gives %v", i+1, err)
		}
	}
}

func TestAWaitEndsWhenAnotherRunTakesTheName(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	first := must.Have(c.Rehearse(ctx, shortRehearsal("r")))
	must.Have(c.Delete(ctx, service.RunRequest{Run: "r"}))
	atTheGate(t, c)
	if _, err := service.Await(ctx, c, first, service.Wait{}); fault.KindOf(err) != fault.NotFound {
		t.Errorf("got %v", err)
	}
}

// The first copy is still on its way when its repeat turns out to be bad input.
func TestBadInputIsFinalToo(t *testing.T) {
	c, request := servicetest.New(), shortRehearsal("r")
	request.Actual = true
	must.Have(c.Rehearse(t.Context(), request))
	ctx, together := t.Context(), atOnce(t, c)
	step := service.StepRequest{Run: "r", Step: "publish", PerformedAt: time.Date(2027, 4, 11, 0, 0, 0, 0, time.UTC)}
	if _, err := together.Step(ctx, step); fault.KindOf(err) != fault.BadInput {
		t.Fatalf("a step without a note gives %v", err)
	}
	step.Note = "Ceremony"
	if _, err := together.Step(ctx, step); fault.KindOf(err) != fault.Refused {
		t.Errorf("the late copy gives %v", err)
	}
}

func TestOneRequestIDDoesNotAnswerForAnotherWrite(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	atTheGate(t, c)
	must.Have(c.Step(ctx, service.StepRequest{Run: "r", Step: "switch", RequestID: "1"}))
	_, err := c.Step(ctx, service.StepRequest{Run: "r", Step: "revoke", RequestID: "1"})
	if fault.KindOf(err) != fault.BadInput {
		t.Errorf("got %v", err)
	}
}

func TestARealRolloverMayBeRegisteredTwiceAtOnceWithOtherNotes(t *testing.T) {
	c, request := servicetest.New(), shortRehearsal("r")
	request.Actual = true
	must.Have(c.Rehearse(t.Context(), shortRehearsal("earlier")))
	ctx, together := t.Context(), atOnce(t, c)
	for _, note := range []string{"first try", "second try"} {
		request.Note, request.RequestID = note, note
		if _, err := together.Rehearse(ctx, request); err != nil {
			t.Errorf("%s: %v", note, err)
		}
	}
}

func TestEachWordingOfAFindingIsSavedOnce(t *testing.T) {
	c := realRollover(t, soundClinic, 1)
	together, before := atOnce(t, c), must.Have(c.Run(t.Context(), "real"))
	save := func(s service.Service, note string) {
		found := report.Signals{Day: planDay(20), Sources: 40, Keys: []string{"K2"}}
		must.Have(s.SaveSignals(t.Context(), service.SignalsRequest{Run: "real", Inputs: before.Inputs, Signals: found, Note: note}))
	}
	for _, note := range []string{"north", "south", "north"} {
		save(together, note)
	}
	amendResolvers(t, c, text(lateClinic))
	save(c, "north")
	var notes []string
	for _, entry := range must.Have(c.Journal(t.Context(), "real")).Entries {
		if entry.Kind == journal.KindSignals {
			notes = append(notes, entry.Note)
		}
	}
	if !slices.Equal(notes, []string{"north", "south"}) {
		t.Errorf("the findings have the notes %q", notes)
	}
}

func TestALateWriteSparesANewSweepOfTheSameName(t *testing.T) {
	for _, again := range []string{"trial", "renamed"} {
		c := servicetest.New()
		sweep := func(prefix string) {
			for _, suffix := range []string{"-1", "-2"} {
				request := shortRehearsal(prefix + suffix)
				request.Background, request.Sweep = true, "trial"
				must.Have(c.Rehearse(t.Context(), request))
			}
		}
		sweep("trial")
		late := atOnce(t, c)
		must.Have(c.Delete(t.Context(), service.RunRequest{Run: service.AllSweeps}))
		sweep(again)
		_, err := late.Delete(t.Context(), service.RunRequest{Run: "trial"})
		wantKind(t, err, fault.NotFound, "was deleted")
		_, err = late.Cancel(t.Context(), service.RunRequest{Run: "trial"})
		wantKind(t, err, fault.NotFound, "was deleted")
		if runs := must.Have(c.Runs(t.Context())); len(runs) != 2 || !runs[0].Pending() {
			t.Errorf("%s: %d runs are left, or they were cancelled", again, len(runs))
		}

		// It still takes the rest of a sweep that has only lost a run meanwhile.
		late = atOnce(t, c)
		must.Have(c.Delete(t.Context(), service.RunRequest{Run: again + "-1"}))
		must.Have(late.Delete(t.Context(), service.RunRequest{Run: "trial"}))
	}
}

func TestNobodyWaitsForTheReportsOfAnotherModel(t *testing.T) {
	c := servicetest.New()
	old := must.Have(c.Rehearse(t.Context(), shortRehearsal("r")))
	old.Model = "3"
	register := journal.Register{Outline: journal.Outline{Inputs: old.Inputs, Phases: old.Phases}}
	old = must.Have(c.Store.Write(t.Context(), journal.Command{Run: "old", Register: &register}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := service.Await(ctx, c, old, service.Wait{})
	wantKind(t, err, fault.Refused, "--new-model")

	// In an upgrade, another replica may have that model.
	upgrading := service.NewLocal(service.Config{Store: c.Store, Survey: func(context.Context) service.Status {
		return service.Status{Nodes: []service.Node{{Name: "replica-2", Role: "journal", Up: true, Condition: service.OtherRelease}}}
	}})
	_, err = upgrading.Explain(ctx, "old", "modern-1")
	wantKind(t, err, fault.Unavailable, "ask replica-2")
}

func TestARealRolloverLosesNoNoteOfAnEqualAmendment(t *testing.T) {
	c := realRollover(t, soundClinic, 1)
	together := atOnce(t, c)
	amend := func(s service.Service, note string) (journal.Run, error) {
		return s.Amend(t.Context(), service.AmendRequest{Run: "real", Population: text(lateClinic), Note: note})
	}
	first := must.Have(amend(together, "north"))
	for _, note := range []string{"", "north"} {
		if must.Have(amend(c, note)).Head != first.Head {
			t.Errorf("a repeat with the note %q saved something", note)
		}
	}
	second := must.Have(amend(together, "south"))
	if entries := must.Have(c.Journal(t.Context(), "real")).Entries; entries[len(entries)-1].Note != "south" {
		t.Error("the second note is not kept")
	}
	amendResolvers(t, c, text(soundClinic))
	for _, note := range []string{"north", "west", ""} {
		if must.Have(amend(together, note)).Population == second.Population {
			t.Errorf("a late copy with the note %q undid a later amendment", note)
		}
	}
	if entries := must.Have(c.Journal(t.Context(), "real")).Entries; entries[len(entries)-1].Note != "west" {
		t.Error("the late copy's note is not kept")
	}
}

func TestALateCopyOfAFindingLiftsNoLaterLag(t *testing.T) {
	c := realRollover(t, soundClinic, 2)
	late := atOnce(t, c)
	good := service.SignalsRequest{
		Run: "real", Inputs: must.Have(saveFinding(t, c, finding(70, 100))).Inputs, Signals: finding(70, 100),
		Note: "first try",
	}
	must.Have(saveFinding(t, c, finding(70, 100, "K2")))
	head := must.Have(late.SaveSignals(t.Context(), good)).Head
	if entries := must.Have(c.Journal(t.Context(), "real")).Entries; entries[len(entries)-1].Note != good.Note {
		t.Error("the late copy's note is not kept")
	}
	if must.Have(c.SaveSignals(t.Context(), good)).Head != head {
		t.Error("its repeat saved something")
	}
	must.Have(saveFinding(t, c, finding(65, 100))) // The standing is worked out anew.
	wantKind(t, revokeWithoutReason(t, c), fault.Refused, causeLag)
}
