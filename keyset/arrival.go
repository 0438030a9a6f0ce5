package keyset

import "halvard.example/rollcall/plan"

// Arrival returns when some site serves what the signer is due to sign at a moment, and none an older set
// that is still valid. A stopped signer and a frozen site can put that off beyond the plan's end.
func (t *Timeline) Arrival(zone plan.Zone, due int64) int64 {
	signed := resumed(faults(zone, plan.SignerStopped), due)
	first, last := Never, signed
	for i := range t.Sites {
		unhindered := t.Sites[i].Reaches(signed)
		thawed := resumed(t.Sites[i].Frozen, unhindered)
		held, _ := t.Served(i, unhindered)
		first, last = min(first, thawed), max(last, unhindered, min(thawed, t.Sets[held].Expiration+1))
	}
	return max(first, last)
}

// SoundFrom returns a function that finds the first moment, from a given one on, at which some site answers and no
// bad signature is about.
func (t *Timeline) SoundFrom(zone plan.Zone) func(at int64) int64 {
	bad := faults(zone, plan.BadSignatures)
	for i, span := range bad {
		bad[i] = Span{From: Never, To: t.Arrival(zone, span.To)}
		for _, site := range t.Sites {
			bad[i].From = min(bad[i].From, site.Reaches(span.From))
		}
	}
	bad = Merge(bad)
	return func(at int64) int64 { return t.firstSound(bad, at) }
}

func (t *Timeline) firstSound(bad []Span, at int64) int64 {
	for {
		layout := t.LayoutAt(at)
		answers := layout.To
		for _, site := range layout.Sites {
			if site.Share > 0 {
				answers = min(answers, resumed(site.Outages[UDP], at))
			}
		}
		at = resumed(bad, answers)
		if at == answers && (at < layout.To || at == Never) {
			return at
		}
	}
}

// Lag returns how far, by propagation alone, the slowest of the sites that resolvers choose from is behind the fastest.
func (t *Timeline) Lag() int64 {
	fastest, slowest := Never, int64(0)
	for i := range t.Sites {
		if site := &t.Sites[i]; site.Share > 0 {
			fastest, slowest = min(fastest, site.Soonest), max(slowest, site.Propagation)
		}
	}
	return slowest - fastest
}
