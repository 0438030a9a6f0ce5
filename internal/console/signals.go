package console

import (
	"context"
	"errors"
	"fmt"
	"html/template"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/study/observe"
	"halvard.example/rollcall/internal/study/records"
)

const contradictionsShown = 25

// signalsView is real key-tag signals beside a run's forecast.
type signalsView struct {
	*observe.Comparison
	view *view
}

// signals is a page of its own, since the first look at a run replays all its resolvers. It does not wait for that.
func (p *pages) signals(ctx context.Context, v *view, _ request) (page, error) {
	const moment = 500 * time.Millisecond
	comparison, err := p.compare(ctx, v.Run.Name, fmt.Sprint(v.Shown.Seed), time.After(moment))
	switch {
	case errors.Is(err, errReplaying):
		return page{Name: "replaying", Refresh: true, Body: v}, nil
	case comparison == nil:
		return page{Name: "signals"}, err
	}
	return page{Name: "signals", Body: &signalsView{comparison, v}}, nil
}

// A replay is a comparison in the making, which outlasts the request that began it.
type replay struct {
	done   chan struct{}
	result *observe.Comparison
	err    error
}

var errReplaying = errors.New("the resolvers are still being replayed")

// compare returns nil if the console was given no signals, and errReplaying if enough fires first.
func (p *pages) compare(ctx context.Context, name, seed string, enough <-chan time.Time) (*observe.Comparison, error) {
	if p.Signals.Log == nil {
		return nil, nil
	}
	run, err := p.svc.Run(ctx, name)
	if err != nil {
		return nil, err
	}
	chosen, err := records.Choose(ctx, p.svc, run, seed, "")
	if err != nil {
		return nil, err
	}
	run = chosen.Run
	r, _ := p.comparisons.Get(run.Head, func() (*replay, error) { return p.startReplay(run), nil })
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-enough:
		return nil, errReplaying
	case <-r.done:
	}
	if r.err != nil && fault.KindOf(r.err) != fault.BadInput {
		p.comparisons.Forget(run.Head)
	}
	return r.result, r.err
}

func (p *pages) startReplay(run journal.Run) *replay {
	r := &replay{done: make(chan struct{})}
	go func() {
		defer close(r.done)
		ctx, cancel := context.WithTimeout(p.searches.lifetime, longestRequest)
		defer cancel()
		r.err = parallel.Catch(func() error {
			opened, err := records.Open(ctx, p.svc, run)
			if err == nil {
				r.result, err = observe.Compare(ctx, opened, p.Signals)
			}
			return err
		})
	}()
	return r
}

// Shown returns the contradictions that there is room for.
func (s *signalsView) Shown() []observe.Contradiction {
	return display.First(s.Contradictions, contradictionsShown)
}

// NotShown counts the others.
func (s *signalsView) NotShown() int { return len(s.Contradictions) - len(s.Shown()) }

// LeftOut has a sentence for each part of the logs, or of the plan, that the charts do not show.
func (s *signalsView) LeftOut() (sentences []string) {
	if s.DaysOutside > 0 {
		end := s.view.Steps[max(s.view.Run.FirstUnsealed(), 1)-1].Step
		if !s.PlayedUntil.IsZero() {
			end = "the play of overload"
		}
		sentences = append(sentences, fmt.Sprintf(
			"The signals of %s outside the time from the plan's start to the end of %s.",
			display.Plural(s.DaysOutside, "day"), end))
	}
	var strangers int64
	var uncompared int
	for _, day := range s.Days {
		strangers = max(strangers, day.OtherSources)
		if day.Sources == 0 || day.Resolvers == 0 {
			uncompared++
		}
	}
	if strangers > 0 {
		sentences = append(sentences,
			"Up to "+display.Plural(strangers, "source")+" a day that signalled no key of the plan.")
	}
	if uncompared > 0 {
		sentences = append(sentences, display.Plural(uncompared, "day")+
			" on which no source signalled a key of the plan, or no resolver was forecast to.")
	}
	for _, key := range s.view.keysByAge() {
		if !slices.Contains(s.Keys, key) {
			sentences = append(sentences, "The key "+key+", whose tag is not known. Name it with --key TAG="+key+".")
		}
	}
	return sentences
}

// Chart has, for the k-th key, a band for each day's forecast and a dot for its signals.
func (s *signalsView) Chart(k int) *chart.Chart {
	const day = 24 * time.Hour
	window := chart.Window{From: s.Days[0].Date, To: s.Days[len(s.Days)-1].Date.Add(day)}
	c := chart.New("The share that holds "+s.Keys[k], 130, window, chart.Shares(), 6)
	for _, step := range s.view.Plan.Steps {
		c.Mark("", s.view.Plan.Time(step.At))
	}
	size := "burst"
	if crowded := 100; len(s.Days) > crowded {
		size = "sample"
	}
	for _, d := range s.Days {
		share := d.Keys[k]
		about := tip(display.Time(d.Date),
			"signalled by "+display.Percent(share.Sources, d.Sources)+" of "+display.Plural(d.Sources, "source"),
			"forecast "+d.Forecast(share))
		if d.Sources == 0 || d.Resolvers == 0 {
			continue
		}
		const thinnest = 0.015 // A forecast without a range must still show.
		c.Bar("published", chart.Window{From: d.Date, To: d.Date.Add(day)}, share.ForecastLow-thinnest,
			share.ForecastHigh+thinnest, about)
		tone := " accent"
		if share.Parts != "" {
			tone = " bad"
		}
		c.Dot(size+tone, chart.Point{At: d.Date.Add(day / 2), Value: share.Signalled, Tip: about})
	}
	return c
}

// Ref is that of the view.
func (s *signalsView) Ref() template.URL { return s.view.Ref() }
