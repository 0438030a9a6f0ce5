package console

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

// submit posts a form with one header, if that is given, and follows where it leads.
func submit(t *testing.T, address, form, header string) answer {
	t.Helper()
	request := must.Have(http.NewRequestWithContext(t.Context(), http.MethodPost, address, strings.NewReader(form)))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if name, value, given := strings.Cut(header, ": "); given {
		request.Header.Set(name, value)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return answer{response.StatusCode, response.Header, string(must.Have(io.ReadAll(response.Body)))}
}

func TestNoWriteIsTakenFromAnotherOriginOrByALink(t *testing.T) {
	cluster := servicetest.New()
	rehearse(t, cluster, "first", limited, servicetest.Population)
	address, version := serve(t, cluster), must.Have(cluster.Version(t.Context()))
	for page, form := range map[string]string{
		"what-if": "run=first&name=new", "stop": "run=first",
		"delete": "name=first", "remedy": "run=first", "new-sweep": "run=first",
	} {
		for _, header := range []string{
			"Sec-Fetch-Site: cross-site", "Sec-Fetch-Site: same-site", "Origin: http://localhost:1", "Origin: null",
		} {
			if got := submit(t, address+page, form, header); got.status != http.StatusForbidden {
				t.Errorf("%s with %s: status %d", page, header, got.status)
			}
		}
		ask(t, http.MethodGet, address+page+"?"+form, "")
	}
	if must.Have(cluster.Version(t.Context())) != version {
		t.Error("the journal has changed")
	}
}

// A viewersService refuses what the cluster does not let a viewer do.
type viewersService struct{ service.Service }

var errViewer = fault.New(fault.Forbidden, "a viewer may not do this")

func (viewersService) Branch(context.Context, service.BranchRequest) (journal.Run, error) {
	return journal.Run{}, errViewer
}

func (viewersService) Delete(context.Context, service.RunRequest) (journal.Run, error) {
	return journal.Run{}, errViewer
}

func TestARefusedFormKeepsWhatWasTyped(t *testing.T) {
	cluster := servicetest.New()
	rehearse(t, cluster, "first", limited, servicetest.Population)
	register(t, cluster, service.RehearseRequest{Run: "real", Actual: true, Seeds: []uint64{1, 2}}, limited,
		servicetest.Population)
	address, version := serve(t, viewersService{cluster}), must.Have(cluster.Version(t.Context()))
	mistakeAt := func(key string) string { return fmt.Sprintf(`%s-note" aria-invalid="true"`, key) }
	for _, c := range []struct {
		page, form string
		status     int
		want       []string
	}{
		{"what-if", "run=first&name=new&at-1=65d", 403, []string{`value="65d"`, errViewer.Message}},
		{"what-if", "run=first&name=a/b&at-1=65d", 400, []string{`value="65d"`, `value="a/b"`, mistakeAt("name")}},
		{"what-if", "run=first&name=new&at-1=soon", 400, []string{`value="soon"`, `value="new"`, mistakeAt("at-1")}},
		{"what-if", "run=real&name=real", 409, []string{"run real already exists"}},
		{"what-if", "run=real&name=real-seed-2", 409, []string{"already exists"}},
		{"new-sweep", "run=first&step=switch&dates=x..y&seeds=z", 400, []string{
			`value="x..y"`, mistakeAt("dates"), mistakeAt("seeds"),
		}},
		{"new-sweep", "run=first&dates=&vary=zone.ttl%3D1h", 400, []string{mistakeAt("vary")}},
		{"remedy", "run=first&option=1", 409, []string{"no such option"}},
		{"delete", "name=first", 403, []string{errViewer.Message}},
		{"delete", "name=real", 409, []string{"deletes only rehearsals"}},
		{"delete", "name=real-seed-2", 409, []string{"deletes only rehearsals"}},
		{"delete", "name=" + service.AllSweeps, 404, nil},
	} {
		got := submit(t, address+c.page, c.form, "")
		if got.status != c.status {
			t.Errorf("%s: status %d, want %d", c.form, got.status, c.status)
		}
		demand(t, c.form, got.body, c.want...)
	}
	if must.Have(cluster.Version(t.Context())) != version {
		t.Error("the journal has changed")
	}
}

func TestAStoppedSearchLeavesNoRuns(t *testing.T) {
	cluster := servicetest.New() // It computes nothing unasked, so the search waits.
	rehearse(t, cluster, "first", limited, servicetest.Population)
	address := serve(t, cluster)
	_, running, _ := strings.Cut(submit(t, address+"sensitivity", "run=first", "").body, `name="stop" value="`)
	key, _, _ := strings.Cut(running, `"`)
	for len(must.Have(cluster.Runs(t.Context()))) == 1 {
		ask(t, http.MethodGet, address, "")
	}
	demand(t, "the page", submit(t, address+"sensitivity", "run=first&stop="+key, "").body, "it was stopped")
	if runs := must.Have(cluster.Runs(t.Context())); len(runs) != 1 {
		t.Errorf("%d runs are left", len(runs))
	}
}

func TestAnOldDeleteFormSparesANamesake(t *testing.T) {
	cluster := servicetest.New()
	rehearse(t, cluster, "first", limited, servicetest.Population)
	address, form := serve(t, cluster), fmt.Sprint("name=first&since=", must.Have(cluster.Version(t.Context())))
	submit(t, address+"delete", form, "")
	rehearse(t, cluster, "first", servicetest.Plan, servicetest.Population)
	got := submit(t, address+"delete", form, "")
	if _, err := cluster.Run(t.Context(), "first"); err != nil || got.status != http.StatusConflict {
		t.Errorf("status %d, and then %v", got.status, err)
	}
}

func TestWhatIfSaysWhichPlansAmendWillRefuse(t *testing.T) {
	cluster := servicetest.New()
	register(t, cluster, service.RehearseRequest{Run: "real", Actual: true}, limited, servicetest.Population)
	rehearse(t, cluster, "plain", limited, servicetest.Population)
	address := serve(t, cluster) + "what-if?run="
	for _, change := range []string{"&dnskey_ttl=1h", "&resign_every=9d", "&udp-0-0=5000", "&tcp-0-0=500"} {
		demand(t, change, get(t, address+"real"+change), "will refuse it: the new plan changes")
		forbid(t, change, get(t, address+"plain"+change), "will refuse it")
	}
	for _, change := range []string{"", "&at-1=61d", "&ttl-1=1h", "&peak=90%25"} {
		forbid(t, change, get(t, address+"real"+change), "will refuse it")
	}
}
