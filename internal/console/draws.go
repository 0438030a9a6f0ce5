package console

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/console/chart"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
)

// draws is a sweep that drew its variants.
type draws struct {
	Premise string
	// Chances is nil until every draw is decided. The quickest would give too good a share.
	Chances *sweep.Chances
	// Scope is set on a run's page, and says what the draws leave out of that run.
	Scope []string
}

// Draws returns nil for any other sweep.
func (s *sweepView) Draws() *draws {
	if len(s.Variants) == 0 || s.Variants[0].Drawn == 0 {
		return nil
	}
	d, chances := &draws{Premise: sweep.Premise(s.Variants[0].Ranges)}, new(sweep.Chances)
	if first := s.Variants[0].Runs[0]; first.Behind() > 0 {
		d.Premise += ", and judged from " + first.Phases[first.Behind()].Step + " on"
	}
	isOpen := func(run journal.Run) bool { return !run.Complete() || run.Alarm != "" || run.Model != jobs.Model }
	isNoGo := func(run journal.Run) bool { return run.Ruling().Decision != report.Go }
	for _, v := range s.Variants {
		if len(s.Variants) != s.Asked || v.Drawn == 0 || len(v.Runs) < v.Seeds || slices.ContainsFunc(v.Runs, isOpen) {
			return d
		}
		chances.Add(v.Drawn, !slices.ContainsFunc(v.Runs, isNoGo))
	}
	d.Chances = chances
	return d
}

// RangeCharts has one for each range, with a lane for each decision and a dot for each variant. Within its lane
// a dot stands at its place in the next range, so that it hides no other.
func (s *sweepView) RangeCharts() (charts []*chart.Chart) {
	const margin, spread = 4, 0.6
	for _, v := range s.Variants {
		standing := v.Standing()
		lane := slices.Index(decisionLanes, standing.Text)
		places := sweep.Places(v.Variant)
		for k, place := range places {
			var lift float64
			if len(places) > 1 {
				lift = spread * (places[(k+1)%len(places)].At - 0.5)
			}
			i := slices.IndexFunc(charts, func(c *chart.Chart) bool { return c.Title == place.Name })
			if i < 0 {
				i, charts = len(charts), append(charts, &chart.Chart{
					Title: place.Name, Height: 2 * lanePixels * len(decisionLanes),
					Scale: chart.Lanes(decisionLanes),
					Times: []chart.Tick{{At: margin, Label: place.Low}, {At: 100 - margin, Label: place.High}},
				})
			}
			if c := charts[i]; lane >= 0 {
				about := tip(v.Settings, standing.Text+standing.Where, display.Plural(v.Drawn, "draw"))
				c.Dots = append(c.Dots, chart.Dot{
					Class: standing.Class, Tip: about,
					X: chart.Percent(margin + (100-2*margin)*place.At), Y: c.Scale.Y(float64(lane) - lift),
				})
			}
		}
	}
	return charts
}

// drawsOf returns the finished sweeps that drew from a run as it stands, or from the same files, the least hopeful
// first. Of those with the same ranges it keeps the largest.
func drawsOf(ctx context.Context, svc service.Service, run journal.Run) (all []*draws, _ error) {
	runs, err := svc.Runs(ctx)
	for _, listed := range sweepsAmong(runs) {
		if !strings.HasPrefix(listed.Name, sweep.DrawsPrefix(run.Plan, run.Population)) {
			continue
		}
		s, drawn := &sweepView{Name: listed.Name}, runsOf(runs, listed.Name)
		s.group(drawn)
		isAnothers := func(other journal.Run) bool {
			return other.Past() != run.Past() || cmp.Or(other.Variants[s.Name].Of, run.Name) != run.Name
		}
		if d := s.Draws(); d != nil && d.Chances != nil && !slices.ContainsFunc(drawn, isAnothers) {
			d.Scope = run.AsOrigin().Scope(run, s.seeds)
			all = append(all, d)
		}
	}
	slices.SortStableFunc(all, func(a, b *draws) int {
		return cmp.Or(strings.Compare(a.Premise, b.Premise), b.Chances.Count-a.Chances.Count)
	})
	all = slices.CompactFunc(all, func(a, b *draws) bool { return a.Premise == b.Premise })
	slices.SortStableFunc(all, func(a, b *draws) int { return cmp.Compare(a.Chances.Share, b.Chances.Share) })
	return all, err
}
