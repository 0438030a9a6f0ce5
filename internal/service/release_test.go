package service_test

import (
	"context"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
)

func TestNoIrreversibleDryRunPassesDuringAnUpgrade(t *testing.T) {
	c := realRollover(t, soundClinic, 2)
	other := service.Node{Name: "replica-2", Role: "journal", Up: true, Condition: service.OtherRelease}
	upgrading := service.NewLocal(service.Config{Store: c.Store, Survey: func(context.Context) service.Status {
		return service.Status{Nodes: []service.Node{other}}
	}})
	revoke := performed("revoke", 80)
	revoke.Approval = c.Compute(t, "real").Approval
	must.Have(c.TryStep(t.Context(), revoke))
	_, err := upgrading.TryStep(t.Context(), revoke)
	wantKind(t, err, fault.Refused, "finish the upgrade")
}
