package overload

import (
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/keyset"
)

// Shares says what share of its queries each site answers in each second. It is safe for concurrent use.
type Shares struct {
	timeline *keyset.Timeline
	// measured is the time for which a play gave them, and not the solver.
	measured keyset.Span
	// from holds the start of each row, and then the end of the last. places holds where each is in services.
	from, places []int32
	services     []service
	// known holds the places of some rows by their hash, while rows are being added. Many recur.
	known map[uint64]int32
	index rowIndex
	// sizes holds one byte and then every size of reply, in order. troubled is set for each site
	// that ever leaves a query unanswered.
	sizes    []uint32
	troubled []bool
	// risks holds a function for each Route that has been asked about.
	risks sync.Map
	// odds holds the pages that have been needed, by home site and then in order of time.
	odds []atomic.Pointer[oddsPage]
}

func (s *Shares) row(i int) []service {
	return s.services[s.places[i]:][:len(s.timeline.Sites)]
}

// Rows counts the times in which nothing changes.
func (s *Shares) Rows() int { return len(s.from) }

// Bytes returns about what the rows take in memory, and their encoding at its peak.
func (s *Shares) Bytes() int64 {
	return int64(len(s.services)) * int64(reflect.TypeFor[service]().Size())
}

// add begins a row, unless the last one says the same and may go on.
func (s *Shares) add(from int64, row []service, cut bool) {
	const mostKnown = 1 << 12
	if last := len(s.from) - 1; last >= 0 && !cut && slices.Equal(s.row(last), row) {
		return
	}
	var hash uint64
	for _, one := range row {
		hash = draw.Key(hash).At(int64(one.shares[keyset.UDP])<<31 + int64(one.shares[keyset.TCP]) + int64(one.bytes))
	}
	place, known := s.known[hash]
	if !known || !slices.Equal(s.services[place:][:len(row)], row) {
		if s.known == nil || len(s.known) == mostKnown {
			s.known = map[uint64]int32{}
		}
		place = int32(len(s.services))
		s.known[hash], s.services = place, append(s.services, row...)
	}
	s.from, s.places = append(s.from, int32(from)), append(s.places, place)
}

// finish indexes the rows. From the end on, every site answers everything.
func (s *Shares) finish(end int64) *Shares {
	s.add(end, slices.Repeat([]service{{shares: [...]Share{All, All}}}, len(s.timeline.Sites)), true)
	s.sizes, s.troubled = []uint32{1}, make([]bool, len(s.timeline.Sites))
	for i := range len(s.from) - 1 {
		for site, now := range s.row(i) {
			s.troubled[site] = s.troubled[site] || now.shares != [...]Share{All, All}
			if place, known := slices.BinarySearch(s.sizes, now.bytes); !known {
				s.sizes = slices.Insert(s.sizes, place, now.bytes)
			}
		}
	}
	s.index, s.known = newRowIndex(s.from), nil
	s.odds = make([]atomic.Pointer[oddsPage], len(s.timeline.Sites)*s.pagesPerSite())
	return s
}

// Alone returns the shares of a root that nobody else is asking: it answers whenever it has any capacity.
func Alone(t *keyset.Timeline) *Shares { return fixedShares(t, Refused) }

// fixedShares returns shares that no load moves. A transport with no capacity at all has the one given.
func fixedShares(t *keyset.Timeline, withoutCapacity Share) *Shares {
	s := &Shares{timeline: t}
	row := make([]service, len(t.Sites))
	capacity := make(load, len(t.Sites))
	for now := int64(0); now < t.End; {
		until, phase := followPlan(t, now, row, capacity), t.Phases[t.PhaseAt(now)]
		for site := range row {
			for transport, share := range row[site].shares {
				if share != Out && capacity[site][transport] == 0 {
					row[site].shares[transport] = withoutCapacity
				}
			}
		}
		s.add(now, row, now == phase.From)
		now = min(until, phase.To)
		clear(row)
	}
	return s.finish(t.End)
}

