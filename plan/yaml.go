package plan

import (
	"encoding/json"
	"fmt"
	"strings"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/input"
)

// YAML writes the plan as a file for people to edit.
func (p *Plan) YAML() ([]byte, error) { return toYAML(p.file()) }

// KeysYAML writes only the keys section of a plan.
func KeysYAML(keys map[string]dnskey.Key) ([]byte, error) {
	return toYAML(map[string]any{"keys": unsaid{}.keyFiles(keys)})
}

// toYAML goes by way of JSON, so that both forms have the same fields in the same order.
func toYAML(value any) ([]byte, error) {
	data, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(input.AsYAML(data), &document); err != nil {
		return nil, fmt.Errorf("writing YAML: %w", err)
	}
	restyle(document.Content[0], 0)
	return yaml.Dump(&document, yaml.WithV4Defaults(), yaml.WithLineWidth(-1), yaml.WithCompactSeqIndent(false))
}

// restyle drops needless quotes, and puts each step, key and site on one line. It reports whether the node holds a map.
func restyle(node *yaml.Node, depth int) (holdsMap bool) {
	if node.Kind == yaml.ScalarNode {
		// The reader takes every value as text, except for those that mean null.
		if node.Value != "~" && !strings.EqualFold(node.Value, "null") {
			node.Style, node.Tag = 0, ""
		}
		return false
	}
	for _, child := range node.Content {
		holdsMap = restyle(child, depth+1) || holdsMap
	}
	if holdsMap || depth < 2 {
		node.Style = 0
	}
	return holdsMap || node.Kind == yaml.MappingNode
}
