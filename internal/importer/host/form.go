package host

import (
	"slices"
	"strings"
)

// A form matches some words of a statement. It calls rest with each position at which a match can end, until rest
// reports that the remaining words match too. A form is written with spaces between these parts:
//
//	word                  that word, in any letter case
//	<NAME>                a word that passes a test in bindWords, or a form that was defined before
//	{KIND}                a block of that kind
//	( A | B )             one of these
//	[ A | B ]             one of these, or nothing; with ... after the bracket, any number of them
type form func(m *match, at int, rest func(end int) bool) bool

// A match holds a statement's words, with "{}" for each block, and the kind that each block turned out to have.
type match struct{ words, kinds []string }

// A blockKind says what a block may hold: named statements, or the entries of a list.
type blockKind struct {
	name       string
	statements map[string]form
	// inherits are the kinds whose statements are allowed too.
	inherits []*blockKind
	entry    form
}

// formOf returns the form of the words after a statement's name, or nil.
func (k *blockKind) formOf(name string) form {
	found := k.statements[name]
	for _, other := range k.inherits {
		if found == nil {
			found = other.statements[name]
		}
	}
	return found
}

// parseBlockKinds reads a file with these lines, each of which may go on after a tab:
//
//	<NAME> = FORM         defines a form
//	{KIND} = FORM         a list, each of whose entries has that form
//	[KIND INHERITED...]   a block with the statements below
//	= FORM                the form of the statements whose names follow
func parseBlockKinds(text string, tests map[string]func(string) bool) map[string]*blockKind {
	p := formParser{named: map[string]form{}}
	for name, test := range tests {
		p.named["<"+name+">"] = oneWord(test)
	}
	kinds := map[string]*blockKind{}
	var kind *blockKind
	var current form
	for line := range strings.Lines(strings.ReplaceAll(text, "\n\t", " ")) {
		switch words := strings.Fields(line); line[0] {
		case '#':
		case '<':
			p.named[words[0]] = p.parse(words[2:])
		case '{':
			name := strings.Trim(words[0], "{}")
			kinds[name] = &blockKind{name: name, entry: p.parse(words[2:])}
		case '[':
			words = strings.Fields(strings.Trim(line, "[]\n"))
			kind = &blockKind{name: words[0], statements: map[string]form{}}
			kinds[kind.name] = kind
			for _, name := range words[1:] {
				kind.inherits = append(kind.inherits, kinds[name])
			}
		case '=':
			current = p.parse(words[1:])
		default:
			for _, name := range words {
				kind.statements[name] = current
			}
		}
	}
	return kinds
}

type formParser struct {
	named map[string]form
	left  []string
}

func (p *formParser) parse(parts []string) form {
	p.left = append(slices.Clip(parts), ")")
	whole, _ := p.choice()
	return whole
}

// choice reads up to a closing bracket, which it returns too.
func (p *formParser) choice() (choice form, closing string) {
	sequence := form(nothing)
	for {
		part := p.left[0]
		p.left = p.left[1:]
		switch part {
		case ")", "]", "]...":
			return sequence, part
		case "|":
			others, closing := p.choice()
			return either(sequence, others), closing
		}
		sequence = both(sequence, p.item(part))
	}
}

func (p *formParser) item(part string) form {
	switch part[0] {
	case '(':
		inside, _ := p.choice()
		return inside
	case '[':
		inside, closing := p.choice()
		if closing == "]..." {
			return repeated(inside)
		}
		return either(inside, nothing)
	case '<':
		return p.named[part]
	case '{':
		return blockOf(strings.Trim(part, "{}"))
	}
	return oneWord(func(word string) bool { return strings.EqualFold(unquoted(word), part) })
}

func unquoted(word string) string { return strings.Trim(word, `"`) }

func nothing(_ *match, at int, rest func(int) bool) bool { return rest(at) }

func oneWord(test func(string) bool) form {
	return func(m *match, at int, rest func(int) bool) bool {
		return at < len(m.words) && m.words[at] != "{}" && test(m.words[at]) && rest(at+1)
	}
}

func blockOf(kind string) form {
	return func(m *match, at int, rest func(int) bool) bool {
		matches := at < len(m.words) && m.words[at] == "{}" && rest(at+1)
		if matches {
			m.kinds[at] = kind
		}
		return matches
	}
}

func either(a, b form) form {
	return func(m *match, at int, rest func(int) bool) bool { return a(m, at, rest) || b(m, at, rest) }
}

func both(a, b form) form {
	return func(m *match, at int, rest func(int) bool) bool {
		return a(m, at, func(end int) bool { return b(m, end, rest) })
	}
}

func repeated(one form) (many form) {
	many = func(m *match, at int, rest func(int) bool) bool {
		return rest(at) || one(m, at, func(end int) bool { return many(m, end, rest) })
	}
	return many
}
