package overload

import (
	"encoding/binary"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/keyset"
)

// Shares says what share of its queries each site answers in each second. It is safe for concurrent use.
type Shares struct {
	sites []keyset.Site
	// from holds the start of each row, and then the end of the last. services holds the rows, one after another.
	from     []int32
	services []service
	// rowOfBlock holds the row in force at the start of each block of time.
	rowOfBlock []int32
	// trouble holds the times in which a row does not Answer: by home site, for routes that stay and that move, and by way.
	trouble [][2][OverUDP | OverTCP + 1][]keyset.Span
}

const blockBits = 12

func (s *Shares) row(i int) []service { return s.services[i*len(s.sites):][:len(s.sites)] }

// add begins a row, unless the last one says the same and may go on.
func (s *Shares) add(from int64, row []service, cut bool) {
	if last := len(s.from) - 1; last < 0 || cut || !slices.Equal(s.row(last), row) {
		s.from, s.services = append(s.from, int32(from)), append(s.services, row...)
	}
}

// finish indexes the rows. From the end on, every site answers everything.
func (s *Shares) finish(end int64) *Shares {
	s.add(end, slices.Repeat([]service{{shares: [...]Share{All, All}}}, len(s.sites)), true)
	s.trouble = make([][2][OverUDP | OverTCP + 1][]keyset.Span, len(s.sites))
	var row Row
	for i, from := range s.from[:len(s.from)-1] {
		s.fill(i, &row)
		span := keyset.Span{From: int64(from), To: row.Until}
		for int64(len(s.rowOfBlock))<<blockBits < span.To {
			s.rowOfBlock = append(s.rowOfBlock, int32(i))
		}
		for site := range s.sites {
			for moves := range s.trouble[site] {
				route, trouble := Route{Home: uint8(site), Tries: uint8(1 + moves)}, &s.trouble[site][moves]
				for _, way := range [...]Way{OverUDP, OverUDP | OverTCP} {
					if !row.Answers(&route, way) {
						trouble[way] = appendSpan(trouble[way], span)
					}
				}
			}
		}
	}
	s.rowOfBlock = append(s.rowOfBlock, int32(len(s.from)-1))
	return s
}

func appendSpan(spans []keyset.Span, span keyset.Span) []keyset.Span {
	if last := len(spans) - 1; last >= 0 && spans[last].To == span.From {
		spans[last].To = span.To
		return spans
	}
	return append(spans, span)
}

// At fills in the row of a second that is not negative.
func (s *Shares) At(second int64, row *Row) {
	last := len(s.from) - 1
	if second >= int64(s.from[last]) {
		*row = Row{Until: keyset.Never, services: s.row(last), sites: s.sites}
		return
	}
	block := second >> blockBits
	low, high := int(s.rowOfBlock[block]), int(s.rowOfBlock[block+1])
	for low < high {
		if middle := (low + high + 1) / 2; int64(s.from[middle]) <= second {
			low = middle
		} else {
			high = middle - 1
		}
	}
	s.fill(low, row)
}

func (s *Shares) fill(i int, row *Row) {
	*row = Row{from: int64(s.from[i]), Until: int64(s.from[i+1]), services: s.row(i), sites: s.sites, lasting: s.from[i+1]-s.from[i] > sharpSeconds}
}

// Trouble returns the times in which [Row.Answers] is false.
func (s *Shares) Trouble(r *Route, way Way) []keyset.Span {
	if r.moves() {
		return s.trouble[r.Home][1][way]
	}
	return s.trouble[r.Home][0][way]
}

// Wait returns when a resolver whose tries were all dropped gets its answer. From the given second on
// it pauses at random, with the given mean, makes all its tries again, and so on until one gets through.
//
// While the shares stay the same, the time to that answer is drawn at once, so lasting
// saturation costs what its successes cost.
func (s *Shares) Wait(r *Route, from, pause int64, key draw.Key) int64 {
	const perSecond = 256 // Whole seconds would round away a short pause.
	var row Row
	for n, at := int64(0), from*perSecond+perSecond/2; ; n += 3 {
		at += key.Exponential(n, pause*perSecond)
		lot, missed, busy := float64(key.At(n+1)>>32)/(1<<32), 1.0, 0.0
		began := at / perSecond
		for try := range int(r.Tries) {
			if at/perSecond >= row.Until {
				s.At(at/perSecond, &row)
				began = max(began, row.from)
			}
			if missed = times(missed, 1-row.send(r, try, 0, nil)); lot >= missed {
				return at / perSecond
			}
			at, busy = at+int64(r.Gap)*perSecond, busy+times(missed, float64(r.Gap))
		}
		if cycle := r.Budget() + pause; began+r.Budget() > at/perSecond || at/perSecond+fewCycles*cycle > row.Until {
			continue
		}
		// It is as if fetches had no memory. Otherwise it takes up its pause again shortly before the row ends.
		if gap := times(float64(pause)+busy, perSecond) / (1 - missed); gap < float64(draw.Huge) {
			if answered := (at + key.Exponential(n+2, int64(gap))) / perSecond; answered < row.Until-r.Budget() {
				return answered
			}
		}
		at = (row.Until - r.Budget()) * perSecond
	}
}

// fewCycles is so few fetches and pauses that they are played one by one.
const fewCycles = 2

// The stored form of one phase's shares, in varints:
//
//	format | rows | for each row: seconds | changes | for each change: site | UDP share | TCP share | bytes
//
// The first row lists every site. Format 1 held the cut-offs of model 1, which only that model can replay.
const sharesFormat = 2

// Encode returns the stored form of a phase's shares.
func (s *Shares) Encode(phase keyset.Span) []byte {
	first, _ := slices.BinarySearch(s.from, int32(phase.From))
	end, _ := slices.BinarySearch(s.from, int32(phase.To))
	data := binary.AppendUvarint([]byte{sharesFormat}, uint64(end-first))
	var changes []byte
	for i := first; i < end; i++ {
		count := 0
		changes = changes[:0]
		for site, now := range s.row(i) {
			if i == first || now != s.row(i - 1)[site] {
				count++
				changes = appendUints(changes, uint64(site), packed(now.shares[keyset.UDP]), packed(now.shares[keyset.TCP]), uint64(now.bytes))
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
	s, row, at := &Shares{sites: t.Sites}, make([]service, len(t.Sites)), int64(0)
	for i, data := range phases {
		in := varint.Reader[[]byte]{Rest: data}
		if in.Byte() != sharesFormat {
			return nil, errDamagedShares
		}
		for range in.Count() {
			seconds := int64(in.UpTo(int64(in.Uint()), int(t.End)))
			for range in.Count() {
				site := &row[in.UpTo(int64(in.Uint()), len(row)-1)]
				*site = service{shares: [...]Share{unpacked(in.Uint()), unpacked(in.Uint())}, bytes: uint32(in.Uint())}
			}
			s.add(at, row, true)
			if at += seconds; seconds == 0 || at > t.End {
				return nil, errDamagedShares
			}
		}
		if !in.Done() || at != t.Phases[i].To {
			return nil, errDamagedShares
		}
	}
	return s.finish(at), nil
}
