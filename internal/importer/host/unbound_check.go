package host

import (
	"strings"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/input"
)

// checkTags takes the settings in their order, because a list of tags may name only those that were defined before it.
func (u *unboundDraft) checkTags(s setting) {
	if s.name != "tags" && !strings.HasSuffix(s.name, "-tag") || len(s.args) == 0 {
		return
	}
	for tag := range strings.FieldsSeq(s.args[len(s.args)-1]) {
		if s.name == "define-tag" {
			u.tags[tag] = true
		} else if !u.tags[tag] && !u.unusual {
			u.refuse(s, "names the tag "+input.Quote(tag)+" before any define-tag does")
		}
	}
}

func (u *unboundDraft) checkClauses() {
	var all []setting
	for _, c := range u.clauses {
		if c.name == "server" {
			all = append(all, c.block...)
			continue
		}
		all = append(all, c.setting)
		u.checkRedirects(c.block)
	}
	u.checkRedirects(all)
	u.checkTogether(unboundGrammar(), all)
}

// checkRedirects refuses data whose closest local zone is a redirect for another name.
func (u *unboundDraft) checkRedirects(settings []setting) {
	kinds := map[string]string{}
	for _, s := range settings {
		if name := plainName(s.arg(0)); s.name == "local-zone" && kinds[name] == "" {
			kinds[name] = s.arg(1)
		}
	}
	for _, s := range settings {
		words := strings.Fields(s.arg(0))
		if s.name != "local-data" || len(words) == 0 {
			continue
		}
		name := plainName(words[0])
		if _, valid := dns.IsDomainName(name); !valid {
			u.refuse(s, "has local-data for "+input.Quote(name)+", which is not a name")
			continue
		}
		for _, label := range dns.Split(name) {
			if kind := kinds[name[label:]]; kind != "" {
				if label > 0 && strings.HasSuffix(kind, "redirect") {
					u.refuse(s, "has local-data below the redirect zone "+input.Quote(name[label:]))
				}
				break
			}
		}
	}
}

// checkPolicyZones looks at each that has rules and applies them.
func (u *unboundDraft) checkPolicyZones() {
	for _, c := range u.clauses {
		file := c.child("zonefile").arg(0)
		if c.name == "rpz" && (file != "" || len(c.servers) > 0) &&
			!c.child("rpz-action-override").is("disabled", "passthru") {
			u.checkPolicyZone(c.setting, c.zone, file)
		}
	}
}
