package plan

import (
	"cmp"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/input"
)

func (r *reader) sites(fields input.Fields) {
	for i, value := range limited(fields.Get("sites"), MaxSites) {
		site := value.Fields(append(settings(), "name", "from", "outages", "frozen", "changes")...)
		name := label(site.Need("name"))
		if slices.ContainsFunc(r.Sites, func(s Site) bool { return s.Name == name }) {
			site.Get("name").Failf("two sites are called %q", name).WithFix("give each its own name")
		}
		r.Sites = append(r.Sites, Site{
			Name:         name,
			UDPPerSecond: capacity(site.Get("udp_per_second")),
			TCPPerSecond: capacity(site.Get("tcp_per_second")),
			Propagation:  length(site.Get("propagation"), 0, 0),
			MaxReply:     maxReply(site.Get("max_reply")),
			NoCookies:    !flag(site.Get("cookies"), true),
			Outages:      r.outages(site.Get("outages")),
			Frozen:       r.frozen(site.Get("frozen")),
		})
		r.Sites[i].TCPConnections, r.Sites[i].TCPIdle = connections(site, Site{})
		r.Sites[i].Changes = r.changes(site.Get("changes"), r.Sites[i])
		r.arrival(site, &r.Sites[i])
	}
	if len(r.Sites) == 0 {
		r.Sites, r.givenShares = []Site{{Name: "root", MaxReply: DefaultMaxReply}}, []*int64{nil}
	}
	shares, total := balance(r.givenShares)
	if shares == nil {
		fields.Get("sites").Failf("the shares add up to %s", input.FormatShare(total)).
			WithFix("make them add up to 100%%, apart from those of sites with a from")
		return
	}
	for i, share := range shares {
		r.Sites[i].Share = share
	}
	r.checkLayouts(fields.Get("sites"))
}

// settings names what a site has, and a change can give it.
func settings() []string {
	return []string{
		"share", "udp_per_second", "tcp_per_second", "tcp_connections", "tcp_idle",
		"propagation", "max_reply", "cookies",
	}
}

// given returns nil for a value that is left out.
func given[T any](value input.Value, read func(input.Value) T) *T {
	if !value.Present() {
		return nil
	}
	return new(read(value))
}

// arrival reads when the last site so far goes into service, and its share. That of a latecomer is an equal one.
func (r *reader) arrival(fields input.Fields, site *Site) {
	share, from := given(fields.Get("share"), input.Value.Share), fields.Get("from")
	site.From = given(from, r.time)
	if n := len(r.Sites); n == 1 && site.From != nil || n > 1 && site.Arrives() < r.Sites[n-2].Arrives() {
		fields.Get("name").Failf("the site %s is out of order", site.Name).
			WithFix("begin with a site that has no from, and list those with one last, in order of time")
	}
	if site.From == nil {
		r.givenShares = append(r.givenShares, share)
		return
	}
	site.Share = *cmp.Or(share, new(input.Whole/int64(len(r.Sites))))
	if slices.ContainsFunc(site.Outages, func(o Outage) bool { return o.From < *site.From }) ||
		slices.ContainsFunc(site.Frozen, func(f Period) bool { return f.From < *site.From }) ||
		len(site.Changes) > 0 && site.Changes[0].At < *site.From {
		from.Failf("the site %s has an outage, a freeze or a change before it is in service", site.Name).
			WithFix("give those a date from %s on", r.Date(*site.From))
	}
}

func (r *reader) checkLayouts(sites input.Value) {
	layouts, ok := r.layouts()
	last := layouts[len(layouts)-1]
	switch {
	case len(layouts) > 1+MaxLayouts:
		sites.Failf("sites arrive, or change in more than a rate, on over %d dates", MaxLayouts).
			WithFix("let some of those changes share a date")
	case !ok:
		sites.Failf("the shares cannot add up on %s", r.Date(last.From)).
			WithFix("give no more than 100%% on that date, and less only if another site can take the rest")
	}
	for _, s := range layouts[0].Sites {
		if s.Share == 0 && slices.ContainsFunc(s.Changes, func(c Change) bool { return c.Share != nil }) {
			sites.Failf("the site %s begins without a share, and cannot get one", s.Name).WithFix("give it a from")
		}
	}
}

