package host

import (
	"regexp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
)

// A syntax describes the words of one kind of file to the tokenizer.
type syntax struct {
	// comments run to the end of the line. They count only where a word could begin.
	comments []string
	// blockComments allows /* and */.
	blockComments bool
	// quotes enclose a word, which may span lines. marks are words by themselves.
	quotes, marks string
}

type token struct {
	text   string
	quoted bool
	line   int
	// first is set for the first token of a line.
	first bool
}

func (t token) isMark(mark string) bool { return !t.quoted && t.text == mark }

func cutOff(what string, line int) error {
	return fault.BadInputf("the %s", what).At("", line).WithFix("copy the whole file again")
}

func tooManyWords() error {
	return fault.BadInputf("the file is over the limit of %s words", display.Count(maxTokens)).
		WithFix("leave out its lists of names and zones")
}

// longComment starts one in Lua, which ends at two brackets with as many equals signs between them.
var longComment = regexp.MustCompile(`^--\[(=*)\[`)

func (x syntax) tokens(text string) (tokens []token, err error) {
	line, first := 1, true
	for text != "" {
		if len(tokens) > maxTokens {
			return nil, tooManyWords()
		}
		var length int
		switch c := text[0]; {
		case c == '\n':
			length, first = 1, true
		case c <= ' ':
			length = 1
		case slices.Contains(x.comments, "--") && longComment.MatchString(text):
			_, rest, closed := strings.Cut(text, "]"+longComment.FindStringSubmatch(text)[1]+"]")
			if !closed {
				return nil, cutOff("comment has no end", line)
			}
			length = len(text) - len(rest)
		case slices.ContainsFunc(x.comments, func(start string) bool { return strings.HasPrefix(text, start) }):
			comment, _, _ := strings.Cut(text, "\n")
			length = len(comment)
		case x.blockComments && strings.HasPrefix(text, "/*"):
			inside, _, closed := strings.Cut(text[2:], "*/")
			if !closed {
				return nil, cutOff("comment has no end", line)
			}
			length = len(inside) + len("/**/")
		case strings.IndexByte(x.quotes, c) >= 0:
			length = closingQuote(text) + 1
			if length == 0 {
				return nil, cutOff("quoted text has no end", line)
			}
			tokens, first = append(tokens, token{text[1 : length-1], true, line, first}), false
		default:
			length = x.wordLength(text)
			tokens, first = append(tokens, token{text[:length], false, line, first}), false
		}
		line, text = line+strings.Count(text[:length], "\n"), text[length:]
	}
	return tokens, nil
}

// closingQuote returns the index of the quote that matches the first byte, or -1.
func closingQuote(text string) int {
	for i := 1; i < len(text); i++ {
		switch text[i] {
		case text[0]:
			return i
		case '\\':
			i++
		}
	}
	return -1
}

func (x syntax) wordLength(text string) int {
	for i := range len(text) {
		if c := text[i]; c <= ' ' || strings.IndexByte(x.marks, c) >= 0 || strings.IndexByte(x.quotes, c) >= 0 {
			return max(i, 1)
		}
	}
	return len(text)
}

