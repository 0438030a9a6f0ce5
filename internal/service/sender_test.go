package service_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

func TestASenderWithoutTheRightNeitherWritesNorHinders(t *testing.T) {
	for _, sender := range []journal.Sender{{Planner: true}, {Key: "sound", Issuer: "retired"}} {
		for _, actual := range []bool{false, true} {
			cluster, operator := servicetest.New(), service.WithActor(t.Context(), "operator")
			must.Have(cluster.Store.Write(operator, journal.Command{ShutOut: &journal.ShutOut{Keys: []string{"retired"}}}))
			request := service.RehearseRequest{
				Run: "r", Plan: servicetest.Text(servicetest.Plan), Actual: actual,
				Population: servicetest.Text(servicetest.Population),
			}
			request.Since = must.Have(cluster.Version(operator))
			first := request
			if !actual {
				first.Through = "publish"
			}
			must.Have(cluster.Rehearse(operator, first))
			request.Note = "late"
			other := journal.WithSender(service.WithActor(t.Context(), "other"), sender)
			if _, err := cluster.Rehearse(other, request); fault.KindOf(err) != fault.Forbidden {
				t.Errorf("the write of %+v gave %v", sender, err)
			}
			if _, err := cluster.Rehearse(operator, request); err != nil {
				t.Errorf("after that of %+v, the operator's gave %v", sender, err)
			}
		}
	}
}

func TestAPlannersRefusalSettlesTheirOwnCopies(t *testing.T) {
	cluster, operator := servicetest.New(), service.WithActor(t.Context(), "operator")
	planner := journal.WithSender(service.WithActor(t.Context(), "planner"), journal.Sender{Planner: true})
	request := shortRehearsal("r")
	must.Have(cluster.Rehearse(operator, request))
	request.Seed, request.Since = 7, must.Have(cluster.Version(planner))
	_, repeat := cluster.Rehearse(planner, request)
	must.Have(cluster.Delete(operator, service.RunRequest{Run: "r"}))
	if _, late := cluster.Rehearse(planner, request); repeat == nil || late == nil {
		t.Errorf("the repeat got %v, and then the first copy %v", repeat, late)
	}
}
