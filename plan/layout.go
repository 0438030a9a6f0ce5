package plan

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
)

// MaxLayouts bounds the dates on which sites arrive, or change in more than a rate.
const MaxLayouts = 64

// A Layout is the sites in service from some time on, with the shares and settings that they have then.
// They are the first of the plan's. Their rates are still those from before any Change.
type Layout struct {
	From  int64
	Sites []Site
}

// reshapes reports whether a change gives anything but rates.
func (c Change) reshapes() bool {
	c.At = 0
	c.UDPPerSecond, c.TCPPerSecond = nil, nil
	return c != Change{}
}

// Arrives returns when the site goes into service, or Always.
func (s Site) Arrives() int64 { return *cmp.Or(s.From, new(Always)) }

// Layouts lists them in order. The first is from Always.
func (p *Plan) Layouts() []Layout {
	layouts, _ := p.layouts()
	return layouts
}

// SitesAt returns those of a moment's Layout.
func (p *Plan) SitesAt(at int64) (sites []Site) {
	for _, layout := range p.Layouts() {
		if layout.From <= at {
			sites = layout.Sites
		}
	}
	return sites
}

// layouts stops at the first whose shares cannot add up.
func (p *Plan) layouts() (layouts []Layout, ok bool) {
	moments := []int64{Always}
	for _, s := range p.Sites {
		moments = append(moments, s.Arrives())
		for _, c := range s.Changes {
			if c.reshapes() {
				moments = append(moments, c.At)
			}
		}
	}
	slices.Sort(moments)
	var sites []Site
	for _, at := range slices.Compact(moments) {
		sites = slices.Clone(sites)
		var given []*int64
		for i, s := range p.Sites {
			if s.Arrives() > at {
				break
			}
			var share *int64
			if i == len(sites) {
				sites, share = append(sites, s), &s.Share
			}
			if k := slices.IndexFunc(s.Changes, func(c Change) bool { return c.At == at }); k >= 0 {
				sites[i].apply(s.Changes[k])
				share = cmp.Or(s.Changes[k].Share, share)
			}
			given = append(given, share)
		}
		ok = at == Always || reshare(sites, given)
		layouts = append(layouts, Layout{at, sites})
		if !ok {
			break
		}
	}
	return layouts, ok
}

func (s *Site) apply(c Change) {
	s.Propagation, s.MaxReply = *cmp.Or(c.Propagation, &s.Propagation), cmp.Or(c.MaxReply, s.MaxReply)
	s.NoCookies = !*cmp.Or(c.Cookies, new(!s.NoCookies))
	s.TCPConnections = cmp.Or(c.TCPConnections, s.TCPConnections)
	if s.TCPConnections != nil {
		s.TCPIdle = cmp.Or(c.TCPIdle, s.TCPIdle, DefaultTCPIdle)
	}
}

// reshare gives some sites a share, and has the others divide the rest in the proportion that they had.
func reshare(sites []Site, given []*int64) (ok bool) {
	rest, had := input.Whole, int64(0)
	for i, share := range given {
		if share != nil {
			rest -= *share
		} else {
			had += sites[i].Share
		}
	}
	for i, share := range given {
		given[i] = cmp.Or(share, new(sites[i].Share*max(rest, 0)/max(had, 1)))
	}
	shares, _ := balance(given)
	for i, share := range shares {
		sites[i].Share = share
	}
	return shares != nil
}
