package traffic

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/signals"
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

func (s *Source) reach(at uint32) {
	i, known := slices.BinarySearchFunc(s.reached, at, func(a, b uint32) int { return cmp.Compare(a/60, b/60) })
	if known {
		s.reached[i] = max(s.reached[i], at)
	} else {
		s.reached = slices.Insert(s.reached, i, at)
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

// A TCPFinding is what a source's traffic shows of its TCP, and on which days.
type TCPFinding struct {
	Use TCP
	// Tested is the last day that shows TCPWorks or TCPMissing.
	Tested signals.Day
	// Doubted has the first and the last day of a truncation that no TCP followed, unless TCP is missing.
	Doubted [2]signals.Day
}

// HasDoubt reports whether TCP is in doubt, or was so before it worked.
func (f TCPFinding) HasDoubt() bool { return f.Doubted[1] > 0 }

// TCP tells whether TCP followed each truncation. One that none is seen to follow is always a doubt, and stands until
// a later day shows TCP. It is a proof only if the captures would have shown the TCP, and none ever came.
func (t *Traffic) TCP(s *Source) TCPFinding {
	// So many truncations without TCP are neither lost packets, nor the chance of having turned to another site.
	const convincing = 3
	// A capture without any TCP may have been filtered. Then only asking again shows that the keys never came.
	asksAgain := s.reached == nil && len(s.cuts) > 0 && s.lastKeyCut.after > s.cuts[0].after && s.retries()
	var missed int
	var doubted [2]signals.Day
	for i, c := range append(slices.Clip(s.cuts), s.lastKeyCut) {
		site, from := &t.Sites[c.site], int64(c.after)
		if !s.lacksTCP(c) || from+patience > site.Covered.End() && !asksAgain {
			continue
		}
		doubted = [2]signals.Day{cmp.Or(doubted[0], dayBefore(c.after)), max(doubted[1], dayBefore(c.after))}
		isCounted := i == len(s.cuts) && missed > 0
		if !isCounted && c.after > s.lastTCP && site.withTCP.Seconds(from, from+patience) == patience {
			missed++
		}
	}
	isProven := missed >= convincing || missed > 0 && s.lastTCP == 0 && !t.Partial || asksAgain
	switch {
	case isProven && !s.garbled && !t.Lossy:
		return TCPFinding{Use: TCPMissing, Tested: doubted[1]}
	case s.lastTCP > 0 && dayBefore(s.lastTCP) > doubted[1]:
		return TCPFinding{TCPWorks, dayBefore(s.lastTCP), doubted}
	case doubted[1] > 0:
		return TCPFinding{Use: TCPDoubted, Doubted: doubted}
	}
	return TCPFinding{}
}

// dayBefore returns the day of the second before one.
func dayBefore(after uint32) signals.Day { return signals.Day(int64(after-1) / input.Day) }

// A resolver turns to TCP within so many seconds, and another site's clock may be a little behind.
const patience, skew = 3, 2

// lacksTCP reports whether no TCP followed a truncation by the end of the next minute. Of a source that has used TCP,
// only the key set counts: it may have no need of another reply.
func (s *Source) lacksTCP(c cut) bool {
	if c.after == 0 || s.reached != nil && !c.forKeys {
		return false
	}
	i, _ := slices.BinarySearch(s.reached, c.after-min(c.after, 1+skew))
	return i == len(s.reached) || s.reached[i]/60 > c.after/60+1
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
