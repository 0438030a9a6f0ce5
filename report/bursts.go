package report

// Add counts other bursts in. They may be nil.
func (b *Bursts) Add(other *Bursts) {
	if other != nil {
		*b = Bursts{b.Count + other.Count, b.Seconds + other.Seconds, max(b.Peak, other.Peak), b.Dropped + other.Dropped}
	}
}

// AddOne counts one more burst in.
func (b *Bursts) AddOne(burst Burst) { b.Add(&Bursts{1, burst.Seconds, burst.Peak, burst.Dropped}) }
