package workload

import (
	_ "embed"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"text/template"
)

const randomResolvers = 2_000_000

var (
	//go:embed random_plan.tmpl
	randomPlan string
	//go:embed random_population.tmpl
	randomPopulation string
)

// dice is what the templates draw from. It also holds what a plan and its population must agree on.
type dice struct {
	random *rand.Rand
	left   int // resolvers that no group has taken yet

	// The days of the steps.
	Publish, Switch, Revoke, Remove int
	// Capacity is that of all sites together, as a part of the example's.
	Capacity float64
}

// Random returns a plan of two years and a population of 2 million, drawn from what operators meet.
// The templates hold the shares. They are assumptions, and must not follow what the engine finds easy.
func Random(seed uint64) (Workload, error) {
	d := &dice{random: rand.New(rand.NewPCG(seed, 0)), left: randomResolvers}
	d.Publish = d.Between(20, 120)
	d.Switch = d.Publish + d.Spread(45, 370)
	if d.Chance(4) { // An emergency, which does not wait for the hold-down.
		d.Switch = d.Publish + d.Between(5, 28)
	}
	d.Revoke = d.Switch + d.Between(20, 95)
	d.Remove = d.Revoke + d.Between(32, 90)
	d.Capacity = math.Pow(10, 0.5-2.5*d.random.Float64())
	plan, planErr := d.fill(randomPlan)
	population, err := d.fill(randomPopulation)
	return Workload{Name: fmt.Sprint(randomPrefix, seed), Plan: plan, Population: population}, errors.Join(planErr, err)
}

func (d *dice) fill(text string) (string, error) {
	parsed, err := template.New("").Funcs(template.FuncMap{"add": func(a, b int) int { return a + b }}).Parse(text)
	if err != nil {
		return "", err
	}
	var filled strings.Builder
	err = parsed.Execute(&filled, d)
	return filled.String(), err
}

// Chance is true so many times in a hundred.
func (d *dice) Chance(percent int) bool { return d.random.IntN(100) < percent }

// Between draws evenly, with both ends included.
func (d *dice) Between(low, high int) int { return low + d.random.IntN(high-low+1) }

// Spread draws evenly on a logarithmic scale.
func (d *dice) Spread(low, high int) int {
	return int(math.Round(float64(low) * math.Pow(float64(high)/float64(low), d.random.Float64())))
}

// OneOf draws a word. A word that is repeated is likelier.
func (d *dice) OneOf(words string) string {
	all := strings.Fields(words)
	return all[d.random.IntN(len(all))]
}

// Count takes a group's resolvers from those that are left, but never more than half of them.
func (d *dice) Count(low, high int) int {
	count := min(d.Spread(low, high), d.left/2)
	d.left -= count
	return count
}

// Rest is the count of the last group.
func (d *dice) Rest() int { return d.left }

// Rarely is a mix in which from low to high in a thousand have the value, and the others the usual one.
func (d *dice) Rarely(low, high int, value, usual string) string {
	rare := float64(d.Spread(low, high)) / 10
	return fmt.Sprintf("{mix: [{share: %.1f%%, value: %s}, {share: %.1f%%, value: %s}]}", rare, value, 100-rare, usual)
}

// Skew is a Zipf draw among so many owners, or among a group's caches.
func (d *dice) Skew(among any) string {
	return fmt.Sprintf("{zipf: {among: %v, exponent: %.1f}}", among, float64(d.Between(7, 16))/10)
}

// Together is a window of seconds to an hour that begins so many days and hours after the start.
func (d *dice) Together(days, hours int) string {
	return fmt.Sprintf("{uniform: [%dd%dh, %[1]dd%[2]dh%ds]}", days, hours, d.Spread(5, 3600))
}

type site struct{ Share, UDP, TCP int }

// Sites are uneven, and each has from half to twice the capacity that its share deserves.
func (d *dice) Sites() []site {
	const exampleUDP, exampleTCP = 400_000, 14_000
	sites, left := make([]site, d.Spread(2, 13)), 100
	for i := range sites {
		share := left
		if later := len(sites) - 1 - i; later > 0 {
			share = max(1, (left-later)*d.Between(20, 55)/100)
		}
		left -= share
		capacity := func(example float64) int {
			return max(1, int(example*d.Capacity*float64(share*d.Spread(50, 200))/10_000))
		}
		sites[i] = site{share, capacity(exampleUDP), capacity(exampleTCP)}
	}
	return sites
}
