package whatif

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
)

func (d *Draft) addFields() {
	d.addDates()
	d.addZone()
	for site := range d.base.Sites {
		d.addCapacity(site, "udp")
		d.addCapacity(site, "tcp")
	}
	d.addLimits()
}

func (d *Draft) addDates() {
	for i, step := range d.base.Steps {
		d.Dates = append(d.Dates,
			&Field{Key: fmt.Sprint("at-", i), Label: step.ID, Was: d.base.Date(step.At), Fixed: i < d.past})
	}
	setEnd := func(p *plan.Plan, text string) (err error) {
		p.End, err = sweep.Resolve(d.base, d.base.End, text)
		return err
	}
	d.Dates = append(d.Dates, &Field{Key: "end", Label: "end", Was: d.base.Date(d.base.End), set: setEnd})
}

// A unit is how a number is written.
type unit struct {
	parse  func(string) (int64, error)
	format func(int64) string
}

var (
	duration = unit{input.ParseDuration, input.FormatDuration}
	lifetime = unit{parseTTL, input.FormatDuration}
	share    = unit{input.ParseLimit, input.FormatShare}
)

// parseTTL refuses 0s as a file's reader does. In a plan it would stand for a TTL that is not given.
func parseTTL(text string) (int64, error) {
	seconds, err := input.ParseDuration(text)
	if err == nil && seconds == 0 {
		err = fault.BadInputf("0s is out of range").WithFix("give at least 1s")
	}
	return seconds, err
}

// field returns one for the number at some place in a plan.
func (u unit) field(key string, base *plan.Plan, place func(*plan.Plan) *int64) *Field {
	return &Field{Key: key, Label: key, Was: u.format(*place(base)), set: func(p *plan.Plan, text string) (err error) {
		*place(p), err = u.parse(text)
		return err
	}}
}

// optional lets the field be empty.
func (f *Field) optional(blank string, isBlank bool, unset func(*plan.Plan)) *Field {
	set := f.set
	f.Blank, f.set = blank, func(p *plan.Plan, text string) error {
		if text != "" {
			return set(p, text)
		}
		unset(p)
		return nil
	}
	if isBlank {
		f.Was = ""
	}
	return f
}

func (d *Draft) addZone() {
	maxTTL := &Field{Key: "max_ttl", Label: "max_ttl", Was: lifetime.format(d.base.Zone.MaxTTL)}
	maxTTL.set = func(p *plan.Plan, text string) error {
		seconds, err := lifetime.parse(text)
		p.GiveMaxTTL(seconds)
		return err
	}
	d.Zone = []*Field{
		duration.field("dnskey_ttl", d.base, func(p *plan.Plan) *int64 { return &p.Zone.DNSKEYTTL }),
		maxTTL.optional("as dnskey_ttl", d.base.GivenMaxTTL() == 0, func(p *plan.Plan) { p.GiveMaxTTL(0) }),
		duration.field("signature_validity", d.base, func(p *plan.Plan) *int64 { return &p.Zone.SignatureValidity }),
		duration.field("resign_every", d.base, func(p *plan.Plan) *int64 { return &p.Zone.ResignEvery }),
	}
	for _, f := range d.Zone {
		f.Fixed = d.past > 0
	}
	for i := d.past; i < len(d.base.Steps); i++ {
		ttl := func(p *plan.Plan) *int64 { return &p.Steps[i].DNSKEYTTL }
		f := lifetime.field(fmt.Sprint("ttl-", i), d.base, ttl)
		f.Label = "dnskey_ttl from " + d.base.Steps[i].ID
		d.Zone = append(d.Zone, f.optional("as before", *ttl(d.base) == 0, func(p *plan.Plan) { *ttl(p) = 0 }))
	}
}

