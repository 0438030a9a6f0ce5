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

// Nearly all the bytes of a play are points, and all go to one machine. So a set of them is sorted by stripe, figure
// and time, and travels as three columns, each in a Huffman code. That is about a byte for a point.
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
	runs, spare []run
	// cells adds up the points of one figure and page, which are in the seconds that are written.
	cells   [load.PageSeconds]load.Rate
	written load.Seconds
	columns [columns][]byte
	huffman huff0.Scratch
}

// A run is the points of a list, from some place on, that are beside the first. Its key is their stripe, figure
// and page.
type run struct {
	key        uint64
	list, from int32
}

var desks = sync.Pool{New: func() any { return new(desk) }}

func slotOf(amount load.Rate) uint8 { return max(uint8(uint64(amount)*0x9e3779b97f4a7c15>>56), 1) }

func (p Point) stripe() int32 { return p.At >> load.PageBits & (Stripes - 1) }

func encodePoints(lists [][]Point) (data []byte) {
	d, _ := desks.Get().(*desk)
	defer desks.Put(d)
	var table [256]load.Rate
	distances := d.columns[gaps][:0]
	places, news := d.columns[slots][:0], d.columns[amounts][:0]
	var last Point
	for runs := d.sort(lists); len(runs) > 0; {
		p := lists[runs[0].list][runs[0].from]
		runs = d.addUp(lists, runs)
		for word, rest := range d.written {
			for d.written[word] = 0; rest != 0; rest &= rest - 1 {
				second := (word*64 + bits.TrailingZeros64(rest)) & (load.PageSeconds - 1)
				p.At, p.Amount = p.At&-load.PageSeconds+int32(second), d.cells[second]
				d.cells[second] = 0
				switch {
				case p.Amount == 0:
					continue
				case p.Figure == last.Figure && p.At > last.At:
					distances = binary.AppendUvarint(distances, uint64(int64(p.At)-int64(last.At)))
				default:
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
		}
	}
	if len(places) == 0 {
		return nil
	}
	d.columns = [...][]byte{distances, places, news}
	data = make([]byte, 0, len(distances)+len(places)/2+len(news))
	for _, column := range d.columns {
		data = d.appendColumn(data, column)
	}
	return data
}

// sort returns the runs of some lists, in order. It takes a digit at a time, and only where their keys differ.
func (d *desk) sort(lists [][]Point) []run {
	const widestDigit, pageBits = 11, 32 - load.PageBits
	runs, differ := d.runs[:0], uint64(0)
	for i, list := range lists {
		for k, p := range list {
			if k == 0 || !p.IsBeside(list[k-1]) {
				key := uint64(p.Figure)<<pageBits | uint64(int64(p.At)-math.MinInt32)>>load.PageBits
				key |= uint64(p.stripe()) << (32 + pageBits)
				runs = append(runs, run{key, int32(i), int32(k)})
				differ |= key ^ runs[0].key
			}
		}
	}
	var starts [1 << widestDigit]int32
	for width := min(bits.Len(uint(len(runs)))+2, widestDigit); differ != 0; {
		shift, mask := bits.TrailingZeros64(differ)&63, uint64(1)<<width-1
		differ &^= mask << shift
		clear(starts[:mask+1])
		for _, r := range runs {
			starts[r.key>>shift&mask%uint64(len(starts))]++
		}
		start, sorted := int32(0), slices.Grow(d.spare[:0], len(runs))[:len(runs)]
		for i, size := range starts[:mask+1] {
			starts[i], start = start, start+size
		}
		for _, r := range runs {
			place := &starts[r.key>>shift&mask%uint64(len(starts))]
			sorted[*place] = r
			*place++
		}
		runs, d.spare = sorted, runs
	}
	d.runs = runs
	return runs
}

// addUp does so with those of some runs that have the key of the first. It returns the rest.
func (d *desk) addUp(lists [][]Point, runs []run) []run {
	for key := runs[0].key; len(runs) > 0 && runs[0].key == key; runs = runs[1:] {
		list := lists[runs[0].list][runs[0].from:]
		for i := 0; i < len(list) && list[i].IsBeside(list[0]); i++ {
			second := int64(list[i].At) & (load.PageSeconds - 1)
			d.cells[second] += list[i].Amount
			d.written.Add(second)
		}
	}
	return runs
}

// A piece is room for decoded points.
type piece [4 * load.PageSeconds]Point

var pieces = sync.Pool{New: func() any { return new(piece) }}

// A decoded set has a list for each figure and page, in some pieces. But a short list goes on while its stripe does.
type decoded struct {
	lists  [][]Point
	pieces []*piece
}

func decodePoints(data []byte) (set decoded, _ error) {
	const shortList = 48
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
		if count == len(room) || !p.IsBeside(last) && (count >= shortList || p.stripe() != last.stripe()) {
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
