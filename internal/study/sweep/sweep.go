// Package sweep rehearses many variants and seeds of one plan, and searches for
// the earliest schedule that stays within the plan's limits.
//
// A sweep keeps all its state in its runs. Each is an ordinary run at background
// priority whose name follows from its inputs, so a sweep that is repeated,
// widened or was interrupted finds its earlier work in the journal.
package sweep

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/report"
)

// MaxRehearsals bounds one search, or the variants and seeds of one sweep.
const MaxRehearsals = 1000

// A Runner rehearses variants. Its methods are for one goroutine at a time.
type Runner struct {
	Service service.Service
	// Name is that of the sweep, by which its runs can be cancelled and deleted together.
	Name  string
	Seeds []uint64
	// Of is the saved run that is swept, if it is one.
	Of journal.Origin
	// Effort is that of Run.
	Effort journal.Effort
	// InFlight, unless zero, bounds the rehearsals that go on at once.
	InFlight int
	// Phase is the phase whose figures are summed up. Empty means the worst one for each figure.
	Phase string
	// Progress, unless nil, is told of each rehearsal that ends, and of how many have been asked for so far.
	Progress func(done, asked int)

	uploaded map[*population.Population]service.Document
	strained bool

	mu          sync.Mutex // guards the counts, and orders the calls of Progress
	done, asked int
}

// Run rehearses every variant with every seed, and returns one Outcome for each variant.
func (r *Runner) Run(ctx context.Context, variants []*Variant) ([]*Outcome, error) {
	return r.run(ctx, variants, r.Effort)
}

// Abandon cancels the runs of a sweep that has been stopped. If that fails, they only take the cluster's spare time.
func (r *Runner) Abandon(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyingUp)
	defer cancel()
	_, _ = r.Service.Cancel(ctx, service.RunRequest{Run: r.Name})
}

// decide is Run until any variant has had a site that is short, and Screen from then on.
func (r *Runner) decide(ctx context.Context, variants []*Variant) ([]*Outcome, error) {
	if r.strained {
		return r.Screen(ctx, variants)
	}
	outcomes, err := r.Run(ctx, variants)
	r.strained = slices.ContainsFunc(outcomes, func(o *Outcome) bool { return o.Runs[0].strained })
	return outcomes, err
}

// Screen is Run for variants of which it matters only whether each is a go. It plays only those that are one against
// a root that drops nothing, and only while they can stay one.
func (r *Runner) Screen(ctx context.Context, variants []*Variant) ([]*Outcome, error) {
	var unlimited, hopeful []*Variant
	for _, v := range variants {
		screen := *v
		screen.Plan = Unlimited(v.Plan)
		screen.screen = screen.Plan.Hash() != v.Plan.Hash()
		unlimited = append(unlimited, &screen)
	}
	outcomes, err := r.Run(ctx, unlimited)
	if err != nil {
		return nil, err
	}
	var places []int
	for i, o := range outcomes {
		switch {
		case !unlimited[i].screen:
		case o.Decision == report.Go:
			hopeful, places = append(hopeful, variants[i]), append(places, i)
		default:
			o.markScreened()
		}
	}
	played, err := r.run(ctx, hopeful, journal.Effort{StopEarly: true})
	for i, o := range played {
		outcomes[places[i]] = o
	}
	return outcomes, err
}

// room returns how many more variants the sweep can decide.
func (r *Runner) room() int {
	if r.strained {
		return (MaxRehearsals - r.asked) / (2 * len(r.Seeds))
	}
	return (MaxRehearsals - r.asked) / len(r.Seeds)
}

func (r *Runner) run(ctx context.Context, variants []*Variant, effort journal.Effort) ([]*Outcome, error) {
	r.asked += len(variants) * len(r.Seeds)
	outcomes := make([]*Outcome, len(variants))
	distinct := map[string]bool{}
	for i, v := range variants {
		distinct[r.nameOf(v, 0, effort)] = true
		outcomes[i] = &Outcome{Settings: v.Settings, Drawn: v.drawn, Runs: make([]Rehearsal, len(r.Seeds))}
		if err := r.upload(ctx, v.Population); err != nil {
			return nil, err
		}
	}
	err := inLine(ctx, len(variants)*len(r.Seeds), r.InFlight, func(ctx context.Context, n int, wait wait) (err error) {
		i, j := n/len(r.Seeds), n%len(r.Seeds)
		v := variants[i]
		request := service.RehearseRequest{
			Run: r.nameOf(v, r.Seeds[j], effort), Seed: r.Seeds[j], Effort: effort, Background: true,
			Sweep: r.Name, Origin: r.shared(), Variant: journal.Variant{
				Settings: cmp.Or(describe(v.Settings), "as planned"), Along: v.along, Screen: v.screen,
				Of: r.Of.Run, Stamp: r.Of.Stamp, Variants: len(distinct), Seeds: len(r.Seeds),
				Drawn: v.drawn, Ranges: v.ranges, Places: v.places,
			},
		}
		outcomes[i].Runs[j], err = r.rehearse(ctx, v, request, wait)
		r.count()
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, outcome := range outcomes {
		outcome.Summarise(r.Phase)
	}
	return outcomes, nil
}

// Keep rehearses a variant that Run has seen with the first seed, under a name of the operator's choosing.
func (r *Runner) Keep(ctx context.Context, v *Variant, name string) error {
	request := service.RehearseRequest{Run: name, Seed: r.Seeds[0], Note: describe(v.Settings)}
	_, err := r.rehearse(ctx, v, request, untilComplete)
	return err
}

func (r *Runner) upload(ctx context.Context, resolvers *population.Population) (err error) {
	if r.uploaded == nil {
		r.uploaded = map[*population.Population]service.Document{}
	}
	if r.uploaded[resolvers] == nil {
		r.uploaded[resolvers], err = service.Upload(ctx, r.Service, resolvers)
	}
	return err
}

func (r *Runner) count() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.done++
	if r.Progress != nil {
		r.Progress(r.done, r.asked)
	}
}

// shared is the part of the origin that a run keeps for all its sweeps.
func (r *Runner) shared() journal.Origin {
	return journal.Origin{Past: r.Of.Past, Trouble: r.Of.Trouble}
}

// nameOf covers all that a run is judged by, so that only sweeps which agree on that share it.
func (r *Runner) nameOf(v *Variant, seed uint64, effort journal.Effort) string {
	inputs := sha256.Sum256(
		fmt.Appendln(nil, v.Plan.Hash(), v.Population.Manifest.Hash(), seed, effort, engine.Version, r.shared()))
	return fmt.Sprintf("sweep-%x", inputs[:6])
}

// rehearse gives a request the variant's inputs.
func (r *Runner) rehearse(
	ctx context.Context, v *Variant, request service.RehearseRequest, wait wait,
) (_ Rehearsal, err error) {
	request.Population = r.uploaded[v.Population]
	request.Plan, err = json.Marshal(v.Plan)
	if err != nil {
		return Rehearsal{}, err
	}
	result, err := service.Resending(ctx, r.Service, v.Population, func() (report.Report, error) {
		return complete(ctx, r.Service, request, wait)
	})
	return MainFigures(result), err
}
