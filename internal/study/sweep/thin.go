package sweep

import (
	"cmp"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v4"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// fewestToThin keeps small groups whole, since each of their resolvers may matter.
const fewestToThin = 1000

// Thinned returns a population of generated groups with about one in so many of its resolvers and users.
// Its shares of failing users are only an estimate of the whole's, so they may guide a search, but decide nothing.
func Thinned(m *population.Manifest, oneIn int64) (*population.Manifest, error) {
	file, err := m.YAML()
	if err != nil {
		return nil, err
	}
	root, err := load(file)
	if err != nil || field(root, "groups") == nil {
		return m, err
	}
	for _, group := range field(root, "groups").Content {
		users := field(group, "users")
		divide(field(field(users, "zipf"), "total"), oneIn, 0)
		if !divide(field(group, "count"), oneIn, fewestToThin) {
			divide(users, oneIn, 0)
		}
	}
	file, err = dump(root)
	if err != nil {
		return nil, err
	}
	return m.WithYAML(file)
}

// divide reports whether a node is a number of least or more, and if so divides it, rounding up.
func divide(node *yaml.Node, by, least int64) bool {
	if node == nil {
		return false
	}
	n, err := input.ParseInt(node.Value)
	if err != nil || n < least {
		return false
	}
	node.Value = strconv.FormatInt((n+by-1)/by, 10)
	return true
}

// ThinnedSites returns a plan whose sites have the capacity that suits a Thinned population.
func ThinnedSites(p *plan.Plan, oneIn int64) *plan.Plan {
	thin := func(capacities ...**int64) {
		for _, capacity := range capacities {
			if *capacity != nil {
				*capacity = new((**capacity + oneIn - 1) / oneIn)
			}
		}
	}
	q := *p
	q.Sites = slices.Clone(p.Sites)
	for i := range q.Sites {
		site := &q.Sites[i]
		thin(&site.UDPPerSecond, &site.TCPPerSecond)
		connections, idle := []**int64{&site.TCPConnections}, cmp.Or(site.TCPIdle, plan.DefaultTCPIdle)
		site.Changes = slices.Clone(site.Changes)
		for j := range site.Changes {
			c := &site.Changes[j]
			thin(&c.UDPPerSecond, &c.TCPPerSecond)
			connections, idle = append(connections, &c.TCPConnections), max(idle, c.TCPIdle)
		}
		thin(connections...)
		for _, most := range connections {
			if *most != nil {
				*most = new(max(**most, idle))
			}
		}
	}
	return &q
}
