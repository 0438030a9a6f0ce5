package troupe

// Legs returns through how many lulls its actors have coasted, which they do on their way from the origin.
func (t *Troupe) Legs() (legs int64) {
	for _, tier := range t.tiers {
		for _, p := range tier {
			legs += p.player.Legs
		}
	}
	return legs
}
