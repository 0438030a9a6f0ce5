package console

import (
	"cmp"
	"context"
	"fmt"
	"html/template"
	"maps"
	"net/url"
	"strconv"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

// ruling is that by which the run is judged.
func (v *view) ruling() report.Ruling { return v.Report.RulingFrom(v.Run.Behind()) }

// showSeed gives the view the figures of one of the run's seeds, or by default of the one that its decision quotes.
// The rest of its report stays that of the whole run.
func (v *view) showSeed(ctx context.Context, svc service.Service, chosen string) error {
	v.Shown, v.ChosenSeed = v.Run, chosen
	if chosen == "" {
		chosen = strconv.FormatUint(v.ruling().Seed, 10)
	}
	twin, err := records.OnSeed(ctx, svc, v.Run, chosen)
	if err != nil || twin.Name == v.Run.Name {
		return err
	}
	figures, err := svc.Report(ctx, twin.Name)
	v.Shown, v.Report = twin.Following(v.Run), v.Report.WithFiguresOf(figures)
	v.Report.Outlook = cmp.Or(v.Report.Outlook, figures.Outlook)
	return err
}

// An aside is what a page about resolvers would say on another seed, which decides a phase.
type aside struct {
	report.Ruling
	Text, Address string
}

// asides has the page with some query say what it would on each such seed.
func (v *view) asides(
	ctx context.Context, svc service.Service, query url.Values, say func(journal.Run) (string, error),
) (asides []aside, _ error) {
	for _, ruling := range v.Report.OtherDecidingSeeds() {
		other, err := records.Choose(ctx, svc, v.Run, strconv.FormatUint(ruling.Seed, 10))
		if err != nil {
			return nil, err
		}
		text, err := say(other.Run)
		if err != nil {
			return nil, err
		}
		asides = append(asides, aside{ruling, text, onSeed(query, ruling.Seed)})
	}
	return asides, nil
}

// onSeed returns the address of the page with some query on another seed.
func onSeed(query url.Values, seed uint64) string {
	other := url.Values{}
	maps.Copy(other, query)
	other.Del("page")
	other.Set("seed", strconv.FormatUint(seed, 10))
	return "?" + other.Encode()
}

// Ref is the query with which a link to another page keeps the run and the seed.
func (v *view) Ref() template.URL { return v.ref(v.ChosenSeed) }

// RefOn is Ref for a decision, which leads to the seed that made it.
func (v *view) RefOn(seed uint64) template.URL {
	if seed == v.Shown.Seed {
		return v.Ref()
	}
	return v.ref(strconv.FormatUint(seed, 10))
}

// RefIn is Ref for a phase. One that is no go opens on a seed that made it so.
func (v *view) RefIn(phase string) template.URL {
	for _, ruling := range v.Report.DecidedElsewhere() {
		if ruling.Step == phase {
			return v.RefOn(ruling.Seed)
		}
	}
	return v.Ref()
}

func (v *view) ref(seed string) template.URL {
	query := url.Values{"run": {v.Run.Name}}
	if seed != "" {
		query.Set("seed", seed)
	}
	return template.URL(query.Encode()) //nolint:gosec // Encode has escaped users' text.
}

// A seedLink leads to the same page on one of the run's seeds.
type seedLink struct {
	Seed              uint64
	Standing          badge
	Address           string
	Shown, IsDeciding bool
}

// SeedLinks takes the page's query. There are none for a run with one seed.
func (v *view) SeedLinks(query url.Values) (links []seedLink) {
	ruling := v.ruling()
	for i, s := range v.Report.Seeds {
		link := seedLink{
			Seed: s.Seed, Standing: decisionBadge(ruling.Decisions[i]), Address: onSeed(query, s.Seed),
			Shown: s.Seed == v.Shown.Seed, IsDeciding: s.Seed == ruling.Seed && !ruling.Open && v.Plan.Limits != nil,
		}
		if ruling.Decisions[i] == "" {
			link.Standing = badge{"quiet", v.Missing()}
		}
		links = append(links, link)
	}
	return links
}

// OtherSeed warns that the figures in view are not those behind the decision. It is empty if they are.
func (v *view) OtherSeed() string {
	ruling := v.ruling()
	if ruling.Open || ruling.Seed == v.Shown.Seed || v.Plan.Limits == nil {
		return ""
	}
	return fmt.Sprintf("The figures below are those of seed %d. The decision is that of seed %d.",
		v.Shown.Seed, ruling.Seed)
}
