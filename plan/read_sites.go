package plan

import (
	"cmp"
	"slices"

	"github.com/miekg/dns"

	"halvard.example/rollcall/internal/base/input"
)

func (r *reader) sites(fields input.Fields) {
	for i, value := range limited(fields.Get("sites"), MaxSites) {
		site := value.Fields("name", "share", "udp_per_second", "tcp_per_second", "tcp_connections", "tcp_idle",
			"propagation", "max_reply", "cookies", "outages", "frozen", "changes")
		name := label(site.Need("name"))
		if slices.ContainsFunc(r.Sites, func(s Site) bool { return s.Name == name }) {
			site.Get("name").Failf("two sites are called %q", name).WithFix("give each its own name")
		}
		r.givenShares = append(r.givenShares, nil)
		if share := site.Get("share"); share.Present() {
			r.givenShares[i] = new(share.Share())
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
			Changes:      r.changes(site.Get("changes")),
		})
		r.Sites[i].TCPConnections, r.Sites[i].TCPIdle = connections(site)
	}
	if len(r.Sites) == 0 {
		r.Sites, r.givenShares = []Site{{Name: "root", MaxReply: DefaultMaxReply}}, []*int64{nil}
	}
	shares, total := balance(r.givenShares)
	if shares == nil {
		fields.Get("sites").Failf("the shares add up to %s", input.FormatShare(total)).
			WithFix("make them add up to 100%%")
	}
	for i, share := range shares {
		r.Sites[i].Share = share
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

func connections(site input.Fields) (most *int64, idle int64) {
	most = capacity(site.Get("tcp_connections"))
	if most == nil {
		if site.Get("tcp_idle").Present() {
			site.Get("tcp_idle").Failf("it has no effect without tcp_connections").WithFix("give both, or neither")
		}
		return nil, 0
	}
	idle = length(site.Get("tcp_idle"), 1, DefaultTCPIdle)
	if *most < idle {
		site.Get("tcp_connections").
			Failf("%d connections that stay for %s answer under one query a second", *most, input.FormatDuration(idle)).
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

func (r *reader) changes(value input.Value) (changes []Change) {
	for i, item := range limited(value, MaxOutages) {
		fields := item.Fields("at", "udp_per_second", "tcp_per_second")
		change := Change{
			r.time(fields.Need("at")), capacity(fields.Get("udp_per_second")), capacity(fields.Get("tcp_per_second")),
		}
		if change.UDPPerSecond == nil && change.TCPPerSecond == nil {
			item.Failf("the change gives no capacity").WithFix("add udp_per_second or tcp_per_second")
		}
		if i > 0 && change.At <= changes[i-1].At {
			item.Failf("%s is not after the change before it", r.Date(change.At)).
				WithFix("list the changes in order of time")
		}
		changes = append(changes, change)
	}
	return changes
}
