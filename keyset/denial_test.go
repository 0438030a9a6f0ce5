package keyset

import "testing"

// The sizes are those of NSD 4.6.1's replies.
func TestDenialsHaveTheirRealSize(t *testing.T) {
	for zsk, want := range map[string]int{
		"{algorithm: 8}":                                1034,
		"{algorithm: 8, bits: 3072}":                    1418,
		"[{algorithm: 8}, {algorithm: 13}]":             1317,
		"[{algorithm: 8, bits: 1536}, {algorithm: 13}]": 1125,
	} {
		if got := build(zsk, "").DenialBytes(0); got != want {
			t.Errorf("%s: %d bytes, want %d", zsk, got, want)
		}
	}
}

func TestAKeyThatSignsUnpublishedEnlargesOnlyDenials(t *testing.T) {
	timeline := build("[{algorithm: 8}, "+
		"{algorithm: 13, from: 8d, published_from: 10d, published_until: 20d, until: 22d}]", "")
	for days, want := range map[int64][2]int{
		7: {864, 1034}, 8: {864, 1317}, 10: {943, 1317}, 20: {864, 1317}, 22: {864, 1034},
	} {
		if got := [2]int{timeline.on(days).Bytes, timeline.DenialBytes(days * day)}; got != want {
			t.Errorf("day %d: the key set and a denial have %v bytes, want %v", days, got, want)
		}
	}
}

func TestAZoneKeySignsTheKeySetWhileItSignsTheData(t *testing.T) {
	timeline := build("[{algorithm: 8, bits: 1024, until: 15d, signs_key_set: true}, "+
		"{algorithm: 8, from: 15d, signs_key_set: true}]", "")
	for days, want := range map[int64]int{0: 736 + 158, 14: 1011 + 158, 15: 1011 + 286, 25: 864 + 286} {
		if got := timeline.on(days).Bytes; got != want {
			t.Errorf("day %d: %d bytes, want %d", days, got, want)
		}
	}
}
