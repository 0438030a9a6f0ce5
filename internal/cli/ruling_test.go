package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"html"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/console"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

// The tests in this file hold the banner, the record, both lists of runs and the command line to `report --json`.

const (
	seededPlan = servicetest.Plan + "limits: {users_failing: 1%, after: 72h}\n"
	// By the seed, each resolver fails for good or never: the small one in switch, and the large one in revoke.
	seededPopulation = `groups:
  - {name: small, count: 1, users: 100, updates: manual, installs: [{at: 30d, anchors: [K1, K2], share: 70%}]}
  - {name: large, count: 1, users: 900, updates: manual, anchors: [K1, K2],
     installs: [{at: 90d, anchors: [other], share: 50%}]}`
)

// A seeded is a cluster, and a console that shows it.
type seeded struct {
	*servicetest.Cluster
	t       *testing.T
	address string
}

func newSeeded(t *testing.T) seeded {
	cluster := servicetest.New()
	return seeded{cluster, t, serveConsole(t.Context(), t, cluster)}
}

// serveConsole returns the address of one that ends with the context.
func serveConsole(ctx context.Context, t *testing.T, svc service.Service) string {
	address, ended := make(chan string, 1), make(chan error, 1)
	cfg := console.Config{Patience: time.Minute, Ready: func(a string) error { address <- a; return nil }}
	go func() { ended <- console.Serve(ctx, svc, cfg) }()
	select {
	case a := <-address:
		t.Cleanup(func() {
			if err := <-ended; err != nil {
				t.Error(err)
			}
		})
		return a
	case err := <-ended:
		t.Fatal(err)
		return ""
	}
}

// start registers a run, and computes its own seed and so many of the others.
func (s seeded) start(request service.RehearseRequest, others int) {
	request.Plan, request.Population = servicetest.Text(seededPlan), servicetest.Text(seededPopulation)
	must.Have(s.Rehearse(s.t.Context(), request))
	for _, other := range s.Compute(s.t, request.Run).Seeds[:others] {
		s.Compute(s.t, other.Run)
	}
}

// seedsByFate rehearses seeds one by one, and returns one that is a go, one that fails in
// switch, and one that fails only in revoke, by many more users.
func seedsByFate(t *testing.T) (sound, early, late uint64) {
	s := newSeeded(t)
	for seed := uint64(1); sound == 0 || early == 0 || late == 0; seed++ {
		name := fmt.Sprint("s", seed)
		s.start(service.RehearseRequest{Run: name, Seed: seed}, 0)
		phases := must.Have(s.Report(t.Context(), name)).Phases
		switch {
		case phases[2].Decision == report.NoGo:
			early = seed
		case phases[3].Decision == report.NoGo:
			late = seed
		default:
			sound = seed
		}
	}
	return sound, early, late
}

func unwrapped(text string) string { return strings.Join(strings.Fields(text), " ") }

func (s seeded) printed(name, step string, asJSON bool) string {
	var out strings.Builder
	a := &app{stdout: &out, stderr: io.Discard}
	a.root = a.rootCommand()
	a.json = asJSON
	must.Have(a.printReport(s.t.Context(), s, must.Have(s.Run(s.t.Context(), name)), step))
	return unwrapped(out.String())
}

func (s seeded) document(name, step string) (r report.Report) {
	if err := json.Unmarshal([]byte(s.printed(name, step, true)), &r); err != nil {
		s.t.Fatal(err)
	}
	return r
}

var markup = regexp.MustCompile(`(?s)<style.*?</style>|<script.*?</script>|<[^>]+>`)

func words(page []byte) string {
	return unwrapped(html.UnescapeString(markup.ReplaceAllString(string(page), " ")))
}

func (s seeded) page(path string) []byte {
	request := must.Have(http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.address+path, nil))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		s.t.Fatal(err)
	}
	defer response.Body.Close()
	return must.Have(io.ReadAll(response.Body))
}

var bannerTitle = regexp.MustCompile(`id="(?:decision|forecast)">\s*<h2>(.*?)</h2>`)

func banners(page []byte) (titles []string) {
	for _, match := range bannerTitle.FindAllSubmatch(page, -1) {
		titles = append(titles, string(match[1]))
	}
	return titles
}

func (s seeded) demand(where, text string, wanted ...string) {
	s.t.Helper()
	for _, want := range wanted {
		unwanted, negated := strings.CutPrefix(want, "!")
		if strings.Contains(text, unwanted) == negated {
			s.t.Errorf("%s does not fit %q: %.900s", where, want, text)
		}
	}
}

