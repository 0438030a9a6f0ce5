package service

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A draft is a plan and a population on their way into the journal.
// Nothing of it is saved until all of it has been checked.
type draft struct {
	plan     *plan.Plan
	manifest *population.Manifest
	// posted is set if the population came as a file. It holds the chunks, and knows the lines for messages.
	posted *population.Population
	// seeds are the others on which it is judged.
	seeds []uint64
	// actual is set if it is for the record of a real rollover.
	actual bool
	effort journal.Effort
	// outdated is set if it was saved under another model, whose limits may differ.
	outdated bool
	// update is set if it differs from its run by facts alone.
	update *update
}

// readDraft reads a request's documents. Either may be absent.
func (l *Local) readDraft(ctx context.Context, planDocument, populationDocument Document) (draft, error) {
	large := takesRoom(planDocument, input.LoadedBytes) || takesRoom(populationDocument, input.DecodedBytes)
	return guarded(ctx, l.turns, large, func(ctx context.Context) (draft, error) {
		return parseDraft(ctx, planDocument, populationDocument)
	})
}

// ReadDocuments is for a caller that guards its own memory. What a request leaves out is nil.
func ReadDocuments(
	ctx context.Context, planDocument, populationDocument Document,
) (*plan.Plan, *population.Population, error) {
	d, err := parseDraft(ctx, planDocument, populationDocument)
	if d.posted == nil && d.manifest != nil {
		d.posted = &population.Population{Manifest: d.manifest}
	}
	return d.plan, d.posted, err
}

func parseDraft(ctx context.Context, planDocument, populationDocument Document) (d draft, err error) {
	if present(planDocument) {
		file, _ := AsFile(planDocument, "plan")
		if err := memory.Room(ctx, input.LoadedBytes(file.Data)); err != nil {
			return d, err
		}
		d.plan, err = plan.Parse(file.Name, file.Data)
		if err != nil {
			return d, err
		}
	}
	if !present(populationDocument) {
		return d, nil
	}
	file, isFile := AsFile(populationDocument, "population.yaml")
	if !isFile {
		if err := memory.Room(ctx, input.DecodedBytes(file.Data)); err != nil {
			return d, err
		}
		d.manifest, err = population.DecodeManifest(file.Data)
		if err == nil { // A population file as an object would pass for a manifest, without most of its fields.
			err = input.DecodeJSON(file.Data, new(population.Manifest))
		}
		if err != nil {
			return d, fault.BadInputf("the population is not a manifest: %w", err).
				WithFix("send the text of a population file as a JSON string")
		}
		return d, nil
	}
	d.posted, err = population.ParseWithin(ctx, population.Source(file))
	if err == nil {
		d.manifest = d.posted.Manifest
	}
	return d, err
}

func present(document Document) bool { return len(document) > 0 && string(document) != "null" }

// AsFile unwraps a document that is text or a File. Any other is returned as it is.
// The data is never nil, which a reader might take as a request to open the name.
func AsFile(document Document, name string) (file File, wrapped bool) {
	var text string
	if json.Unmarshal(document, &text) == nil {
		return File{name, append([]byte{}, text...)}, true
	}
	if input.DecodeJSON(document, &file) == nil && file.Name != "" && file.Data != nil {
		return file, true
	}
	return File{name, document}, false
}

// over returns the draft with what it lacks taken from a run. It is refused
// if it would rewrite the history of the run's first steps.
func (l *Local) over(ctx context.Context, d draft, run journal.Run, steps int) (draft, error) {
	saved, err := l.savedDraft(ctx, run.Inputs)
	if err != nil {
		return d, err
	}
	d.plan, d.manifest = cmp.Or(d.plan, saved.plan), cmp.Or(d.manifest, saved.manifest)
	if run.Actual {
		saved.plan, d.plan, err = l.asPerformed(ctx, run, steps, saved.plan, d.plan)
		if err != nil {
			return d, err
		}
	}
	return d, plan.CheckAmendment(saved.plan, d.plan, steps)
}

// forRun returns the draft as one that changes a run, and not a branch of it.
func (d draft) forRun(run journal.Run) draft {
	d.seeds, d.actual = run.OtherSeeds(), run.Actual
	d.effort = run.Effort
	d.effort.NoBudget = run.NoBudget || run.Actual
	return d
}

// effortOf returns a run's. Up to model 4 no play had a budget, so a real rollover of that time and its branches do not
// say that they have none.
func (l *Local) effortOf(ctx context.Context, run journal.Run) (journal.Effort, error) {
	effort := run.Effort
	effort.NoBudget = effort.NoBudget || run.Actual
	if effort.NoBudget || effort.StopEarly || run.Parent == "" || !jobs.IsEarlier(run.Inputs) {
		return effort, nil
	}
	for !run.Actual && run.Parent != "" {
		parent, err := l.store.Run(ctx, run.Parent)
		switch {
		case fault.KindOf(err) == fault.NotFound, err == nil && parent.CreatedAt.After(run.CreatedAt):
			effort.NoBudget = true // What has been deleted may have led to a real rollover.
			return effort, nil
		case err != nil:
			return effort, err
		}
		run = parent
	}
	effort.NoBudget = run.Actual
	return effort, nil
}

