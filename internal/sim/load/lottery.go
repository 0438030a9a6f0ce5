package load

// A Lottery is one way to play a rehearsal's queries. The records come from the zero one.
type Lottery struct {
	// Number picks the lots.
	Number int
	// Candidate is the behaviour of each opaque resolver whose queries count, or else its last.
	Candidate int
	// Most counts all of them at once, and the most that anybody unknown could send.
	Most bool
}

// Counts reports whether the queries do of one of a resolver's behaviours.
func (l Lottery) Counts(behaviour, of int) bool { return l.Most || behaviour == min(l.Candidate, of-1) }
