package watch

import (
	"context"
	"net/netip"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/importer/traffic"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// A look is news of a saved departure only if it has looked where that was found.

// standingJumps returns those of a run's departures in the traffic, or else of its latest look there.
func standingJumps(ctx context.Context, svc service.Service, run journal.Run) (standing traffic.Standing, _ error) {
	for _, look := range run.Watch {
		if look.Jumped == "" {
			continue
		}
		sources, err := readList(ctx, svc, look.Jumped)
		if err != nil {
			return standing, err
		}
		standing.Sources, standing.Last = append(standing.Sources, sources...), max(standing.Last, look.At.Unix())
		standing.Places, standing.Slight = append(standing.Places, look.Places...), look.Departures == nil
	}
	if standing.Sources == nil || standing.Slight {
		return standing, nil
	}
	slices.SortFunc(standing.Sources, netip.Addr.Compare)
	standing.Sources, standing.First = slices.Compact(standing.Sources), standing.Last
	history, err := svc.Journal(ctx, run.Name)
	for _, entry := range slices.Backward(history.Entries) {
		if i := entry.Watch.Of(""); i >= 0 && entry.Watch[i].Departures != nil {
			standing.First = min(standing.First, entry.Watch[i].At.Unix())
		} else if i >= 0 && !entry.Watch[i].Unsure && entry.Watch[i].At.Unix() < standing.First {
			break
		}
	}
	return standing, err
}

// doubtUnasked keeps a round from lifting the departure of a server that it has not asked.
func (r *Round) doubtUnasked(saved report.Watch) {
	for _, was := range saved {
		for _, d := range was.Departures {
			isIts := func(a Answer) bool { return a.Site == was.Site && strings.HasPrefix(d.Message, at(a.Server)) }
			i := r.Looks.Of(was.Site)
			namesServer := strings.HasPrefix(d.Message, "at ")
			if i >= 0 && d.Shows == "" && namesServer && !slices.ContainsFunc(r.Answers, isIts) {
				r.Looks[i].Unsure = true
				r.notef("The saved departure of %s stands until its own server is asked: %s.", was.Subject(), d.Message)
			}
		}
	}
}
