package cli

import (
	"bytes"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

func TestTwoDeletionsAtOnceBothEndCleanly(t *testing.T) {
	c := servicetest.New()
	must.Have(c.Rehearse(t.Context(), service.RehearseRequest{
		Run: "r", Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
	}))
	ctx := t.Context()
	atOnce := servicetest.Delivering{Service: c, Delivery: service.Delivery{Since: must.Have(c.Version(ctx))}}
	for _, operator := range []string{"ann", "bob"} {
		var stdout bytes.Buffer
		a := &app{stdout: &stdout, json: true}
		err := a.delete(service.WithActor(ctx, operator), atOnce, service.RunRequest{Run: "r", RequestID: operator})
		if err != nil || !bytes.Contains(stdout.Bytes(), []byte(`"actor": "ann"`)) {
			t.Errorf("%s got %v and %s", operator, err, &stdout)
		}
	}
}