func TestEveryViewOfSeveralSeedsAgrees(t *testing.T) {
	sound, early, late := seedsByFate(t)
	onEarly := fmt.Sprintf("seed %d is the worst", early)
	for name, c := range map[string]struct {
		request  service.RehearseRequest
		computed int
		cancel   bool

		decision report.Decision
		banners  []string
		listed   string
		// says holds what the command, the page and the record all have, or after "!" all lack.
		says []string
	}{
		"failing at different steps": {
			request: service.RehearseRequest{Seeds: []uint64{sound, late, early}}, computed: 2,
			decision: report.NoGo, banners: []string{"No-go at switch"}, listed: "no-go at switch",
			says: []string{"a go on 1 of 3 seeds", "In switch, 100 users", onEarly},
		},
		"forecast to fail": {
			request: service.RehearseRequest{Seeds: []uint64{late, early}, Actual: true}, computed: 1,
			decision: report.NoGo, banners: []string{"Forecast: No-go at switch", "Go so far"},
			listed: "no-go at switch (forecast)", says: []string{"by its forecast. In switch", onEarly},
		},
		"partial": {
			request: service.RehearseRequest{Seeds: []uint64{sound, early}, Through: "publish"}, computed: 1,
			decision: report.Go, banners: []string{"Go so far"}, listed: "go",
			says: []string{"so far", "a go on 2 of 2 seeds"},
		},
		"computing": {
			request:  service.RehearseRequest{Seeds: []uint64{sound, early, late}},
			decision: report.Undecided, banners: []string{"Undecided"},
			says: []string{"a go on 1 of 3 seeds, with no result for 2.", "!is the worst", "!not complete"},
		},
		"computing, with a failure known": {
			request: service.RehearseRequest{Seeds: []uint64{sound, late, early}}, computed: 1,
			decision: report.NoGo, banners: []string{"No-go at revoke"},
			says: []string{fmt.Sprintf("no result for 1, and seed %d is the worst", late), "go on 2 of 3 seeds"},
		},
		"cancelled": {
			request: service.RehearseRequest{Seeds: []uint64{sound, early}}, cancel: true,
			decision: report.Undecided, banners: []string{"Undecided"}, listed: "cancelled",
			says: []string{"with no result for 1.", "cancelled by", "!is the worst", "!not complete"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeeded(t)
			c.request.Run = "r"
			s.start(c.request, c.computed)
			if c.cancel {
				cancelled := must.Have(s.Cancel(t.Context(), service.RunRequest{Run: "r"}))
				s.demand("cancel", afterCancel("r", cancelled), "other seeds of r are cancelled")
			}
			document := s.document("r", "")
			if document.Decision != c.decision {
				t.Errorf("the decision is %s", document.Decision)
			}
			for _, seed := range document.Seeds[1+c.computed:] {
				if !seed.Open || seed.Step != "" {
					t.Errorf("a seed without a result is %+v", seed)
				}
			}
			s.demand("the command", s.printed("r", "", false),
				append(c.says, ": "+string(document.Decision)+" "+document.Reason)...)
			record := must.Have(console.Record(t.Context(), s, "r", "test"))
			for where, page := range map[string][]byte{"the page": s.page("run?run=r"), "the record": record} {
				if got := banners(page); !slices.Equal(got, c.banners) {
					t.Errorf("%s has the banners %q", where, got)
				}
				s.demand(where, words(page), append(c.says, document.Reason)...)
			}
			shown := fmt.Sprint("seed ", document.Ruling().Seed)
			s.demand("the seed of the command", s.printed("r", "", false), "users, "+shown+" ")
			s.demand("the seed of the page", words(s.page("run?run=r")), shown+", one of")
			inCommand, inConsole := c.listed, c.listed
			if c.listed == "" {
				inCommand, inConsole = "incomplete", "computing"
			}
			if got := runState(must.Have(s.Run(t.Context(), "r"))).text; got != inCommand {
				t.Errorf("runs says %q", got)
			}
			s.demand("the list", words(s.page("")), " "+inConsole+" ")
		})
	}
}

