package load

import (
	"encoding/binary"
	"math"

	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/keyset"
)

// A Crowd is a part of a Regime and a phase in which a site may lack room for the denials that need TCP.
// The first phase has those of the past too.
type Crowd struct {
	keyset.Span
	// Bytes is the size of the largest reply that may be dropped there.
	Site, Bytes int
	// Displaces is set if the key set may be among those, so that the harm may last.
	Displaces bool
}

func (c Crowd) appendTo(data []byte, stored keyset.Span) []byte {
	var displaces int64
	if c.Displaces {
		displaces = 1
	}
	for _, n := range []int64{c.From - stored.From, c.To - stored.From, int64(c.Site), int64(c.Bytes), displaces} {
		data = binary.AppendUvarint(data, uint64(n))
	}
	return data
}

func readCrowd(in *varint.Reader[[]byte], stored keyset.Span, sites int) Crowd {
	upTo := func(most int) int { return in.UpTo(int64(in.Uint()), most) }
	second := func() int64 { return stored.From + int64(upTo(int(stored.To-stored.From))) }
	return Crowd{keyset.Span{From: second(), To: second()}, upTo(sites - 1), upTo(math.MaxInt32), upTo(1) == 1}
}
