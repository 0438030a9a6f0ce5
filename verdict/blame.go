package verdict

// LacksKey reports whether the cause says why a resolver does not hold the signing key.
func (c Cause) LacksKey() bool {
	return c == LostState || c == MissedSightings || c == ShortOverlap || c == StaleAnchor || c == LateStart
}

// Blame weighs the causes of one resolver's failures, to find the one that matters most. The zero value is ready.
//
// A resolver that lacks the new key may stop validating when the old one is revoked. That time
// also counts against the cause for which it lacked the key, since that is what there is to mend.
type Blame struct {
	seconds [Causes]int64
	lacking Cause
}

// Add counts some time spent failing. Calls must be in order of time.
func (b *Blame) Add(cause Cause, seconds int64) {
	b.seconds[cause] += seconds
	if cause.LacksKey() {
		b.lacking = cause
	} else if cause == ValidationOff && b.lacking != NoCause {
		b.seconds[b.lacking] += seconds
	}
}

// AddRecord counts the time spent failing in one phase.
func (b *Blame) AddRecord(r Record) {
	for cause, seconds := range r.Causes() {
		b.Add(cause, seconds)
	}
}

// Seconds returns the time for which a cause is to blame.
func (b *Blame) Seconds(cause Cause) int64 { return b.seconds[cause] }
