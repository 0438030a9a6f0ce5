package host

import (
	"slices"
	"strings"
)

// PublicTags are those of the public root's keys, from the oldest. No other key comes with a program.
var PublicTags = []uint16{19036, 20326, 38696}

// builtInSince lists, for each program with its anchors compiled in, the first release of each series that has a
// public key. Every later series has it too. A key that is not listed may or may not be there.
var builtInSince = map[string]map[uint16][]string{
	"bind":     {20326: {"9.10.5", "9.11.1"}, 38696: {"9.18.32", "9.20.4", "9.21.3"}},
	"powerdns": {20326: {"4.0.5"}, 38696: {"5.0.10", "5.1.4"}},
	"resolved": {20326: {"233.0"}, 38696: {"252.36", "253.31", "254.24", "255.18", "256.12", "257.4"}},
}

// Ships reports whether its release has a key of the public root built in, if that is known.
func (r *Resolver) Ships(tag uint16) (has, known bool) {
	// What follows the release is the packager's.
	release := r.Version[:len(r.Version)-len(strings.TrimLeft(r.Version, "0123456789."))]
	version, firsts := releaseNumbers(release), builtInSince[r.Software][tag]
	if len(version) == 0 || len(firsts) == 0 {
		return false, false
	}
	for i, text := range firsts {
		first := releaseNumbers(text)
		series := first[:len(first)-1]
		inSeries := len(version) >= len(series) && slices.Equal(version[:len(series)], series)
		if inSeries || i == len(firsts)-1 {
			has = slices.Compare(append(version, 0), first) >= 0
			break
		}
	}
	return has, true
}
