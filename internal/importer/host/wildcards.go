package host

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
)

// wildcards says what a setting makes of the last part of a path.
type wildcards int

const (
	// noWildcards takes every character for itself.
	noWildcards wildcards = iota
	// filesOnly is glob(3), but passes over directories.
	filesOnly
	// someMatch is glob(3), and must find something.
	someMatch
	// withBraces is glob(3) with GLOB_BRACE.
	withBraces
)

// expand is locate for a path that may have wildcards. Their directory must be there.
func (f *folder) expand(from, pattern string, kind wildcards) (names []string, ok bool) {
	pattern = withSlashes(pattern)
	if kind == noWildcards || !strings.ContainsAny(pattern, "*?[{") {
		name, ok := f.locate(from, pattern)
		return []string{name}, ok
	}
	f.globbed = true
	dir, ok := f.locate(from, path.Dir(pattern))
	if !ok {
		return nil, false
	}
	if info, err := f.root.Stat(dir); err != nil || !info.IsDir() {
		return nil, false
	}
	entries, err := fs.ReadDir(f.root.FS(), dir)
	patterns := []string{path.Base(pattern)}
	if kind == withBraces {
		patterns, ok = expandBraces(patterns[0])
	}
	for _, pattern := range patterns {
		glob, understood := compileGlob(pattern)
		if !understood {
			return nil, false
		}
		for _, entry := range entries {
			hidden := entry.Name()[0] == '.' && !strings.HasPrefix(pattern, ".")
			if glob.MatchString(entry.Name()) && !hidden && (kind != filesOnly || !entry.IsDir()) {
				names = append(names, path.Join(dir, entry.Name()))
			}
		}
	}
	return names, ok && err == nil && (kind != someMatch || len(names) > 0)
}

// globPart is a bracket expression, or else one character.
var globPart = regexp.MustCompile(`(?s)\[[!^]?\]?(\[:\w+:\]|[^\]])*\]|.`)

// compileGlob follows glob(7), where path.Match has another negation and no classes.
// It does not take what depends on the locale: collating symbols and equivalence classes.
func compileGlob(pattern string) (glob *regexp.Regexp, ok bool) {
	const longest = 1024
	if len(pattern) > longest || strings.Contains(pattern, "[[.") || strings.Contains(pattern, "[[=") {
		return nil, false
	}
	glob, err := regexp.Compile("(?s)^" + globPart.ReplaceAllStringFunc(pattern, func(part string) string {
		switch {
		case part == "*":
			return ".*"
		case part == "?":
			return "."
		case strings.HasPrefix(part, "[!"):
			return "[^" + part[len("[!"):]
		case part[0] == '[' && part != "[":
			return part
		}
		return regexp.QuoteMeta(part)
	}) + "$")
	return glob, err == nil
}

// expandBraces turns "*.{conf,inc}" into its alternatives, as glob(3) does. It fails if there are very many.
func expandBraces(pattern string) (patterns []string, ok bool) {
	const mostSteps = 64
	waiting := []string{pattern}
	for range mostSteps {
		if len(waiting) == 0 {
			return patterns, true
		}
		inner, after, closed := strings.Cut(waiting[0], "}")
		open := strings.LastIndexByte(inner, '{')
		if !closed || open < 0 {
			patterns = append(patterns, waiting[0])
			waiting = waiting[1:]
			continue
		}
		choices := strings.Split(inner[open+1:], ",")
		if len(choices) > mostSteps {
			break
		}
		for i, choice := range choices {
			choices[i] = inner[:open] + choice + after
		}
		waiting = append(choices, waiting[1:]...)
	}
	return nil, false
}
