// Package traffic sums up captures of the root's traffic by source, and finds what they show of each resolver.
//
// Every sum is the same in whichever order the packets come. So files are read side by side, and the result does not
// depend on how the traffic was split among them. Memory follows the sources, and not the packets.
package traffic

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// Traffic is the sum of some captures.
type Traffic struct {
	// Sites is sorted by name.
	Sites []Site
	// Sources is sorted by address.
	Sources []*Source
	Files   []capture.Summary
	// Partial is for the caller to set, if the root has a site that was not captured.
	Partial bool
	// Lossy is set if a file says that it dropped packets.
	Lossy bool
	notes []string
}

// A Site is what was captured in one place.
type Site struct {
	Name    string
	Covered capture.Coverage
	// KeyQueries counts them by transport, and by minute since 1970.
	KeyQueries [keyset.Transports]map[uint32]int64
	// withTCP is the time that files cover which hold any TCP.
	withTCP capture.Coverage
}

// Read sums up some captures of a server that listens on the given ports.
func Read(ctx context.Context, files []File, ports []uint16) (*Traffic, error) {
	var names []string
	for _, file := range files {
		names = append(names, file.Site)
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if len(names) > plan.MaxSites {
		return nil, fault.BadInputf("there are %d sites, and the limit is %d", len(names), plan.MaxSites)
	}
	t := &Traffic{Files: make([]capture.Summary, len(files))}
	for _, name := range names {
		t.Sites = append(t.Sites, Site{Name: name, KeyQueries: [...]map[uint32]int64{{}, {}}})
	}

	tallies := make([]*tally, parts())
	for i := range tallies {
		tallies[i] = newTally()
	}
	err := parallel.Limited(ctx, len(files), readers(), func(ctx context.Context, i int) (err error) {
		site, visitors := slices.Index(names, files[i].Site), make([]capture.Visitor, len(tallies))
		for k, tally := range tallies {
			visitors[k] = func(messages []capture.Message) { tally.add(messages, site) }
		}
		t.Files[i], err = files[i].read(ctx, ports, visitors)
		return err
	})
	if err != nil {
		return nil, err
	}
	t.gather(tallies)
	return t, t.account(files)
}

// parts returns how many goroutines share the sources.
var parts = sync.OnceValue(func() int { return min(runtime.GOMAXPROCS(0), 16) })

// readers returns how many files are read at once.
func readers() int { return parallel.Affordable(16<<20, parts()) }

// gather joins the tallies.
func (t *Traffic) gather(tallies []*tally) {
	lists := make([][]ranked, len(tallies))
	parallel.For(len(tallies), func(i int) { lists[i] = tallies[i].sorted() })
	for _, tally := range tallies {
		for at, count := range tally.keyQueries {
			t.Sites[at.site].KeyQueries[at.transport][at.minute] += count
		}
	}
	// Each later pass goes through the sources in order, and is far quicker if they lie in memory that way.
	const chunk = 1 << 12
	all := merged(lists)
	t.Sources = make([]*Source, len(all))
	parallel.For((len(all)+chunk-1)/chunk, func(number int) {
		first := number * chunk
		copies := make([]Source, min(chunk, len(all)-first))
		for i := range copies {
			copies[i], t.Sources[first+i] = *all[first+i].Source, &copies[i]
		}
	})
}

// Covered returns the time in which any site was captured.
func (t *Traffic) Covered() (all capture.Coverage) {
	for _, site := range t.Sites {
		all = all.With(site.Covered)
	}
	return all
}

// AddSignals adds the key-tag signals to a log, in the order of the sources.
func (t *Traffic) AddSignals(log *signals.Builder) error {
	for _, s := range t.Sources {
		if len(s.signals) == 0 {
			continue
		}
		if err := log.Add(s.ID(), s.signals); err != nil {
			return err
		}
	}
	return nil
}
