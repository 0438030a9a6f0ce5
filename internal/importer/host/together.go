package host

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/base/input"
)

// checkTogether doubts a whole configuration whose settings contradict each other, or lack what they refer to.
func (r *resolverDraft) checkTogether(g grammar, settings []setting) {
	checks := map[string]func(rule, setting){
		"never": r.checkNever, "unique": r.checkUnique, "known": r.checkKnown, "acyclic": r.checkAcyclic,
		"ordered": r.checkOrdered, "within": r.checkWithin,
	}
	whole := setting{file: r.main, block: settings}
	for _, rule := range g.rules {
		whole.walk(rule.scope, func(block setting) {
			if r.allHold(rule.conditions, block) {
				checks[rule.verb](rule, block)
			}
		})
	}
}

func (r *resolverDraft) holds(t term, block setting) bool {
	switch t.relation {
	case "<":
		return r.before(releaseNumbers(t.text)...) != t.negated
	case ">=":
		return r.since(releaseNumbers(t.text)...) != t.negated
	}
	return (len(t.values(block)) > 0) != t.negated
}

func (r *resolverDraft) allHold(terms []term, block setting) bool {
	return !slices.ContainsFunc(terms, func(t term) bool { return !r.holds(t, block) })
}

func (r *resolverDraft) checkNever(u rule, block setting) {
	if !r.allHold(u.terms, block) {
		return
	}
	culprit := block
	var given, lacking []string
	for _, t := range u.terms {
		switch name := strings.ReplaceAll(t.path[len(t.path)-1], "|", " or "); {
		case name == ".":
		case !t.negated:
			found := t.values(block)[0]
			culprit, given = found.in, append(given, found.String())
		case t.text != "":
			lacking = append(lacking, "suitable "+name)
		default:
			lacking = append(lacking, name)
		}
	}
	what := strings.Join(orElse(given, []string{mention{in: block}.String()}), " with ")
	if len(lacking) > 0 {
		what += " but no " + strings.Join(lacking, " or ")
	}
	if block.name != "" && len(given) > 0 {
		what += " in " + mention{in: block}.String()
	}
	r.refuse(culprit, "has "+what)
}

func (r *resolverDraft) checkUnique(u rule, block setting) {
	seen := map[string]bool{}
	for _, name := range u.names(u.terms[0], block) {
		if seen[name.text] {
			r.refuse(name.in, "has "+name.in.name+" twice for "+input.Quote(name.text))
		}
		seen[name.text] = true
	}
}

func (r *resolverDraft) checkKnown(u rule, block setting) {
	used := u.names(u.terms[0], block)
	if len(used) == 0 || r.unusual { // The rest of the configuration may define them.
		return
	}
	for _, t := range u.terms[1:] {
		defined := map[string]bool{}
		for _, name := range u.names(t, block) {
			defined[name.text] = true
		}
		used = slices.DeleteFunc(used, func(name mention) bool {
			return defined[name.text] || t.path[0] == "" && t.pattern.MatchString(name.text)
		})
	}
	if len(used) > 0 {
		r.refuse(used[0].in, fmt.Sprintf("names %s on line %d, which it does not define",
			input.Quote(used[0].text), used[0].in.line))
	}
}

// checkAcyclic lets a block's entries follow its name too.
func (r *resolverDraft) checkAcyclic(u rule, block setting) {
	values, next := u.terms[0].values(block), map[string][]string{}
	for _, value := range values {
		if words := u.words(u.terms[0], value); len(words) > 0 {
			next[words[0]] = slices.Concat(words[1:], names(value.in.block))
		}
	}
	open := map[string]bool{} // It is false for a name that is done with.
	var loops func(name string) bool
	loops = func(name string) bool {
		if _, seen := open[name]; !seen {
			open[name] = true
			open[name] = slices.ContainsFunc(next[name], loops)
		}
		return open[name]
	}
	for _, value := range values {
		if slices.ContainsFunc(u.words(u.terms[0], value), loops) {
			r.refuse(value.in, "has "+value.String()+", which leads into a loop")
		}
	}
}

func (r *resolverDraft) checkOrdered(u rule, block setting) {
	culprit := block
	var amounts []int64
	var texts []string
	for _, t := range u.terms {
		text := cmp.Or(t.text, t.path[0])
		block.walk(t.path, func(s setting) { culprit, text = s, s.arg(0) })
		amount, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			amount, err = input.ParseDuration(text)
		}
		if err != nil {
			return
		}
		if t.relation != "" {
			text = t.path[len(t.path)-1] + " (" + text + ")"
		}
		amounts, texts = append(amounts, amount), append(texts, text)
	}
	if amounts[0] > amounts[1] {
		r.refuse(culprit, "has "+texts[0]+" above "+texts[1])
	}
}

func (r *resolverDraft) checkWithin(u rule, block setting) {
	for _, name := range u.names(u.terms[0], block) {
		amount, ok := amountOf(name.text)
		low, _ := amountOf(u.terms[1].path[0])
		high, _ := amountOf(u.terms[2].path[0])
		if ok && (amount < low || amount > high) {
			r.refuse(name.in, "has "+name.String()+", which is out of range")
		}
	}
}

func amountOf(text string) (amount int64, ok bool) {
	if number, err := strconv.ParseInt(text, 10, 64); err == nil {
		return number, true
	}
	return bindSeconds(text)
}
