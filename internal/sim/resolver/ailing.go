package resolver

import (
	"math/bits"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A siteState has a bit for each site that is up, and for each of those that has TCP, or serves such a set.
type siteState struct {
	up, tcp, unsound, expired uint64
	// ttl is the longest of their sets, whether or not they are up.
	ttl int64
	// asked is unset in the zero value, which says nothing of any site.
	asked bool
}

// sitesAt returns the state of some sites in a second, and until when it holds. RRSIGs count as expired so late.
func (w *World) sitesAt(now int64, sites uint64, late int64) (s siteState, until int64) {
	s.asked, until = true, keyset.Never
	for ; sites != 0; sites &= sites - 1 {
		site := bits.TrailingZeros64(sites)
		out, changes := keyset.Within(w.Sites[site].Outages[keyset.UDP], now)
		noTCP, tcpChanges := keyset.Within(w.Sites[site].Outages[keyset.TCP], now)
		served := w.Served[site].Stretches[w.Served[site].At(now)]
		set := &w.Sets[served.Set]
		until, s.ttl = min(until, changes, tcpChanges, served.To), max(s.ttl, set.TTL)
		if out {
			continue
		}
		s.up |= 1 << site
		if !noTCP {
			s.tcp |= 1 << site
		}
		switch expires := set.Expiration + late + 1; {
		case isUnsound(set):
			s.unsound |= 1 << site
		case expires <= now:
			s.expired |= 1 << site
		default:
			until = min(until, expires)
		}
	}
	return s, until
}

// causesAt returns those of which the sets of some sites fail a resolver.
func (s siteState) causesAt(sites uint64) (causes verdict.CauseSet) {
	if s.unsound&sites != 0 {
		causes |= verdict.SetOf(verdict.BadSignatures)
	}
	if s.expired&sites != 0 {
		causes |= verdict.SetOf(verdict.SignatureExpired)
	}
	return causes
}

func (w *World) findAiling() (spans []keyset.Span) {
	for site := range w.Sites {
		spans = append(spans, w.Sites[site].Outages[keyset.UDP]...)
		for _, s := range w.Served[site].Stretches {
			if set := &w.Sets[s.Set]; !isUnsound(set) {
				s.From = max(s.From, set.Expiration+1)
			}
			if s.From < s.To {
				spans = append(spans, s.Span)
			}
		}
	}
	return keyset.Merge(spans)
}
