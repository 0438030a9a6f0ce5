// Package traffic sums up captures of the root's traffic by source, and finds what they show of each resolver.
//
// Every sum is the same in whichever order the packets come. So files are read side by side, and the result does not
// depend on how the traffic was split among them. Memory follows the sources, and not the packets.
package traffic

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/display"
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
}

// A Site is what was captured in one place.
type Site struct {
	Name    string
	Covered capture.Coverage
	// KeyQueries counts them by transport, and by minute since 1970.
	KeyQueries [keyset.Transports]map[uint32]int64
	hasTCP     bool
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

	tallies, counting := make([]*tally, min(runtime.GOMAXPROCS(0), 16)), sync.WaitGroup{}
	for i := range tallies {
		tallies[i] = newTally()
		counting.Go(tallies[i].count)
	}
	const bytesPerReader = 16 << 20
	readers := parallel.Affordable(bytesPerReader, len(tallies))
	err := parallel.Limited(ctx, len(files), readers, func(ctx context.Context, i int) (err error) {
		t.Files[i], err = deal(ctx, files[i].Path, ports, slices.Index(names, files[i].Site), tallies)
		return err
	})
	for _, tally := range tallies {
		close(tally.batches)
	}
	counting.Wait()
	if err != nil {
		return nil, err
	}
	for i, file := range files {
		site := &t.Sites[slices.Index(names, file.Site)]
		site.Covered = site.Covered.With(t.Files[i].Covered)
	}
	t.gather(tallies)
	return t, t.checkNotEmpty()
}

// deal reads a file, and hands each message to the tally of its client.
func deal(ctx context.Context, path string, ports []uint16, site int, tallies []*tally) (capture.Summary, error) {
	open := make([]*batch, len(tallies))
	send := func(i int) {
		open[i].site = site
		tallies[i].batches <- open[i]
		open[i] = nil
	}
	summary, err := capture.Read(ctx, path, ports, func(m *capture.Message) {
		i := int(xxh3.Hash(m.Client[:]) >> 32 * uint64(len(tallies)) >> 32)
		if open[i] == nil {
			open[i] = spareBatches.Get().(*batch)
		}
		open[i].messages = append(open[i].messages, *m)
		if len(open[i].messages) == batchSize {
			send(i)
		}
	})
	for i := range open {
		if open[i] != nil {
			send(i)
		}
	}
	return summary, err
}

func byAddress(a, b *Source) int { return bytes.Compare(a.Address[:], b.Address[:]) }

// gather joins the tallies, whose sources are sorted.
func (t *Traffic) gather(tallies []*tally) {
	var lists [][]*Source
	for _, tally := range tallies {
		lists = append(lists, tally.sorted)
		for at, count := range tally.keyQueries {
			t.Sites[at.site].KeyQueries[at.transport][at.minute] += count
		}
		for i := range t.Sites {
			t.Sites[i].hasTCP = t.Sites[i].hasTCP || tally.withTCP&(1<<i) != 0
		}
	}
	for ; len(lists) > 1; lists = lists[2:] {
		a, b := lists[0], lists[1]
		both := make([]*Source, 0, len(a)+len(b))
		for len(a) > 0 && len(b) > 0 {
			if byAddress(a[0], b[0]) > 0 {
				a, b = b, a
			}
			both, a = append(both, a[0]), a[1:]
		}
		lists = append(lists, append(append(both, a...), b...))
	}
	t.Sources = lists[0]
}

func (t *Traffic) checkNotEmpty() error {
	if len(t.Sources) > 0 {
		return nil
	}
	var packets, malformed int64
	for _, file := range t.Files {
		if file.Broken != "" && file.Packets == 0 {
			return fault.BadInputf("the capture is %s before its first packet", file.Broken).At(file.File, 0)
		}
		packets, malformed = packets+file.Packets, malformed+file.Malformed
	}
	return fault.BadInputf("the captures hold no DNS query in %s, of which %s malformed",
		display.Plural(packets, "packet"), display.Count(malformed)).
		WithFix("capture whole queries at the root's server, and give --port if it does not listen on 53")
}

// Covered returns the time in which any site was captured.
func (t *Traffic) Covered() (all capture.Coverage) {
	for _, site := range t.Sites {
		all = all.With(site.Covered)
	}
	return all
}

// Notes words what could not be read.
func (t *Traffic) Notes() (notes []string) {
	for _, file := range t.Files {
		notes = append(notes, file.Notes()...)
	}
	return notes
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
