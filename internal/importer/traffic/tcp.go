package traffic

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/capture"
)

// A cut is a truncated reply.
type cut struct {
	// after is the second that follows it, or 0 if there was none.
	after   uint32
	site    uint8
	forKeys bool
}

// kind is the same for the cuts of one minute, site and sort of question, and rises with time.
func (c cut) kind() uint64 {
	kind := uint64(c.after/60)<<9 | uint64(c.site)<<1
	if c.forKeys {
		kind++
	}
	return kind
}

func (s *Source) noteCut(c cut) {
	i, known := slices.BinarySearchFunc(s.cuts, c, func(a, b cut) int { return cmp.Compare(a.kind(), b.kind()) })
	if known {
		s.cuts[i].after = min(s.cuts[i].after, c.after)
	} else {
		s.cuts = slices.Insert(s.cuts, i, c)
	}
	if last := s.lastKeyCut; c.forKeys && cmp.Or(cmp.Compare(c.after, last.after), cmp.Compare(c.site, last.site)) > 0 {
		s.lastKeyCut = c
	}
}

// TCP says what the traffic shows of a source's use of it.
type TCP uint8

// TCPOpen stands for no sign, and TCPDoubted for a truncation without TCP that may have another explanation.
const (
	TCPOpen TCP = iota
	TCPDoubted
	TCPWorks
	TCPMissing
)

// TCP tells whether TCP followed a truncation, and the last second that shows it.
func (t *Traffic) TCP(s *Source) (_ TCP, at uint32) {
	// So many truncations without TCP are neither lost packets, nor the chance of having turned to another site.
	const convincing = 3
	var missed int
	for _, c := range s.cuts {
		if s.lacksTCP(c, t.Sites[c.site].withTCP) {
			missed, at = missed+1, c.after-1
		}
	}
	if s.lacksTCP(s.lastKeyCut, t.Sites[s.lastKeyCut.site].withTCP) {
		missed, at = max(missed, 1), max(at, s.lastKeyCut.after-1)
	}
	// Among files with TCP, one without it may have been filtered, or else nobody used it just then.
	doubted := missed > 0
	someTCP := len(s.cuts) > 0 && slices.ContainsFunc(t.Sites, func(site Site) bool { return len(site.withTCP) > 0 })
	for _, c := range append(slices.Clip(s.cuts), s.lastKeyCut) {
		if missed == 0 && someTCP && s.lacksTCP(c, t.Sites[c.site].Covered) {
			doubted, at = true, max(at, c.after-1)
		}
	}
	switch {
	case s.lastTCP > 0 && !doubted:
		return TCPWorks, s.lastTCP - 1
	case s.garbled:
	case missed >= convincing, missed > 0 && s.lastTCP == 0 && !t.Partial:
		return TCPMissing, at
	// A capture without any TCP may have been filtered. Then only asking again shows that the keys never came.
	case s.lastTCP == 0 && len(s.cuts) > 0 && s.lastKeyCut.after > s.cuts[0].after && s.retries():
		return TCPMissing, s.lastKeyCut.after - 1
	}
	if doubted && (s.lastTCP > 0 || !s.garbled) {
		return TCPDoubted, at
	}
	return TCPOpen, 0
}

// lacksTCP reports whether no TCP followed a truncation, although the time in which it would have is covered.
// Of a source that has used TCP, only the key set counts: it may have no need of another reply.
func (s *Source) lacksTCP(c cut, covered capture.Coverage) bool {
	// A resolver turns to TCP at once, and another site's clock may be a little behind.
	const patience, skew = 3, 2
	if c.after == 0 || s.lastTCP > 0 && (!c.forKeys || c.after <= s.lastTCP+skew) {
		return false
	}
	return covered.Seconds(int64(c.after), int64(c.after)+patience) == patience
}

// retries reports whether it asked for the key set in three seconds of one minute.
func (s *Source) retries() bool {
	for i := 2; i < len(s.asked); i++ {
		if int64(s.asked[i]-s.asked[i-2]) <= input.Minute {
			return true
		}
	}
	return false
}
