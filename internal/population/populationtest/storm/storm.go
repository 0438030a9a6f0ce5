// Package storm makes random plans and populations whose resolvers compete for the root's capacity.
package storm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

// generator draws small inputs with every field that bears on load. Its odds are set so that many are rightly go,
// many no-go, and many near a capacity. Leave nothing out of it for the sake of agreement.
type generator struct {
	*rand.Rand
	ttl, end  int64
	resolvers int
	sites     []string
	// more is nil, or draws what tests with a fixed seed do without: see widen.
	more *generator
	// weeks is set for a plan of up to a month.
	weeks bool
}

// New draws a few thousand resolvers, and a plan of up to three days.
func New(seed uint64) populationtest.Case { return Sized(seed, 0) }

// Plain is New without mends, evidence or very unequal users.
func Plain(seed uint64) populationtest.Case { return drawInputs(seed, nil) }

// Sized draws from so many resolvers to twice as many, and a plan of up to six hours.
func Sized(seed uint64, resolvers int) populationtest.Case {
	return drawInputs(seed, &generator{Rand: rand.New(rand.NewPCG(seed, 29)), resolvers: resolvers})
}

// Weeks draws a case in which echoes have time to fade, and signatures to run short.
func Weeks(seed uint64) populationtest.Case {
	return drawInputs(seed, &generator{Rand: rand.New(rand.NewPCG(seed, 29)), weeks: true})
}

func drawInputs(seed uint64, more *generator) populationtest.Case {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 19)), more: more}
	g.ttl = oneOf(g, ttls...)
	g.end = min(max(g.ttl*(3+g.Int64N(10)), 3*input.Hour), 3*input.Day)
	most := min(5000, 5e7/float64(g.end)) // One that fails has an event every few seconds, so long plans have fewer.
	g.resolvers = int(g.between(most/4, most))
	g.sites = list("a", "b", "c")[:1+g.IntN(3)]
	if more != nil {
		if more.weeks {
			g.ttl = oneOf(*more, 6*input.Hour, input.Day, 2*input.Day, 4*input.Day)
			g.end, g.resolvers = min(g.ttl*more.between(4, 30), 28*input.Day), int(more.between(500, 4000))
		}
		more.end = g.end
		if more.resolvers > 0 {
			g.resolvers = int(more.between(float64(more.resolvers), 2*float64(more.resolvers)))
			g.end = min(g.end, 6*input.Hour)
			more.end = g.end
		}
		if more.IntN(10) == 0 {
			g.sites = list("a", "b", "c", "d", "e")
		}
	}
	return populationtest.Case{Plan: g.plan(), Groups: g.population()}
}

var ttls = []int64{
	5 * input.Minute, 20 * input.Minute, input.Hour, input.Hour, 2 * input.Hour, 6 * input.Hour, input.Day,
}

func list[T any](items ...T) []T { return items }

func oneOf[T any](g generator, options ...T) T { return options[g.IntN(len(options))] }

// between draws evenly on a logarithmic scale.
func (g generator) between(low, high float64) int64 {
	return int64(math.Round(low * math.Pow(high/low, g.Float64())))
}

// sometimes returns a text in so many cases of a hundred, and otherwise nothing.
func (g generator) sometimes(percent int, format string, args ...any) string {
	if g.IntN(100) >= percent {
		return ""
	}
	return fmt.Sprintf(format, args...)
}

func (g generator) moment() int64 { return g.end/10 + g.Int64N(g.end*8/10) }

// together draws a time that some resolvers share, to the second or within up to an hour.
func (g generator) together(at int64) string {
	return fmt.Sprintf("{uniform: [%ds, %ds]}", at, at+g.between(1, 3600)-1)
}

func (g generator) spell() string {
	return fmt.Sprintf("%ds, for: %ds", g.moment(), g.between(60, float64(g.end)/3))
}

