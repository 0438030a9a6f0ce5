package console

import (
	"cmp"
	"context"
	"maps"
	"net/url"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

// An ownersView is one page of the ranking of owners. Its Ranking is nil while no report is complete.
type ownersView struct {
	*view
	Ranking *analysis.Owners
	Asked   analysis.OwnersQuery
	Page    pager
	Listed  []*analysis.Owner
}

type rankingKey struct {
	// whole is the head of the run that was asked for, which has the signals of all its seeds.
	whole, head string
	// saved can change without the head, in a seed's run.
	saved int
	asked analysis.OwnersQuery
}

func (p *pages) owners(ctx context.Context, v *view, query request) (page, error) {
	asked := analysis.OwnersQuery{Phase: query.Get("phase"), Cause: query.Get("cause"), Lasting: query.Has("lasting")}
	place, err := readPager(query.Values)
	if err != nil {
		return page{}, err
	}
	rank := func(seed string) (records.Choice, *analysis.Owners, error) {
		chosen, err := asked.Choose(ctx, p.svc, v.Run, seed)
		if err != nil {
			return chosen, nil, err
		}
		key := rankingKey{v.Run.Head, chosen.Head, chosen.Saved, asked}
		ranking, err := p.rankings.Get(key, func() (*analysis.Owners, error) {
			p.svc.fetchAhead(ctx, chosen.Run, asked.Phase, nil)
			return rankOwners(ctx, p.svc, chosen, asked)
		})
		return chosen, ranking, err
	}
	chosen, ranking, err := rank(v.ChosenSeed)
	if err == nil && chosen.Seed != v.Shown.Seed {
		err = v.showSeedFor(ctx, p.svc, asked.Phase)
	}
	if err != nil {
		return page{}, err
	}
	asides, err := v.asides(query.Values, func(seed string) (string, error) {
		_, other, err := rank(seed)
		return firstOwners(other), err
	})
	return page{Name: "owners", Body: v.owners(ranking, asked, place), Asides: asides}, err
}

// firstOwners names those who do the most harm.
func firstOwners(ranking *analysis.Owners) string {
	if ranking == nil || ranking.Count == 0 {
		return "It has no owner to list."
	}
	var names []string
	for _, owner := range display.First(ranking.Owners, storiesInRecord) {
		names = append(names, cmp.Or(owner.Name, "(no owner)"))
	}
	return "The most harm is done by: " + strings.Join(names, ", ") + "."
}

// rankOwners returns nil while no report is complete.
func rankOwners(
	ctx context.Context, svc service.Service, chosen records.Choice, asked analysis.OwnersQuery,
) (*analysis.Owners, error) {
	if chosen.FirstUnsealed() == 0 {
		return nil, nil
	}
	opened, err := chosen.Open(ctx, svc)
	if err != nil {
		return nil, err
	}
	return analysis.FindOwners(ctx, opened, asked)
}

// owners keeps a ranking's order, unless the page's query asks for one kind of harm.
func (v *view) owners(ranking *analysis.Owners, asked analysis.OwnersQuery, page pager) ownersView {
	o := ownersView{view: v, Ranking: ranking, Asked: asked, Page: page}
	if ranking == nil {
		return o
	}
	harm := func(*analysis.Owner) float64 { return 0 }
	switch page.query.Get("by") {
	case "known":
		harm = func(owner *analysis.Owner) float64 { return owner.KnownDays }
	case "possible":
		harm = func(owner *analysis.Owner) float64 { return owner.PossibleDays }
	}
	type place struct {
		harm float64
		rank int
	}
	places := make([]place, ranking.Count)
	for rank, owner := range ranking.Owners {
		places[rank] = place{harm(owner), rank}
	}
	parallel.Sort(places, func(a, b place) int { return cmp.Or(cmp.Compare(b.harm, a.harm), a.rank-b.rank) })
	o.Page.Total = int64(ranking.Count)
	for _, p := range places[min(page.Skipped, ranking.Count):o.Page.Last()] {
		o.Listed = append(o.Listed, ranking.Owners[p.rank])
	}
	return o
}

// Meter shows an owner's users by trouble, on the scale of the most that any on the page has.
func (o ownersView) Meter(owner *analysis.Owner) *chart.Meter {
	most := slices.MaxFunc(o.Listed, func(a, b *analysis.Owner) int { return cmp.Compare(a.Users, b.Users) })
	return chart.NewMeter(most.Users).
		Add("bad", owner.Broken.Users).Add("warn", owner.AtRisk.Users).Add("accent", owner.Interrupted.Users)
}

// Filters offers the phases that have a report, and the causes that those in view show.
func (o ownersView) Filters() []filter {
	phases, causes := o.Page.filter("Phase", "phase", "All"), o.Page.filter("Cause", "cause", "All")
	users := map[string]int64{}
	for _, s := range o.Computed() {
		phases.add(s.Step, s.Step)
		if o.Asked.Phase != "" && o.Asked.Phase != s.Step {
			continue
		}
		for _, counts := range []map[string]int64{s.Causes, s.Risks} {
			for cause := range counts {
				users[cause] += s.UsersByCause[cause]
			}
		}
	}
	if o.Asked.Cause != "" {
		users[o.Asked.Cause] += 0
	}
	for _, cause := range report.Ranked(users) {
		causes.add(cause, cause)
	}
	troubles, order := o.Page.filter("Count", "lasting", "Every trouble"), o.Page.filter("Rank by", "by", "All harm")
	troubles.add("Lasting only", "true")
	order.add("Known harm", "known")
	order.add("Possible harm", "possible")
	return []filter{phases, causes, troubles, order}
}

// A filter is a row of links to the same page, each with another value of one parameter.
type filter struct {
	Label   string
	Choices []choice

	name  string
	query url.Values
}

type choice struct {
	Label, Address string
	Current        bool
}

// filter begins with the choice that leaves the parameter out.
func (p pager) filter(label, name, without string) filter {
	f := filter{Label: label, name: name, query: p.query}
	f.add(without, "")
	return f
}

func (f *filter) add(label, value string) {
	query := maps.Clone(f.query)
	query.Del("page")
	query.Del(f.name)
	if value != "" {
		query.Set(f.name, value)
	}
	f.Choices = append(f.Choices, choice{label, "?" + query.Encode(), f.query.Get(f.name) == value})
}
