// Package populationtest makes random plans and populations for tests that demand
// one answer from two ways of computing it.
//
// The cases are small and nasty. Most times fall on a few shared moments, so that
// steps, restarts and outages collide; sites are starved; and every field is used.
package populationtest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// Case is the text of a plan, of generated groups, and of any inventory in CSV.
type Case struct{ Plan, Groups, Inventory string }

// New returns a case of a few dozen resolvers.
func New(seed uint64) Case { return Sized(seed, 40) }

// Sized returns a case of about that many resolvers. Over population.ShardSize, the groups span shards.
// The inventory is always a shard of its own.
func Sized(seed uint64, resolvers int) Case {
	g := &generator{
		Rand: rand.New(rand.NewPCG(seed, 5011)), resolvers: resolvers, rsaGap: seed%5 == 4, unusual: seed%7 == 6,
	}
	g.aside = asideOf(seed)
	return g.withMends(Case{Plan: g.plan(), Groups: g.groups(), Inventory: g.inventory()}, seed)
}

func (c Case) String() string {
	return fmt.Sprintf("-- plan.yaml --\n%s-- groups.yaml --\n%s-- inventory.csv --\n%s", c.Plan, c.Groups, c.Inventory)
}

func (c Case) sources() []population.Source {
	sources := []population.Source{{Name: "groups.yaml", Data: []byte(c.Groups)}}
	if c.Inventory != "" {
		sources = append(sources, population.Source{Name: "inventory.csv", Data: []byte(c.Inventory)})
	}
	return sources
}

// Load reads the case, and fails the test if it cannot.
func (c Case) Load(tb testing.TB) (*plan.Plan, *population.Population) {
	tb.Helper()
	p, err := plan.Parse("plan.yaml", []byte(c.Plan))
	if err != nil {
		tb.Fatalf("%v\n%s", err, c)
	}
	pop, err := population.Combine(c.sources()...)
	if err == nil {
		err = pop.Check(p)
	}
	if err != nil {
		tb.Fatalf("%v\n%s", err, c)
	}
	return p, pop
}

// Write saves the case in a temporary folder, and returns the arguments that "rollcall rehearse" needs for it.
func (c Case) Write(tb testing.TB) []string {
	tb.Helper()
	dir := tb.TempDir()
	write := func(name, text string) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			tb.Fatal(err)
		}
		return path
	}
	arguments := []string{write("plan.yaml", c.Plan)}
	for _, source := range c.sources() {
		arguments = append(arguments, "--population", write(source.Name, string(source.Data)))
	}
	return arguments
}

type generator struct {
	*rand.Rand
	// aside draws variations of a case. Tests depend on what their seeds give, and these leave the rest of that alone.
	aside     *generator
	resolvers int
	// rsaGap is set if no RSA key signs the zone's data for a while, and the custom profiles know only RSA.
	rsaGap bool
	// unusual is set if the case may have more keys and sites than most, and values that few users write.
	unusual bool
	// watched is set if most resolvers are observed, and many times.
	watched bool
	// changing is set if many have had other settings.
	changing bool

	// tick is zero unless the case is brief.
	end, ttl, tick int64
	// moments are the times around which things happen.
	moments     []int64
	keys, sites []string
	software    []string
	// upstreams holds what the next resolvers may forward to, and cacheGroups those that are groups.
	upstreams, cacheGroups []string
}

const (
	minute = input.Minute
	hour   = input.Hour
	day    = input.Day
)

func asideOf(seed uint64) *generator { return &generator{Rand: rand.New(rand.NewPCG(seed, 7583))} }

func pick[T any](g *generator, options ...T) T { return options[g.IntN(len(options))] }

func (g *generator) chance(percent int) bool { return g.IntN(100) < percent }

// moment returns a time that is often at, or a timer's length from, another one.
func (g *generator) moment() int64 {
	if g.tick > 0 {
		return g.briefMoment()
	}
	if len(g.moments) == 0 || g.chance(30) {
		g.moments = append(g.moments, g.Int64N(g.end))
	}
	return pick(g, g.moments...) + pick[int64](g, 0, 0, 0, 0, 1, -1, 2, minute, g.ttl, -g.ttl, 30*day, -30*day)
}

// rarely returns the usual value, or in an unusual case any of them.
func rarely[T any](g *generator, usual T, others ...T) T {
	if !g.unusual {
		return usual
	}
	return pick(g, append(others, usual)...)
}

// date is a moment, or now and then a time well before the plan's start.
func (g *generator) date() int64 {
	at := g.moment()
	if g.aside.chance(15) {
		return -g.aside.Int64N(g.end)
	}
	return at
}

func (g *generator) time() string { return input.FormatDuration(g.moment()) }

func (g *generator) share() string { return fmt.Sprintf("%d%%", g.IntN(101)) }

// some joins from one to most results of next into a list.
func (g *generator) some(most int, next func() string) string {
	items := make([]string, 1+g.IntN(most))
	for i := range items {
		items[i] = next()
	}
	return list(items...)
}

func list(items ...string) string { return "[" + strings.Join(items, ", ") + "]" }

// maybe returns a further field of a record, or nothing.
func (g *generator) maybe(percent int, name, value string) string {
	if !g.chance(percent) {
		return ""
	}
	return ", " + name + ": " + value
}
