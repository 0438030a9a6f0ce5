package load

import (
	"iter"
	"math/bits"
)

// Seconds is a set of those of a page, which are counted from its first.
type Seconds [PageSeconds / 64]uint64

// Has reports whether one is in it.
func (s *Seconds) Has(at int64) bool { return s[at>>6]>>(at&63)&1 == 1 }

// Add puts one in.
func (s *Seconds) Add(at int64) { s[at>>6] |= 1 << (at & 63) }

// Remove takes one out.
func (s *Seconds) Remove(at int64) { s[at>>6] &^= 1 << (at & 63) }

// Join puts in those of another.
func (s *Seconds) Join(other *Seconds) {
	for i, word := range other {
		s[i] |= word
	}
}

// Meet keeps only those that another has too.
func (s *Seconds) Meet(other *Seconds) {
	for i, word := range other {
		s[i] &= word
	}
}

// between returns a word's bits for the seconds from one up to another.
func between(word, from, to int64) uint64 {
	if from <= word<<6 && to >= word<<6+64 {
		return ^uint64(0)
	}
	return ^uint64(0) << max(from-word<<6, 0) &^ (^uint64(0) << max(to-word<<6, 0))
}

// Fill puts in all from one up to another.
func (s *Seconds) Fill(from, to int64) {
	if to == from+1 {
		s.Add(from)
		return
	}
	for word := from >> 6; word<<6 < to; word++ {
		s[word] |= between(word, from, to)
	}
}

// Clear takes those out.
func (s *Seconds) Clear(from, to int64) {
	for word := from >> 6; word<<6 < to; word++ {
		s[word] &^= between(word, from, to)
	}
}

// Count returns how many of those it has.
func (s *Seconds) Count(from, to int64) (count int64) {
	for word := from >> 6; word<<6 < to; word++ {
		count += int64(bits.OnesCount64(s[word] & between(word, from, to)))
	}
	return count
}

// First returns the earliest of those, or else to.
func (s *Seconds) First(from, to int64) int64 {
	for ; from < to; from = from | 63 + 1 {
		if rest := s[from>>6] >> (from & 63); rest != 0 {
			return min(from+int64(bits.TrailingZeros64(rest)), to)
		}
	}
	return to
}

// End returns the second after the latest of those, or else from.
func (s *Seconds) End(from, to int64) int64 {
	for word := (to - 1) >> 6; word >= from>>6; word-- {
		if rest := s[word] & between(word, from, to); rest != 0 {
			return word<<6 + int64(bits.Len64(rest))
		}
	}
	return from
}

// Each yields those, in order.
func (s *Seconds) Each(from, to int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for word := from >> 6; word<<6 < to; word++ {
			for rest := s[word] & between(word, from, to); rest != 0; rest &= rest - 1 {
				if !yield((word<<6 + int64(bits.TrailingZeros64(rest))) & (PageSeconds - 1)) {
					return
				}
			}
		}
	}
}
