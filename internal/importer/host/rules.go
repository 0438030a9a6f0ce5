package host

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
)

// A rule is a line of a file in together/, which says what settings one program requires of each other:
//
//	[PATH]                 the rules below hold within each such block, or for [] in the whole configuration
//	never TERM...          the terms do not all hold
//	unique TERM            no name is given twice
//	known TERM TERM...     each name that the first gives is one that another gives, or that a ~PATTERN matches
//	acyclic TERM           no name leads back to itself, where the first name of a value leads to the others
//	ordered TERM TERM      the first number is not above the second; each is PATH=DEFAULT, or a number
//	within TERM LOW HIGH   each name that is a number, or a time as BIND writes it, is in that range
//	... if TERM...         the rule applies only where these hold
//
// A PATH has steps between slashes: NAME|NAME, * for any name, or ** for any depth. It is . for the block itself.
// A * at the end makes a setting's name part of its value. A TERM, which a leading ! negates, is one of
//
//	PATH                   it is given
//	PATH~PATTERN           a value matches; if the pattern has a group, that holds the names
//	PATH!~PATTERN          a value does not match
//	PATH=PATTERN           the last value matches
//	>=RELEASE, <RELEASE    the program is known to be that new, or that old; only after "if"
//
// Names are compared without their letter case and final dot, unless the verb ends in -exactly.
type rule struct {
	scope             []string
	verb              string
	exact             bool
	terms, conditions []term
}

type term struct {
	negated        bool
	path           []string
	relation, text string
	pattern        *regexp.Regexp
}

var termForm = regexp.MustCompile(`^(!?)([^!~=<>]*)(!~|~|=|>=|<|)(.*)$`)

func parseRules(text string) (rules []rule) {
	var scope []string
	for line := range strings.Lines(strings.ReplaceAll(text, "\n\t", " ")) {
		switch words := strings.Fields(line); line[0] {
		case '#', '\n':
		case '[':
			scope = strings.Split(cmp.Or(strings.Trim(words[0], "[]"), "."), "/")
		default:
			terms, conditions, _ := strings.Cut(strings.Join(words[1:], " "), " if ")
			next := rule{scope: scope, terms: parseTerms(terms), conditions: parseTerms(conditions)}
			next.verb, next.exact = strings.CutSuffix(words[0], "-exactly")
			rules = append(rules, next)
		}
	}
	return rules
}

func parseTerms(text string) (terms []term) {
	for word := range strings.FieldsSeq(text) {
		part := termForm.FindStringSubmatch(word)
		terms = append(terms, term{
			negated: part[1] != "", path: strings.Split(part[2], "/"), relation: part[3], text: part[4],
			pattern: regexp.MustCompile("(?is)^(?:" + cmp.Or(part[4], ".*") + ")$"),
		})
	}
	return terms
}

// walk visits the settings at the end of a path.
func (s setting) walk(path []string, visit func(setting)) {
	if len(path) == 0 || path[0] == "." {
		visit(s)
		return
	}
	step, rest := path[0], path[1:]
	if step == "**" {
		s.walk(rest, visit)
	}
	names := strings.Split(step, "|")
	for _, child := range s.block {
		switch {
		case step == "**" && len(child.block) > 0:
			child.walk(path, visit)
		case step == "*", slices.Contains(names, child.name):
			child.walk(rest, visit)
		}
	}
}

// A mention is a value, or a name within one, with the setting that has it.
type mention struct {
	text string
	in   setting
}

func (m mention) String() string {
	return input.Quote(strings.TrimSpace(m.in.name + " " + strings.Join(m.in.args, " ")))
}

// values returns those for which a term holds, before any negation. Each item of a YAML list is a value.
func (t term) values(block setting) (found []mention) {
	block.walk(t.path, func(s setting) {
		texts := []string{strings.Join(s.args, " ")}
		if t.path[len(t.path)-1] == "*" {
			texts[0] = strings.TrimSpace(s.name + " " + texts[0])
		} else if s.isList() && len(s.args) > 0 {
			texts = s.args
		}
		if t.relation == "=" {
			found = nil
		}
		for _, text := range texts {
			if t.pattern.MatchString(text) != (t.relation == "!~") {
				found = append(found, mention{text, s})
			}
		}
	})
	return found
}

// words returns the names in one of a term's values.
func (u rule) words(t term, value mention) []string {
	text := value.text
	if t.pattern.NumSubexp() > 0 {
		text = t.pattern.FindStringSubmatch(text)[1]
	}
	words := splitList(text)
	for i, word := range words {
		if !u.exact {
			words[i] = plainName(word)
		}
	}
	return words
}

// plainName is what all spellings of a name share.
func plainName(name string) string {
	return cmp.Or(strings.ToLower(strings.TrimSuffix(name, ".")), ".")
}

func (u rule) names(t term, block setting) (names []mention) {
	for _, value := range t.values(block) {
		for _, word := range u.words(t, value) {
			names = append(names, mention{word, value.in})
		}
	}
	return names
}
