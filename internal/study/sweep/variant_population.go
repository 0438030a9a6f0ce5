package sweep

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

func (b *Base) population(settings []Setting, p *plan.Plan) (*population.Population, error) {
	if known := b.populations[describe(settings)]; known != nil {
		return known, nil
	}
	sources := slices.Clone(b.sources)
	if err := editPopulation(sources, settings); err != nil {
		return nil, err
	}
	resolvers, err := population.Combine(sources...)
	if err != nil {
		return nil, err
	}
	b.populations[describe(settings)] = resolvers
	return resolvers, resolvers.Check(p)
}

func isYAML(file string) bool {
	return slices.Contains([]string{".yaml", ".yml", ".json"}, strings.ToLower(filepath.Ext(file)))
}

func loadSource(source population.Source) (_ *yaml.Node, err error) {
	if source.Data == nil {
		source.Data, err = input.ReadFile(source.Name, input.MaxFileBytes)
	}
	if err != nil {
		return nil, err
	}
	return load(source.Data)
}

// editPopulation makes settings in the files of groups as if they were one, so that a position counts through all.
func editPopulation(sources []population.Source, settings []Setting) error {
	roots := make([]*yaml.Node, len(sources))
	for i, source := range sources {
		if !isYAML(source.Name) {
			continue
		}
		var err error
		roots[i], err = loadSource(source)
		if err != nil {
			return err
		}
	}
	e := newEditor()
	for _, s := range settings {
		section, _, _ := strings.Cut(s.Name, ".")
		all := joinSection(roots, section)
		if len(all.Content) == 0 {
			return fmt.Errorf("no YAML file of the population has %s", section)
		}
		joined := &yaml.Node{Kind: yaml.MappingNode, Content: []*yaml.Node{scalar(section), all}}
		if err := e.vary(joined, s); err != nil {
			return err
		}
	}
	for i, root := range roots {
		if e.setter(root) == "" {
			continue
		}
		var err error
		sources[i].Data, err = dump(root)
		if err != nil {
			return err
		}
	}
	return nil
}

// joinSection returns a list or a map that shares its items with that section of each file.
func joinSection(roots []*yaml.Node, section string) *yaml.Node {
	all := &yaml.Node{Kind: yaml.SequenceNode}
	if ownNames[section] != "" {
		all.Kind = yaml.MappingNode
	}
	for _, root := range roots {
		switch part := field(root, section); {
		case part == nil:
		case all.Kind == yaml.MappingNode:
			all.Content = append(all.Content, part.Content...)
		default:
			all.Content = append(all.Content, items(part)...)
		}
	}
	return all
}