func TestOnePhaseHasTheDecisionOfAllSeedsAndStaysAForecast(t *testing.T) {
	sound, early, _ := seedsByFate(t)
	s := newSeeded(t)
	s.start(service.RehearseRequest{Run: "r", Seeds: []uint64{sound, early}, Actual: true}, 1)
	s.demand("switch", s.printed("r", "switch", false),
		"Forecast for switch: no-go", fmt.Sprintf("users, seed %d ", early), "stale-anchor 1 100", "!rollcall verdicts")
	s.demand("baseline", s.printed("r", "baseline", false), "Decision for baseline: go It is a go on 2 of 2 seeds")
	if r := s.document("r", "switch"); len(r.Phases) != 0 || len(r.Forecast) != 1 {
		t.Errorf("the document has %d phases, and %d in its forecast", len(r.Phases), len(r.Forecast))
	}
}

func TestASeedsRunAgreesWithItsRun(t *testing.T) {
	sound, early, _ := seedsByFate(t)
	s, ctx := newSeeded(t), t.Context()
	s.start(service.RehearseRequest{Run: "r", Seeds: []uint64{sound, early}, Actual: true}, 1)
	twin := fmt.Sprint("r-seed-", early)
	s.demand("the owners at first", words(s.page("owners?run="+twin)), "in all forecast")
	for step, day := range []int{10, 60} {
		must.Have(s.Step(ctx, service.StepRequest{
			Run: "r", Step: []string{"publish", "switch"}[step], Note: "done",
			PerformedAt: time.Date(2027, 4, 1+day, 0, 0, 0, 0, time.UTC),
		}))
	}
	must.Have(s.Amend(ctx, service.AmendRequest{
		Run: "r", Update: servicetest.Text("id,users,learned,observed_at\nseen,1,K1 K2,65d\n"),
	}))
	s.Compute(t, "r")
	s.Compute(t, twin)
	if got, want := s.document(twin, "").Steps(), s.document("r", "").Steps(); !slices.Equal(got, want) {
		t.Errorf("it has begun %s, and its run %s", got, want)
	}
	s.demand("its report", s.printed(twin, "", false),
		"Decision so far: no-go", "!after the next step", "!rollcall step", "rollcall report r ")
	page := s.page("run?run=" + twin)
	s.demand("its page", banners(page)[0]+". "+words(page), "No-go at switch.", "!after the next step", "!--reason")
	s.demand("its owners", words(s.page("owners?run="+twin)), "is a forecast from revoke on", "!in all forecast")
	s.demand("the list", words(s.page("?all")), "!(forecast)")
	if story := must.Have(s.Explain(ctx, twin, "small-1")); story.Phases[2].Forecast || !story.Phases[3].Forecast {
		t.Errorf("its story has the phases %+v", story.Phases)
	}
}

// The early seed decides the saved switch, and the late one the forecast.
func TestEverySeedShowsAllThatTheReportSaysOfTheRun(t *testing.T) {
	sound, early, late := seedsByFate(t)
	s, ctx := newSeeded(t), t.Context()
	s.start(service.RehearseRequest{Run: "r", Seeds: []uint64{sound, early, late}, Actual: true, Approvals: 1}, 2)
	day := func(n int) time.Time { return time.Date(2027, 4, 1+n, 0, 0, 0, 0, time.UTC) }
	for i, step := range []string{"publish", "switch"} {
		must.Have(s.Step(ctx, service.StepRequest{Run: "r", Step: step, Note: "done", PerformedAt: day(10 + 50*i)}))
	}
	must.Have(s.Amend(ctx, service.AmendRequest{
		Run: "r", Plan: servicetest.Text(strings.Replace(seededPlan, "1%", "2%", 1)),
	}))
	run := s.Compute(t, "r")
	for _, other := range run.Seeds {
		s.Compute(t, other.Run)
	}
	must.Have(s.SaveWatch(ctx, service.WatchRequest{Run: "r", Of: run.Position(), Looks: report.Watch{
		{At: day(60), Sources: 9, Departures: []report.Departure{{Kind: "jump", Message: "tenfold"}}},
	}}))
	must.Have(s.SaveSignals(ctx, service.SignalsRequest{Run: "r", Inputs: run.Inputs, Signals: report.Signals{
		Day: day(60), Sources: 200, Keys: []string{"K1", "K2"}, Lagging: []string{"K2"},
	}}))
	whole := s.document("r", "")
	if len(whole.Objections) == 0 || !whole.Signals.Lags() || len(whole.Amendments) == 0 {
		t.Fatalf("the report lacks something to show: %+v", whole)
	}
	said := slices.Concat([]string(whole.Objections), whole.Caveats(), []string{whole.Amendments[0].Summary()})
	for _, seed := range []string{"", fmt.Sprint(sound), fmt.Sprint(early), fmt.Sprint(late)} {
		for _, page := range []string{"run", "record", "brief"} {
			text := words(s.page(page + "?run=r&seed=" + seed))
			s.demand(page+" on seed "+seed, text, said...)
			beforeAmendments, _, _ := strings.Cut(text, whole.Amendments[0].Summary())
			s.demand("the top of "+page, beforeAmendments, whole.Objections...)
		}
	}

	elsewhere := fmt.Sprintf("Seed %d makes switch a no-go", early)
	onSound := fmt.Sprint("run=r&seed=", sound)
	s.demand("the owners", words(s.page("owners?"+onSound)), elsewhere+" The most harm is done by")
	for _, page := range []string{"resolver?id=small-1&", "search?q=small-1&"} {
		s.demand("the story", words(s.page(page+onSound)),
			elsewhere+" It fails of stale-anchor", fmt.Sprintf("On seed %d: It validates", sound))
	}
}

