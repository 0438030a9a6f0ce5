package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

// A racedService lets a rival act while the first amendment is on its way.
type racedService struct {
	service.Service
	rival func(context.Context, service.AmendRequest)
}

func (s *racedService) Amend(ctx context.Context, request service.AmendRequest) (journal.Run, error) {
	request.Since = must.Have(s.Version(ctx))
	if rival := s.rival; rival != nil {
		s.rival = nil
		rival(ctx, request)
	}
	return s.Service.Amend(ctx, request)
}

func TestAnUpdateOutlivesItsRivals(t *testing.T) {
	file := filepath.Join(t.TempDir(), "update.csv")
	if err := os.WriteFile(file, []byte("id,users\nmine,7\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		rival func(service.AmendRequest) service.AmendRequest
		added int64
	}{
		"another update is saved": {func(service.AmendRequest) service.AmendRequest {
			return service.AmendRequest{Run: "r", Update: servicetest.Text("id,users\ntheirs,7\n")}
		}, 2},
		"the same is refused for outdated inputs": {func(same service.AmendRequest) service.AmendRequest {
			same.Inputs = &journal.Inputs{}
			return same
		}, 1},
	} {
		c := servicetest.New()
		before := must.Have(c.Rehearse(t.Context(), service.RehearseRequest{
			Run: "r", Plan: servicetest.Text(servicetest.Plan), Population: servicetest.Text(servicetest.Population),
		}))
		raced := &racedService{c, func(ctx context.Context, own service.AmendRequest) {
			_, _ = c.Amend(ctx, test.rival(own)) // The count below shows its outcome.
		}}
		files := amendedFiles{updates: []string{file}}
		after, _, err := new(app).saveRevision(t.Context(), raced, service.AmendRequest{Run: "r"}, nil, files)
		if err != nil || after.Resolvers != before.Resolvers+test.added {
			t.Errorf("%s: %d resolvers became %d: %v", name, before.Resolvers, after.Resolvers, err)
		}
	}
}

func TestARepeatedAdditionSavesNothingHoweverLate(t *testing.T) {
	c := servicetest.New()
	must.Have(c.Rehearse(t.Context(), noGo(false)))
	add := func(name, content string) (journal.Run, error) {
		file := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(file, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		files := amendedFiles{added: []string{file}}
		run, _, err := new(app).saveRevision(t.Context(), c, service.AmendRequest{Run: "r"}, nil, files)
		return run, err
	}
	var heads [2]string
	for round := range heads {
		must.Have(add("promise.yaml", "mends: [{owners: [bank], from: 30d, add_keys: [K2]}]"))
		must.Have(add("promise.yaml", "mends: [{owners: [bank], from: 40d, add_keys: [K2]}]"))
		must.Have(add("more.yaml", "groups: [{name: more, count: 5}]"))
		for i := range 6 {
			heads[round] = must.Have(add("hosts.csv", fmt.Sprintf("id,users\nhost-%d,7\n", i))).Head
		}
	}
	if heads[0] != heads[1] {
		t.Error("the repeats changed the run")
	}
	if _, err := add("hosts.csv", "id,users\nhost-0,8\n"); fault.KindOf(err) != fault.BadInput {
		t.Errorf("another row with a taken id gives %v", err)
	}
	wrong := filepath.Join(t.TempDir(), "wrong.csv")
	if err := os.WriteFile(wrong, []byte("id,users\nhost-0,7\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	retraction := service.AmendRequest{Run: "r", Reason: "Mistyped"}
	run, _, err := new(app).saveRevision(t.Context(), c, retraction, nil, amendedFiles{retractions: []string{wrong}})
	must.Have(run, err)
	must.Have(add("hosts.csv", "id,users\nhost-1,7\n"))
	if again, err := add("more.yaml", "groups: [{name: more, count: 5}]"); again.Population != run.Population {
		t.Errorf("a repeated group makes %d resolvers of %d: %v", again.Resolvers, run.Resolvers, err)
	}
	if _, err := add("hosts.csv", "id,users\nhost-0,7\n"); fault.KindOf(err) != fault.BadInput {
		t.Errorf("an addition that restores nothing gives %v", err)
	}
}