// balance divides what is left among the sites without a share, then makes the sum exact.
// It returns no shares if their total is too far from the whole.
func balance(given []*int64) (shares []int64, total int64) {
	// Shares are rounded when written, as in three times 33%.
	const tolerance = input.Whole / 100
	var unshared int64
	for _, share := range given {
		if share == nil {
			unshared++
		} else {
			total += *share
		}
	}
	rest := max(input.Whole-total, 0) / max(unshared, 1)
	total += rest * unshared
	if total < input.Whole-tolerance || total > input.Whole+tolerance {
		return nil, total
	}
	var sum, dealt int64
	for i, share := range given {
		sum += *cmp.Or(share, &rest)
		shares = append(shares, sum*input.Whole/total-dealt)
		dealt += shares[i]
	}
	return shares, total
}

func capacity(value input.Value) *int64 {
	if !value.Present() {
		return nil
	}
	if value.Int() < 0 {
		value.Failf("a capacity cannot be negative").WithFix("leave it out for no limit")
	}
	return new(value.Int())
}

// connections returns those of a site, or of a change to one that was otherwise.
func connections(site input.Fields, was Site) (most *int64, idle int64) {
	most = cmp.Or(capacity(site.Get("tcp_connections")), was.TCPConnections)
	if most == nil {
		if site.Get("tcp_idle").Present() {
			site.Get("tcp_idle").Failf("it has no effect without tcp_connections").WithFix("give both, or neither")
		}
		return nil, 0
	}
	idle = length(site.Get("tcp_idle"), 1, cmp.Or(was.TCPIdle, DefaultTCPIdle))
	if *most < idle {
		blamed := site.Get("tcp_connections")
		if !blamed.Present() {
			blamed = site.Get("tcp_idle")
		}
		blamed.Failf("%d connections that stay for %s answer under one query a second",
			*most, input.FormatDuration(idle)).
			WithFix("give at least %d, a shorter tcp_idle, or tcp_per_second: 0 in their place", idle)
	}
	return most, idle
}

func maxReply(value input.Value) int {
	if !value.Present() {
		return DefaultMaxReply
	}
	bytes := value.Int()
	if bytes < dns.MinMsgSize || bytes > dns.MaxMsgSize {
		value.Failf("%d is out of range", bytes).WithFix("give %d to %d bytes", dns.MinMsgSize, dns.MaxMsgSize)
	}
	return int(bytes)
}

func (r *reader) outages(value input.Value) (outages []Outage) {
	for _, item := range limited(value, MaxOutages) {
		fields := item.Fields("from", "for", "transport")
		period := r.period(fields)
		outage := Outage{From: period.From, For: period.For}
		if transport := fields.Get("transport").OneOf("udp", "tcp", "both"); transport != "both" {
			outage.Transport = transport
		}
		outages = append(outages, outage)
	}
	return outages
}

func (r *reader) period(fields input.Fields) Period {
	return Period{From: r.time(fields.Need("from")), For: length(fields.Need("for"), 1, 0)}
}

func (r *reader) frozen(value input.Value) (periods []Period) {
	for _, item := range limited(value, MaxOutages) {
		periods = append(periods, r.period(item.Fields("from", "for")))
	}
	return periods
}

func (r *reader) changes(value input.Value, site Site) (changes []Change) {
	for i, item := range limited(value, MaxOutages) {
		fields := item.Fields(append(settings(), "at")...)
		change := Change{
			At:             r.time(fields.Need("at")),
			UDPPerSecond:   capacity(fields.Get("udp_per_second")),
			TCPPerSecond:   capacity(fields.Get("tcp_per_second")),
			TCPConnections: capacity(fields.Get("tcp_connections")),
			TCPIdle:        length(fields.Get("tcp_idle"), 1, 0),
			Share:          given(fields.Get("share"), input.Value.Share),
			Propagation:    given(fields.Get("propagation"), func(v input.Value) int64 { return length(v, 0, 0) }),
			MaxReply:       *cmp.Or(given(fields.Get("max_reply"), maxReply), new(0)),
			Cookies:        given(fields.Get("cookies"), func(v input.Value) bool { return flag(v, true) }),
		}
		site.TCPConnections, site.TCPIdle = connections(fields, site)
		if change == (Change{At: change.At}) {
			item.Failf("the change gives no setting").WithFix("add any of %s", strings.Join(settings(), ", "))
		}
		if i > 0 && change.At <= changes[i-1].At {
			item.Failf("%s is not after the change before it", r.Date(change.At)).
				WithFix("list the changes in order of time")
		}
		changes = append(changes, change)
	}
	return changes
}
