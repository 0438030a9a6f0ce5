package console

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
)

const (
	// longestRequest leaves time to compute lost verdict blocks again.
	longestRequest = 5 * time.Minute
	// storyPatience is how many times Config.Patience the replay of one resolver may take.
	storyPatience = 3
	// ownerBytes is about what a ranking or a diff holds for each. Weighing it as JSON would take far more.
	ownerBytes = 1 << 10
)

// pages answers the console's requests.
type pages struct {
	Config
	svc      keptReads
	plans    *memo.Memo[string, *plan.Plan]
	rankings *memo.Memo[rankingKey, *analysis.Owners]
	diffs    *memo.Memo[diffKey, *analysis.Diff]
	// comparisons and figures are keyed by the head of a run's journal.
	figures     *memo.Memo[string, sweep.Rehearsal]
	comparisons *memo.Memo[string, *replay]
	searches    *searches
}

func newPages(ctx context.Context, svc service.Service, cfg Config) *pages {
	return &pages{
		cfg, keepReads(svc), memo.NewShared[string](2*sweep.MaxRehearsals, memo.AsJSON[*plan.Plan]),
		memo.NewShared[rankingKey](4, rankingBytes),
		memo.NewShared[diffKey](4, func(d *analysis.Diff) int { return (1 + len(d.Owners)) * ownerBytes }),
		memo.New[string, sweep.Rehearsal](2 * sweep.MaxRehearsals),
		memo.New[string, *replay](4),
		&searches{lifetime: ctx, svc: svc, byKey: map[string]*search{}},
	}
}

// rankingBytes also takes the nil of a run that has no report yet.
func rankingBytes(o *analysis.Owners) int {
	if o == nil {
		return 0
	}
	return (1 + len(o.Owners)) * ownerBytes
}

// routes keeps every page in one folder, so that their links are relative and need not know the secret.
func (p *pages) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", p.withQuorum(p.runs))
	mux.Handle("GET /run", p.aboutRun(p.overview))
	form := func(name string, page handler, do write) {
		mux.Handle("GET /"+name, page)
		mux.Handle("POST /"+name, p.post(do, page))
	}
	for kind := range studyKinds {
		form(kind, p.aboutRun(p.study(kind)), p.actOnStudy(kind))
	}
	form("stop", p.aboutRun(p.overview), p.stopRun)
	form("what-if", p.aboutRun(p.whatIf), p.rehearseDraft)
	form("new-sweep", p.aboutRun(p.newSweep), p.startSweep)
	form("sweep", p.withQuorum(p.sweep), p.stopSearch)
	form("delete", p.withQuorum(p.askToDelete), p.delete)
	mux.Handle("GET /plan", p.withQuorum(p.planFile))
	mux.Handle("GET /owners", p.aboutRun(p.owners))
	mux.Handle("GET /search", p.aboutRun(onceReported(p.search)))
	mux.Handle("GET /resolver", p.aboutRun(onceReported(p.resolver)))
	mux.Handle("GET /signals", p.aboutRun(onceReported(p.signals)))
	mux.Handle("GET /journal", p.aboutRun(p.journal))
	mux.Handle("GET /compare", p.aboutRun(onceReported(p.compareRuns)))
	mux.Handle("GET /brief", p.withQuorum(p.brief))
	mux.Handle("GET /record", p.withQuorum(p.record))
	mux.Handle("GET /progress", p.withQuorum(p.progress))
	mux.Handle("GET /nodes", handler(p.nodes))
	mux.Handle("GET /", handler(func(context.Context, http.ResponseWriter, request) error {
		return fault.NotFoundf("there is no such page")
	}))
	return mux
}

const htmlType = "text/html; charset=utf-8"

// withQuorum gives up on a cluster that cannot answer, or no longer can, instead of retrying until the request ends.
func (p *pages) withQuorum(next handler) handler {
	return func(ctx context.Context, w http.ResponseWriter, query request) error {
		if err := p.ready(ctx); err != nil {
			return err
		}
		ctx, giveUp := context.WithCancelCause(ctx)
		defer giveUp(nil)
		go func() {
			for parallel.Sleep(ctx, p.Patience); ctx.Err() == nil; parallel.Sleep(ctx, p.Patience) {
				if err := cmp.Or(p.ready(ctx), p.coordinating(ctx)); err != nil {
					giveUp(err)
				}
			}
		}()
		err := next(ctx, w, query)
		if err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	}
}

func (p *pages) ready(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, p.Patience)
	defer cancel()
	return p.svc.Ready(ctx)
}

// coordinating returns an error if no coordinator is up, so that nobody can fetch records.
func (p *pages) coordinating(ctx context.Context) error {
	status, err := p.svc.Status(ctx)
	if err != nil ||
		slices.ContainsFunc(status.Nodes, func(n service.Node) bool { return n.Role == "coordinator" && n.Up }) {
		return err
	}
	return fault.Unavailablef("no coordinator is up")
}