// parseAssignments reads lines of "name=value", or of a name alone, as dnsmasq and PowerDNS
// write them. A setting has one argument at most.
func parseAssignments(file source) (settings []setting, err error) {
	tokens, err := syntax{comments: []string{"#"}}.tokens(file.text)
	for len(tokens) > 0 {
		line := tokens[0].line
		var words, written []string
		for continued := true; len(tokens) > 0 && (continued || !tokens[0].first); tokens = tokens[1:] {
			var word string
			word, continued = strings.CutSuffix(tokens[0].text, `\`)
			words, written = append(words, word), append(written, tokens[0].text)
		}
		name, value, assigned := strings.Cut(strings.Join(words, " "), "=")
		s := setting{name: strings.TrimSpace(name), file: file.name, line: line}
		if assigned {
			s.args = []string{strings.Trim(value, ` "`)}
			_, value, _ = strings.Cut(strings.Join(written, " "), "=")
			s.spelling = strings.Fields("=" + value)
		}
		settings = append(settings, s)
	}
	return settings, err
}

// parseSections follows systemd.syntax(7), and names a setting "Section.Key" in its own letter case.
// A comment has a line to itself, so a remark after a value is part of that value.
func parseSections(file source) (settings []setting, err error) {
	const longestSection = 64
	var section string
	var joined strings.Builder
	for i, line := range strings.Split(file.text, "\n") {
		line = strings.TrimSpace(line)
		if strings.IndexAny(line, "#;") == 0 {
			continue
		}
		if goesOn(line) {
			joined.WriteString(line[:len(line)-1] + " ")
			continue
		}
		line = strings.TrimSpace(joined.String() + line)
		joined.Reset()
		if strings.HasPrefix(line, "[") {
			section = strings.Trim(line, "[]")
		} else if key, value, ok := strings.Cut(line, "="); ok && len(section) < longestSection {
			name, args := section+"."+strings.TrimSpace(key), []string{strings.TrimSpace(value)}
			settings = append(settings, setting{name: name, args: args, file: file.name, line: i + 1})
		}
		if len(settings) > maxTokens {
			return nil, tooManyWords()
		}
	}
	return settings, nil
}

// goesOn reports whether a line of systemd's ends in a backslash that no other escapes.
func goesOn(line string) bool { return (len(line)-len(strings.TrimRight(line, `\`)))%2 == 1 }

// shortNames are those of Unbound's settings that are no longer than a part of an IPv6 address.
var shortNames = []string{"name", "port", "view", "rpz", "url", "tags", "nsid", "ede"}

// parseColons reads Unbound's "name: value". Its clauses have no end, and go on
// into an included file, so they are settings like the rest and there are no blocks.
func parseColons(file source) (settings []setting, err error) {
	tokens, err := syntax{comments: []string{"#"}, quotes: `"'`}.tokens(file.text)
	for _, t := range tokens {
		// Settings need no space between them, as in "server:include:".
		for beginsSetting(t, settings) {
			var name string
			name, t.text, _ = strings.Cut(t.text, ":")
			settings = append(settings, setting{name: name, file: file.name, line: t.line})
			if len(settings) > maxTokens {
				return nil, tooManyWords()
			}
		}
		if t.text == "" && !t.quoted {
			continue
		}
		if len(settings) == 0 {
			return nil, fault.BadInputf(`the line is not like "name: value"`).At("", t.line).
				WithFix(`start comments with "#"`)
		}
		last := &settings[len(settings)-1]
		last.args = append(last.args, t.text)
	}
	return settings, err
}

// beginsSetting tells a name from a value with colons, such as an IPv6 address or a list of ciphers.
func beginsSetting(t token, before []setting) bool {
	name, value, colon := strings.Cut(t.text, ":")
	if !colon || t.quoted {
		return false
	}
	if last := len(before) - 1; last >= 0 && value != "" && len(before[last].args) == 0 {
		return unboundGrammar().takesNoValue(before[last].name)
	}
	return t.first || len(name) > len("ffff") || slices.Contains(shortNames, name)
}

// maxNesting is far deeper than the blocks of any real configuration.
const maxNesting = 64

// parseBraces reads BIND's `name value { ... };`.
func parseBraces(file source) ([]setting, error) {
	tokens, err := syntax{
		comments: []string{"#", "//"}, blockComments: true, quotes: `"`, marks: "{};",
	}.tokens(file.text)
	if err != nil {
		return nil, err
	}
	// Each open statement is on the stack, above one for the whole file.
	stack, between := []setting{{}}, true
	for _, t := range tokens {
		if t.text == "@" { // It is the origin, which in a configuration is the root.
			t.text = "."
		}
		if t.isMark(";") || t.isMark("}") {
			if between && t.isMark(";") || !between && t.isMark("}") && len(stack) > 2 {
				return nil, fault.BadInputf("a semicolon is missing or stands alone").At("", t.line).
					WithFix("copy the file that the resolver runs with")
			}
			if top := len(stack) - 1; !between {
				stack[top-1].block, stack = append(stack[top-1].block, stack[top]), stack[:top]
			}
			between = t.isMark(";")
			if !between && len(stack) == 1 {
				return nil, cutOff("brace closes nothing", t.line)
			}
			continue
		}
		if between {
			stack = append(stack, setting{
				name: strings.ToLower(t.text), quoted: t.quoted, opener: len(stack[len(stack)-1].spelling),
				file: file.name, line: t.line,
			})
		} else {
			stack[len(stack)-1].addWord(t)
		}
		between = t.isMark("{")
		if len(stack) > maxNesting {
			return nil, cutOff("blocks are nested too deeply", t.line)
		}
	}
	if len(stack) > 1 {
		return nil, cutOff("statement has no closing brace or semicolon", stack[1].line)
	}
	return stack[0].block, nil
}

// addWord spells a block as "{}".
func (s *setting) addWord(t token) {
	switch {
	case t.isMark("{"):
		s.spelling = append(s.spelling, "{}")
		return
	case t.quoted:
		s.spelling = append(s.spelling, `"`+t.text+`"`)
	default:
		s.spelling = append(s.spelling, t.text)
	}
	s.args = append(s.args, t.text)
}
