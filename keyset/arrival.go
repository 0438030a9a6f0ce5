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

// AllSites has a bit for any.
const AllSites = ^uint64(0)

// Reach returns when what is signed at a moment gets to the first and the last of some sites, unless they are frozen.
// Each has the delay that holds for that moment.
func (t *Timeline) Reach(sites uint64, signed int64) (first, last int64) {
	first, last = Never, Always
	for i := range t.Sites {
		if sites>>i&1 != 0 {
			at := t.Sites[i].Reaches(signed)
			first, last = min(first, at), max(last, at)
		}
	}
	return first, last
}

// ReachesAny returns the first of Reach for all sites.
func (t *Timeline) ReachesAny(signed int64) int64 {
	first, _ := t.Reach(AllSites, signed)
	return first
}

// ReachesAll returns the last.
func (t *Timeline) ReachesAll(signed int64) int64 {
	_, last := t.Reach(AllSites, signed)
	return last
}

// Spread is Reach for the sites that resolvers choose from, each in the times in which it has a share.
func (t *Timeline) Spread(signed int64) (first, last int64) {
	first, last = Never, signed
	for _, layout := range t.Layouts {
		for _, site := range layout.Sites {
			at := site.Reaches(signed)
			if site.Share > 0 && at < layout.To {
				first = min(first, max(at, layout.From))
			}
			if site.Share > 0 && at > layout.From {
				last = max(last, min(at, layout.To))
			}
		}
	}
	return first, last
}

// Lag bounds how far, by propagation alone, one of those has been behind another so far. It goes by Sites.
func (t *Timeline) Lag() int64 {
	fastest, slowest := Never, int64(0)
	for i := range t.Sites {
		if site := &t.Sites[i]; site.Share > 0 {
			fastest, slowest = min(fastest, site.Soonest), max(slowest, site.Propagation)
		}
	}
	return slowest - fastest
}
