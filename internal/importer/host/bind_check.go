package host

import (
	"net/netip"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
)

// bindCheck looks in a whole configuration for what named-checkconf refuses.
type bindCheck struct {
	*reading
	grammar
	acls, anchorLists map[string]bool
	hasViews          bool
}

func (r *reading) checkBIND(statements []setting) {
	c := bindCheck{
		reading: r, grammar: bindGrammar(), anchorLists: map[string]bool{},
		acls:     map[string]bool{"any": true, "none": true, "localhost": true, "localnets": true},
		hasViews: slices.Contains(names(statements), "view"),
	}
	for _, s := range statements {
		if s.name == "acl" {
			c.acls[strings.ToLower(s.arg(0))] = true
		}
	}
	c.checkPlace("", statements)
	c.checkTogether(c.grammar, statements)
	c.checkViews(statements)
	if c.anchorLists["managed-keys"] && c.anchorLists["trust-anchors"] {
		r.refuse(setting{file: r.main}, "has both managed-keys and trust-anchors")
	}
}

// checkPlace takes the settings of the options, a view or a zone, or of the top level, which has no name.
func (c bindCheck) checkPlace(place string, settings []setting) {
	seen := map[string]bool{}
	for _, s := range settings {
		c.checkForm(c.grammar, s.name, s)
		switch identity := c.identify(s); {
		case c.has(s.name, "not-in-"+place):
			c.refuse(s, "has "+s.name+" inside "+place)
		case c.has(s.name, "gone-in-9.18") && c.since(9, 18), c.has(s.name, "gone-in-9.20") && c.since(9, 20):
			c.refuse(s, "sets "+s.name+", which its release no longer has")
		case seen[identity] && !c.has(s.name, "many"):
			c.refuse(s, "sets "+identity+" twice")
		default:
			seen[identity] = true
		}
		c.checkBlock(s)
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

func (c bindCheck) checkBlock(s setting) {
	switch s.name {
	case "options", "view", "zone":
		if s.child("forward").name != "" && s.child("forwarders").name == "" && (s.name != "options" || !c.hasViews) {
			c.refuse(s, "sets forward without forwarders")
		}
		if s.name == "zone" {
			c.checkZone(s)
		}
		c.checkPlace(s.name, s.block)
	case "dns64", "rate-limit":
		for _, list := range s.block {
			c.checkBlock(list)
		}
	case "dnssec-policy":
		c.checkSigningPolicy(s)
	case "update-policy":
		for _, rule := range s.block {
			c.checkUpdateRule(rule)
		}
	case "forwarders":
		for _, server := range s.block {
			if _, err := netip.ParseAddr(server.name); err != nil {
				c.refuse(server, "has the forwarder "+input.Quote(server.name)+", which is not an address")
			}
		}
	case "trust-anchors", "managed-keys", "trusted-keys":
		c.anchorLists[s.name] = true
		c.checkAnchors(s)
	default:
		if c.has(s.name, "holds-addresses") && !c.unusual { // The rest of the configuration may have the acl.
			c.checkAddresses(s.block)
		}
	}
}

func (r *reading) checkAnchors(list setting) {
	for _, entry := range list.block {
		r.checkForm(bindGrammar(), list.name+".entry", entry)
	}
}

func (c bindCheck) checkAddresses(list []setting) {
	for _, element := range list {
		c.checkAddresses(element.block)
		name := strings.TrimPrefix(element.name, "!")
		if len(element.args) == 0 && name != "" && name != "{" && !c.acls[name] && !parsePrefix(name).IsValid() {
			c.refuse(element, "names the acl "+input.Quote(name)+", which it does not define")
		}
		if prefix := parsePrefix(name); prefix != prefix.Masked() && prefix.IsValid() && !c.before(9, 20) {
			c.refuse(element, "has the network "+input.Quote(name)+", whose address is longer than its prefix")
		}
	}
}
