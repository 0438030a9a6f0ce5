package traffic

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/importer/capture"
)

// A tally sums up a part of the sources. It is safe for concurrent use.
type tally struct {
	mutex      sync.Mutex
	sources    map[capture.Address]*Source
	unused     []Source
	keyQueries map[siteMinute]int64

	inHand  []*Source
	touched byte
}

type siteMinute struct {
	minute          uint32
	site, transport uint16
}

func newTally() *tally {
	return &tally{sources: map[capture.Address]*Source{}, keyQueries: map[siteMinute]int64{}}
}

// add fetches all the messages' sources before it changes any, so that their waits for memory overlap.
func (t *tally) add(messages []capture.Message, site int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.inHand = t.inHand[:0]
	for i := range messages {
		t.inHand = append(t.inHand, t.sourceOf(&messages[i]))
	}
	for _, s := range t.inHand {
		t.touched += memory.Touch(s)
	}
	for i, s := range t.inHand {
		m := &messages[i]
		s.add(m, site)
		if m.ForKeys && !m.Truncated {
			t.keyQueries[siteMinute{m.At / 60, uint16(site), uint16(m.Transport)}]++
		}
	}
}

func (t *tally) sourceOf(m *capture.Message) *Source {
	s := t.sources[m.Client]
	if s == nil {
		if len(t.unused) == 0 {
			t.unused = make([]Source, 256)
		}
		s, t.unused = &t.unused[0], t.unused[1:]
		s.Address, s.First = m.Client, m.At
		t.sources[m.Client] = s
	}
	return s
}

// ranked is a source with its address at hand.
type ranked struct {
	high, low uint64
	*Source
}

func (r ranked) compare(other ranked) int {
	return cmp.Or(cmp.Compare(r.high, other.high), cmp.Compare(r.low, other.low))
}

// sorted hands over the sources that sent any query.
func (t *tally) sorted() []ranked {
	list := make([]ranked, 0, len(t.sources))
	for address, s := range t.sources {
		list = append(list, ranked{binary.BigEndian.Uint64(address[:]), binary.BigEndian.Uint64(address[8:]), s})
	}
	t.sources = nil
	list = slices.DeleteFunc(list, func(r ranked) bool { return r.Queries == 0 })
	slices.SortFunc(list, ranked.compare)
	return list
}

// merged joins sorted lists.
func merged(lists [][]ranked) []ranked {
	if len(lists) == 1 {
		return lists[0]
	}
	a, b := merged(lists[:len(lists)/2]), merged(lists[len(lists)/2:])
	both := make([]ranked, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if a[0].compare(b[0]) > 0 {
			a, b = b, a
		}
		both, a = append(both, a[0]), a[1:]
	}
	return append(append(both, a...), b...)
}
