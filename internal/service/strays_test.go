package service_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal/journaltest"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

func rehearseRow(t *testing.T, s service.Service, run, id string) error {
	t.Helper()
	request := shortRehearsal(run)
	request.Population = must.Have(service.Upload(t.Context(), s, must.Have(population.Parse("a.csv", []byte("id\n"+id)))))
	_, err := s.Rehearse(t.Context(), request)
	return err
}

func TestADeletionFreesAllInputsOfARefusedWrite(t *testing.T) {
	store := journaltest.New()
	s := service.NewLocal(service.Config{Store: store, Compute: servicetest.New().Coordinator()})
	must.Have(0, rehearseRow(t, s, "taken", "a"))
	if err := rehearseRow(t, s, "taken", "b"); fault.KindOf(err) != fault.Refused {
		t.Fatal(err)
	}
	must.Have(0, s.PutBlobs(t.Context(), [][]byte{[]byte(`{"signals": "that a write is about to name"}`)}))
	must.Have(s.Delete(t.Context(), service.RunRequest{Run: "taken"}))
	if left := must.Have(store.FindBlobs(func([]byte) bool { return true })); len(left) != 1 {
		t.Errorf("%d blobs are left, want only the upload", len(left))
	}
}

func TestADeletionEndsThoughANewPopulationBeatsEachTry(t *testing.T) {
	store := journaltest.New()
	s := service.NewLocal(service.Config{Store: store, Compute: servicetest.New().Coordinator()})
	must.Have(0, rehearseRow(t, s, "old", "a"))
	rivals, within := 0, false
	store.Now = func() time.Time { // It is asked just before each write.
		if !within && rivals < 100 {
			within, rivals = true, rivals+1
			must.Have(0, rehearseRow(t, s, fmt.Sprint("r", rivals), fmt.Sprint("h", rivals)))
			within = false
		}
		return time.Now()
	}
	if run := must.Have(s.Delete(t.Context(), service.RunRequest{Run: "old"})); !run.Deleted || rivals == 100 {
		t.Errorf("the deletion waited for all %d rivals", rivals)
	}
}

func TestAStudyThatCannotBeReadCountsAsNone(t *testing.T) {
	c, ctx := servicetest.New(), t.Context()
	run := must.Have(c.Rehearse(ctx, shortRehearsal("r")))
	must.Have(0, service.KeepResult(ctx, c, run, "sensitivity", "a text"))
	got, err := service.KeptResult[struct{ Run string }](ctx, c, must.Have(c.Run(ctx, "r")), "sensitivity")
	if got != nil || err != nil {
		t.Errorf("got %v and %v", got, err)
	}
}

func TestADeletionFreesAnUploadThatFilledTheDisk(t *testing.T) {
	store := journaltest.New()
	s := service.NewLocal(service.Config{Store: store, Compute: servicetest.New().Coordinator()})
	must.Have(0, rehearseRow(t, s, "first", "a"))
	must.Have(0, rehearseRow(t, s, "second", "a"))
	inventory := must.Have(population.Parse("b.csv", []byte("id\nb")))
	sparedBy := func(run string) bool {
		must.Have(s.Delete(t.Context(), service.RunRequest{Run: run}))
		_, err := s.Blob(t.Context(), string(must.Have(inventory.Manifest.Inventory[0].Hash.MarshalText())))
		return err == nil
	}
	must.Have(service.Upload(t.Context(), s, inventory))
	if err := s.PutBlobs(journaltest.WithoutRoom(t.Context()), [][]byte{[]byte("the rest")}); err == nil {
		t.Fatal("the disk is not full")
	}
	if sparedBy("first") {
		t.Error("the refused upload keeps its room")
	}
	must.Have(service.Upload(t.Context(), s, inventory))
	if !sparedBy("second") {
		t.Error("a later upload is not spared")
	}
}

func TestADeletionAfterARestartFreesAnUploadThatFilledTheDisk(t *testing.T) {
	config := service.Config{Store: journaltest.JustStarted(), Compute: servicetest.New().Coordinator()}
	s := service.NewLocal(config)
	must.Have(0, rehearseRow(t, s, "first", "a"))
	inventory := must.Have(population.Parse("b.csv", []byte("id\nb")))
	must.Have(service.Upload(t.Context(), s, inventory))
	if err := s.PutBlobs(journaltest.WithoutRoom(t.Context()), [][]byte{[]byte("the rest")}); err == nil {
		t.Fatal("the disk is not full")
	}
	s = service.NewLocal(config)
	must.Have(s.Delete(t.Context(), service.RunRequest{Run: "first"}))
	spared := errors.New("the refused upload keeps its room")
	var wrong error
	if _, err := s.Blob(t.Context(), string(must.Have(inventory.Manifest.Inventory[0].Hash.MarshalText()))); err == nil {
		wrong = spared
	}
	known.Issue(t, wrong, spared)
}
