package keyset

import (
	"slices"

	"halvard.example/rollcall/plan"
)

// A Layout is a time in which no site arrives, or changes in more than its capacity.
//
// Every layout has all of the plan's sites. One that has yet to arrive has no share and no limit, and otherwise mirrors
// another. So whatever asks of all sites gets the answer that it would without that one.
type Layout struct {
	Span
	Sites []Site
}

// LayoutAt returns that of a moment.
func (t *Timeline) LayoutAt(at int64) *Layout {
	return &t.Layouts[slices.IndexFunc(t.Layouts, func(l Layout) bool { return at < l.To || l.To == Never })]
}

// Arrived counts the sites that are in service before a moment. They come first.
func (t *Timeline) Arrived(before int64) int {
	if i := slices.IndexFunc(t.Sites, func(s Site) bool { return s.From >= before }); i >= 0 {
		return i
	}
	return len(t.Sites)
}

// Mirrored returns the site that stands for one which has yet to arrive: the first with a share.
func (t *Timeline) Mirrored() int {
	return slices.IndexFunc(t.Layouts[0].Sites, func(s Site) bool { return s.Share > 0 })
}

func layouts(p *plan.Plan) (all []Layout) {
	planned, lasting := p.Layouts(), sites(p)
	mirrored := slices.IndexFunc(planned[0].Sites, func(s plan.Site) bool { return s.Share > 0 })
	for i := len(planned[0].Sites); i < len(lasting); i++ {
		lasting[i].mirror(&lasting[mirrored])
	}
	for k, layout := range planned {
		all = append(all, Layout{Span{From: layout.From, To: Never}, slices.Clone(lasting)})
		for i := range lasting {
			site, given := &all[k].Sites[i], layout.Sites[mirrored]
			if i < len(layout.Sites) {
				given = layout.Sites[i]
				site.Share, site.Connections = given.Share, valueOr(given.TCPConnections, 0)
				site.Idle = given.TCPIdle
			}
			site.MaxReply, site.Cookies = given.MaxReply, !given.NoCookies
			site.Soonest, site.Propagation = given.Propagation, given.Propagation
			if k > 0 {
				all[k-1].To = layout.From
				last := &all[k-1].Sites[i]
				site.Soonest = min(site.Soonest, last.Soonest)
				site.Propagation = max(site.Propagation, last.Propagation)
			}
			if own := &lasting[i]; k == 0 || own.delays[len(own.delays)-1].seconds != given.Propagation {
				own.delays = append(own.delays, delay{layout.From, given.Propagation})
			}
		}
	}
	for _, layout := range all {
		for i := range lasting {
			layout.Sites[i].delays = lasting[i].delays
		}
	}
	return all
}

// mirror gives a site another's outages and freezes, and no limit, until it arrives.
func (s *Site) mirror(other *Site) {
	joined := func(theirs, own []Span) []Span {
		for _, span := range theirs {
			if span.From < s.From {
				own = append(own, Span{From: span.From, To: min(span.To, s.From)})
			}
		}
		return Merge(own)
	}
	s.Frozen = joined(other.Frozen, s.Frozen)
	for transport := range Transports {
		s.Outages[transport] = joined(other.Outages[transport], s.Outages[transport])
		s.Changes[transport] = slices.Insert(s.Changes[transport], 0, Change{s.From, s.Capacity[transport]})
		s.Capacity[transport] = Unlimited
	}
}

// A delay is a site's propagation, for what is signed from a moment on.
type delay struct{ from, seconds int64 }

// Reaches returns when a zone at least as new as a moment at the signer gets to the site, unless that is frozen.
func (s *Site) Reaches(signed int64) int64 {
	first, until := Never, Never
	for _, d := range slices.Backward(s.delays) {
		if until <= signed && until != Never {
			break
		}
		first, until = min(first, max(signed, d.from)+d.seconds), d.from
	}
	return first
}

// Newest returns the last moment at the signer whose zone has got to the site by another, unless that is frozen.
func (s *Site) Newest(at int64) int64 {
	until := Never
	for _, d := range slices.Backward(s.delays[1:]) {
		if d.from+d.seconds <= at {
			return min(at-d.seconds, until-1)
		}
		until = d.from
	}
	return min(at-s.delays[0].seconds, until-1)
}
