package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// Denials are never played. Those over UDP are a site's everyday load, but those that need TCP compete with the key
// set. So they get a bound that takes in everybody, and a go needs room for that.

// denialGap is an assumption: no user asks for a name that does not exist more often, on average.
const denialGap = 5 * input.Minute

// denialUsers counts users by the paths of their names.
type denialUsers map[resolver.DenialPath]int64

// denialUsers counts them. If the plan has limits, the same pass finds the stakes.
func (r *Rehearsal) denialUsers(ctx context.Context) (denialUsers, error) {
	h := headcount{Denials: true, Stakes: r.Job.plan.Limits != nil}
	parts, err := r.countHeads(ctx, h)
	if err == nil && h.Stakes {
		r.heads.Store(&parts)
	}
	return denialsIn(parts), err
}

func denialsIn(parts []heads) denialUsers {
	all := denialUsers{}
	for i := range parts {
		all.add(parts[i].Denials, 1)
	}
	return all
}

// add counts others so many times: once, or minus once.
func (d denialUsers) add(other denialUsers, times int64) {
	for path, users := range other {
		d[path] += times * users
	}
}

// overTCP returns those who need it at a site, for a denial of some size. They leave a home that has none.
func (d denialUsers) overTCP(s *load.Schedule, site, bytes int, span keyset.Span) (sum int64) {
	sites := s.RegimeAt(span.From).Sites
	var homeless, shares int64
	for path, users := range d {
		switch {
		case !path.Joins(s, load.Crowd{Span: span, Site: site, Bytes: bytes}):
		case path.Home == site:
			sum += users
		default:
			homeless += users
		}
	}
	for i := range sites {
		if sites[i].InService() {
			shares += sites[i].Share
		}
	}
	share, shares := sites[site].Share, max(shares, 1)
	return sum + homeless/shares*share + homeless%shares*share/shares
}

// addDenials adds them to what the sites need, and notes where they may not fit.
func (r *Rehearsal) addDenials(ctx context.Context, c *census.Census) error {
	j, fits := r.Job, c.LeastBuffer
	for _, layout := range j.root.Layouts {
		for _, site := range layout.Sites {
			fits = min(fits, site.MaxReply)
		}
	}
	needsTCP := func(data root.ZoneData) bool { return data.DenialBytes+keyset.CookieBytes > fits }
	if !slices.ContainsFunc(j.root.DataSigned, needsTCP) {
		return nil
	}
	users, err := r.denialUsers(ctx)
	c.Denials = make([]census.Crowding, len(c.Sites))
	for phase := 0; phase < len(c.Sites) && err == nil; phase++ {
		if phase > 0 && c.Denials[phase-1].Displaces { // A hold-down may have been missed.
			c.Denials[phase] = c.Denials[phase-1]
		}
		for site := range c.Sites[phase] {
			c.Denials[phase].Add(j.crowding(users, phase, site, c))
		}
	}
	return err
}

// crowding returns the worst of a site in a phase. It gives the census the crowds, and what the lane needs.
func (j *Job) crowding(d denialUsers, phase, site int, c *census.Census) (worst census.Crowding) {
	const slight = 64 // The lottery rounds the load by as much.
	lane := &c.Sites[phase][site].TCP
	s, forKeys := j.schedule, lane.Needed
	span := s.SpanOf(phase)
	if phase == 0 && forKeys > 0 {
		span.From = s.Origin
	}
	for rest, bytes := range j.root.DenialSizes(site, span) {
		for ; rest.From < rest.To; rest.From = s.RegimeAt(rest.From).To {
			regime := s.RegimeAt(rest.From)
			crowd := load.Crowd{Span: rest, Site: site, Bytes: bytes}
			crowd.To = min(rest.To, regime.To)
			users := d.overTCP(s, site, bytes, crowd.Span)
			rate, capacity := (users+denialGap-1)/denialGap, regime.Sites[site].Capacity[keyset.TCP]
			if lane.Needed == 0 && rate > 0 {
				lane.NeededAt = s.Time(rest.From)
				lane.WhenNeeded = s.Above(s.LeastCapacity(site, keyset.TCP, span), site, keyset.TCP, lane.NeededAt)
			}
			lane.Needed = max(lane.Needed, forKeys+rate)
			if users > 0 && census.MostBehind(forKeys)+rate > capacity {
				if users > worst.Users {
					worst.Denials = report.Denials{Site: s.Sites[site].Name, PerSecond: rate, Capacity: capacity}
					worst.Users = users
				}
				if forKeys > 0 && users*slight/denialGap >= capacity {
					worst.Displaces, crowd.Displaces = true, true
					crowd.Bytes = max(bytes, int(regime.Sites[site].Bytes))
				}
				c.Crowds = append(c.Crowds, crowd)
			}
		}
	}
	return worst
}
