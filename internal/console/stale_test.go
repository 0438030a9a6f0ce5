package console

import (
	"html"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
)

func get(t *testing.T, address string) string { return ask(t, http.MethodGet, address, "").body }

// found returns the first group of a pattern in a page.
func found(t *testing.T, pattern, page string) string {
	t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(page)
	if match == nil {
		t.Fatalf("nothing matches %s", pattern)
	}
	return html.UnescapeString(match[1])
}

func awaitRuns(t *testing.T, svc service.Service, enough func(int) bool) {
	t.Helper()
	for began := time.Now(); !enough(len(must.Have(svc.Runs(t.Context())))); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 20*time.Second { // After 30, a search on an idle cluster ends by itself.
			t.Fatal("the runs never came to their number")
		}
	}
}

func TestAnOldFormStartsNothing(t *testing.T) {
	cluster := servicetest.New()
	rehearse(t, cluster, "first", limited, servicetest.Population)
	address := serve(t, cluster)
	of := map[string]string{}
	for _, page := range []string{"what-if", "new-sweep"} {
		of[page] = found(t, `name="of" value="(\w+)"`, get(t, address+page+"?run=first"))
	}
	must.Have(cluster.Amend(t.Context(), service.AmendRequest{
		Run: "first", Plan: servicetest.Text(strings.Replace(limited, "5%", "4%", 1)),
	}))
	version := must.Have(cluster.Version(t.Context()))
	for page, state := range of {
		demand(t, page, submit(t, address+page, "run=first&name=new&of="+state, "").body, "the run has changed")
	}
	if must.Have(cluster.Version(t.Context())) != version {
		t.Error("the journal has changed")
	}
	demand(t, "a form that was lost", get(t, address+"what-if?run=first&"+unsent), "send it again")
}

func TestAStoppedSweepEndsItsRunsAndSaysWhatIsMissing(t *testing.T) {
	cluster := servicetest.New() // It computes nothing unasked, so the sweep waits.
	rehearse(t, cluster, "first", limited, servicetest.Population)
	address := serve(t, cluster)
	start := func(form string) string {
		return found(t, `name="stop" value="(.+?)"`, submit(t, address+"new-sweep", "run=first&"+form, "").body)
	}
	name := start("dates=61d,62d&seeds=1..30")
	awaitRuns(t, cluster, func(n int) bool { return n > 8 })
	page := submit(t, address+"sweep", "name="+name+"&stop="+name, "").body
	demand(t, "the sweep", page, "a go on 0 of 30", "Only 1 of its 2 variants", ">cancelled<")
	forbid(t, "the sweep", page, ": computing")
	demand(t, "a namesake", submit(t, address+"what-if", "run=first&name="+name, "").body, "a sweep is called")
	submit(t, address+"delete", "name="+name+"&since="+
		found(t, `name="since" value="(\d+)"`, get(t, address+"delete?name="+name)), "")
	demand(t, "the sweep", get(t, address+"sweep?name="+name), "deleted this sweep")
	if start("dates=61d,62d&seeds=1..30&along") == name {
		t.Error("two sweeps share a page")
	}
}

func TestAStudyEndsWithItsRun(t *testing.T) {
	cluster := servicetest.New()
	rehearse(t, cluster, "first", limited, servicetest.Population)
	submit(t, serve(t, cluster)+"sensitivity", "run=first", "")
	awaitRuns(t, cluster, func(n int) bool { return n > 1 })
	must.Have(cluster.Delete(t.Context(), service.RunRequest{Run: "first"}))
	awaitRuns(t, cluster, func(n int) bool { return n == 0 })
}

func TestAViewerIsOfferedNoWrite(t *testing.T) {
	cluster := servicetest.New()
	rehearse(t, cluster, "first", limited, servicetest.Population)
	address := serveWith(t, cluster, Config{Patience: time.Minute, ReadOnly: true})
	for _, page := range []string{"what-if", "new-sweep", "remedy", "size", "sensitivity"} {
		forbid(t, page, get(t, address+page+"?run=first"), `class="primary`, `href="delete`)
		demand(t, page, get(t, address+page+"?run=first"), "has no button to start")
		demand(t, page, submit(t, address+page, "run=first", "").body, "can only read")
	}
}

// A browser would ask again, and so hide a crash.
func TestOwnersBeforeTheFirstReport(t *testing.T) {
	t.Parallel()
	cluster := servicetest.New()
	register(t, cluster, service.RehearseRequest{Run: "live"}, limited, servicetest.Population)
	demand(t, "the page", get(t, serve(t, cluster)+"owners?run=live"), "live")
}
