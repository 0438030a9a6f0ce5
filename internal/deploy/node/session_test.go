package node

import (
	"context"
	"testing"
	"time"

	"halvard.example/rollcall/internal/api"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/transport/pki"
	"halvard.example/rollcall/internal/transport/wire"
)

func TestASessionConfirmsOnceAndMissesNoWriteOfItsOwn(t *testing.T) {
	t.Parallel()
	home := must.Have(folder.OpenOrCreate(t.TempDir(), 3, 1))
	frames, _ := startReplicas(t, home, "replica-1", "replica-2", "replica-3")
	var through []*api.Client
	for _, f := range frames {
		through = append(through, api.NewClient(clientOf(t, home, pki.Operator), []string{f.address()}))
		must.Have(0, through[len(through)-1].Ready(t.Context()))
	}
	session := wire.WithSession(t.Context())
	for i, name := range []string{"a", "b", "c", "d", "e", "f"} {
		must.Have(through[i%3].Rehearse(session, service.RehearseRequest{
			Run: name, Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
		}))
		must.Have(through[(i+1)%3].Run(session, name))
	}

	confirmations := func() uint64 {
		for _, family := range must.Have(frames[0].metrics.Gather()) {
			if family.GetName() == "rollcall_journal_read_seconds" {
				return family.GetMetric()[0].GetHistogram().GetSampleCount()
			}
		}
		return 0
	}
	for ctx, most := range map[context.Context]uint64{session: 10, t.Context(): 0} {
		before := confirmations()
		for range 100 {
			must.Have(through[0].Runs(ctx))
		}
		if count := confirmations() - before; most > 0 && count > most || most == 0 && count < 100 {
			t.Errorf("100 reads asked for %d quorums", count)
		}
	}
}

func TestASessionGetsNoAnswerOnceItsReplicaIsAlone(t *testing.T) {
	s := newSite(t)
	s.await("replica-1")
	operator := api.NewClient(clientOf(t, s.home, pki.Operator), []string{s.address("replica-1")})
	session := wire.WithSession(t.Context())
	must.Have(operator.Runs(session))
	s.stops["replica-2"]()
	s.stops["replica-3"]()
	time.Sleep(RevokedWithin)
	brief, cancel := context.WithTimeout(session, time.Second)
	defer cancel()
	if _, err := operator.Runs(brief); fault.KindOf(err) != fault.Unavailable {
		t.Errorf("got %v", err)
	}
}
