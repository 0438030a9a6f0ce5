package link

import (
	"net/url"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
)

func TestOnlyALargeValueIsCompressed(t *testing.T) {
	for repeats, most := range map[int]int{0: 1, 10: 61, 100_000: 1000} {
		sent, got := &url.URL{Path: strings.Repeat("shares", repeats)}, new(url.URL)
		packed := must.Have(Pack(sent))
		if err := Unpack(packed, got); err != nil || got.Path != sent.Path || len(packed) > most {
			t.Errorf("%d bytes travel as %d, and arrive as %d: %v", len(sent.Path), len(packed), len(got.Path), err)
		}
	}
	if Unpack(nil, new(url.URL)) == nil || Unpack([]byte{compressed, 1, 2, 3, 4, 5}, new(url.URL)) == nil {
		t.Error("damage goes unnoticed")
	}
}
