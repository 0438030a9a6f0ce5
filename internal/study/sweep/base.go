package sweep

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/plan"
)

// Base is the operator's files, from which variants are made.
type Base struct {
	// Hash is that of the plan as it was given.
	Hash string

	plan    *yaml.Node
	sources []population.Source
	// room is asked before each variant is made, unless it is nil.
	room func() error
	// saved is nil unless the plan is a run's.
	saved     *plan.Plan
	performed int
	// populations holds each variant of the population by its settings, since an inventory is slow to read.
	populations map[string]*population.Population
}

func newBase(p *plan.Plan, text []byte, resolvers *population.Population) (b *Base, err error) {
	b = &Base{Hash: p.Hash(), populations: map[string]*population.Population{describe(nil): resolvers}}
	b.plan, err = load(text)
	return b, err
}

// ReadBase reads a plan and a population, and checks them as they are.
func ReadBase(planFile string, populationFiles []string) (*Base, error) {
	p, text, err := plan.ReadWithText(planFile)
	if err != nil {
		return nil, err
	}
	resolvers, err := population.ReadFor(p, populationFiles...)
	if err != nil {
		return nil, err
	}
	b, err := newBase(p, text, resolvers)
	if err != nil {
		return nil, err
	}
	for _, file := range resolvers.Sources() {
		b.sources = append(b.sources, population.Source{Name: file})
	}
	return b, inlineKeys(b.plan, p)
}

// ParseBase is ReadBase for the documents of a request, whose population may be a list of files. Neither it nor a
// variant opens any file. It makes variants only within the memory of the work that ctx belongs to.
func ParseBase(ctx context.Context, planDocument, populationDocument service.Document) (*Base, error) {
	const mostFiles = 64
	sources := filesIn(populationDocument)
	if len(sources) > mostFiles {
		return nil, fault.BadInputf("the population has over %d files", mostFiles).WithFix("join some of them")
	}
	if sources != nil {
		populationDocument = nil
	}
	p, resolvers, err := service.ReadDocuments(ctx, planDocument, populationDocument)
	switch {
	case err != nil:
	case p == nil || resolvers == nil && sources == nil:
		err = fault.BadInputf("a sweep needs a plan and a population")
	case sources != nil:
		resolvers, err = population.ParseWithin(ctx, sources...)
	}
	if err == nil && sources != nil {
		err = resolvers.Check(p)
	}
	if err != nil {
		return nil, err
	}
	planFile, _ := service.AsFile(planDocument, "")
	bytes := input.LoadedBytes(planFile.Data)
	for _, source := range sources {
		if isYAML(source.Name) {
			bytes += 2 * input.LoadedBytes(source.Data)
		}
	}
	b, err := newBase(p, planFile.Data, resolvers)
	b.sources, b.room = sources, func() error { return memory.Room(ctx, bytes) }
	return b, err
}

// filesIn returns nil unless a document is one file, or a list of them.
func filesIn(document service.Document) (sources []population.Source) {
	var list []service.Document
	if json.Unmarshal(document, &list) != nil {
		list = []service.Document{document}
	}
	for _, item := range list {
		file, isFile := service.AsFile(item, "population.yaml")
		if !isFile {
			return nil
		}
		sources = append(sources, population.Source(file))
	}
	return sources
}

// SweepName names the sweep to which every variant of these files belongs.
func (b *Base) SweepName() string {
	inputs := sha256.Sum256(fmt.Append(nil, b.Hash, b.populations[describe(nil)].Manifest.Hash()))
	return fmt.Sprintf("sweep-%x", inputs[:3])
}

// inlineKeys replaces the names of key files by the keys, so that a variant can be saved in any folder.
func inlineKeys(root *yaml.Node, p *plan.Plan) error {
	data, err := json.Marshal(p)
	if err != nil {
		return err
	}
	canonical, err := load(data)
	if err != nil {
		return err
	}
	namesFile := func(key *yaml.Node) bool { return field(key, "file") != nil }
	if keys := field(root, "keys"); slices.ContainsFunc(keys.Content, namesFile) {
		keys.Content = field(canonical, "keys").Content
	}
	return nil
}
