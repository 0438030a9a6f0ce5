package varint_test

import (
	"encoding/binary"
	"math"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/varint"
)

func FuzzReaderAgreesWithPackageBinary(f *testing.F) {
	f.Add(binary.AppendVarint(nil, math.MinInt64))
	f.Add(binary.AppendVarint(nil, 300))
	f.Add([]byte(strings.Repeat("\xff", 9) + "\x02"))
	f.Add([]byte("\x80"))
	f.Fuzz(func(t *testing.T, data []byte) {
		want, size := binary.Varint(data)
		in := varint.Reader[string]{Rest: string(data)}
		if got := in.Int(); got != want || in.Damaged != (size <= 0) || size > 0 && in.Rest != string(data[size:]) {
			t.Errorf("got %d and %+v, want %d after %d bytes", got, in, want, size)
		}
	})
}

func TestLengthsStayWithinTheBytes(t *testing.T) {
	for data, want := range map[string]string{"\x02ab": "ab", "\x03ab": "", "": ""} {
		in := varint.Reader[[]byte]{Rest: []byte(data)}
		if got := in.Take(int64(in.Count())); string(got) != want || in.Done() != (want != "") {
			t.Errorf("%q: got %q and %+v", data, got, in)
		}
	}
}
