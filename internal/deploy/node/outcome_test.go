package node

import (
	"net/http"
	"testing"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

// Its sender never got the answer, and repeats the write with a key that has been revoked since.
func TestARevokedKeyIsToldThatItsWriteWasSaved(t *testing.T) {
	home := must.Have(folder.OpenOrCreate(t.TempDir(), 1, 1))
	frames, _ := startReplicas(t, home, "replica-1")
	address, ctx := frames[0].address(), t.Context()
	eve := must.Have(home.Admit(pki.Peer{Name: "eve", Role: pki.Operator})).Identity
	client := wire.NewClient(eve, pki.Replica)
	defer client.Close()
	post := func(id string) (run journal.Run, err error) {
		request := service.RehearseRequest{
			Run: id, RequestID: id,
			Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
		}
		err = client.JSON(ctx, http.MethodPost, address, "/v1/runs", request, &run)
		return run, err
	}
	must.Have(post("before"))
	admin := api.NewClient(clientOf(t, home, pki.Admin), []string{address})
	must.Have(admin.Revoke(ctx, api.RevokeRequest{
		ShutOut: journal.ShutOut{Member: "eve", Keys: []string{eve.KeyID()}},
	}))
	if err := frames[0].revoked.awaitRead(ctx, time.Now()); err != nil {
		t.Fatal(err)
	}

	if run, err := post("before"); err != nil || run.Name != "before" || run.Head != "" {
		t.Errorf("the repeat gives %+v and %v, want the run's name alone", run, err)
	}
	for id, want := range map[string]fault.Kind{"before": "", "never": fault.Forbidden} {
		err := client.JSON(ctx, http.MethodPost, address, "/v1/requests/"+id+"/withdrawal", struct{}{}, new(journal.Run))
		if fault.KindOf(err) != want {
			t.Errorf("withdrawing %s gives %v", id, err)
		}
	}
	if _, err := post("after"); fault.KindOf(err) != fault.Forbidden {
		t.Errorf("a new write gives %v", err)
	}
}
