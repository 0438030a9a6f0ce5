package traffic

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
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

// TCP tells whether TCP followed a truncation, and the last second that shows it. A truncation that none is seen to
// follow is always a doubt. It is a proof only if the captures would have shown the TCP.
func (t *Traffic) TCP(s *Source) (_ TCP, at uint32) {
	// So many truncations without TCP are neither lost packets, nor the chance of having turned to another site.
	const convincing = 3
	var missed int
	for i, c := range append(slices.Clip(s.cuts), s.lastKeyCut) {
		site := &t.Sites[c.site]
		if !s.lacksTCP(c) || int64(c.after)+patience > site.Covered.End() {
			continue
		}
		at = max(at, c.after-1)
		isCounted := i == len(s.cuts) && missed > 0
		if !isCounted && site.withTCP.Seconds(int64(c.after), int64(c.after)+patience) == patience {
			missed++
		}
	}
	// A capture without any TCP may have been filtered. Then only asking again shows that the keys never came.
	asksAgain := s.lastTCP == 0 && len(s.cuts) > 0 && s.lastKeyCut.after > s.cuts[0].after && s.retries()
	if asksAgain && s.lacksTCP(s.lastKeyCut) {
		at = max(at, s.lastKeyCut.after-1)
	}
	isProven := missed >= convincing || missed > 0 && s.lastTCP == 0 && !t.Partial || asksAgain
	switch {
	case at == 0 && s.lastTCP > 0:
		return TCPWorks, s.lastTCP - 1
	case at == 0:
		return TCPOpen, 0
	case isProven && s.lastGarbled == 0 && !t.Lossy:
		return TCPMissing, at
	}
	return TCPDoubted, at
}

// A resolver turns to TCP within so many seconds, and another site's clock may be a little behind.
const patience, skew = 3, 2

// lacksTCP reports whether no TCP followed a truncation. Of a source that has used TCP, only the key set counts: it
// may have no need of another reply.
func (s *Source) lacksTCP(c cut) bool {
	reached := max(s.lastTCP, s.lastGarbled)
	return c.after > 0 && (reached == 0 || c.forKeys && c.after > reached+skew)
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
