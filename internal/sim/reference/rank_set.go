package reference

import "math/bits"

// rankSet gives its ranks back in rising order, without going through all those that it lacks.
type rankSet struct {
	// ranks has a bit for each rank, and words one for each word of those that is not zero.
	ranks, words []uint64
}

func newRankSet(size int) rankSet {
	return rankSet{make([]uint64, size/64+1), make([]uint64, size/(64*64)+1)}
}

func (s *rankSet) add(rank int) {
	s.ranks[rank/64] |= 1 << (rank % 64)
	s.words[rank/(64*64)] |= 1 << (rank / 64 % 64)
}

// drain takes them out one by one, for as long as do, which may add higher ones, returns true.
func (s *rankSet) drain(do func(rank int) bool) {
	for i := range s.words {
		for s.words[i] != 0 {
			word := i*64 + bits.TrailingZeros64(s.words[i])
			rank := word*64 + bits.TrailingZeros64(s.ranks[word])
			s.ranks[word] &= s.ranks[word] - 1
			if s.ranks[word] == 0 {
				s.words[i] &= s.words[i] - 1
			}
			if !do(rank) {
				return
			}
		}
	}
}
