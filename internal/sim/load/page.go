package load

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/varint"
)

// Shares are kept, and loads are bounded, by the page. A second's is numbered second >> PageBits.
const (
	PageBits    = 10
	PageSeconds = 1 << PageBits
)

// A Code is the short form of a lane's Share. Codes are in the order of their shares.
type Code uint16

// CodeOfAll is the only one without shareBits of a share, below the number of zeros that follow those.
const CodeOfAll Code = math.MaxUint16

// Code returns that of a share which Serve gave. It rounds any other down.
func (s Share) Code() Code {
	if s == All {
		return CodeOfAll
	}
	zeros := max(bits.Len32(uint32(s))-shareBits, 0)
	return Code(zeros<<shareBits) | Code(s>>zeros)
}

// Share returns the one that the code stands for.
func (c Code) Share() Share {
	share := max(Share(c%(1<<shareBits))<<(c>>shareBits&31), 1)
	if c == CodeOfAll {
		share = All
	}
	return share
}

// A Page holds one lane's shares. Nobody changes it. A nil one drops nothing.
type Page struct {
	codes []Code
	// changes has a bit for each second that takes the next code. before counts the bits of the earlier words.
	before  [PageSeconds / 64]uint16
	changes Seconds
}

func newPage(changes Seconds, codes []Code) *Page {
	p := &Page{codes: codes, changes: changes}
	p.index()
	return p
}

// index counts the changes, and returns how many the page has.
func (p *Page) index() (count int) {
	for word := range p.changes {
		p.before[word] = uint16(count)
		count += bits.OnesCount64(p.changes[word])
	}
	return count
}

// add gives the page a code from a second on, which is not before its last change.
func (p *Page) add(at int64, code Code) {
	switch word, bit := at>>6, uint64(1)<<(at&63); {
	case p.changes[word]&bit != 0:
		p.codes[len(p.codes)-1] = code
	case code != p.codes[len(p.codes)-1]:
		p.changes[word] |= bit
		p.codes = append(p.codes, code)
		for later := word + 1; later < int64(len(p.before)); later++ {
			p.before[later] = uint16(len(p.codes))
		}
	}
}

// Band returns that of its seconds.
func (p *Page) Band() Band {
	if p == nil {
		return Band{All, All}
	}
	return Band{slices.Min(p.codes).Share(), slices.Max(p.codes).Share()}
}

// placeOf returns that of a second's code.
func (p *Page) placeOf(at int64) int {
	word := at >> 6
	return int(p.before[word]) + bits.OnesCount64(p.changes[word]<<(63-at&63)) - 1
}

func (p *Page) share(at int64) Share { return p.codes[p.placeOf(at)].Share() }

// next returns the first change after a second, or the page's end.
func (p *Page) next(at int64) int64 { return p.changes.First(at+1, PageSeconds) }

// Append adds the form in which the page travels.
func (p *Page) Append(data []byte) []byte {
	if p == nil {
		return append(data, 0)
	}
	for _, word := range p.changes {
		data = binary.AppendUvarint(data, word)
	}
	for _, code := range p.codes {
		data = binary.LittleEndian.AppendUint16(data, uint16(code))
	}
	return data
}

// ReadPage reads what Append wrote.
func ReadPage(in *varint.Reader[[]byte]) *Page {
	first := in.Uint()
	if first == 0 {
		return nil
	}
	p := new(Page)
	p.changes[0] = first | 1
	for word := 1; word < len(p.changes); word++ {
		p.changes[word] = in.Uint()
	}
	p.codes = make([]Code, p.index())
	data := in.Take(2 * int64(len(p.codes)))
	for i := range len(data) / 2 {
		p.codes[i] = Code(binary.LittleEndian.Uint16(data[2*i:]))
	}
	return p
}
