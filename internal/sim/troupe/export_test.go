package troupe

// Starts returns how often its actors have been taken from the origin.
func (t *Troupe) Starts() (starts int64) {
	for _, tier := range t.tiers {
		for _, p := range tier {
			starts += p.player.Starts
		}
	}
	return starts
}
