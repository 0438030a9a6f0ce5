package clients

import (
	"context"
	"fmt"
	"sync"

	"halvard.example/rollcall/test/faults/record"
)

// Reference is a record.Truth that rehearses each set of inputs afresh, without a cluster or a fault.
// It is safe for concurrent use, and panics if such a rehearsal fails, since nothing can be judged then.
type Reference struct {
	binary, dir string
	files       *Files
	plans       map[string]int // variants, by hash
	populations map[string]int

	mu      sync.Mutex
	reports map[record.Inputs]*record.Report
	exports map[string]*record.Export // by phase and digest
}

// NewReference keeps its runs in dir, where a later Reference finds them again.
// It rehearses each variant at once, with the given seed, to learn its hash.
func NewReference(binary, dir string, files *Files, seed uint64) *Reference {
	r := &Reference{
		binary: binary, dir: dir, files: files, plans: map[string]int{}, populations: map[string]int{},
		reports: map[record.Inputs]*record.Report{}, exports: map[string]*record.Export{},
	}
	for plan := range files.plans {
		r.learn(record.Inputs{Plan: plan, Seed: seed})
	}
	for population := range files.populations {
		r.learn(record.Inputs{Population: population, Seed: seed})
	}
	return r
}

func (r *Reference) learn(in record.Inputs) {
	r.Report(in)
	first := r.call(record.ReadJournal, in, 0).Journal.Entries[0]
	r.plans[first.Plan], r.populations[first.Population] = in.Plan, in.Population
}

// Identify implements record.Truth.
func (r *Reference) Identify(planHash, populationHash string) (plan, population int, ok bool) {
	plan, knownPlan := r.plans[planHash]
	population, knownPopulation := r.populations[populationHash]
	return plan, population, knownPlan && knownPopulation
}

// Report implements record.Truth.
func (r *Reference) Report(in record.Inputs) *record.Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reports[in] == nil {
		r.reports[in] = r.call(record.Rehearse, in, r.files.Script.Last()).Report
	}
	return r.reports[in]
}

// Export implements record.Truth.
func (r *Reference) Export(in record.Inputs, phase int) *record.Export {
	report := r.Report(in)
	counts := report.Phases[phase]
	key := fmt.Sprint(in.Seed, counts.Step, counts.Digest)

	r.mu.Lock()
	defer r.mu.Unlock()
	if r.exports[key] == nil {
		e := r.call(record.ReadVerdicts, in, phase).Export
		if e.Distinct != report.Resolvers || e.Validates != counts.Validates || e.Fails != counts.Fails || e.Unknown != counts.Unknown {
			panic(fmt.Sprintf("without any fault, the export %+v contradicts its report %+v", *e, counts))
		}
		r.exports[key] = e
	}
	return r.exports[key]
}

func (r *Reference) call(kind record.Kind, in record.Inputs, phase int) *record.Call {
	run := fmt.Sprintf("reference-%s-%d-%d-%d", r.files.fingerprint, in.Plan, in.Population, in.Seed)
	call := &record.Call{Client: "the reference", Kind: kind, Run: run, Inputs: in, Phase: phase}
	runCommand(context.Background(), r.binary, call, append(r.files.arguments(call), "--data", r.dir)...)
	if call.Outcome != record.Done {
		panic(call.String())
	}
	return call
}
