package traffic

import (
	"slices"
	"sync"

	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/keyset"
)

// A batch is some messages of one site, for one tally.
type batch struct {
	site     int
	messages []capture.Message
}

const batchSize = 1024

var spareBatches = sync.Pool{New: func() any { return &batch{messages: make([]capture.Message, 0, batchSize)} }}

// A tally sums up a part of the sources, on a goroutine of its own. Most of its time goes into waiting for memory.
type tally struct {
	batches    chan *batch
	sources    map[capture.Address]*Source
	unused     []Source
	keyQueries map[siteMinute]int64
	// withTCP has a bit for each site at which a query came over TCP.
	withTCP uint64
	// sorted replaces sources at the end.
	sorted []*Source
}

type siteMinute struct {
	minute          uint32
	site, transport uint16
}

func newTally() *tally {
	return &tally{
		batches: make(chan *batch, 16), sources: map[capture.Address]*Source{}, keyQueries: map[siteMinute]int64{},
	}
}

func (t *tally) count() {
	for b := range t.batches {
		for i := range b.messages {
			t.add(&b.messages[i], b.site)
		}
		b.messages = b.messages[:0]
		spareBatches.Put(b)
	}
	t.sorted = make([]*Source, 0, len(t.sources))
	for _, s := range t.sources {
		if s.Queries > 0 {
			t.sorted = append(t.sorted, s)
		}
	}
	t.sources = nil
	slices.SortFunc(t.sorted, byAddress)
}

func (t *tally) add(m *capture.Message, site int) {
	s := t.sources[m.Client]
	if s == nil {
		if len(t.unused) == 0 {
			t.unused = make([]Source, 256)
		}
		s, t.unused = &t.unused[0], t.unused[1:]
		s.Address, s.First = m.Client, m.At
		t.sources[m.Client] = s
	}
	s.add(m, site)
	if m.Transport == keyset.TCP {
		t.withTCP |= 1 << site
	}
	if m.ForKeys && !m.Truncated {
		t.keyQueries[siteMinute{m.At / 60, uint16(site), uint16(m.Transport)}]++
	}
}
