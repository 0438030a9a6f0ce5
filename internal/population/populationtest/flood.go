package populationtest

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

var ampleCapacity = regexp.MustCompile(`(udp_per_second): \d{3,}`)

// Flooded adds a few stranded resolvers with many users to a generated case, and shrinks its large sites.
// So few resolvers would otherwise never cause an overload that lasts.
func (c Case) Flooded(seed uint64) Case {
	random := rand.New(rand.NewPCG(seed, 1035))
	const flooder = "  flooder: {base: bind, user_query_gap: 1s, bogus_ttl: 0s, retry_when_failing: 6h}\n"
	flood := fmt.Sprintf(
		"  - {name: flood, count: %d, software: flooder, updates: manual, anchors: [other], users: %d, "+
			"born: {uniform: [0s, 12h]}, offline: [{mean_gap: 2d, for: 5h}]}\n",
		1+random.IntN(5), 5+random.IntN(50))
	c.Plan = ampleCapacity.ReplaceAllString(c.Plan, fmt.Sprint("$1: ", 10+random.IntN(60)))
	c.Groups = strings.Replace(c.Groups, "profiles:\n", "profiles:\n"+flooder, 1)
	c.Groups = strings.Replace(c.Groups, "groups:\n", "groups:\n"+flood, 1)
	return c
}
