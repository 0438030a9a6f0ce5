package report

// Add counts other bursts in. They may be nil.
func (b *Bursts) Add(other *Bursts) {
	if other == nil {
		return
	}
	b.Count += other.Count
	b.Seconds += other.Seconds
	b.Dropped += other.Dropped
	if other.Peak > b.Peak {
		b.Peak, b.PeakAt = other.Peak, other.PeakAt
	}
}

// AddOne counts one more burst in.
func (b *Bursts) AddOne(burst Burst) {
	b.Add(&Bursts{Count: 1, Seconds: burst.Seconds, Peak: burst.Peak, PeakAt: burst.PeakAt, Dropped: burst.Dropped})
}