// addCapacity adds a field for the plan's start or a real rollover's last step, and one for each later change.
func (d *Draft) addCapacity(site int, transport string) {
	of := func(udp, tcp **int64) **int64 { return map[string]**int64{"udp": udp, "tcp": tcp}[transport] }
	s, times := d.base.Sites[site], []int64{plan.Always}
	if d.past > 0 && s.Arrives() < d.base.Steps[d.past-1].At {
		times[0] = d.base.Steps[d.past-1].At
	}
	values := []*int64{*of(&s.UDPPerSecond, &s.TCPPerSecond)}
	for _, c := range s.Changes {
		if value := *of(&c.UDPPerSecond, &c.TCPPerSecond); value != nil && c.At <= times[0] {
			values[0] = value
		} else if value != nil {
			times, values = append(times, c.At), append(values, value)
		}
	}
	for i, at := range times {
		f := &Field{Key: fmt.Sprint(transport, "-", site, "-", i), Label: s.Name + " " + transport, Blank: "no limit"}
		if values[i] != nil {
			f.Was = strconv.FormatInt(*values[i], 10)
		}
		f.set = func(p *plan.Plan, text string) error {
			value, err := input.ParseInt(text)
			*of(capacityFrom(&p.Sites[site], at)) = &value
			return err
		}
		if at == plan.Always {
			f.optional(f.Blank, false, func(p *plan.Plan) { *of(capacityFrom(&p.Sites[site], at)) = nil })
		} else {
			f.Label += " from " + d.base.Date(at)
		}
		d.Capacity = append(d.Capacity, f)
	}
}

// capacityFrom returns where a site has its capacities from some time on. It adds a change if it must.
func capacityFrom(s *plan.Site, at int64) (udp, tcp **int64) {
	if at == plan.Always {
		return &s.UDPPerSecond, &s.TCPPerSecond
	}
	byTime := func(c plan.Change, at int64) int { return cmp.Compare(c.At, at) }
	i, found := slices.BinarySearchFunc(s.Changes, at, byTime)
	if !found {
		s.Changes = slices.Insert(s.Changes, i, plan.Change{At: at})
	}
	return &s.Changes[i].UDPPerSecond, &s.Changes[i].TCPPerSecond
}

func (d *Draft) addLimits() {
	none := d.base.Limits == nil
	shown := &plan.Plan{Limits: new(*cmp.Or(d.base.Limits, &plan.Limits{After: plan.DefaultGrace}))}
	defaultPeak, defaultExposed := shown.Limits.PeakPPB == nil, shown.Limits.UsersExposedPPB == nil
	d.Limits = []*Field{
		share.field("users_failing", shown, func(p *plan.Plan) *int64 {
			p.Limits = cmp.Or(p.Limits, &plan.Limits{After: plan.DefaultGrace})
			return &p.Limits.UsersFailingPPB
		}).optional("no limits", none, func(p *plan.Plan) { p.Limits = nil }),
		share.field("peak", shown, func(p *plan.Plan) *int64 {
			p.Limits.PeakPPB = new(p.Limits.Peak())
			return p.Limits.PeakPPB
		}).optional("ten times that", defaultPeak, func(p *plan.Plan) { p.Limits.PeakPPB = nil }),
		duration.field("after", shown, func(p *plan.Plan) *int64 { return &p.Limits.After }),
		duration.field("for", shown, func(p *plan.Plan) *int64 { return &p.Limits.For }),
		share.field("users_exposed", shown, func(p *plan.Plan) *int64 {
			p.Limits.UsersExposedPPB = new(p.Limits.UsersExposed())
			return p.Limits.UsersExposedPPB
		}).optional("as users_failing", defaultExposed, func(p *plan.Plan) { p.Limits.UsersExposedPPB = nil }),
	}
	for _, f := range d.Limits[1:] {
		set := f.set
		f.set = func(p *plan.Plan, text string) error {
			if p.Limits == nil {
				return fault.BadInputf("%s needs users_failing", f.Label)
			}
			return set(p, text)
		}
	}
}
