package host

import (
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/input"
)

// A harmless holds the settings that have no bearing on the root's keys. Each must meet one of its conditions.
// A word of a file in harmless/ is one of
//
//	NAME           with any value, and all that its block holds
//	NAME=A|B       only with one of these values, of which one may be empty
//	NAME<=N        only with a number up to N, or with >= from N on; a size may end in k, m or g
//	[PREFIX.]      which goes before the names that follow
type harmless map[string][]string

func parseHarmless(text string) harmless {
	list, prefix := harmless{}, ""
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		for word := range strings.FieldsSeq(line) {
			if word[0] == '[' {
				prefix = strings.Trim(word, "[]")
				continue
			}
			end := strings.IndexAny(word+"=", "=<>")
			list[prefix+word[:end]] = append(list[prefix+word[:end]], word[end:])
		}
	}
	return list
}

func (h harmless) allows(name string, s setting) bool {
	return slices.ContainsFunc(h[name], func(condition string) bool {
		if condition == "" {
			return true
		}
		if values, listed := strings.CutPrefix(condition, "="); listed {
			return s.is(strings.Split(values, "|")...)
		}
		bound, _ := parseSize(condition[len("<="):])
		value, ok := parseSize(s.arg(0))
		return ok && (value == bound || value < bound == (condition[0] == '<'))
	})
}

func parseSize(text string) (size int64, ok bool) {
	text = strings.ToLower(text)
	digits := strings.TrimRight(text, "kmgb")
	shift, known := map[string]int{"k": 10, "m": 20, "g": 30, "": 0}[strings.TrimSuffix(text[len(digits):], "b")]
	number, err := strconv.ParseUint(digits, 10, 32)
	return int64(number) << shift, known && err == nil
}

// vouch makes a doubt of each setting that is neither harmless nor in one of the tables.
func (r *resolverDraft) vouch(h harmless, prefix string, settings []setting, tables ...table) {
	for _, s := range settings {
		name := prefix + s.name
		switch {
		case h.allows(name, s), slices.ContainsFunc(tables, func(t table) bool { return t[name] != nil }):
		case h[name] != nil:
			r.unmodelled(s)
		case s.isMap || s.inList:
			r.vouch(h, name+".", s.block, tables...)
		default:
			r.unknown(s.file, name)
		}
	}
}

func (r *resolverDraft) unknown(file, name string) {
	r.doubtf("%s has %s, which is not known to be harmless", file, input.Quote(name))
}