// plan has both keys sign at first. A standby key would need a date, and so weeks of past.
func (g generator) plan() string {
	validity, bits := oneOf(g, 21*input.Day, 21*input.Day, g.end/2, g.end/4), oneOf(g, 1024, 2048, 2048, 4096)
	faults := g.sometimes(12, "{from: %s, kind: %s}", g.spell(), oneOf(g, "signer-stopped", "bad-signatures"))
	return fmt.Sprintf(`start: 2030-01-01
end: %ds
zone:
  dnskey_ttl: %ds
  signature_validity: %ds
  resign_every: %ds
  zsk: {algorithm: RSASHA256, bits: 2048}
  faults: [%s]
keys: {K1: {algorithm: RSASHA256, bits: %d}, K2: {algorithm: RSASHA256, bits: 1024}, K3: {algorithm: RSASHA256}}
initial: {publish: [K1, K2], sign: [K1, K2]}
sites:
`, g.end, g.ttl, validity, validity/2, faults, bits) +
		g.allSites() + "steps:\n" + g.steps() + "limits: {" + g.limits() + "}\n"
}

func (g generator) allSites() string {
	var text strings.Builder
	shares := [][]int{
		{100}, oneOf(g, []int{50, 50}, []int{85, 15}), {50, 30, 20}, nil, {40, 30, 20, 10, 0},
	}[len(g.sites)-1]
	// One level for all, from a little under the steady load to room for everybody within a few seconds.
	level := float64(g.between(max(float64(g.resolvers)/float64(g.ttl)*0.7, 2), float64(g.resolvers)/4))
	if g.more != nil && g.more.IntN(3) == 0 { // Some have about what they need, so that a go rests on that figure.
		level *= float64(g.more.between(3, 300))
	}
	for i, name := range g.sites {
		site := g.site(level * float64(max(shares[i], 1)) / 100)
		fmt.Fprintf(&text, "  - {name: %s, share: %d%%%s}\n", name, shares[i], site)
	}
	return text.String()
}

func (g generator) site(level float64) string {
	capacity := func(low, high float64) int64 { return max(g.between(low*level, high*level), 1) }
	transport := oneOf(g, "", "", "", ", transport: tcp", ", transport: udp")
	return g.sometimes(92, ", udp_per_second: %d", capacity(0.7, 3)) +
		g.sometimes(85, ", tcp_per_second: %d", capacity(0.2, 1.5)) +
		g.sometimes(15, ", changes: [{at: %ds, udp_per_second: %d, tcp_per_second: %d}]",
			g.moment(), capacity(0.1, 2), capacity(0.05, 1)) +
		g.sometimes(22, ", outages: [{from: %s%s}]", g.spell(), transport) +
		g.sometimes(12, ", frozen: [{from: %s}]", g.spell()) +
		g.sometimes(15, ", propagation: %ds", g.between(1, 600)) +
		g.sometimes(50, ", max_reply: 4096") + g.sometimes(30, ", cookies: false") +
		g.sometimes(20, ", tcp_connections: %d", plan.DefaultTCPIdle*capacity(0.02, 1))
}

// tail is a brief last phase. A plan that ends within a TTL of its last change leaves its last phase undecided
// whatever the load, which would hide a false go.
const tail = "tail"

func (g generator) steps() (text string) {
	actions := oneOf(g, nil, list("sign: [K2]"), list("sign: [K2]", "revoke: [K1]"),
		list("sign: [K2]", "revoke: [K1], publish: [K3]"), list("publish: [K3]"))
	short := max(g.ttl/g.between(3, 24), 5*input.Minute)
	changes := oneOf(g, nil, nil, nil, []int64{short, g.ttl}, []int64{short}, []int64{g.ttl * g.between(2, 8)})
	place := 0
	for _, ttl := range changes {
		place += g.IntN(len(actions) - place + 1)
		actions = slices.Insert(actions, place, fmt.Sprintf("dnskey_ttl: %ds", ttl))
		place++
	}
	if len(actions) == 0 {
		actions = list("") // a checkpoint
	}
	part := g.end / int64(len(actions)+1)
	for i, action := range actions {
		text += fmt.Sprintf("  - {id: s%d, at: %ds, %s}\n", i+1, int64(i)*part+part/4+g.Int64N(part*3/4), action)
	}
	return text + fmt.Sprintf("  - {id: %s, at: %ds}\n", tail, g.end-input.Minute)
}

