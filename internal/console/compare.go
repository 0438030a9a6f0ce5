package console

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/records"
)

// A compareView sets another run beside the page's. Until one is chosen, it has only the Others.
type compareView struct {
	*view
	Others []string
	With   string
	// Sides are the page's run and then the other, on the seeds on which they are compared.
	Sides []*view
	Diff  *analysis.Diff
	Page  pager
}

type diffKey struct {
	heads [4]string
	asked analysis.DiffQuery
}

func (p *pages) compareRuns(ctx context.Context, v *view, query request) (page, error) {
	c := &compareView{view: v, With: query.Get("with")}
	runs, err := p.svc.Runs(ctx)
	for _, run := range slices.Backward(runs) {
		if run.Name != v.Run.Name && run.Listed() || run.Name == c.With {
			c.Others = append(c.Others, run.Name)
		}
	}
	if err == nil && c.With != "" {
		err = p.findChanges(ctx, c, query.Values)
	}
	return page{Name: "compare", Refresh: c.With != "", Body: c}, err
}

func (p *pages) findChanges(ctx context.Context, c *compareView, query url.Values) (err error) {
	c.Page, err = readPager(query)
	if err != nil {
		return err
	}
	other, err := p.svc.Run(ctx, c.With)
	if err != nil {
		return err
	}
	asked := analysis.DiffQuery{Phase: query.Get("phase"), AtEnd: query.Has("at_end"), ByOwner: true}
	if len(c.Run.Seeds)+len(other.Seeds) == 0 { // Otherwise the records may be those of twins.
		p.svc.fetchAhead(ctx, c.Run, asked.Phase, other.Phases)
		p.svc.fetchAhead(ctx, other, asked.Phase, c.Run.Phases)
	}
	seed := c.ChosenSeed
	if !other.HasSeed(c.Shown.Seed) {
		seed = records.WorstSeed
	}
	before, after, err := records.OpenPair(ctx, p.svc, c.Run, other, seed)
	if err != nil {
		return err
	}
	pair, group := []*records.Run{before, after}, parallel.NewGroup()
	c.Sides = make([]*view, len(pair))
	for i, run := range pair {
		group.Go(func() (err error) { c.Sides[i], err = load(ctx, p.svc, run.Whole, fmt.Sprint(run.Seed)); return err })
	}
	key := diffKey{[...]string{before.Head, after.Head, before.Whole.Head, after.Whole.Head}, asked}
	c.Diff, err = p.diffs.Get(key, func() (diff *analysis.Diff, err error) {
		err = memory.Read(ctx, func(ctx context.Context) error {
			diff, err = analysis.Compare(ctx, before, after, asked)
			return err
		})
		return diff, err
	})
	if err := cmp.Or(group.Wait(), err); err != nil {
		return err
	}
	c.Shown, c.Page.Total = c.Sides[0].Shown, int64(len(c.Diff.Owners))
	return nil
}

// Standing is that of the whole run.
func (v *view) Standing() standing { return runStanding(v.Run, v.Plan) }

// Filters offers the phases that both runs have computed.
func (c *compareView) Filters() []filter {
	phases, times := c.Page.filter("Phase", "phase", "All"), c.Page.filter("Count", "at_end", "Any failure")
	for _, s := range c.Sides[0].Computed() {
		if other := c.Sides[1].StepNamed(s.Step); other != nil && other.Complete {
			phases.add(s.Step, s.Step)
		}
	}
	times.add("Only at a phase's end", "true")
	return []filter{phases, times}
}

// StepNamed returns nil if the plan has no such step.
func (v *view) StepNamed(name string) *step {
	if i := slices.IndexFunc(v.Steps, func(s step) bool { return s.Step == name }); i >= 0 {
		return &v.Steps[i]
	}
	return nil
}

// Listed returns the owners' changes on the page.
func (c *compareView) Listed() []*analysis.OwnerChange {
	return c.Diff.Owners[min(c.Page.Skipped, len(c.Diff.Owners)):c.Page.Last()]
}

// Chart draws both runs' failing users on one calendar.
func (c *compareView) Chart() *chart.Chart {
	window, highest := c.Sides[0].window(), int64(0)
	curves := make([][]chart.Point, len(c.Sides))
	for i, side := range c.Sides {
		window.From = slices.MinFunc([]time.Time{window.From, side.window().From}, time.Time.Compare)
		window.To = slices.MaxFunc([]time.Time{window.To, side.window().To}, time.Time.Compare)
		for _, l := range display.First(side.limits(), 1) {
			highest = max(highest, l.Users)
		}
		for _, s := range side.Computed() {
			for _, p := range s.playedCurve() {
				about := tip(side.Run.Name+", "+s.Name(), p.At.Format(time.DateTime),
					display.Plural(p.Users, "user")+" failing at once")
				curves[i] = append(curves[i], chart.Point{At: p.At, Value: float64(p.Users), Tip: about})
				highest = max(highest, p.Users)
			}
		}
	}
	drawn := chart.New("The users failing in both runs", 200, window, chart.Linear(float64(highest)), timeTicks)
	for i, side := range c.Sides {
		side.shadeUnplayed(drawn)
		drawn.Curve([]string{"users", "accent"}[i], chart.Thin(curves[i], 800))
	}
	c.drawLimits(drawn, highest)
	return drawn
}

// drawLimits gives two limits one label where theirs would cover each other.
func (c *compareView) drawLimits(drawn *chart.Chart, highest int64) {
	before, after := c.Sides[0].limits(), c.Sides[1].limits()
	if len(before) > 0 && len(after) > 0 {
		low, high := min(before[0].Users, after[0].Users), max(before[0].Users, after[0].Users)
		const labelsInHeight = 8
		switch {
		case low == high:
			drawn.Rule("limit", float64(high), "limit "+display.Count(high))
			return
		case high-low < highest/labelsInHeight:
			drawn.Rule("limit", float64(low), "")
			drawn.Rule("limit", float64(high),
				"limits "+display.Count(before[0].Users)+" before, "+display.Count(after[0].Users)+" after")
			return
		}
	}
	for _, side := range c.Sides {
		for _, l := range display.First(side.limits(), 1) {
			drawn.Rule("limit", float64(l.Users), "limit "+display.Count(l.Users)+" in "+side.Run.Name)
		}
	}
}
