package service_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

// withManyRows begins the record "real" of an inventory that is worth not reading again, and returns that.
func withManyRows(t *testing.T, c *servicetest.Cluster) service.Document {
	rows := []string{"id,anchors,observed_at", "first,K1 K2,20d"}
	for i := range population.ShardSize {
		rows = append(rows, fmt.Sprintf("r%d,,", i))
	}
	pop := must.Have(population.Parse("rows.csv", []byte(strings.Join(rows, "\n"))))
	document := must.Have(service.Upload(t.Context(), c, pop))
	must.Have(c.Rehearse(t.Context(), service.RehearseRequest{
		Run: "real", Plan: text(servicetest.Plan), Population: document, Actual: true,
	}))
	return document
}

func TestTheLatestEvidenceFollowsEachKindOfAmendment(t *testing.T) {
	c := servicetest.New()
	withManyRows(t, c)
	look := func(row string) service.Document { return text("id,anchors,observed_at\n" + row) }
	for i, step := range []struct {
		service.AmendRequest
		day int
	}{
		{service.AmendRequest{Update: look("r1,K1,15d")}, 20},
		{service.AmendRequest{Update: look("r2,K1,30d")}, 30},
		{service.AmendRequest{Update: look("r2,K1,30d")}, 30},
		{service.AmendRequest{Plan: text(strings.Replace(servicetest.Plan, "60d", "61d", 1))}, 30},
		{service.AmendRequest{Retract: look("r2,K1,30d")}, 20},
		{service.AmendRequest{Update: look("new,K1,40d")}, 40},
		{service.AmendRequest{Retract: look("new,K1,40d\nfirst,K1 K2,20d")}, 15},
	} {
		step.Run, step.Reason = "real", "a test"
		if run := must.Have(c.Amend(t.Context(), step.AmendRequest)); !run.LastObserved.Equal(planDay(step.day)) {
			t.Fatalf("after amendment %d it is of %v, and not of day %d", i, run.LastObserved, step.day)
		}
	}
}

func TestASavedInventoryIsCheckedAgainstAPlanWithOtherKeys(t *testing.T) {
	c := servicetest.New()
	_, err := c.Rehearse(t.Context(), service.RehearseRequest{
		Run: "other", Plan: text(strings.ReplaceAll(servicetest.Plan, "K2", "K3")), Population: withManyRows(t, c),
	})
	wantKind(t, err, fault.BadInput, "K2")
}

func TestAnAmendmentThatLengthensTheSimulationChecksEveryRow(t *testing.T) {
	for name, amendment := range map[string]service.AmendRequest{
		"a later end":   {Plan: text(strings.Replace(servicetest.Plan, "120d", "200d", 1))},
		"an early date": {Update: text("id,born\nr999,-300d")},
	} {
		t.Run(name, func(t *testing.T) {
			c := servicetest.New()
			withManyRows(t, c)
			must.Have(c.Amend(t.Context(), service.AmendRequest{Run: "real", Update: text("id,restarts\na,mean_gap 1m")}))
			amendment.Run = "real"
			_, err := c.Amend(t.Context(), amendment)
			wantKind(t, err, fault.BadInput, "lengthen the shortest gap")
		})
	}
}