// limits mostly excepts the causes that capacity has no part in, so that load decides.
func (g generator) limits() string {
	var others []string
	for cause := range verdict.Causes {
		if cause.IsFailure() && cause != verdict.Overload && cause != verdict.UpstreamFailing {
			others = append(others, cause.String())
		}
	}
	return "users_failing: " + oneOf(g, "0.5%", "0.5%", "1%", "2%", "5%") +
		g.sometimes(75, ", after: %s", oneOf(g, "0s", "10m", "1h")) +
		g.sometimes(30, ", for: %s", oneOf(g, "2m", "10m", "1h")) +
		g.sometimes(30, ", peak: %s", oneOf(g, "6%", "25%", "100%")) +
		g.sometimes(85, ", except: [%s]", strings.Join(others, ", "))
}

const generatedProfiles = `profiles:
  flooder: {base: unbound, flood_when_revoked: 10s}
  eager: {base: powerdns, retry_when_failing: 5s}
  hasty: {base: %s, add_hold_down: %ds}
groups:
`

func (g generator) software() string {
	return oneOf(g, "unbound", "unbound", "bind", "bind", "knot", "powerdns", "powerdns", "dnsmasq", "resolved",
		"rfc5011", "flooder", "eager")
}

func (g generator) population() string {
	var text strings.Builder
	fmt.Fprintf(&text, generatedProfiles, oneOf(g, "unbound", "bind", "knot", "rfc5011"), input.Hour+g.moment())
	groups := 1 + g.IntN(4)
	cached := g.IntN(100) < 35
	if cached {
		fmt.Fprintf(&text, "  - {name: cache, count: %d, users: 0, software: %s, anchors: [K1, K2]%s%s%s}\n",
			g.between(1, 30), g.software(), g.restarts(), g.sometimes(50, ", offline: [{at: %s}]", g.spell()),
			g.sometimes(20, ", site: %s", oneOf(g, g.sites...)))
	}
	left := g.resolvers
	for i := range groups {
		count := left
		if i < groups-1 {
			count = max(left*int(g.between(3, 80))/100, 1)
		}
		left -= count
		group := fmt.Sprintf("  - {name: g%d, count: %d, users: %s, software: %s%s%s%s", i, count,
			oneOf(g, "1", "1", "3", "10", "{uniform: [1, 40]}", "200"),
			g.withAnchors(g.software()), g.restarts(), g.path(), g.clock())
		if cached && (i == 0 || g.IntN(2) == 0) {
			group += ", upstream: " + oneOf(g, "cache", "cache", "[cache, cache]")
			group += g.sometimes(60, ", forward_first: true")
		}
		text.WriteString(g.more.widen(group) + "}\n")
	}
	return g.more.complete(text.String(), groups)
}

var usersField = regexp.MustCompile(`users: (\d+|\{.*?\})`)

// widen adds to a group's fields.
func (g *generator) widen(group string) string {
	if g == nil {
		return group
	}
	if g.IntN(4) == 0 {
		group = usersField.ReplaceAllString(group, "users: "+oneOf(*g,
			"{lognormal: {median: 5, sigma: 2}}", "{zipf: {total: 200000, exponent: 1.1}}"))
	}
	return group + g.sometimes(8, ", validation: %s", oneOf(*g, "off", "permissive")) +
		g.sometimes(8, ", state: lost") + g.sometimes(8, ", repair_after: %ds", g.between(300, float64(g.end)/2)) +
		g.sometimes(6, ", anchor_refresh: {at_start: true, every: %ds}", g.between(3600, float64(g.end))) +
		g.sometimes(8, ", observed_at: %ds", g.moment())
}

