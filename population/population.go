// Package population reads the resolvers that take part in a rehearsal, from files of generated groups and from
// inventories of real resolvers. docs/reference/population-file.md describes those files.
package population

import "halvard.example/rollcall/internal/population"

// A Population is a set of resolvers for rollcall.Rehearse. It needs no plan, so one can serve many rehearsals.
//
// Its method Check(*plan.Plan) error finds every error that it has against a plan. The rest of it is the engine's,
// and may change in any release.
type Population = population.Population

// Read combines files of groups and inventories, and checks all that needs no plan.
func Read(paths ...string) (*Population, error) { return population.Read(paths...) }

// Parse is Read for one file in memory. The name's extension says what kind of file it is.
func Parse(name string, data []byte) (*Population, error) { return population.Parse(name, data) }
