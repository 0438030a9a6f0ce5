package lab

import (
	"fmt"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/input"
)

// Scenario is a generated plan and population, as the text of their files.
type Scenario struct {
	// Name is SOFTWARE-NUMBER.
	Name       string
	Plan       string
	Population string
}

// SubjectID is the resolver that a generated scenario is about. Any others are its caches.
const SubjectID = "subject-1"

// Generate makes one scenario about a program. The same arguments always give the same.
func Generate(seed uint64, software string, number int) Scenario {
	name := fmt.Sprintf("%s-%d", software, number)
	d := dice{rand.New(rand.NewPCG(seed, xxh3.HashString(name)))}
	g := &generator{ttl: pick[int64](d, 12*hour, day, 2*day, 2*day, 2*day)}
	if d.percent(25) {
		g.caches = pick(d, 1, 1, 1, 2)
	}
	// News takes up to a TTL to reach a resolver. A cache can hold it back for half as long again.
	g.calendar = calendar{dice: d, margin: g.ttl + int64(g.caches)*g.ttl/2 + 6*hour, moments: []int64{0}}
	return Scenario{Name: name, Plan: g.plan(name), Population: g.population(software)}
}

// generator holds what a scenario's plan and population must agree on.
type generator struct {
	calendar
	ttl    int64
	caches int

	// The plan sets these.
	end, validity, resignEvery int64
	keys                       []string
}

func duration(seconds int64) string { return input.FormatDuration(seconds) }
