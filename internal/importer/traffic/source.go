package traffic

import (
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/capture"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// A Source is what one address sent, or the short-lived ones of a prefix. Times are in seconds since 1970.
type Source struct {
	Address     capture.Address
	Queries     int64
	First, Last uint32
	// sites has a bit for each at which it was seen.
	sites uint64
	// buffers is of the queries over UDP, and keyBuffers of those for the key set.
	buffers, keyBuffers buffers
	// lastTCP is a second after its last query over TCP, or 0.
	lastTCP uint32
	// cuts has the first truncation of each kind in each minute, and lastKeyCut is its last of the key set.
	cuts       []cut
	lastKeyCut cut
	// reached has the last second of each minute in which it sent anything over TCP.
	reached []uint32
	// garbled is set if any of that could not be read.
	garbled bool
	// Addresses counts those that were merged, or is 0.
	Addresses int32
	// asked holds the latest seconds in which it asked for the key set, in order.
	asked   []uint32
	signals []signals.Sent
	// Fleet may be nil. InStep is the source's last fetch with it.
	Fleet  *Fleet
	InStep uint32
}

// These bound what one source can cost.
const mostAsked, mostSignalsADay = 64, 16

func (s *Source) add(m *capture.Message, site int) {
	s.First, s.Last = min(s.First, m.At), max(s.Last, m.At)
	if m.Transport == keyset.TCP && !m.Truncated {
		s.reach(m.At)
	}
	if m.Garbled {
		s.garbled = true
		return
	}
	if m.Truncated {
		s.noteCut(cut{m.At + 1, uint8(site), m.ForKeys})
		return
	}
	s.Queries++
	s.sites |= 1 << site
	switch {
	case m.Transport == keyset.TCP:
		s.lastTCP = max(s.lastTCP, m.At+1)
	case m.ForKeys:
		s.keyBuffers.add(m.Buffer)
	default:
		s.buffers.add(m.Buffer)
	}
	if m.ForKeys {
		s.ask(m.At)
	}
	for _, label := range m.Signals {
		s.signal(signals.Sent{Day: signals.Day(int64(m.At) / input.Day), Label: label})
	}
}

func (s *Source) ask(at uint32) {
	switch i, known := slices.BinarySearch(s.asked, at); {
	case known:
	case len(s.asked) < mostAsked:
		s.asked = slices.Insert(s.asked, i, at)
	case i > 0:
		copy(s.asked, s.asked[1:i])
		s.asked[i-1] = at
	}
}

// signal keeps a day's shortest signals, which have the fewest keys.
func (s *Source) signal(sent signals.Sent) {
	i, known := slices.BinarySearchFunc(s.signals, sent, signals.Sent.Compare)
	if known {
		return
	}
	s.signals = slices.Insert(s.signals, i, sent)
	first, _ := slices.BinarySearchFunc(s.signals, signals.Sent{Day: sent.Day}, signals.Sent.Compare)
	if over := first + mostSignalsADay; over < len(s.signals) && s.signals[over].Day == sent.Day {
		s.signals = slices.Delete(s.signals, over, over+1)
	}
}

// buffers counts the queries with the smallest buffer, and those with the largest.
type buffers struct {
	small, large         uint16
	withSmall, withLarge uint32
}

func (b *buffers) add(size uint16) {
	if b.withSmall == 0 || size < b.small {
		b.small, b.withSmall = size, 0
	}
	if size > b.large {
		b.large, b.withLarge = size, 0
	}
	if size == b.small {
		b.withSmall++
	}
	if size == b.large {
		b.withLarge++
	}
}

// Buffer returns the one with which it asks for the key set or else for anything, or 0 if it never used UDP.
// A program may shrink its buffer after a timeout, so of the smallest and the largest it is the more frequent.
func (s *Source) Buffer() uint16 {
	b := s.keyBuffers
	if b.large == 0 {
		b = s.buffers
	}
	if b.withLarge > b.withSmall {
		return b.large
	}
	return b.small
}

// ID returns its address or prefix.
func (s *Source) ID() string {
	if s.Addresses > 0 {
		return population.PrefixOf(s.Address.Addr()).String()
	}
	return s.Address.Addr().String()
}

// Site returns the position in Traffic.Sites of the only one that it asked, or -1 if it asked several.
func (s *Source) Site() int {
	if bits.OnesCount64(s.sites) > 1 {
		return -1
	}
	return bits.TrailingZeros64(s.sites)
}

// FetchesKeys reports whether it asked for the key set.
func (s *Source) FetchesKeys() bool { return len(s.asked) > 0 }

// Signals reports whether it sent a key-tag signal.
func (s *Source) Signals() bool { return len(s.signals) > 0 }
