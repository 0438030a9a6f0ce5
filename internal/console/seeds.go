package console

import (
	"context"
	"fmt"
	"html/template"
	"maps"
	"net/url"
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/report"
)

// ruling is that by which the run is judged.
func (v *view) ruling() report.Ruling { return v.Report.RulingFrom(v.Run.Behind()) }

// showSeedFor gives the view the figures of the chosen seed, or else of the worst for a step or, without one, for the
// run. The rest of its report stays that of the whole run.
func (v *view) showSeedFor(ctx context.Context, svc service.Service, step string) (err error) {
	v.seedFor = step
	v.Shown, v.Report, err = records.ChooseFigures(ctx, svc, v.Run, v.whole, v.ChosenSeed, step)
	if err != nil {
		return err
	}
	return v.readPlan()
}

// An aside is what a page about resolvers would say on another seed, which decides a phase.
type aside struct {
	report.Ruling
	Text, Address string
}

// asides has the page with some query say what it would on each such seed.
func (v *view) asides(query url.Values, say func(seed string) (string, error)) (asides []aside, _ error) {
	for _, ruling := range v.Report.OtherDecidingSeeds() {
		text, err := say(strconv.FormatUint(ruling.Seed, 10))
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
func (v *view) Ref() template.URL { return v.ref(v.KeptSeed()) }

// KeptSeed names the seed in view for another page. It is empty if that page would choose it too.
func (v *view) KeptSeed() string {
	if v.seedFor != "" && v.Shown.Seed != v.ruling().Seed {
		return strconv.FormatUint(v.Shown.Seed, 10)
	}
	return v.ChosenSeed
}

// RefOn is Ref for a decision, which leads to the seed that made it.
func (v *view) RefOn(seed uint64) template.URL {
	if len(v.Run.Seeds) == 0 {
		return v.Ref()
	}
	return v.ref(strconv.FormatUint(seed, 10))
}

// RefIn is Ref for a phase, or for the whole plan. It keeps only a seed that was chosen, and not one on which the
// phase fares better than it is judged.
func (v *view) RefIn(phase string) template.URL {
	if slices.ContainsFunc(v.Report.DecidedElsewhere(), func(r report.Ruling) bool { return r.Step == phase }) {
		return v.ref("")
	}
	return v.ref(v.ChosenSeed)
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
	ruling := v.Report.RulingFor(v.seedFor, v.Run.Behind())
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
	figures := fmt.Sprint("seed ", v.Shown.Seed)
	if v.ChosenSeed == "" && v.seedFor != "" {
		figures += ", which is the worst in " + v.seedFor
	}
	return fmt.Sprintf("The figures below are those of %s. The decision is that of seed %d.", figures, ruling.Seed)
}
