package engine

import "halvard.example/rollcall/internal/sim/resolver"

// node is an attempt that a resolver may make. Served and Dropped are the sizes of the trees that follow each fate.
type node struct {
	Draw            uint32
	Cell            uint16
	Served, Dropped uint8
}

// forest holds trees one after another. Each is a node, what follows if it is served, and what follows if not.
type forest []node

const (
	noNode      = -1
	largestTree = 255
)

func (f forest) size(at int) int { return 1 + int(f[at].Served) + int(f[at].Dropped) }

// after returns the attempt that follows a node's fate.
func (f forest) after(at int, served bool) int {
	switch n := f[at]; {
	case served && n.Served > 0:
		return at + 1
	case !served && n.Dropped > 0:
		return at + 1 + int(n.Served)
	}
	return noNode
}

// scout runs copies of waiters through a window. It is their network there.
type scout struct {
	*window
	found *stepFindings
	// copies holds a resolver for each depth of a tree.
	copies [largestTree + 2]*resolver.Resolver
	// inTree is set once the waiter has met an attempt in a band. It then stops at every attempt, which met describes.
	inTree bool
	met    node
	// fate is the answer to the attempt at which a copy stopped, until that is given.
	fate resolver.Admission
}

func (s *scout) Admit(lane resolver.Lane, now int64, draw uint32) (resolver.Admission, int64) {
	if fate := s.fate; fate != resolver.Undecided {
		s.fate = resolver.Undecided
		return fate, now
	}
	cell := s.cell(lane, now)
	switch b := s.band(cell); {
	case !s.inTree && draw < b.Low:
		s.found.Served[cell]++
		return resolver.Served, now
	case !s.inTree && draw > b.High:
		s.found.Dropped[cell]++
		return resolver.Dropped, now
	}
	s.met = node{Draw: draw, Cell: uint16(cell)}
	return resolver.Undecided, now
}

func (s *scout) copy(r *resolver.Resolver, depth int) *resolver.Resolver {
	if s.copies[depth] == nil {
		s.copies[depth] = new(resolver.Resolver)
	}
	r.CopyTo(s.copies[depth])
	return s.copies[depth]
}

// explore counts a waiter's sure attempts, and adds its tree if it has one and is in the sample.
// A tree that is too large shortens the window for everybody.
func (s *scout) explore(x *waiter, sampled bool) {
	s.inTree, s.fate = false, resolver.Undecided
	r := s.copy(&x.Resolver, 0)
	if r.Run(s.To) || !sampled {
		return
	}
	s.inTree = true
	for first, start := s.met, len(s.found.Trees); r.Next().Second() < s.found.Until; {
		if s.met = first; s.grow(s.copy(r, 1), 1, start+largestTree) {
			return
		}
		s.found.Trees, s.found.Until = s.found.Trees[:start], s.From+(s.found.Until-s.From)/2
	}
}

// grow adds the tree of a copy that has stopped at an attempt, and uses the copy up.
// It gives up if the forest would pass a length.
func (s *scout) grow(r *resolver.Resolver, depth, limit int) bool {
	at, n := len(s.found.Trees), s.met
	if at == limit {
		return false
	}
	s.found.Trees = append(s.found.Trees, n)
	b, served := s.band(int(n.Cell)), r
	if b.Low <= n.Draw && n.Draw <= b.High {
		served = s.copy(r, depth+1)
	}
	if n.Draw <= b.High && !s.follow(served, resolver.Served, depth+1, limit) {
		return false
	}
	middle := len(s.found.Trees)
	if n.Draw >= b.Low && !s.follow(r, resolver.Dropped, depth, limit) {
		return false
	}
	s.found.Trees[at].Served, s.found.Trees[at].Dropped = uint8(middle-at-1), uint8(len(s.found.Trees)-middle)
	return true
}

func (s *scout) follow(r *resolver.Resolver, fate resolver.Admission, depth, limit int) bool {
	s.fate = fate
	return r.Run(s.found.Until) || s.grow(r, depth, limit)
}
