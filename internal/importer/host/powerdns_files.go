package host

import (
	"path"
	"slices"
	"strings"
)

// gatherAssignments returns one setting for each name. A later "=" replaces its value, and "+=" adds to it.
func (p *powerDNSDraft) gatherAssignments(main source) (merged []setting) {
	if p.since(5, 2) {
		p.doubtf("%s is in the older syntax, which its release reads only if it is told to", main.name)
	}
	all := p.parse(main, parseJoined)
	p.includeDirectory(setting{block: all}.child("include-dir"), "*.conf", func(file source) {
		all = append(all, p.parse(file, parseJoined)...)
	})
	places := map[string]int{}
	for _, s := range all {
		name, adds := strings.CutSuffix(s.name, "+")
		s.name, s.adds = strings.TrimSpace(name), adds
		switch i, seen := places[s.name]; {
		case !seen:
			places[s.name] = len(merged)
			merged = append(merged, s)
		case adds:
			merged[i].args = append(merged[i].args, s.args...)
		default:
			merged[i] = s
		}
	}
	for i, s := range merged {
		merged[i].args, merged[i].spelling = []string{strings.Join(s.args, ", ")}, nil
	}
	return merged
}

// parseJoined joins a line that ends in a backslash to the next before it looks for comments, as the Recursor does.
func parseJoined(file source) ([]setting, error) {
	var joined strings.Builder
	lines := 0
	for line := range strings.Lines(file.text) {
		line, continued := strings.CutSuffix(strings.TrimRight(line, " \t\n"), `\`)
		joined.WriteString(line)
		lines++
		if !continued {
			joined.WriteString(strings.Repeat("\n", lines)) // Later lines keep their numbers.
			lines = 0
		}
	}
	file.text = joined.String()
	return parseAssignments(file)
}

// onceInLua are the settings of YAML that cannot stand beside a Lua configuration.
var onceInLua = []string{
	"dnssec.trustanchors", "dnssec.trustanchorfile", "dnssec.negative_trustanchors", "incoming.proxymappings",
	"logging.protobuf_servers", "logging.outgoing_protobuf_servers", "logging.dnstap_framestream_servers",
	"logging.dnstap_nod_framestream_servers", "recordcache.zonetocaches", "recursor.allowed_additional_qtypes",
	"recursor.rpzs", "recursor.sortlists",
}

func (p *powerDNSDraft) gatherYAML(main source) []setting {
	if p.before(5) {
		p.doubtf("%s is YAML, which its release does not read", main.name)
	}
	all := setting{block: mergeYAML(nil, p.parse(main, parseYAML))}
	p.includeDirectory(all.child("recursor").child("include_dir"), "*.yml", func(file source) {
		all.block = mergeYAML(all.block, p.parse(file, parseYAML))
	})
	for _, name := range onceInLua {
		section, key, _ := strings.Cut(name, ".")
		s := all.child(section).child(key)
		if (s.arg(0) != "" || len(s.block) > 0) && all.child("recursor").child("lua_config_file").arg(0) != "" {
			p.doubtf("%s sets %s beside a lua_config_file, so the Recursor does not start", s.file, name)
		}
	}
	return all.block
}

// includeDirectory reads the files in the order of their names, whatever their letter case.
func (p *powerDNSDraft) includeDirectory(s setting, pattern string, read func(source)) {
	if s.arg(0) == "" {
		return
	}
	var files []source
	p.includeAll(s, path.Join(s.arg(0), pattern), filesOnly, func(file source) { files = append(files, file) })
	slices.SortStableFunc(files, func(a, b source) int {
		return strings.Compare(strings.ToLower(a.name), strings.ToLower(b.name))
	})
	for _, file := range files {
		read(file)
	}
}
