package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"strings"
	"sync"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/report"
)

// An interruptedService computes a run while somebody waits for it.
// A rival acts once, just before the first report is read or the first finding is saved.
type interruptedService struct {
	*servicetest.Cluster
	t     *testing.T
	rival func()
}

func (s *interruptedService) Watch(_ context.Context, name string, _ uint64) (service.Progress, error) {
	return service.Progress{Run: s.Compute(s.t, name)}, nil
}

func (s *interruptedService) interrupt() {
	if rival := s.rival; rival != nil {
		s.rival = nil
		rival()
	}
}

func (s *interruptedService) Report(ctx context.Context, name string) (report.Report, error) {
	s.interrupt()
	return s.Cluster.Report(ctx, name)
}

func (s *interruptedService) SaveSignals(ctx context.Context, request service.SignalsRequest) (journal.Run, error) {
	s.interrupt()
	return s.Cluster.SaveSignals(ctx, request)
}

// amendedMeanwhile returns a service whose rival amends the run "r", which is a no-go before and after.
func amendedMeanwhile(t *testing.T) *interruptedService {
	s := &interruptedService{Cluster: servicetest.New(), t: t}
	s.rival = func() {
		must.Have(s.Amend(t.Context(), service.AmendRequest{Run: "r", Update: servicetest.Text("id,users\nnew,1\n")}))
	}
	return s
}

func noGo(actual bool) service.RehearseRequest {
	return service.RehearseRequest{
		Run: "r", Plan: servicetest.Text(servicetest.Plan + "limits: {users_failing: 1%, after: 72h}\n"),
		Population: servicetest.Text(servicetest.Population), Actual: actual,
	}
}

func quietApp() *app { return &app{stdout: io.Discard, stderr: io.Discard, json: true} }

func TestANoGoThatIsAmendedDuringTheWaitIsStillRefused(t *testing.T) {
	s := amendedMeanwhile(t)
	err := quietApp().finishRehearsal(t.Context(), s, must.Have(s.Rehearse(t.Context(), noGo(true))))
	if fault.KindOf(err) != fault.Refused || !strings.Contains(err.Error(), "switch is no-go") {
		t.Errorf("got %v", err)
	}
}

func TestAWriteWhoseRunIsDeletedDuringTheWaitSaysThatItWasSaved(t *testing.T) {
	s := amendedMeanwhile(t)
	s.rival = func() { must.Have(s.Delete(t.Context(), service.RunRequest{Run: "r"})) }
	witness := &writeWitness{Service: s}
	run := must.Have(witness.Rehearse(t.Context(), noGo(false)))
	var printed strings.Builder
	a := quietApp()
	a.stdout = &printed
	err := a.explain(witness, a.finishRehearsal(t.Context(), witness, run))
	if fault.KindOf(err) != fault.Refused || !strings.Contains(printed.String(), `"stopped": "r was deleted`) {
		t.Errorf("got %v, and the report %s", err, &printed)
	}
}

func TestARunThatIsDeletedBeforeItsWriteIsAnsweredKeepsItsSeed(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	creation, step := noGo(false), service.StepRequest{Run: "r", Step: "publish", RequestID: "step"}
	creation.Seed, creation.RequestID = 7, "creation"
	created := must.Have(c.Rehearse(ctx, creation))
	must.Have(c.Step(ctx, step))
	must.Have(c.Delete(ctx, service.RunRequest{Run: "r"}))

	creator, stepper := &writeWitness{Service: c}, &writeWitness{Service: c}
	for witness, run := range map[*writeWitness]journal.Run{
		creator: must.Have(creator.Rehearse(ctx, creation)),
		stepper: must.Have(stepper.Step(ctx, step)),
	} {
		var printed bytes.Buffer
		a := quietApp()
		a.stdout = &printed
		err := a.explain(witness, a.finishRehearsal(ctx, witness, run))
		var left report.Report
		unread := json.Unmarshal(printed.Bytes(), &left)
		if fault.KindOf(err) != fault.Refused || unread != nil || left.Seed != 7 || left.Resolvers != created.Resolvers {
			t.Errorf("got %v, and the report %s", err, &printed)
		}
	}
}