// followPlan takes each site's capacity, outages and size of reply from the timeline, and returns until when they hold.
func followPlan(t *keyset.Timeline, now int64, row []service, capacity load) (unchanged int64) {
	unchanged = keyset.Never
	for i := range t.Sites {
		set, until := t.Served(i, now)
		row[i].bytes, unchanged = uint32(t.Sets[set].Bytes), min(unchanged, until)
		for transport := range keyset.Transports {
			most, changes := t.Sites[i].CapacityAt(transport, now)
			out, ends := keyset.Within(t.Sites[i].Outages[transport], now)
			capacity[i][transport], unchanged = float64(most), min(unchanged, changes, ends)
			if share := &row[i].shares[transport]; out {
				*share = Out
			} else if *share == Out {
				*share = All
			}
		}
	}
	return unchanged
}

// At fills in the row of a second that is not negative.
func (s *Shares) At(second int64, row *Row) {
	s.fill(s.index.find(second), row)
}

func (s *Shares) fill(i int, row *Row) {
	row.From, row.Until = int64(s.from[i]), keyset.Never
	if i+1 < len(s.from) {
		row.Until = int64(s.from[i+1])
	}
	row.services, row.sites = s.row(i), s.timeline.Sites
	row.place = int(s.places[i])
}

// The stored form of one phase's shares, in varints:
//
//	format | rows | for each row: seconds | changes | for each change: site | UDP share | TCP share | bytes
//
// The first row lists every site. Format 1 held the cut-offs of model 1, which only that model can replay.
// Format 3 is for measured shares, which keep all their bits.
const sharesFormat, measuredFormat = 2, 3

// Encode returns the stored form of a phase's shares.
func (s *Shares) Encode(phase keyset.Span) []byte {
	first, _ := slices.BinarySearch(s.from, int32(phase.From))
	end, _ := slices.BinarySearch(s.from, int32(phase.To))
	format, pack := byte(sharesFormat), packed
	if phase.From < phase.To && s.Measured(phase.From) {
		format, pack = measuredFormat, func(share Share) uint64 { return uint64(All - share) }
	}
	data := binary.AppendUvarint([]byte{format}, uint64(end-first))
	var changes []byte
	for i := first; i < end; i++ {
		count := 0
		changes = changes[:0]
		for site, now := range s.row(i) {
			if i == first || now != s.row(i - 1)[site] {
				count++
				changes = appendUints(changes, uint64(site), pack(now.shares[keyset.UDP]),
					pack(now.shares[keyset.TCP]), uint64(now.bytes))
			}
		}
		data = append(appendUints(data, uint64(s.from[i+1]-s.from[i]), uint64(count)), changes...)
	}
	return data
}

func appendUints(data []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		data = binary.AppendUvarint(data, n)
	}
	return data
}

var errDamagedShares = errors.New("the stored shares of the root's capacity are damaged, or from another model")

// Decode joins the stored shares of a plan's first phases.
func Decode(t *keyset.Timeline, phases ...[]byte) (*Shares, error) {
	if len(phases) > len(t.Phases) {
		return nil, errDamagedShares
	}
	s := &Shares{timeline: t}
	row := make([]service, len(t.Sites))
	at := int64(0)
	for i, data := range phases {
		in := varint.Reader[[]byte]{Rest: data}
		unpack := unpacked
		switch format := in.Byte(); {
		case format == measuredFormat && (s.measured.To == 0 || s.measured.To == at):
			if s.measured.To == 0 {
				s.measured.From = at
			}
			s.measured.To, unpack = t.Phases[i].To, func(n uint64) Share { return All - Share(n) }
		case format != sharesFormat:
			return nil, errDamagedShares
		}
		for range in.Count() {
			seconds := int64(in.UpTo(int64(in.Uint()), int(t.End)))
			for range in.Count() {
				site := &row[in.UpTo(int64(in.Uint()), len(row)-1)]
				*site = service{shares: [...]Share{unpack(in.Uint()), unpack(in.Uint())}, bytes: uint32(in.Uint())}
			}
			s.add(at, row, true)
			at += seconds
			if seconds == 0 || at > t.End {
				return nil, errDamagedShares
			}
		}
		if !in.Done() || at != t.Phases[i].To {
			return nil, errDamagedShares
		}
	}
	return s.finish(at), nil
}
