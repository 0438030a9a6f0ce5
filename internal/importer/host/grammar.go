package host

import (
	"cmp"
	"embed"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"

	"halvard.example/rollcall/internal/base/input"
)

// A grammar is what is known about the settings of one syntax.
// A file in grammar/ says what the program requires of each in order to start. A heading holds for the names below it:
//
//	= PATTERN      the whole value must match this, as setting.spelled gives it; the name * stands for any other
//	[TRAIT...]     they have these traits, which the program's reader asks for
//	$NAME = PATTERN   defines a part of later patterns, any of which may go on after a tab on the next line
type grammar struct {
	forms  map[string]*regexp.Regexp
	traits map[string][]string

	harmless harmless
	rules    []rule
}

//go:embed grammar harmless together
var grammarFiles embed.FS

func loadGrammar(name string) func() grammar {
	return sync.OnceValue(func() grammar {
		read := func(folder string) string {
			text, _ := grammarFiles.ReadFile(folder + "/" + name + ".txt") // A syntax need not have each file.
			return string(text)
		}
		g := grammar{
			forms: map[string]*regexp.Regexp{}, traits: map[string][]string{},
			harmless: parseHarmless(read("harmless")), rules: parseRules(read("together")),
		}
		var describe func(name string)
		parts := map[string]string{}
		expand := func(pattern string) string {
			return "(?:" + os.Expand(strings.TrimSpace(pattern), func(name string) string { return parts[name] }) + ")"
		}
		for line := range strings.Lines(strings.ReplaceAll(read("grammar"), "\n\t", "")) {
			switch line[0] {
			case '#':
			case '$':
				name, pattern, _ := strings.Cut(line[1:], " = ")
				parts[name] = expand(pattern)
			case '=':
				form := regexp.MustCompile("^" + expand(line[1:]) + "$")
				describe = func(name string) { g.forms[name] = form }
			case '[':
				traits := strings.Fields(strings.Trim(line, "[]\n"))
				describe = func(name string) { g.traits[name] = append(g.traits[name], traits...) }
			default:
				for name := range strings.FieldsSeq(line) {
					describe(name)
				}
			}
		}
		return g
	})
}

var (
	unboundGrammar     = loadGrammar("unbound")
	bindGrammar        = loadGrammar("bind")
	knotGrammar        = loadGrammar("knot")
	resolvedGrammar    = loadGrammar("resolved")
	dnsmasqGrammar     = loadGrammar("dnsmasq")
	powerDNSGrammar    = loadGrammar("powerdns")
	oldPowerDNSGrammar = loadGrammar("powerdns-old")
)

func (g grammar) has(name, trait string) bool { return slices.Contains(g.traits[name], trait) }

func (g grammar) takesNoValue(name string) bool {
	return g.forms[name] != nil && g.forms[name].MatchString("")
}

// spelled returns a setting's value with a space between its words, and an underscore for a space within one.
func (s setting) spelled() string {
	words := slices.Clone(s.spelling)
	if words == nil {
		words = slices.Clone(s.args)
	}
	for i, word := range words {
		words[i] = cmp.Or(strings.Join(strings.Fields(word), "_"), `""`)
	}
	return strings.Join(words, " ")
}

// refuse doubts a configuration with which the program does not start.
func (r *resolverDraft) refuse(s setting, what string) {
	r.doubtf("%s %s, so the program does not start", s.file, what)
}

// checkForm doubts a value that the program refuses, or reads otherwise than it is meant.
func (r *resolverDraft) checkForm(g grammar, name string, s setting) {
	if form := cmp.Or(g.forms[name], g.forms["*"]); form != nil && !form.MatchString(s.spelled()) {
		r.misunderstood(s, name, s.spelled())
	}
}

func (r *resolverDraft) misunderstood(s setting, name, value string) {
	r.doubtf("%s:%d gives %s the value %s, which the program does not understand",
		s.file, s.line, name, input.Quote(value))
}

// checkForms reaches into blocks, by names with dots.
func (r *resolverDraft) checkForms(g grammar, prefix string, settings []setting) {
	for _, s := range settings {
		if !s.overrides && !g.has(prefix+s.name, "any-names") {
			r.checkForm(g, prefix+s.name, s)
			r.checkForms(g, prefix+s.name+".", s.block)
		}
	}
}
