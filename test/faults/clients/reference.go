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

	learning    sync.Mutex
	unlearned   []record.Inputs
	plans       map[string]int // variants, by hash
	populations map[string]int

	mu      sync.Mutex
	reports map[record.Inputs]*record.Report
	exports map[string]*record.Export // by phase and digest
	answers map[string]string
}

// NewReference keeps its runs in dir, where a later Reference finds them again.
// To learn the hash of a variant, it rehearses that with the given seed.
func NewReference(binary, dir string, files *Files, seed uint64) *Reference {
	r := &Reference{
		binary: binary, dir: dir, files: files, plans: map[string]int{}, populations: map[string]int{},
		reports: map[record.Inputs]*record.Report{}, exports: map[string]*record.Export{}, answers: map[string]string{},
	}
	for plan := range files.plans {
		r.unlearned = append(r.unlearned, record.Inputs{Plan: plan, Population: min(plan, 1), Seed: seed})
	}
	return r
}

// Identify implements record.Truth.
func (r *Reference) Identify(planHash, populationHash string) (plan, population int, ok bool) {
	r.learning.Lock()
	defer r.learning.Unlock()
	for ; ; r.unlearned = r.unlearned[1:] {
		plan, knownPlan := r.plans[planHash]
		population, knownPopulation := r.populations[populationHash]
		ok = knownPlan && knownPopulation
		if ok || len(r.unlearned) == 0 {
			return plan, population, ok
		}
		in := r.unlearned[0]
		r.Report(in)
		first := r.call(record.ReadJournal, in, 0).Journal.Entries[0]
		r.plans[first.Plan], r.populations[first.Population] = in.Plan, in.Population
	}
}

// Answer implements record.Truth.
func (r *Reference) Answer(question record.Kind, in record.Inputs) string {
	r.Report(in)
	key := fmt.Sprint(question, in)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answers[key] == "" {
		r.answers[key] = r.call(question, in, 0).Answer
	}
	return r.answers[key]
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
		if e.Distinct != report.Resolvers || e.Validates != counts.Validates || e.Fails != counts.Fails ||
			e.Unknown != counts.Unknown {
			panic(fmt.Sprintf("without any fault, the export %+v contradicts its report %+v", *e, counts))
		}
		r.exports[key] = e
	}
	return r.exports[key]
}

func (r *Reference) call(kind record.Kind, in record.Inputs, phase int) *record.Call {
	run := fmt.Sprintf("reference-%s-%d-%d-%d", r.files.fingerprint, in.Plan, in.Population, in.Seed)
	call := &record.Call{Client: "the reference", Kind: kind, Run: run, Inputs: in, Phase: phase}
	r.files.run(context.Background(), r.binary, call, "--data", r.dir)
	if call.Outcome != record.Done {
		panic(call.String())
	}
	return call
}
