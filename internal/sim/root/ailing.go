package root

import (
	"math/bits"
	"slices"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
)

// A SiteState has a bit for each site that is up, and for each of those that has TCP, or serves such a set.
type SiteState struct {
	Up, TCP, Unsound, Expired uint64
	// ttl is the longest of their sets, whether or not they are up.
	ttl int64
	// Asked is unset in the zero value, which says nothing of any site.
	Asked bool
}

// SitesAt returns the state of some sites in a second, and until when it holds. RRSIGs count as expired so late.
func (w *World) SitesAt(now int64, sites uint64, late int64) (s SiteState, until int64) {
	s.Asked, until = true, keyset.Never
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
		s.Up |= 1 << site
		if !noTCP {
			s.TCP |= 1 << site
		}
		switch expires := set.Expiration + late + 1; {
		case IsUnsound(set):
			s.Unsound |= 1 << site
		case expires <= now:
			s.Expired |= 1 << site
		default:
			until = min(until, expires)
		}
	}
	return s, until
}

// CausesAt returns those of which the sets of some sites fail a resolver.
func (s SiteState) CausesAt(sites uint64) (causes verdict.CauseSet) {
	if s.Unsound&sites != 0 {
		causes |= verdict.SetOf(verdict.BadSignatures)
	}
	if s.Expired&sites != 0 {
		causes |= verdict.SetOf(verdict.SignatureExpired)
	}
	return causes
}

func (w *World) findAiling() (spans []keyset.Span) {
	for site := range w.Sites {
		spans = append(spans, w.Sites[site].Outages[keyset.UDP]...)
		for _, s := range w.Served[site].Stretches {
			if set := &w.Sets[s.Set]; !IsUnsound(set) {
				s.From = max(s.From, set.Expiration+1)
			}
			if s.From < s.To {
				spans = append(spans, s.Span)
			}
		}
	}
	return keyset.Merge(spans)
}

// findOutages returns the times in which one of several sites is out, over either transport.
func (w *World) findOutages() []keyset.Span {
	var outages []keyset.Span
	open := 0
	for i := range w.Sites {
		if site := &w.Sites[i]; site.Share > 0 {
			open++
			outages = slices.Concat(outages, site.Outages[keyset.UDP], site.Outages[keyset.TCP])
		}
	}
	if open < 2 {
		return nil
	}
	return keyset.Merge(outages)
}

// SitesSilent reports whether so many sites are out that a program may spend all its tries on them, and when that
// may change (gives_up_on_silent_sites). A real one has given up with one site fewer than it has tries.
func (w *World) SitesSilent(p *profile.Profile, now int64) (silent bool, until int64) {
	if !p.GivesUpOnSilentSites || len(w.OneSiteOut) == 0 || w.Arrived(w.Lasts.From+1) < p.Tries {
		return false, keyset.Never
	}
	out, until := 0, keyset.Never
	for i := range w.Sites {
		isOut, changes := keyset.Within(w.Sites[i].Outages[keyset.UDP], now)
		until = min(until, changes)
		if isOut && w.Sites[i].Share > 0 {
			out++
		}
	}
	return out >= max(p.Tries-1, 1), until
}
