package troupe

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"

	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/internal/sim/load"
)

// Nearly all the bytes of a play are points, and all go to one machine. So a set of them is sorted by figure and time,
// and travels as three columns, each in a Huffman code. That is about a byte for a point.
const (
	// gaps holds each point's distance from the one before. A zero is followed by a new figure, and the time itself.
	gaps = iota
	// slots holds the place of its amount in a table of recent ones, or zero if that is the next of the amounts.
	slots
	amounts
	columns
)

// A desk is the room for encoding or decoding one set.
type desk struct {
	points, spare []Point
	columns       [columns][]byte
	huffman       huff0.Scratch
}

var desks = sync.Pool{New: func() any { return new(desk) }}

func slotOf(amount load.Rate) uint8 { return max(uint8(uint64(amount)*0x9e3779b97f4a7c15>>56), 1) }

func (p Point) stripe() int32 { return p.At >> load.PageBits & (Stripes - 1) }

func encodePoints(lists [][]Point) (data []byte) {
	d, _ := desks.Get().(*desk)
	defer desks.Put(d)
	points := addUp(d.sort(lists))
	if len(points) == 0 {
		return nil
	}
	var table [256]load.Rate
	distances := d.columns[gaps][:0]
	places, news := d.columns[slots][:0], d.columns[amounts][:0]
	last := Point{Figure: ^points[0].Figure}
	for _, p := range points {
		if p.Figure == last.Figure {
			distances = binary.AppendUvarint(distances, uint64(int64(p.At)-int64(last.At)))
		} else {
			distances = appendInts(distances, 0, int64(p.Figure), int64(p.At))
		}
		slot := slotOf(p.Amount)
		if table[slot] != p.Amount {
			zeros := min(bits.TrailingZeros64(uint64(p.Amount))/10, 3) // Many are whole queries.
			news = binary.AppendVarint(news, int64(p.Amount)>>(10*zeros)<<2|int64(zeros))
			table[slot], slot = p.Amount, 0
		}
		places, last = append(places, slot), p
	}
	d.columns = [...][]byte{distances, places, news}
	data = make([]byte, 0, len(distances)+len(places)/2+len(news))
	for _, column := range d.columns {
		data = d.appendColumn(data, column)
	}
	return data
}

// sort orders points by their figure and time, a digit at a time.
func (d *desk) sort(lists [][]Point) []Point {
	const widestDigit = 11
	first, last := int32(math.MaxInt32), int32(math.MinInt32)
	var count int
	var figures Figure
	for _, list := range lists {
		count += len(list)
		for _, p := range list {
			first, last = min(first, p.At), max(last, p.At)
			figures |= p.Figure
		}
	}
	if count == 0 {
		return nil
	}
	timeBits := bits.Len32(uint32(last - first))
	keyBits := max(timeBits+bits.Len32(uint32(figures)), 1)
	passes := (keyBits-1)/min(bits.Len(uint(count))+3, widestDigit) + 1
	width := (keyBits-1)/passes + 1
	var starts [1 << widestDigit]int32
	for shift := 0; shift < keyBits; shift += width {
		digit := func(p *Point) uint64 {
			key := uint64(p.Figure)<<(timeBits&63) | uint64(uint32(p.At-first))
			return key >> (shift & 63) & (1<<(width&63) - 1) % (1 << widestDigit)
		}
		d.points, d.spare = slices.Grow(d.spare[:0], count)[:count], d.points
		clear(starts[:1<<width])
		for _, list := range lists {
			for i := range list {
				starts[digit(&list[i])]++
			}
		}
		start, sorted := int32(0), d.points
		for i, size := range starts[:1<<width] {
			starts[i], start = start, start+size
		}
		for _, list := range lists {
			for i := range list {
				place := &starts[digit(&list[i])]
				sorted[*place] = list[i]
				*place++
			}
		}
		lists = [][]Point{sorted}
	}
	return d.points
}

// addUp leaves one of some sorted points for each figure and time, unless they come to nothing.
func addUp(points []Point) []Point {
	kept, sum := points[:0], load.Rate(0)
	for i, p := range points {
		sum += p.Amount
		if i+1 < len(points) && points[i+1].At == p.At && points[i+1].Figure == p.Figure {
			continue
		}
		if sum != 0 {
			kept, sum = append(kept, Point{sum, p.At, p.Figure}), 0
		}
	}
	return kept
}

