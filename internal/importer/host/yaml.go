package host

import (
	"strings"

	"halvard.example/rollcall/internal/base/input"
)

// parseYAML reads YAML or JSON. A map is a block, a list of values is a setting's
// arguments, and a list of maps repeats the setting.
func parseYAML(file source) ([]setting, error) {
	if isBlank(file.text, "#") {
		return nil, nil
	}
	document := input.Load(file.name, []byte(file.text))
	settings := yamlSettings(file.name, document.Root())
	return settings, document.Err()
}

func yamlSettings(file string, parent input.Value) (settings []setting) {
	for _, entry := range parent.Entries() {
		plain := setting{name: strings.ToLower(entry.Name), file: file, line: entry.Key.Line()}
		for _, item := range entry.Value.List() {
			switch {
			case item.IsMap():
				settings = append(settings, setting{name: plain.name, block: yamlSettings(file, item), file: file, line: item.Line()})
			case !item.IsList():
				plain.args = append(plain.args, item.Text())
			}
		}
		if len(plain.args) > 0 {
			settings = append(settings, plain)
		}
	}
	return settings
}

// isBlank reports whether text has nothing but comments.
func isBlank(text, comment string) bool { return firstLine(text, comment) == "" }

func firstLine(text, comment string) string {
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line != "" && line != "---" && !strings.HasPrefix(line, comment) {
			return line
		}
	}
	return ""
}

// isYAML tells a program's YAML from its older syntax.
func isYAML(file source) bool {
	first := opening(firstLine(file.text, "#"))
	return hasName(file.name, "*.yml", "*.yaml", "*.json") || !strings.HasPrefix(first, "--") && strings.HasSuffix(first, ":")
}
