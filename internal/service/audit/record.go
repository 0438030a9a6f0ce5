// Package audit makes and checks a run's audit record: one JSON file with the run's entries,
// all that they name by hash, and the cluster's signature.
//
// The signature covers only the run's head. That is enough, because the head covers the entries,
// they name each plan, population and report by hash, and a population names its chunks likewise.
// So a replica signs a few bytes, and the client gathers the rest.
package audit

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// A Record is a run's history with its evidence. An unsigned export has the history alone.
type Record struct {
	journal.History
	Evidence
}

// Evidence is what a record holds beside the entries. Each map is by hash.
// JSON is kept as text, so that its bytes survive a tool that indents the file anew.
type Evidence struct {
	service.Signature
	Plans       map[string]string `json:"plans,omitempty"`
	Populations map[string]string `json:"populations,omitempty"`
	Reports     map[string]string `json:"reports,omitempty"`
	Chunks      map[string][]byte `json:"chunks,omitempty"`
}

// Gather has the cluster sign a run's history, and fetches all that it names.
func Gather(ctx context.Context, svc service.Service, run string) (*Record, error) {
	signed, err := svc.Sign(ctx, run)
	if err != nil {
		return nil, err
	}
	if err := signed.Verify(); err != nil {
		return nil, fault.From(err).WithFix("if the cluster runs a newer release, export it with that one")
	}
	r := &Record{History: signed.History}
	r.Evidence, err = collect(ctx, svc, signed.History)
	if err != nil {
		return nil, err
	}
	r.Signature = signed.Signature
	return r, nil
}

// collect reads all that a history names, and checks it against its hashes.
func collect(ctx context.Context, blobs jobs.Blobs, history journal.History) (Evidence, error) {
	e := Evidence{
		Plans: map[string]string{}, Populations: map[string]string{}, Reports: map[string]string{},
		Chunks: map[string][]byte{},
	}
	for _, entry := range history.Entries {
		e.Plans[entry.Plan], e.Populations[entry.Population] = "", ""
		if entry.Seal != nil {
			e.Reports[entry.Seal.Report] = ""
		}
	}
	for _, texts := range []map[string]string{e.Plans, e.Populations, e.Reports} {
		if err := fill(ctx, blobs, texts); err != nil {
			return e, err
		}
	}
	for _, text := range e.Populations {
		manifest, err := population.DecodeManifest([]byte(text))
		if err != nil {
			return e, err
		}
		for _, sum := range manifest.ChunkHashes() {
			e.Chunks[hex.EncodeToString(sum[:])] = nil
		}
	}
	return e, fill(ctx, blobs, e.Chunks)
}

// fill gives each hash in a map its blob.
func fill[Blob string | []byte](ctx context.Context, blobs jobs.Blobs, byHash map[string]Blob) error {
	const inFlight = 8
	hashes := slices.Sorted(maps.Keys(byHash))
	var mu sync.Mutex
	return parallel.Limited(ctx, len(hashes), inFlight, func(ctx context.Context, i int) error {
		hash := hashes[i]
		data, err := blobs.Blob(ctx, hash)
		if err != nil {
			return err
		}
		if journal.Hash(data) != hash {
			return fault.Refusedf("what is kept as %s does not have that hash", hash)
		}
		mu.Lock()
		defer mu.Unlock()
		byHash[hash] = Blob(data)
		return nil
	})
}

// Blob implements jobs.Blobs.
func (e *Evidence) Blob(_ context.Context, hash string) ([]byte, error) {
	if chunk, ok := e.Chunks[hash]; ok {
		return chunk, nil
	}
	for _, texts := range []map[string]string{e.Plans, e.Populations, e.Reports} {
		if text, ok := texts[hash]; ok {
			return []byte(text), nil
		}
	}
	return nil, fault.Refusedf("the record lacks the plan, population, chunk or report %s", hash)
}

// Write writes the record as indented JSON.
func (r *Record) Write(w io.Writer) error {
	return json.MarshalEncode(jsontext.NewEncoder(w, jsontext.WithIndent("  ")), r, jsonv1.DefaultOptionsV1())
}

// Read reads a record or an unsigned export, and checks every hash in it. Its signature is left to Verify.
func Read(ctx context.Context, exported io.Reader) (*Record, error) {
	var file struct {
		Evidence
		History jsontext.Value `json:",inline"`
	}
	if err := json.UnmarshalRead(exported, &file); errors.Is(err, jsontext.ErrDuplicateName) {
		return nil, fault.Refusedf("the export was edited: %w", err)
	} else if err != nil {
		return nil, fault.BadInputf("this is not an exported journal, or not a whole one: %w", err)
	}
	history, err := journal.ReadHistory(file.History)
	if err != nil {
		return nil, err
	}
	r := &Record{history, file.Evidence}
	if r.holdsJust(Evidence{}) && r.Signature == (service.Signature{}) {
		return r, nil
	}
	named, err := collect(ctx, r, history)
	if err == nil && !r.holdsJust(named) {
		err = fault.Refusedf("the record holds a plan, population, chunk or report that no entry names as such")
	}
	if err == nil {
		err = r.checkSeals()
	}
	return r, err
}

// checkSeals demands that each seal says what its report does, and that a safe point rests on a sealed report.
func (r *Record) checkSeals() error {
	sealed := map[journal.Sealed]bool{}
	for _, entry := range r.Entries {
		switch {
		case entry.Seal == nil:
		case entry.Kind != journal.KindSafePoint:
			var text struct {
				Step     string          `json:"step"`
				Digest   string          `json:"digest"`
				Decision report.Decision `json:"decision"`
			}
			err := json.Unmarshal([]byte(r.Reports[entry.Seal.Report]), &text)
			if err != nil || text.Step != entry.Step || text.Digest != entry.Seal.Digest ||
				text.Decision != entry.Seal.Decision {
				return fault.Refusedf("the report that entry %d seals says something else than its seal", entry.Seq)
			}
			sealed[*entry.Seal] = true
		case !sealed[*entry.Seal]:
			return fault.Refusedf("the safe point in entry %d rests on no report that was sealed", entry.Seq)
		}
	}
	return nil
}

// holdsJust reports whether each blob stands where the other evidence has it, and nothing else does.
func (e *Evidence) holdsJust(other Evidence) bool {
	return maps.Equal(e.Plans, other.Plans) && maps.Equal(e.Populations, other.Populations) &&
		maps.Equal(e.Reports, other.Reports) && maps.EqualFunc(e.Chunks, other.Chunks, bytes.Equal)
}