func TestAWriteStaysWithTheRunThatItsCommandHasRead(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	witness := &writeWitness{Service: c}
	must.Have(c.Rehearse(ctx, noGo(false)))
	must.Have(witness.Run(ctx, "r"))
	must.Have(c.Delete(ctx, service.RunRequest{Run: "r"}))
	namesake := must.Have(c.Rehearse(ctx, noGo(true)))
	_, err := witness.Amend(ctx, service.AmendRequest{Run: "r", Update: servicetest.Text("id,users\nnew,1\n")})
	if fault.KindOf(err) != fault.NotFound || must.Have(c.Run(ctx, "r")).Head != namesake.Head {
		t.Errorf("got %v, or the namesake has changed", err)
	}
}

func TestAFindingIsComparedAgainAfterAnAmendment(t *testing.T) {
	s := amendedMeanwhile(t)
	must.Have(s.Rehearse(t.Context(), noGo(false)))
	_, err := quietApp().compareSignals(t.Context(), s, "r", oneSignal(true))
	if err != nil || must.Have(s.Run(t.Context(), "r")).Signals == nil {
		t.Errorf("the finding is not saved: %v", err)
	}
}

// amendedBeforeShares moves a date just before it is first asked for a run's shares.
type amendedBeforeShares struct {
	*servicetest.Cluster
	t    *testing.T
	once sync.Once
}

func (s *amendedBeforeShares) Shares(ctx context.Context, name string) ([][]byte, error) {
	s.once.Do(func() {
		must.Have(s.Cluster.Shares(ctx, name)) // Those of the phases that stay are then at hand.
		later := strings.Replace(servicetest.Plan, "at: 80d", "at: 85d", 1)
		must.Have(s.Amend(ctx, service.AmendRequest{Run: name, Plan: servicetest.Text(later)}))
	})
	defer s.Compute(s.t, name)
	return s.Cluster.Shares(ctx, name)
}

func TestSignalsAreComparedAgainIfTheRunChangesWhileItIsRead(t *testing.T) {
	for _, save := range []bool{false, true} {
		s := &amendedBeforeShares{Cluster: servicetest.New(), t: t}
		must.Have(s.Rehearse(t.Context(), service.RehearseRequest{
			Run: "r", Plan: servicetest.Text(servicetest.Plan), Through: "switch",
			Population: servicetest.Text("groups: [{name: all, count: 3}]"),
		}))
		s.Compute(t, "r")
		if _, err := quietApp().compareSignals(t.Context(), s, "r", oneSignal(save)); err != nil {
			t.Errorf("saving is %v: %v", save, err)
		}
	}
}

func TestSignalsWaitForReportsThatAreBeingComputed(t *testing.T) {
	s := &interruptedService{Cluster: servicetest.New(), t: t}
	must.Have(s.Rehearse(t.Context(), noGo(false)))
	if _, err := quietApp().compareSignals(t.Context(), s, "r", oneSignal(false)); err != nil {
		t.Error(err)
	}
}

func oneSignal(save bool) observation {
	return observation{save: save, Signals: observe.Signals{
		Log:  must.Have(signals.Parse("log", strings.NewReader("2027-05-21 source 1,2\n"))),
		Tags: map[string]string{"1": "K1", "2": "K2"},
	}}
}

// namesTaken refuses every run, and notes the last name that it was asked for.
type namesTaken struct {
	service.Service
	asked string
}

func (s *namesTaken) Rehearse(_ context.Context, request service.RehearseRequest) (journal.Run, error) {
	s.asked = request.Run
	return journal.Run{}, fault.Refusedf("the name is taken")
}

func TestADerivedNameIsNotThatOfAnEarlierModel(t *testing.T) {
	const underModel3 = "short-c6a90df7"
	s, request := new(namesTaken), noGo(false)
	request.Run = ""
	if _, err := register(t.Context(), s, request, "short"); err == nil || s.asked == "" || s.asked == underModel3 {
		t.Errorf("it asked for %q, and got %v", s.asked, err)
	}
}

func TestACommandThatHasSavedARunNeverBlamesItsInput(t *testing.T) {
	for background, want := range map[bool]fault.Kind{false: fault.Unavailable, true: fault.BadInput} {
		witness := &writeWitness{Service: servicetest.New()}
		must.Have(witness.Rehearse(t.Context(), service.RehearseRequest{
			Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
			Background: background, Sweep: "sweep",
		}))
		if err := new(app).explain(witness, fault.BadInputf("cannot be written")); fault.KindOf(err) != want {
			t.Errorf("got %v, want the kind %s", err, want)
		}
	}
}
