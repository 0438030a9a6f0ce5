package model

// CopyTo makes another resolver in the same state and surroundings. Either can then run without changing the other.
func (r *Resolver) CopyTo(other *Resolver) {
	if *other = *r; r.life.frozen != nil {
		frozen := *r.life.frozen
		other.life.frozen = &frozen
	}
}