// A builder makes one of the pages about a run.
type builder func(context.Context, *view, request) (page, error)

func (p *pages) aboutRun(build builder) handler {
	return p.withQuorum(func(ctx context.Context, w http.ResponseWriter, query request) error {
		status := http.StatusOK
		built, err := steadily(ctx, p.svc, query.Get("run"), query.Get("seed"), func(v *view) (page, error) {
			built, err := build(ctx, v, query)
			status = query.status()
			// A request that this run cannot meet is answered among its other pages.
			if kind := fault.KindOf(err); kind == fault.BadInput || kind == fault.NotFound || kind == fault.Refused {
				built, status = page{Name: "error", Body: fault.From(err)}, kind.HTTPStatus()
				err = nil
			}
			built.Title, built.View = v.Run.Name, v
			built.Seeds = v.SeedLinks(query.Values)
			return built, err
		})
		if err != nil {
			return p.orDeleted(ctx, query.Get("run"), err)
		}
		return p.show(w, status, built)
	})
}

// onceReported keeps a page that needs records from being built before there are any.
func onceReported(build builder) builder {
	return func(ctx context.Context, v *view, query request) (page, error) {
		if v.Shown.Reported() == 0 {
			return page{Name: "unreported", Body: v}, nil
		}
		return build(ctx, v, query)
	}
}

func (p *pages) overview(ctx context.Context, v *view, query request) (page, error) {
	if query.refusal != nil {
		return page{}, query.refusal
	}
	if phase := query.Get("phase"); v.StepNamed(phase) != nil && len(v.Run.Seeds) > 0 {
		if err := v.showSeedFor(ctx, p.svc, phase); err != nil {
			return page{}, err
		}
	}
	v, err := v.focused(query.Get("phase"))
	return page{Name: "overview", Body: v}, err
}

func (p *pages) resolver(ctx context.Context, v *view, query request) (page, error) {
	ctx, cancel := context.WithTimeout(ctx, storyPatience*p.Patience)
	defer cancel()
	told, err := analysis.Explain(ctx, p.svc, v.Shown, query.Get("id"))
	var asides []aside
	if err == nil {
		asides, err = v.asides(query.Values, func(seed string) (string, error) {
			chosen, err := records.Choose(ctx, p.svc, v.Run, seed, "")
			if err != nil {
				return "", err
			}
			other, err := analysis.Explain(ctx, p.svc, chosen, query.Get("id"))
			if err != nil {
				return "", err
			}
			return other.Summary, nil
		})
	}
	if err != nil && ctx.Err() != nil {
		err = fault.Unavailablef("the resolver's story did not arrive within %v: %w", storyPatience*p.Patience, err)
	}
	return page{Name: "resolver", Body: storyView{v, told}, Asides: asides}, err
}

// search goes straight to the story if the text is a resolver's id.
func (p *pages) search(ctx context.Context, v *view, query request) (page, error) {
	text := strings.TrimSpace(query.Get("q"))
	opened, err := v.Shown.Open(ctx, p.svc)
	if err != nil {
		return page{}, err
	}
	if _, isID, err := opened.Job.Roster().Find(text); err != nil {
		return page{}, err
	} else if isID {
		return p.resolver(ctx, v, request{Values: url.Values{"run": {v.Run.Name}, "q": {text}, "id": {text}}})
	}
	place, err := readPager(query.Values)
	if err != nil {
		return page{}, err
	}
	asked := analysis.SearchQuery{Text: text, Owner: query.Get("owner")}
	matches, err := analysis.Search(ctx, opened, asked, place.Skipped, place.size)
	if err != nil {
		return page{}, err
	}
	place.Total = matches.Resolvers
	return page{Name: "search", Query: text, Body: searchView{matches, place, v}}, nil
}

func (p *pages) record(ctx context.Context, w http.ResponseWriter, query request) error {
	comparison, err := p.compare(ctx, query.Get("run"), query.Get("seed"), nil)
	given := signalsGiven{comparison: comparison}
	if kind := fault.KindOf(err); kind == fault.BadInput || kind == fault.Refused {
		given.misfit = fault.From(err)
	} else if err != nil {
		return err
	}
	html, err := writeRecord(ctx, p.svc, query.Get("run"), query.Get("seed"), p.Release, given)
	if err != nil {
		return err
	}
	download(w, query.Get("run")+".html", htmlType, html)
	return nil
}

func (p *pages) progress(ctx context.Context, w http.ResponseWriter, query request) error {
	after, err := strconv.ParseUint(query.Get("after"), 10, 64)
	if err != nil {
		return fault.BadInputf("after must be a version of the journal")
	}
	progress, err := p.svc.Watch(ctx, query.Get("run"), after)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(w).Encode(map[string]any{
		"version": strconv.FormatUint(progress.Run.Version, 10), "fraction": progress.Fraction,
		"doomed": progress.Outlook != nil,
	})
}
