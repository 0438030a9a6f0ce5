package host

import (
	"slices"
	"strings"
)

// readAccess follows access-control, which outranks interface-action. A view that blocks the root refuses too.
func (u *unboundDraft) readAccess() *access {
	var server setting
	blocking := map[string]bool{}
	for _, c := range u.clauses {
		if c.name == "server" {
			server.block = append(server.block, c.block...)
		}
		if c.name == "view" && slices.ContainsFunc(c.block, blocksRoot) {
			blocking[c.zone] = true
		}
	}
	clients, interfaces := networkTable{}, map[Endpoint]Admission{}
	clients.add(Admitted, loopbackNetworks...)
	stated := false
	for _, names := range []string{"access-control|interface-action", "access-control-view|interface-view"} {
		server.walk([]string{names}, func(s setting) {
			isView := strings.HasSuffix(s.name, "-view")
			decision := admittedIf(!isView && strings.HasPrefix(s.arg(1), "allow"))
			switch {
			case isView && !blocking[s.arg(1)]:
			case strings.HasPrefix(s.name, "interface"):
				interfaces[ParseEndpoint(s.arg(0), DNSPort)] = decision
			default:
				clients.add(decision, s.arg(0))
			}
			stated = true
		})
	}
	return clients.access(stated, func(q query) (decision Admission) {
		for e, action := range interfaces {
			switch at := e.address(); {
			case at.IsValid() && (at == q.to || at.IsUnspecified() && at.BitLen() == q.to.BitLen()):
				decision = max(decision, action)
			case !at.IsValid() && e.Host != loopbackInterface, !q.to.IsValid() && at.IsValid() && !at.IsLoopback():
				decision = max(decision, min(action, Unsettled))
			}
		}
		return decision
	})
}

const loopbackInterface = "lo"

// recursorClients are those that the Recursor admits by default.
var recursorClients = strings.Fields(
	"127.0.0.0/8 10.0.0.0/8 100.64.0.0/10 169.254.0.0/16 192.168.0.0/16 172.16.0.0/12 ::1/128 fc00::/7 fe80::/10")

// readAccess follows allow-from, or the file that outranks it. An empty list admits everybody.
func (p *powerDNSDraft) readAccess(list, file setting) *access {
	networks := recursorClients
	if list.name != "" {
		networks = splitList(strings.Join(list.args, " "))
	}
	otherwise := admittedIf(len(networks) == 0)
	if file.arg(0) != "" {
		networks, otherwise = p.networksIn(file.arg(0)), Refused
	}
	clients := networkTable{}
	for _, text := range networks {
		network, negated := strings.CutPrefix(text, "!")
		clients.add(admittedIf(!negated), network)
	}
	return clients.access(list.name+file.arg(0) != "", always(otherwise))
}

// networksIn returns the words of a file that has a network on each line, or a list of them in YAML.
func (p *powerDNSDraft) networksIn(onHost string) (words []string) {
	name, copied := p.locate(onHost)
	if !copied {
		return nil
	}
	file, _ := p.open(name)
	for line := range strings.Lines(file.text) {
		line, _, _ = strings.Cut(line, "#")
		for _, word := range splitList(line) {
			words = append(words, strings.Trim(word, `[]"'`))
		}
	}
	return words
}

// readAccess follows the interfaces that dnsmasq answers on. Naming any switches local-service off.
func (d *dnsmasqDraft) readAccess() *access {
	all := setting{block: d.all}
	var interfaces []string
	all.walk([]string{"interface"}, func(s setting) { interfaces = append(interfaces, splitList(s.arg(0))...) })
	others := Admitted
	switch service := all.child("local-service"); {
	case slices.ContainsFunc(interfaces, func(name string) bool { return name != loopbackInterface }):
		d.addresses = append(d.addresses, onAny...)
	case len(interfaces) > 0:
		d.addresses = append(d.addresses, onLoopback...)
	case service.name == "" || len(d.addresses) > 0 || all.child("except-interface").name != "":
	case service.is("host"):
		others = Refused
	default:
		others = Unsettled
	}
	clients := networkTable{}
	clients.add(Admitted, loopbackNetworks...)
	return clients.access(others == Refused, always(others))
}

// A knotView is a rule of the view module. One without a valid network may match any client.
type knotView struct {
	network string
	decides Admission
}

// addView takes view:addr(NETWORK, RULE). A rule that cannot match the root, or only sets flags, decides nothing.
func (k *knotDraft) addView(call setting, isConstant bool) {
	if len(call.block) == 0 || len(call.block[0].block) == 0 {
		k.views = append(k.views, knotView{call.arg(0), Refused})
		return
	}
	rule := call.block[0]
	action := rule.block[0]
	switch {
	case rule.name == "policy.rpz":
		k.checkPolicyZone(rule, "", rule.arg(0))
	case isConstant && !mayMatchRoot(rule):
	case action.name == "policy.FLAGS", knotGrammar().harmless.allows(action.name, action):
	default:
		k.views = append(k.views, knotView{call.arg(0), admittedIf(action.name == "policy.PASS")})
	}
}

// readViews takes those of version 6, of which the narrowest counts.
func (k *knotDraft) readViews(settings []setting) {
	setting{block: settings}.walk([]string{"views"}, func(view setting) {
		decision := admittedIf(view.child("answer").is("", "allow"))
		if view.child("dst-subnet").name+view.child("protocols").name != "" {
			decision = min(decision, Unsettled)
		}
		k.subnets.add(decision, view.child("subnets").args...)
	})
}

// readAccess lets the first view in Lua that matches a client decide.
func (k *knotDraft) readAccess() *access {
	views := k.views
	rules := k.subnets.access(len(views)+len(k.subnets) > 0, func(q query) Admission {
		for _, view := range views {
			network := parsePrefix(view.network)
			if network.Contains(q.from) || !network.IsValid() && view.decides == Refused {
				return view.decides
			}
		}
		return Admitted
	})
	for _, view := range views {
		if network := parsePrefix(view.network); network.IsValid() {
			rules.networks = append(rules.networks, network)
		}
	}
	return rules
}
