// Package jobs turns the hashes that the journal holds for a run back into a job for the engine.
package jobs

import (
	"context"
	"encoding/hex"
	"fmt"
	"strconv"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
)

// Blobs reads what the journal holds by hash. Both journal.Journal and service.Service do.
type Blobs interface {
	Blob(ctx context.Context, hash string) ([]byte, error)
}

// Load builds the job for a run's inputs. The job reads inventory chunks under ctx as it needs them.
// It is refused if another version of the model computed the run.
func Load(ctx context.Context, blobs Blobs, inputs journal.Inputs) (*engine.Job, error) {
	if err := CheckModel(inputs); err != nil {
		return nil, err
	}
	p, err := Plan(ctx, blobs, inputs.Plan)
	if err != nil {
		return nil, err
	}
	manifest, err := Manifest(ctx, blobs, inputs.Population)
	if err != nil {
		return nil, err
	}
	return New(p, manifest, Chunks(ctx, blobs), inputs.Seed, inputs.Effort)
}

// New is engine.NewJob for a run's effort.
func New(
	p *plan.Plan, m *population.Manifest, chunks population.ChunkSource, seed uint64, effort journal.Effort,
) (*engine.Job, error) {
	job, err := engine.NewJob(p, m, chunks, seed)
	switch {
	case err != nil:
		return nil, err
	case effort.PlayAll:
		return job.WithBudget(engine.PlayAll)
	case effort.NoBudget:
		return job.WithBudget(engine.PlayAll - 1) // No play gets that far, but the census may be of a sample.
	case effort.StopEarly:
		return job.StoppingEarly()
	case effort.DecideOnce:
		return job.DecidingOnce()
	}
	return job, nil
}

// Model is the version of this release's model, as the journal records it.
var Model = fmt.Sprint(engine.Version)

// CheckModel refuses to let this release's verdicts pass for those of another model.
func CheckModel(inputs journal.Inputs) error {
	if inputs.Model != Model {
		return fault.Refusedf("the run was computed by model %s, and this release has model %s", inputs.Model, Model).
			WithFix("use the release that computed it, or seal new reports beside the old with `rollcall amend RUN " +
				"--new-model`")
	}
	return nil
}

// IsEarlier reports whether the inputs have the model of an earlier release.
func IsEarlier(inputs journal.Inputs) bool {
	version, err := strconv.Atoi(inputs.Model)
	return err == nil && version < engine.Version
}

// Plan reads a plan by its hash.
func Plan(ctx context.Context, blobs Blobs, hash string) (*plan.Plan, error) {
	encoded, err := read(ctx, blobs, hash)
	if err != nil {
		return nil, err
	}
	return plan.Parse("the saved plan", encoded)
}

// Plans reads several.
func Plans(ctx context.Context, blobs Blobs, hashes []string) (plans []*plan.Plan, err error) {
	plans = make([]*plan.Plan, len(hashes))
	for i := 0; err == nil && i < len(hashes); i++ {
		plans[i], err = Plan(ctx, blobs, hashes[i])
	}
	return plans, err
}

// Manifest reads a population's manifest by its hash.
func Manifest(ctx context.Context, blobs Blobs, hash string) (*population.Manifest, error) {
	encoded, err := read(ctx, blobs, hash)
	if err != nil {
		return nil, err
	}
	return population.DecodeManifest(encoded)
}

// Remote is Blobs that are fetched from afar and then kept.
type Remote interface {
	Blobs
	// Has reports whether one is kept or on its way.
	Has(hash string) bool
}

// Chunks reads inventory chunks under ctx.
func Chunks(ctx context.Context, blobs Blobs) population.ChunkSource {
	chunks := population.ChunkFunc(func(hash [32]byte) ([]byte, error) {
		return blobs.Blob(ctx, hex.EncodeToString(hash[:]))
	})
	if remote, isRemote := blobs.(Remote); isRemote {
		return remoteChunks{chunks, remote}
	}
	return chunks
}

type remoteChunks struct {
	population.ChunkSource
	blobs Remote
}

// Expect implements store.Remote.
func (r remoteChunks) Expect(hash [32]byte) {
	if !r.blobs.Has(hex.EncodeToString(hash[:])) {
		go func() { _, _ = r.Chunk(hash) }() // Whoever needs it tries again.
	}
}

func read(ctx context.Context, blobs Blobs, hash string) ([]byte, error) {
	data, err := blobs.Blob(ctx, hash)
	if err == nil && journal.Hash(data) != hash {
		return nil, fmt.Errorf("the journal's copy of %s is damaged", hash)
	}
	return data, err
}
