package observe

import (
	"context"
	"math"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// SiteLoad is a site's real key queries beside the simulated ones.
type SiteLoad struct {
	// Site is empty for captures that name none, which are set beside the whole root.
	Site string `json:"site"`
	// Seconds counts those that were captured within the run's reports and its play, and SecondsOutside the rest.
	Seconds        int64   `json:"seconds"`
	SecondsOutside int64   `json:"seconds_outside"`
	UDP            Queries `json:"udp"`
	TCP            Queries `json:"tcp"`
}

// Queries counts those for the key set. A report has only each day's sum, so Simulated takes a part of a day to
// have its share of that.
type Queries struct {
	Real      int64 `json:"real"`
	Simulated int64 `json:"simulated"`
}

// compareLoad sets captures beside a run's reports, and beside the forecast of a real rollover.
func compareLoad(ctx context.Context, run *records.Run, sites []traffic.Site) (loads []SiteLoad, _ error) {
	var phases []report.Phase
	for i := 0; i < len(run.Phases) && run.Phases[i].Latest() != nil; i++ {
		phase, err := run.ReportOf(ctx, run.Phases[i].Latest())
		if err != nil {
			return nil, err
		}
		if !phase.PlayedUntil.IsZero() { // Each day's sum counts only if all of it was played.
			phase.To = phase.From.Add(phase.PlayedUntil.Sub(phase.From).Truncate(24 * time.Hour))
		}
		if phase.From.Before(phase.To) {
			phases = append(phases, phase)
		}
	}
	for _, site := range sites {
		first, end := 0, len(run.Job.Plan().Sites)
		if site.Name != "" {
			i, err := traffic.SiteIn(run.Job.Plan(), site.Name)
			if err != nil {
				return nil, err
			}
			first, end = i, i+1
		}
		load := SiteLoad{Site: site.Name}
		var udp, tcp float64
		for _, phase := range phases {
			load.Seconds += site.Covered.Seconds(phase.From.Unix(), phase.To.Unix())
			for _, simulated := range phase.Sites[min(first, len(phase.Sites)):min(end, len(phase.Sites))] {
				udp, tcp = udp+whileCaptured(site, phase, simulated.UDP), tcp+whileCaptured(site, phase, simulated.TCP)
			}
		}
		load.SecondsOutside = site.Covered.Total() - load.Seconds
		load.UDP = Queries{within(phases, site.KeyQueries[keyset.UDP]), int64(math.Round(udp))}
		load.TCP = Queries{within(phases, site.KeyQueries[keyset.TCP]), int64(math.Round(tcp))}
		loads = append(loads, load)
	}
	return loads, nil
}

func whileCaptured(site traffic.Site, phase report.Phase, load report.Load) (queries float64) {
	for day, count := range load.Daily {
		from := phase.From.Unix() + int64(day)*input.Day
		to := min(from+input.Day, phase.To.Unix())
		queries += float64(count) * float64(site.Covered.Seconds(from, to)) / float64(max(to-from, 1))
	}
	return queries
}

func within(phases []report.Phase, byMinute map[uint32]int64) (queries int64) {
	for minute, count := range byMinute {
		at := int64(minute) * input.Minute
		meets := func(p report.Phase) bool { return p.From.Unix() < at+input.Minute && at < p.To.Unix() }
		if slices.ContainsFunc(phases, meets) {
			queries += count
		}
	}
	return queries
}