// complete adds resolvers of whom little is known, and mends.
func (g *generator) complete(text string, groups int) string {
	if g == nil {
		return text
	}
	if g.IntN(8) == 0 {
		text = strings.Replace(text, "name: cache, ", "name: cache, updates: opaque, ", 1)
	}
	change := oneOf(*g, "add_keys: [K2]", "add_keys: [K2]", "tcp: true", "validation: enforcing", "validation: off",
		"loss: 0%", "loss: 30%", "fragments: true", "state: kept")
	return text + g.sometimes(6, "  - {name: dark, count: %d, users: 1, updates: opaque}\n", g.between(1, 30)) +
		g.sometimes(8, "  - {name: seen, count: %d, users: 0, software: %s, updates: manual, anchors: [K1, K2], "+
			"observed_at: %ds}\n", g.between(1, 100), g.software(), g.moment()) +
		g.sometimes(25, "mends: [{owners: [g%d], from: %s, share: %d%%, %s}]\n",
			g.IntN(groups), g.together(g.moment()), oneOf(*g, 100, 100, 50), change)
}

// withAnchors says who follows the switch of keys, and so who floods the root after it.
func (g generator) withAnchors(software string) string {
	const both = ", anchors: [K1, K2]"
	switch odds := g.IntN(100); {
	case odds < 8:
		return software + ", updates: manual, anchors: [K1]"
	case odds < 18:
		return software + ", updates: package, anchors: [K1], installs: [{at: " + g.together(g.moment()) + both + "}]"
	case odds < 22: // Its hold-down ends during the plan.
		since := -1 - g.Int64N(input.Hour)
		return fmt.Sprintf("hasty, anchors: [K1], learned: [K1, {key: K2, pending_since: %ds}]", since)
	case odds < 32:
		candidates := list("{software: "+g.software()+"}", oneOf(g, "{software: "+g.software()+"}",
			"{software: "+g.software()+", anchors: [K1], updates: manual}", "{max_ttl: 5m}", "{edns: 512}"))
		if g.IntN(2) == 0 {
			slices.Reverse(candidates)
		}
		return software + both + ", updates: opaque, candidates: [" + strings.Join(candidates, ", ") + "]"
	}
	return software + both
}

func (g generator) restarts() string {
	every := g.end / g.between(1, 6)
	schedules := []string{
		g.sometimes(35, "{at: %s}", g.together(g.moment())),
		g.sometimes(15, "{every: %ds, offset: %s}", every, g.together(g.Int64N(every))),
		g.sometimes(10, "{every: %ds, offset: {uniform: [0s, %[1]ds]}}", every),
		g.sometimes(25, "{mean_gap: %ds}", g.between(float64(g.end)/4, float64(g.end)*4)),
	}
	schedules = slices.DeleteFunc(schedules, func(s string) bool { return s == "" })
	return ", restarts: [" + strings.Join(schedules, ", ") + "]"
}

func (g generator) path() string {
	return g.sometimes(15, ", loss: %d%%", g.between(2, 60)) +
		g.sometimes(8, ", tcp: false") +
		g.sometimes(8, ", edns: 4096, fragments: %t", g.IntN(2) == 0) +
		g.sometimes(10, ", max_ttl: %ds", max(g.ttl/g.between(2, 8), 5*input.Minute)) +
		g.sometimes(10, ", site: %s", oneOf(g, g.sites...))
}

func (g generator) clock() string {
	switch odds := g.IntN(100); {
	case odds < 6:
		return fmt.Sprintf(", clock_offset: -400d, clock_set_after: %ds", g.between(10, 600))
	case odds < 18:
		return fmt.Sprintf(", clock_offset: {uniform: [-%ds, %[1]ds]}", g.between(10, 7200))
	}
	return g.sometimes(5, ", born: %s", g.together(g.moment())) + g.sometimes(6, ", offline: [{at: %s}]", g.spell())
}
