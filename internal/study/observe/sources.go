package observe

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/importer/traffic"
)

// sourcesOf returns the log's sources that a resolver stands for: the one with its id, and those in its prefix.
func (c *comparing) sourcesOf(id string) (sources []int) {
	if source, ok := c.log.Find([]byte(id)); ok {
		sources = append(sources, source)
	}
	if strings.Contains(id, "/") {
		prefix, _ := netip.ParsePrefix(id) // No source is in an invalid one.
		sources = append(sources, c.inPrefix()[prefix.Masked()]...)
	}
	return sources
}

// sentBy returns a resolver's signals, in order of their days.
func (c *comparing) sentBy(id string) (sent []signals.Signal) {
	for _, source := range c.sourcesOf(id) {
		sent = append(sent, c.log.Of(source)...)
	}
	slices.SortStableFunc(sent, func(a, b signals.Signal) int { return cmp.Compare(a.Day, b.Day) })
	return sent
}

// groupByPrefix lists the sources that have no row of their own, by the prefix into which an import would merge them.
func (c *comparing) groupByPrefix(ctx context.Context) (map[netip.Prefix][]int, error) {
	roster, registered := c.run.Job.Roster(), make([]atomic.Bool, len(c.log.Sources))
	err := parallel.Each(ctx, roster.Shards(), func(number int) error {
		shard, err := roster.Listing(number)
		var id []byte
		for i := 0; err == nil && i < shard.Len(); i++ {
			id = shard.AppendID(id[:0], i)
			if source, ok := c.log.Find(id); ok {
				registered[source].Store(true)
			}
		}
		return err
	})
	groups := map[netip.Prefix][]int{}
	for source, name := range c.log.Sources {
		if address, err := netip.ParseAddr(name); err == nil && !registered[source].Load() {
			prefix := traffic.PrefixOf(address.Unmap())
			groups[prefix] = append(groups[prefix], source)
		}
	}
	return groups, err
}
