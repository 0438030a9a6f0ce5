package keyset

import "halvard.example/rollcall/plan"

// Arrival returns when some site serves what the signer is due to sign at a moment, and none an older set
// that is still valid. A stopped signer and a frozen site can put that off beyond the plan's end.
func (t *Timeline) Arrival(zone plan.Zone, due int64) int64 {
	signed := resumed(faults(zone, plan.SignerStopped), due)
	first, last := Never, signed
	for i := range t.Sites {
		unhindered := signed + t.Sites[i].Propagation
		thawed := resumed(t.Sites[i].Frozen, unhindered)
		held, _ := t.Served(i, unhindered)
		first, last = min(first, thawed), max(last, unhindered, min(thawed, t.Sets[held].Expiration+1))
	}
	return max(first, last)
}

// SoundFrom returns a function that finds the first moment, from a given one on, at which some site answers and no
// bad signature is about.
func (t *Timeline) SoundFrom(zone plan.Zone) func(at int64) int64 {
	fastest := Never
	for i := range t.Sites {
		fastest = min(fastest, t.Sites[i].Propagation)
	}
	bad := faults(zone, plan.BadSignatures)
	for i, span := range bad {
		bad[i] = Span{From: span.From + fastest, To: t.Arrival(zone, span.To)}
	}
	bad = Merge(bad)
	return func(at int64) int64 { return t.firstSound(bad, at) }
}

func (t *Timeline) firstSound(bad []Span, at int64) int64 {
	for {
		answers := Never
		for i := range t.Sites {
			if t.Sites[i].Share > 0 {
				answers = min(answers, resumed(t.Sites[i].Outages[UDP], at))
			}
		}
		at = resumed(bad, answers)
		if at == answers {
			return at
		}
	}
}

// Lag returns how far, by propagation alone, the slowest of the sites that resolvers choose from is behind the fastest.
func (t *Timeline) Lag() int64 {
	fastest, slowest := Never, int64(0)
	for i := range t.Sites {
		if site := &t.Sites[i]; site.Share > 0 {
			fastest, slowest = min(fastest, site.Propagation), max(slowest, site.Propagation)
		}
	}
	return slowest - fastest
}
