package sweep

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

func (b *Base) population(settings []Setting, p *plan.Plan) (*population.Population, error) {
	if known := b.populations[describe(settings)]; known != nil {
		return known, nil
	}
	sources := slices.Clone(b.sources)
	for _, s := range settings {
		if err := editPopulation(sources, s); err != nil {
			return nil, err
		}
	}
	resolvers, err := population.Combine(sources...)
	if err != nil {
		return nil, err
	}
	b.populations[describe(settings)] = resolvers
	return resolvers, resolvers.Check(p)
}

// editPopulation makes a setting in the first file of groups that has a place for it.
func editPopulation(sources []population.Source, s Setting) error {
	section, _, _ := strings.Cut(s.Name, ".")
	var refusal error
	for i, source := range sources {
		if !slices.Contains([]string{".yaml", ".yml", ".json"}, strings.ToLower(filepath.Ext(source.Name))) {
			continue
		}
		root, err := loadSource(source)
		if err != nil {
			return err
		}
		if field(root, section) == nil {
			continue
		}
		if err := vary(root, s); err != nil {
			refusal = cmp.Or(refusal, err)
			continue
		}
		sources[i].Data, err = dump(root)
		return err
	}
	return cmp.Or(refusal, fmt.Errorf("no YAML file of the population has %s", section))
}

func loadSource(source population.Source) (*yaml.Node, error) {
	if source.Data == nil {
		return loadFile(source.Name)
	}
	return load(source.Data)
}
