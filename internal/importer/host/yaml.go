package host

import (
	"regexp"
	"slices"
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

// typedInYAML matches what is text only in quotes.
var typedInYAML = regexp.MustCompile(`^(\d+|true|false)$`)

func yamlSettings(file string, parent input.Value) (settings []setting) {
	for _, entry := range parent.Entries() {
		plain := setting{name: entry.Name, file: file, line: entry.Key.Line()}
		if entry.Value.IsList() {
			plain.spelling = []string{"[]"}
		}
		if entry.Value.Tag() == "!!str" && typedInYAML.MatchString(entry.Value.Text()) {
			plain.spelling = []string{`"` + entry.Value.Text() + `"`}
		}
		if entry.Value.Tag() == "!override" {
			settings = append(settings, setting{name: plain.name, overrides: true})
		}
		for _, item := range entry.Value.List() {
			switch {
			case item.IsMap():
				block := setting{name: plain.name, spelling: plain.spelling, file: file, line: item.Line()}
				block.isMap, block.inList = entry.Value.IsMap(), !entry.Value.IsMap()
				block.block = yamlSettings(file, item)
				settings = append(settings, block)
			case !item.IsList():
				plain.args = append(plain.args, item.Text())
			}
		}
		if len(plain.args) > 0 || plain.isList() && plain.name == "dont_query" { // Its default is not empty.
			settings = append(settings, plain)
		}
	}
	return settings
}

func (s setting) isList() bool { return slices.Equal(s.spelling, []string{"[]"}) }

// mergeYAML adds a later file's settings to the earlier ones, and drops those that it overrides.
func mergeYAML(earlier, later []setting) []setting {
	earlier = slices.Clone(earlier)
	var added []setting
	for _, s := range later {
		same := func(other setting) bool { return other.name == s.name }
		if s.overrides {
			earlier = slices.DeleteFunc(earlier, same)
			continue
		}
		// A map is merged with its namesake, and a list grows.
		if i := slices.IndexFunc(earlier, same); i >= 0 && s.isMap {
			earlier[i].block = mergeYAML(earlier[i].block, s.block)
		} else {
			s.block = mergeYAML(nil, s.block)
			added = append(added, s)
		}
	}
	return append(earlier, added...)
}

// isBlank reports whether text has nothing but comments.
func isBlank(text, comment string) bool { return firstLine(text, comment) == "" }

func firstLine(text, comment string) string {
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		if line != "" && line != "---" && !strings.HasPrefix(line, comment) {
			return line
		}
	}
	return ""
}

// isYAML tells a program's YAML from its older syntax.
func isYAML(file source) bool {
	first := opening(firstLine(file.text, "#"))
	return hasName(file.name, "*.yml", "*.yaml", "*.json") ||
		!strings.HasPrefix(first, "--") && strings.HasSuffix(first, ":")
}