// A piece is room for decoded points.
type piece [4 * load.PageSeconds]Point

var pieces = sync.Pool{New: func() any { return new(piece) }}

// A decoded set has a list for each figure and page, in some pieces.
type decoded struct {
	lists  [][]Point
	pieces []*piece
}

func decodePoints(data []byte) (set decoded, _ error) {
	if len(data) == 0 {
		return set, nil
	}
	d, _ := desks.Get().(*desk)
	defer desks.Put(d)
	in := varint.Reader[[]byte]{Rest: data}
	for i := range d.columns {
		d.columns[i] = d.readColumn(&in, d.columns[i][:0])
	}
	var table [256]load.Rate
	var p Point
	var room []Point
	distances, news := varint.Reader[[]byte]{Rest: d.columns[gaps]}, varint.Reader[[]byte]{Rest: d.columns[amounts]}
	for places, count := d.columns[slots], 0; len(places) > 0; {
		last, gap := p, distances.Uint()
		p.At += int32(gap)
		if gap == 0 {
			p = Point{Figure: Figure(distances.Int()), At: int32(distances.Int())}
		}
		p.Amount = table[places[0]]
		if places[0] == 0 {
			amount := news.Int()
			p.Amount = load.Rate(amount >> 2 << (10 * (amount & 3)))
			table[slotOf(p.Amount)] = p.Amount
		}
		if count == len(room) || !p.IsBeside(last) {
			room, count = room[count:], 0
			if len(room) == 0 {
				next, _ := pieces.Get().(*piece)
				room, set.pieces = next[:], append(set.pieces, next)
			}
			set.lists = append(set.lists, nil)
		}
		room[count] = p
		more := follow(room[count:], distances.Rest, places[1:], &table)
		count, p = count+1+more, room[count+more]
		distances.Rest, places = distances.Rest[more:], places[1+more:]
		set.lists[len(set.lists)-1] = room[:count]
	}
	if !in.Done() || !distances.Done() || !news.Done() {
		return set, errDamaged
	}
	return set, nil
}

// follow decodes the points after the first in some room, while they are in its page, near, and have known amounts.
// It returns their number.
func follow(room []Point, distances, places []byte, table *[256]load.Rate) int {
	at, figure := room[0].At, room[0].Figure
	room, last := room[1:], at|(load.PageSeconds-1)
	room = room[:min(len(room), len(distances), len(places))]
	distances, places = distances[:len(room)], places[:len(room)]
	for i := range room {
		at += int32(distances[i])
		if int8(distances[i]) <= 0 || places[i] == 0 || at > last {
			return i
		}
		room[i] = Point{table[places[i]], at, figure}
	}
	return len(room)
}

// columnBlock is how many bytes of a column share a code. A block that it does not shorten stays as it is.
const columnBlock = 1 << 16

func (d *desk) appendColumn(data, column []byte) []byte {
	const worthCoding = 1 << 8
	data, d.huffman.Reuse = appendInts(data, int64(len(column))), huff0.ReusePolicyNone
	for block := range slices.Chunk(column, columnBlock) {
		if len(block) >= worthCoding {
			if coded, _, err := huff0.Compress4X(block, &d.huffman); err == nil {
				block = coded
			}
		}
		data = append(appendInts(data, int64(len(block))), block...)
	}
	return data
}

func (d *desk) readColumn(in *varint.Reader[[]byte], column []byte) []byte {
	for left := in.Int(); left > 0 && !in.Damaged; left -= columnBlock {
		block, size := in.Take(in.Int()), int(min(left, columnBlock))
		column = slices.Grow(column, size)
		if len(block) != size {
			code, coded, err := huff0.ReadTable(block, &d.huffman)
			if err == nil {
				block, err = code.Decoder().Decompress4X(column[len(column):][:0:size], coded)
			}
			in.Damaged = in.Damaged || err != nil
		}
		column = append(column, block...)
	}
	return column
}
