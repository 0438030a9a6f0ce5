package host

import (
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
)

// bindCheck looks in a whole configuration for what named-checkconf refuses.
type bindCheck struct {
	*resolverDraft
	grammar
	acls, anchorLists map[string]bool
	hasViews          bool
}

func (r *resolverDraft) checkBIND(statements []setting) {
	c := bindCheck{
		resolverDraft: r, grammar: bindGrammar(), anchorLists: map[string]bool{},
		acls:     map[string]bool{"any": true, "none": true, "localhost": true, "localnets": true},
		hasViews: slices.Contains(names(statements), "view"),
	}
	for _, s := range statements {
		if s.name == "acl" {
			c.acls[strings.ToLower(s.arg(0))] = true
		}
	}
	c.checkBlock(bindForms()["top"], statements)
	c.checkTogether(c.grammar, statements)
	c.checkViews(statements)
	if c.anchorLists["managed-keys"] && c.anchorLists["trust-anchors"] {
		r.refuse(setting{file: r.main}, "has both managed-keys and trust-anchors")
	}
}

// checkBlock takes the content of a block of some kind, and goes on into the blocks that it holds.
func (c bindCheck) checkBlock(kind *blockKind, settings []setting) {
	seen := map[string]bool{}
	for _, s := range settings {
		switch {
		case kind.name == "addresses":
			c.checkAddress(s)
		case s.name == "statistics-channels": // BIND runs without a channel whose list it cannot find.
			c.checkStatement(kind, s)
			continue
		case kind.entry == nil:
			c.checkPlace(kind.name, s, seen)
			c.checkMeaning(s)
		}
		c.matchStatement(kind, s, c.checkBlock)
	}
}

func (c bindCheck) checkPlace(place string, s setting, seen map[string]bool) {
	isGone := c.has(s.name, "gone-in-9.18") && c.since(9, 18) || c.has(s.name, "gone-in-9.20") && c.since(9, 20)
	switch identity := c.identify(s); {
	case c.has(s.name, "not-in-"+place):
		c.refuse(s, "has "+s.name+" inside "+place)
	case isGone && place != "plugin":
		c.refuse(s, "sets "+s.name+", which its release no longer has")
	case seen[identity] && !c.has(s.name, "many"):
		c.refuse(s, "sets "+identity+" twice")
	default:
		seen[identity] = true
	}
}

// identify returns what no two settings in one place may share.
func (c bindCheck) identify(s setting) string {
	if !c.has(s.name, "once-for-each-name") {
		return s.name
	}
	name := s.arg(0)
	if s.name == "zone" {
		name = plainName(name)
	}
	words := []string{s.name, name}
	if class := strings.ToLower(s.arg(1)); class != "" && class != "in" {
		words = append(words, class)
	}
	if kind := s.child("type"); kind.is("hint", "redirect", "forward") {
		words = append(words, kind.arg(0))
	}
	return strings.Join(words, " ")
}

// checkMeaning looks for what is refused although it has the right form.
func (c bindCheck) checkMeaning(s setting) {
	switch s.name {
	case "options", "view", "zone":
		if s.child("forward").name != "" && s.child("forwarders").name == "" && (s.name != "options" || !c.hasViews) {
			c.refuse(s, "sets forward without forwarders")
		}
		if s.name == "zone" {
			c.checkZone(s)
		}
	case "dnssec-policy":
		c.checkSigningPolicy(s)
	case "update-policy":
		for _, rule := range s.block {
			c.checkUpdateRule(rule)
		}
	case "trust-anchors", "managed-keys":
		c.anchorLists[s.name] = true
	}
}

func (c bindCheck) checkAddress(s setting) {
	switch e := elementOf(s); {
	case e.isNamed() && !c.acls[e.name] && !c.unusual: // The rest of the configuration may have the acl.
		c.refuse(s, "names the acl "+input.Quote(e.name)+", which it does not define")
	case e.prefix != e.prefix.Masked() && e.prefix.IsValid() && !c.before(9, 20):
		c.refuse(s, "has the network "+input.Quote(e.name)+", whose address is longer than its prefix")
	}
}