func (l *Local) savedDraft(ctx context.Context, inputs journal.Inputs) (d draft, err error) {
	d.outdated = inputs.Model != jobs.Model
	d.plan, err = jobs.Plan(ctx, l.store, inputs.Plan)
	if err == nil {
		d.manifest, err = jobs.Manifest(ctx, l.store, inputs.Population)
	}
	return d, err
}

// outline checks the population against the plan, and sums up both for the ledger.
func (l *Local) outline(ctx context.Context, d draft, seed uint64) (journal.Outline, error) {
	within, large := inTurn[journal.Outline], d.isLarge()
	bytes := d.scheduleBytes()
	if bytes > smallTreeBytes {
		within, large = guarded, true
	}
	return within(ctx, l.turns, large, func(ctx context.Context) (journal.Outline, error) {
		if err := memory.Room(ctx, bytes); err != nil {
			return journal.Outline{}, err
		}
		job, err := l.checkedJob(ctx, d, seed)
		if err != nil {
			return journal.Outline{}, err
		}
		return l.outlineOf(ctx, d, job, seed)
	})
}

func (l *Local) outlineOf(ctx context.Context, d draft, job *engine.Job, seed uint64) (journal.Outline, error) {
	outline := journal.Outline{
		Inputs: journal.Inputs{
			Plan: d.plan.Hash(), Population: journal.Hash(d.manifest.Encode()), Seed: seed, Model: jobs.Model,
			Effort: d.effort,
		},
		Resolvers: int64(job.Roster().Len()),
		Phases:    phasesOf(job),
	}
	var err error
	outline.Users, err = job.Users()
	if err != nil {
		return outline, err
	}
	outline.Basis, err = l.basis(ctx, d, job, seed, outline.Users)
	if err != nil {
		return outline, err
	}
	if d.actual {
		for i, step := range d.plan.Steps {
			outline.Phases[i+1].From = d.plan.Time(step.At)
		}
	}
	err = l.addOtherSeeds(ctx, d, &outline)
	return outline, err
}

// basis returns what the draft's decisions rest on, on a job's seed.
func (l *Local) basis(ctx context.Context, d draft, job *engine.Job, seed uint64, users int64) (report.Basis, error) {
	basis, err := job.Basis(users)
	if err != nil || !d.actual {
		return basis, err
	}
	observed, err := l.lastObserved(ctx, d, job.Roster(), seed)
	if observed != keyset.Always {
		basis.LastObserved = d.plan.Time(observed)
	}
	return basis, err
}

func phasesOf(job *engine.Job) []journal.Phase {
	phases := []journal.Phase{{Step: plan.Baseline}}
	for _, step := range job.Plan().Steps {
		phases = append(phases, journal.Phase{Step: step.ID, Irreversible: step.Irreversible()})
	}
	for i := range phases {
		phases[i].Key = job.PhaseKey(i).String()
	}
	return phases
}

func (l *Local) chunks(ctx context.Context, d draft) population.ChunkSource {
	if d.posted != nil {
		return d.posted.Chunks.Over(l.storedChunks(ctx))
	}
	return l.storedChunks(ctx)
}

func (l *Local) newJob(ctx context.Context, d draft, seed uint64) (*engine.Job, error) {
	return withCaches(ctx, d, func() (*engine.Job, error) {
		return jobs.New(d.plan, d.manifest, l.chunks(ctx, d), seed, d.effort)
	})
}

func (l *Local) checkedJob(ctx context.Context, d draft, seed uint64) (*engine.Job, error) {
	if d.posted != nil {
		if err := d.posted.Check(d.plan); err != nil {
			return nil, err
		}
		return l.newJob(ctx, d, seed)
	}
	job, err := l.newJob(ctx, d, seed)
	if err == nil {
		err = l.verify(ctx, d, job.Roster(), seed)
	}
	if fault.KindOf(err) == fault.NotFound {
		return nil, fault.BadInputf("the population needs an inventory chunk that was not uploaded: %w", err)
	}
	return job, err
}

// roster binds a draft that has been saved, to see who is in it.
func (l *Local) roster(ctx context.Context, d draft, seed uint64) (*population.Roster, error) {
	timeline, err := keyset.Build(d.plan)
	if err != nil {
		return nil, err
	}
	return withCaches(ctx, d, func() (*population.Roster, error) {
		if d.outdated {
			return population.BindSaved(d.manifest, l.chunks(ctx, d), d.plan, timeline, seed)
		}
		return population.Bind(d.manifest, l.chunks(ctx, d), d.plan, timeline, seed)
	})
}

func (l *Local) savedRoster(ctx context.Context, inputs journal.Inputs) (draft, *population.Roster, error) {
	saved, err := l.savedDraft(ctx, inputs)
	if err != nil {
		return saved, nil, err
	}
	roster, err := l.roster(ctx, saved, inputs.Seed)
	return saved, roster, err
}

// blobs returns what must be on a majority before a command may name the draft.
func (d draft) blobs() ([][]byte, error) {
	encoded, err := d.plan.MarshalJSON()
	if err != nil {
		return nil, fmt.Errorf("encoding the plan: %w", err)
	}
	blobs := [][]byte{encoded, d.manifest.Encode()}
	if d.posted != nil {
		for _, hash := range d.manifest.ChunkHashes() {
			if chunk, isNew := d.posted.Chunks[hash]; isNew {
				blobs = append(blobs, chunk)
			}
		}
	}
	return blobs, nil
}
