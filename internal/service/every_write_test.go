package service_test

import (
	"context"
	"reflect"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/report"
)

// A scene has an operator's run, and one write that would change it.
type scene struct {
	*servicetest.Cluster
	t        *testing.T
	operator context.Context
	method   string
	request  any
	since    uint64
}

func newScene(t *testing.T, method string) *scene {
	s := &scene{Cluster: servicetest.New(), t: t, operator: service.WithActor(t.Context(), "operator"), method: method}
	must.Have(s.Store.Write(s.operator, journal.Command{ShutOut: &journal.ShutOut{Keys: []string{"revoked"}}}))
	run := s.register()
	s.since = must.Have(s.Version(s.operator))
	found := report.Signals{Day: planDay(1), Sources: 40, Keys: []string{"K1"}}
	s.request = map[string]any{
		"Rehearse":    s.registration("switch"),
		"Step":        service.StepRequest{Run: "r", Step: "publish"},
		"Approve":     service.ApproveRequest{Run: "r", Step: "revoke", Seal: run.Approval, Reason: "It is a drill"},
		"SaveSignals": service.SignalsRequest{Run: "r", Inputs: run.Inputs, Signals: found},
		"SaveWatch":   service.WatchRequest{Run: "r", Of: run.Position(), Looks: report.Watch{{At: time.Now()}}},
		"Amend":       service.AmendRequest{Run: "r", Plan: servicetest.Text(servicetest.Plan + "limits: {users_failing: 9%}")},
		"Branch":      service.BranchRequest{Run: "r", At: "publish", Name: "b"},
		"KeepStudy":   service.StudyRequest{Run: "r", Kind: "remedy", Of: run.Position(), Result: []byte("{}")},
		"Cancel":      service.RunRequest{Run: "r"},
		"Delete":      service.RunRequest{Run: "r"},
	}[method]
	if s.request == nil {
		t.Fatalf("add a request for %s", method)
	}
	return s
}

func (s *scene) registration(through string) service.RehearseRequest {
	return service.RehearseRequest{
		Run: "r", Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
		Through: through,
	}
}

// isActual reports whether only a real rollover takes the write. Such a run is never deleted.
func (s *scene) isActual() bool { return s.method == "Approve" }

func (s *scene) register() journal.Run {
	request := s.registration(journal.Baseline)
	if s.isActual() {
		request = s.registration("")
		request.Actual, request.Approvals = true, 2
	}
	must.Have(s.Rehearse(s.operator, request))
	for _, step := range []service.StepRequest{performed("publish", 10), performed("switch", 60)} {
		if s.isActual() {
			s.Compute(s.t, "r")
			step.Run = "r"
			must.Have(s.Step(s.operator, step))
		}
	}
	return s.Compute(s.t, "r")
}

// send makes a copy of the write, which began when the scene did unless it is fresh.
func (s *scene) send(sender journal.Sender, id string, fresh bool) (journal.Run, error) {
	request := reflect.New(reflect.TypeOf(s.request)).Elem()
	request.Set(reflect.ValueOf(s.request))
	request.FieldByName("RequestID").SetString(id)
	if !fresh {
		request.FieldByName("Since").SetUint(s.since)
	}
	name := "colleague"
	if sender.Planner {
		name = "planner"
	}
	ctx := journal.WithSender(service.WithActor(s.t.Context(), name), sender)
	answer := reflect.ValueOf(s.Local).MethodByName(s.method).Call([]reflect.Value{reflect.ValueOf(ctx), request})
	err, _ := reflect.TypeAssert[error](answer[1])
	return answer[0].Interface().(journal.Run), err
}

// changesNothing sends a copy, and demands that it gets an error of some kind, or none, and that no run changes.
func (s *scene) changesNothing(sender journal.Sender, id string, want fault.Kind) journal.Run {
	s.t.Helper()
	before := must.Have(s.Runs(s.operator))
	run, err := s.send(sender, id, false)
	if fault.KindOf(err) != want || !reflect.DeepEqual(before, must.Have(s.Runs(s.operator))) {
		s.t.Errorf("the copy %q of %+v got %v, want %q and no change", id, sender, err, want)
	}
	return run
}

func TestEveryWritePassesTheSameChecks(t *testing.T) {
	sound := journal.Sender{Key: "sound", Issuer: "current"}
	for method := range reflect.TypeFor[service.Service]().Methods() {
		if method.Type.NumIn() != 2 || method.Type.In(1).Kind() != reflect.Struct ||
			method.Type.Out(0) != reflect.TypeFor[journal.Run]() {
			continue
		}
		t.Run(method.Name, func(t *testing.T) {
			s := newScene(t, method.Name)
			s.changesNothing(journal.Sender{Key: "revoked"}, "of a revoked key", fault.Forbidden)
			s.changesNothing(journal.Sender{Key: "sound", Generation: "revoked"}, "of a revoked name", fault.Forbidden)
			s.changesNothing(journal.Sender{Key: "sound", Issuer: "revoked"}, "of a retired authority", fault.Forbidden)
			if method.Name != "Branch" {
				s.changesNothing(journal.Sender{Planner: true}, "of a planner", fault.Forbidden)
			}
			must.Have(s.send(sound, "first", false))
			s.changesNothing(sound, "late", "")
			s.changesNothing(journal.Sender{Key: "revoked"}, "first", "")
			if s.isActual() {
				return
			}
			scenes := map[*scene]fault.Kind{s: ""}
			if method.Name != "Delete" { // Whoever deletes the run saves that write.
				scenes[newScene(t, method.Name)] = fault.NotFound
			}
			for s, want := range scenes {
				for _, run := range must.Have(s.Runs(s.operator)) {
					must.Have(s.Delete(s.operator, service.RunRequest{Run: run.Name}))
				}
				s.register()
				if method.Name != "Rehearse" { // That might be a copy of the write that made the namesake.
					must.Have(s.send(sound, "for the namesake", true))
				}
				if run := s.changesNothing(sound, "for the deleted run", want); want == "" && !run.Deleted {
					t.Error("a late copy was answered with the namesake")
				}
			}
		})
	}
}

func TestTwoEqualLooksAtOnceKeepBothNotes(t *testing.T) {
	s := newScene(t, "Approve")
	look := service.WatchRequest{
		Run: "r", Of: must.Have(s.Run(s.operator, "r")).Position(), Looks: report.Watch{{At: time.Now()}},
	}
	look.Since = s.since
	for _, look.Note = range []string{"first", "second"} {
		must.Have(s.SaveWatch(s.operator, look))
		if !must.Have(s.Journal(s.operator, "r")).HasWords(look.Note, "") {
			t.Errorf("the %s note is lost", look.Note)
		}
	}
}