// The early seed fails a phase that is over. In the phase to come, the late one is as bad, and comes first.
func TestATrialOpensOnTheSeedThatDecidesWhatIsAhead(t *testing.T) {
	sound, early, late := seedsByFate(t)
	s := newSeeded(t)
	mended := strings.Replace(seededPopulation, "share: 70%}", "share: 70%}, {at: 70d, anchors: [K1, K2]}", 1)
	must.Have(s.Rehearse(t.Context(), service.RehearseRequest{
		Run: "r", Seeds: []uint64{sound, late, early}, Origin: journal.Origin{Past: 3},
		Plan: servicetest.Text(seededPlan), Population: servicetest.Text(mended),
	}))
	for _, other := range s.Compute(t, "r").Seeds {
		s.Compute(t, other.Run)
	}
	s.demand("the report", s.printed("r", "", false), fmt.Sprintf("users, seed %d", late), "From revoke on: no-go")
	s.demand("the overview", words(s.page("run?run=r")), fmt.Sprintf("seed %d, one of 3", late), "!The figures below")
	run := must.Have(s.Run(t.Context(), "r"))
	if seed := must.Have(records.DecidingSeed(t.Context(), s, run)); seed != late {
		t.Errorf("the searches begin with seed %d", seed)
	}

	s.start(service.RehearseRequest{Run: "well", Seeds: []uint64{sound}, Origin: journal.Origin{Past: 2}}, 0)
	run = must.Have(s.Run(t.Context(), "well"))
	run.Promised = true
	s.demand("the list", runState(run).text, "go from switch on, on promises")
}

func TestADryRunHeedsEverySeed(t *testing.T) {
	sound, early, _ := seedsByFate(t)
	for _, seeds := range [][]uint64{{sound, early}, {early, sound}} {
		s := newSeeded(t)
		s.start(service.RehearseRequest{Run: "r", Seeds: seeds, Actual: true}, 1)
		step := func(id string, day int) service.StepRequest {
			at := time.Date(2027, 4, 1+day, 0, 0, 0, 0, time.UTC)
			return service.StepRequest{Run: "r", Step: id, Note: "done", PerformedAt: at}
		}
		must.Have(s.Step(t.Context(), step("publish", 10)))
		if trial := must.Have(s.TryStep(t.Context(), step("switch", 60))); trial.Decision != report.NoGo {
			t.Errorf("on the seeds %v it is %s", seeds, trial.Decision)
		}
	}
}

func TestACancelledForecastIsUndecided(t *testing.T) {
	s, ctx := newSeeded(t), t.Context()
	s.start(service.RehearseRequest{Run: "r", Actual: true}, 0)
	must.Have(s.Amend(ctx, service.AmendRequest{
		Run: "r", Plan: servicetest.Text(strings.Replace(seededPlan, "at: 60d", "at: 61d", 1)),
	}))
	must.Have(s.Cancel(ctx, service.RunRequest{Run: "r"}))
	if got := banners(s.page("run?run=r")); !slices.Equal(got, []string{"Forecast: Undecided", "Go so far"}) {
		t.Errorf("the banners are %q", got)
	}
	s.demand("the command", s.printed("r", "", false), "Forecast: undecided")
}
