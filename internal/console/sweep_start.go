package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/internal/study/whatif"
	"halvard.example/rollcall/plan"
)

const offeredDates = "+0d..+90d/30d"

// A sweepForm asks for a sweep of a run's plan.
type sweepForm struct {
	Run                journal.Run
	Steps              []string
	Step               string
	Dates, Vary, Seeds *whatif.Field
	Draws              *whatif.Field
	MoveLater          bool
	Refusal            error
}

func readSweepForm(run journal.Run, p *plan.Plan, form url.Values) *sweepForm {
	field := func(key, label, usual string) *whatif.Field {
		if form.Has(key) {
			usual = form.Get(key)
		}
		return &whatif.Field{Key: key, Label: label, Value: usual, Was: strings.TrimSpace(usual)}
	}
	f := &sweepForm{
		Run: run, Steps: p.StepIDs()[run.Past():], Step: cmp.Or(form.Get("step"), run.Ruling().Step),
		MoveLater: form.Has("along") || !form.Has("seeds"),
		Dates:     field("dates", "Its dates", offeredDates), Vary: field("vary", "Also vary", ""),
		Seeds: field("seeds", "Seeds", display.Seeds(run.AllSeeds())), Draws: field("draws", "Draws", ""),
	}
	f.Dates.Blank, f.Vary.Blank = "as planned", "zone.dnskey_ttl=24h,48h"
	f.Draws.Blank = "every combination"
	return f
}

// variants marks each field that is not right.
func (f *sweepForm) variants(base *sweep.Base) (variants []*sweep.Variant, seeds []uint64, _ error) {
	seeds, f.Seeds.Error = sweep.ParseSeeds(f.Seeds.Was)
	grid := sweep.Grid{MoveLater: f.MoveLater}
	count, countErr := strconv.Atoi(f.Draws.Was)
	add := func(axes *[]sweep.Axis, field *whatif.Field, text string) {
		axis, err := sweep.ParseAxis(text)
		if err == nil {
			*axes = append(*axes, axis)
		}
		if err == nil && f.Draws.Was == "" {
			variants, err = base.Variants(grid, len(seeds))
		}
		if err != nil {
			*axes, field.Error = nil, whatif.Reword(err)
		}
	}
	variants, err := base.Variants(grid, len(seeds))
	// A grid shows each date apart. Among draws, dates that nobody asked for would pass for the setting's effect.
	unasked := f.Dates.Was == offeredDates && f.Vary.Was != "" && f.Draws.Was != ""
	if f.Dates.Was != "" && len(f.Steps) > 0 && !unasked {
		add(&grid.Dates, f.Dates, f.Step+"="+f.Dates.Was)
	}
	if f.Vary.Was != "" {
		add(&grid.Fields, f.Vary, f.Vary.Was)
	}
	switch {
	case f.Draws.Was == "" || cmp.Or(f.Seeds.Error, f.Dates.Error, f.Vary.Error) != nil:
	case countErr != nil:
		f.Draws.Error = fault.BadInputf("%s is not a number of draws", input.Quote(f.Draws.Was))
	default:
		variants, err = base.Draw(grid, count, seeds)
		if err != nil {
			f.Draws.Error = whatif.Reword(err)
		}
	}
	if cmp.Or(f.Seeds.Error, f.Dates.Error, f.Vary.Error, f.Draws.Error) != nil {
		err = errFields
	}
	return variants, seeds, err
}

func (p *pages) sweepBase(ctx context.Context, run journal.Run, planned *plan.Plan) (*sweep.Base, error) {
	manifest, err := jobs.Manifest(ctx, p.svc, run.Population)
	if err != nil {
		return nil, err
	}
	return sweep.BaseOf(ctx, planned, manifest, run.Past())
}

func (p *pages) newSweep(ctx context.Context, v *view, form request) (page, error) {
	form = form.about(v.Run)
	f := readSweepForm(v.Run, v.Plan, form.Values)
	f.Refusal = form.refusal
	if errors.Is(f.Refusal, errFields) {
		base, err := p.sweepBase(ctx, v.Run, v.Plan)
		if err != nil {
			return page{}, err
		}
		_, _, f.Refusal = f.variants(base)
	}
	return page{Name: "new-sweep", Still: true, Body: f}, nil
}

func (p *pages) startSweep(ctx context.Context, form url.Values) (string, error) {
	run, planned, err := p.asShown(ctx, form)
	if err != nil {
		return "", err
	}
	base, err := p.sweepBase(ctx, run, planned)
	if err != nil {
		return "", err
	}
	f := readSweepForm(run, planned, form)
	variants, seeds, err := f.variants(base)
	if err != nil {
		return "", err
	}
	asked := []any{run.Stamp(), seeds}
	for _, v := range variants {
		asked = append(asked, v.Settings, v.Plan)
	}
	runner := &sweep.Runner{Name: "sweep-" + digest(asked)[:8], Of: run.AsOrigin(), Seeds: seeds}
	if f.Draws.Was != "" {
		runner.Name = base.DrawsName(variants, seeds) + digest(asked)[:4]
	}
	find := func(ctx context.Context, svc service.Service, show func(float64, string)) (any, error) {
		runner.Service = svc
		runner.Progress = func(done, asked int) {
			show(float64(done)/float64(asked), fmt.Sprintf("%d of %d rehearsals", done, asked))
		}
		_, err := runner.Run(ctx, variants)
		if ctx.Err() != nil {
			runner.Abandon(ctx)
		}
		return nil, err
	}
	runner.Effort.NoBudget = run.Past() > 0 // A no-go in the past must not end the play.
	p.searches.start(runner.Name, find)
	return link("sweep", "name", runner.Name), nil
}
