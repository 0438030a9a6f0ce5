// Package population says who takes part in a rehearsal.
//
// Read turns files of generated groups and inventories of real resolvers into a
// Population, which needs no plan and is what the journal stores. Bind joins
// that to a plan and a seed, and gives a Roster from which any Shard of
// resolvers can be drawn without the others.
//
// A value takes the same path whether it is written in a group or in a row:
//
//	text  --encoder-->  bytes  --binder-->  terms  --drawing-->  Resolver
//
// Package inventory reads rows, value says which values each field takes, and life holds what is drawn.
package population

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// Population is a manifest with the chunks that it names.
type Population struct {
	Manifest *Manifest
	// Chunks lacks those that a revised population has kept. AllChunks has them too.
	Chunks Chunks
	kept   ChunkSource
	// checked is the hash of a plan against which the population is known to have no error.
	checked string

	// Where things were written, for messages.
	files     []string
	generated int
	groups    map[string]*writtenGroup
	rows      []inventory.Origin
	// news stands in for rows in a revised population.
	news []inventory.Row
}

// Fields returns the names of the fields that a group or an inventory's row may have.
func Fields() []string {
	return slices.DeleteFunc(slices.Clone(value.FieldNames), func(name string) bool {
		return value.OnlyInRows&(1<<slices.Index(value.FieldNames, name)) != 0
	})
}

// AllChunks returns the source of every chunk that the manifest names.
func (p *Population) AllChunks() ChunkSource {
	if p.kept == nil {
		return p.Chunks
	}
	return p.Chunks.Over(p.kept)
}

// Check finds every error that the population has against a plan. Call it before saving either.
func (p *Population) Check(against *plan.Plan) error {
	if p.checked != "" && p.checked == against.Hash() {
		return nil
	}
	timeline, err := keyset.Build(against)
	if err != nil {
		return err
	}
	roster, err := Bind(p.Manifest, p.AllChunks(), against, timeline, 0)
	if err == nil {
		err = roster.Verify()
	}
	return p.locate(err)
}

// checkAlone finds every error that needs no plan.
func (p *Population) checkAlone() error {
	roster := &Roster{manifest: p.Manifest, chunks: p.Chunks}
	err := roster.prepare()
	if err == nil {
		err = roster.Verify()
	}
	return p.locate(err)
}

// flaw is an error in a stored value, which no longer knows its file and line.
type flaw struct {
	// index is the resolver's, and name its id or, if it is generated, its group.
	index int
	name  string
	field int
	// culprit is the word at fault, if there is one.
	culprit string
	err     *fault.Error
}

func (f *flaw) of(index int, name string) error {
	f.index = index
	f.name = name
	f.err = value.Within(value.FieldNames[f.field], f.err)
	return f
}

func (f *flaw) Error() string { return fmt.Sprintf("%s: %v", input.Quote(f.name), f.err) }
func (f *flaw) Unwrap() error { return f.err }

// locate gives a flaw the file and line at which its value was written.
func (p *Population) locate(err error) error {
	f, ok := errors.AsType[*flaw](err)
	if !ok || p.files == nil {
		return err
	}
	if f.index >= p.generated {
		at := p.originOf(f)
		if at.Line == 0 { // It was stored before.
			return err
		}
		return f.err.At(p.files[at.File], int(at.Line))
	}
	g := p.groups[f.name]
	if g.line == 0 {
		return err
	}
	value := &g.fields[f.field]
	return f.err.At(g.file, cmp.Or(value.LineOf(f.culprit), value.Line, g.line))
}

func (p *Population) originOf(f *flaw) inventory.Origin {
	if p.rows != nil {
		return p.rows[f.index-p.generated]
	}
	if own := rowsWithin(p.news, store.Range{From: f.name, To: f.name + "\x00"}); len(own) > 0 {
		return own[0].Origin
	}
	return inventory.Origin{}
}

// Sources names the files that were read, among them those that a file of groups brought in.
func (p *Population) Sources() []string { return slices.Clone(p.files) }
