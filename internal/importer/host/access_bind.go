package host

import (
	"net/netip"
	"slices"
	"strings"
)

// An element is an entry of one of BIND's address match lists.
type element struct {
	negated bool
	// name is a network, the name of a list, "{}" for a nested list, "key" or "geoip".
	name   string
	prefix netip.Prefix
	// qualified is set if further words follow the name.
	qualified bool
}

func elementOf(s setting) (e element) {
	words := slices.Concat(s.leadingWords(), s.spelling)
	if len(words) > 1 && words[0] == "!" {
		e.negated, words = true, words[1:]
	}
	e.name, e.prefix = strings.ToLower(unquoted(words[0])), parsePrefix(words[0])
	e.qualified = len(words) > 1
	return e
}

func (e element) isNamed() bool { return !e.qualified && e.name != "{}" && !e.prefix.IsValid() }

// bindAccess holds what decides whether BIND recurses for a client.
type bindAccess struct {
	acls map[string][]setting
	// views has the settings of each, with those that it inherits.
	views []map[string]setting
}

var bindAccessLists = []string{
	"match-clients", "match-destinations", "blackhole", "allow-query", "allow-query-on", "allow-query-cache",
	"allow-query-cache-on", "allow-recursion", "allow-recursion-on",
}

func readBINDAccess(statements, options, views []setting) *access {
	b := &bindAccess{acls: map[string][]setting{}}
	rules := &access{admits: b.admits}
	whole := setting{block: statements}
	whole.walk([]string{"acl"}, func(s setting) { b.acls[strings.ToLower(s.arg(0))] = s.block })
	gathered := map[string]bool{}
	var gather func(list []setting)
	gather = func(list []setting) {
		for _, s := range list {
			gather(s.block)
			if e := elementOf(s); e.prefix.IsValid() {
				rules.networks = append(rules.networks, e.prefix)
			} else if !gathered[e.name] {
				gathered[e.name] = true
				gather(b.acls[e.name])
			}
		}
	}
	for _, name := range slices.Backward(bindAccessLists) { // Lists that admit come before long lists that block.
		whole.walk([]string{"options|view", name}, func(s setting) {
			rules.stated = true
			gather(s.block)
		})
	}
	for _, view := range views {
		last := map[string]setting{}
		for _, s := range slices.Concat(options, view.block) {
			if s.name == "recursion" || slices.Contains(bindAccessLists, s.name) {
				last[s.name] = s
			}
		}
		b.views = append(b.views, last)
	}
	return rules
}

// admits gives a query to the first view that matches it.
func (b *bindAccess) admits(q query) Admission {
	from := bindAddress{b, q.from, q.from.IsLoopback() || q.from == q.to, map[string]Admission{}}
	to := bindAddress{b, q.to, true, map[string]Admission{}}
	return firstMatch(len(b.views), func(i int) accessRule {
		view := b.views[i]
		// Of some lists, the first that is given counts.
		passes := func(a bindAddress, otherwise Admission, lists ...string) Admission {
			for _, name := range lists {
				if s, given := view[name]; given {
					return a.passes(s.block)
				}
			}
			return otherwise
		}
		return accessRule{
			matches: min(passes(from, Admitted, "match-clients"), passes(to, Admitted, "match-destinations")),
			decides: min(
				admittedIf(!view["recursion"].isOff()),
				Admitted-passes(from, Refused, "blackhole"),
				passes(from, Admitted, "allow-query"),
				passes(from, from.isNear(), "allow-recursion", "allow-query-cache", "allow-query"),
				passes(from, from.isNear(), "allow-query-cache", "allow-recursion", "allow-query"),
				passes(to, Admitted, "allow-query-on"),
				passes(to, Admitted, "allow-recursion-on"),
				passes(to, Admitted, "allow-query-cache-on")),
		}
	}, Refused)
}

// A bindAddress is one end of a query.
type bindAddress struct {
	*bindAccess
	address netip.Addr
	// isOwn is set for an address of the same machine.
	isOwn bool
	// passed has the result for each named list that has been followed.
	passed map[string]Admission
}

func (a bindAddress) passes(list []setting) Admission {
	return firstMatch(len(list), func(i int) accessRule {
		e := elementOf(list[i])
		return accessRule{a.matches(e, list[i].block), admittedIf(!e.negated)}
	}, Refused)
}

// matches takes an inner list that refuses the address for no match, as BIND does.
func (a bindAddress) matches(e element, nested []setting) Admission {
	acl, defined := a.acls[e.name]
	switch {
	case e.name == "{}":
		return a.passes(nested)
	case e.isNamed() && defined:
		if _, followed := a.passed[e.name]; !followed {
			a.passed[e.name] = Refused // That ends a loop.
			a.passed[e.name] = a.passes(acl)
		}
		return a.passed[e.name]
	case e.name == "any":
		return Admitted
	case e.name == "none", e.name == "key": // A forwarded query is taken to have no TSIG.
		return Refused
	case !a.address.IsValid():
		return Unsettled
	case e.prefix.IsValid():
		return admittedIf(e.prefix.Contains(a.address))
	case e.name == "localhost":
		return admittedIf(a.isOwn)
	case e.name == "localnets":
		return a.isNear()
	}
	return Unsettled
}

// isNear says whether the address is in one of the machine's own networks.
func (a bindAddress) isNear() Admission { return max(admittedIf(a.isOwn), Unsettled) }
