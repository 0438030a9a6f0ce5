//go:build dev

package troupe

import (
	"fmt"
	"os"
	"sort"
	"sync"
)

var why = map[string]int{}
var mu sync.Mutex
var on = os.Getenv("WHY") != ""

func (p *part) debug(place int32, again bool) {
	if !on {
		return
	}
	a, u := &p.actors[place], &p.runners[place].head
	if again && (!p.runners[place].base.Stands() || int64(p.runners[place].base.Until) < p.cue.Ahead || p.runners[place].base.Next() < p.cue.Frontier-20) {
		u = &p.runners[place].base
	}
	s := "edge"
	switch {
	case a.plays == 0:
		return
	case !u.Stands():
		s = "none"
	case int64(u.Until) < p.cue.Ahead:
		s = "until"
	default:
		s += p.player.Why(u)
	}
	g := "cache"
	if !a.silent {
		shard := p.shards[p.Roster.ShardOf(int(a.index))]
		g = p.Roster.Groups()[shard.Group(int(a.index)-shard.First)]
	}
	mu.Lock()
	why[fmt.Sprint(g, " ", again, " ", s)]++
	mu.Unlock()
}

func Why() (s string) {
	var ks []string
	for k := range why {
		ks = append(ks, k)
	}
	sort.Slice(ks, func(i, j int) bool { return why[ks[i]] > why[ks[j]] })
	for _, k := range ks[:min(len(ks), 9)] {
		s += fmt.Sprintf("\n   %7d %s", why[k], k)
	}
	return s
}

var n int

func (p *part) dump(place int32) {
	n++
	if os.Getenv("DUMP") != "" && n%40000 == 0 && len(p.log.Draws) > 20 {
		fmt.Println(p.cue.Frontier/86400, p.trusts[len(p.trusts)-3:], len(p.log.Tries))
		for _, d := range p.log.Draws[:min(len(p.log.Draws), 40)] {
			fmt.Print(int64(d.At)-p.cue.Frontier, ":", d.Site, d.Way, d.Won(), " ")
		}
		fmt.Println()
	}
}
