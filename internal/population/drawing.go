package population

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population/life"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// purposes addresses each field's draws by its name.
var purposes = func() (purposes [value.FieldCount]draw.Purpose) {
	for i, name := range value.FieldNames {
		purposes[i] = draw.NewPurpose("population." + name)
	}
	return purposes
}()

// drawing is one resolver being drawn.
type drawing struct {
	*program
	roster *Roster
	recipe *recipe
	key    draw.Key
	// rank is the N of a generated resolver's id.
	rank int64
}

// field and fieldOr are small enough to be inlined, so a field that is not written costs no call.
func (d *drawing) field(f int) place {
	if d.recipe[f] == 0 {
		return place{term: &absent}
	}
	return d.writtenField(f)
}

func (d *drawing) fieldOr(f int, otherwise int64) int64 {
	if d.recipe[f] == 0 {
		return otherwise
	}
	return d.writtenNumber(f, otherwise)
}

var absent term

func (d *drawing) writtenField(f int) place {
	r := d.recipe[f]
	if t := &d.terms[r]; t.op <= value.OpNumber {
		return place{term: t}
	}
	return d.at(r, d.key.For(purposes[f]))
}

func (d *drawing) writtenNumber(f int, otherwise int64) int64 {
	return d.number(d.writtenField(f), otherwise)
}

func (d *drawing) opaque() bool { return d.fieldOr(value.Updates, 0) == value.Opaque }

// begin draws all but the behaviours.
func (d *drawing) begin(r *Resolver) {
	const mostReused = 32
	if r.Changing && cap(r.Behaviours) > mostReused {
		r.Behaviours = nil
	} else if r.Changing { // Its behaviours may share their lists.
		clear(r.Behaviours[:cap(r.Behaviours)])
	}
	*r = Resolver{Key: d.key, Users: d.users(), Opaque: d.opaque(), Behaviours: r.Behaviours[:0]}
	r.Resized, r.Changing = d.resized(), d.field(value.SettingsBefore).count > 0
	if r.Opaque && d.hasOpenPath() {
		r.Opaque = false
		r.Changing, r.OpenPath = true, true
	}
}

func (d *drawing) resolver(r *Resolver) { d.eachBehaviour(r, true) }

// settingsOf is resolver without the schedules.
func (d *drawing) settingsOf(r *Resolver) { d.eachBehaviour(r, false) }

func (d *drawing) eachBehaviour(r *Resolver, withSchedules bool) {
	courses, _ := d.courses()
	retimed := d.retimed()
	add := func(candidate *drawing) {
		for i := range courses {
			v, as := &courses[i], *candidate
			var earlier recipe
			if r.Changing {
				earlier = v.over(*as.recipe)
				if r.Opaque && Updates(as.fieldOr(value.Updates, 0)) == Manual { // It may have been stuck then too.
					earlier[value.Updates] = as.recipe[value.Updates]
				}
				as.recipe = &earlier
			}
			b := r.AddBehaviour()
			as.settings(b)
			b.Earlier, b.Bounds = r.Changing && (v.setup != courses[0].setup || v.risk != keyset.Span{}), v.risk
			b.Retimed = retimed
			if withSchedules {
				as.schedules(b)
			} else {
				b.Installs = b.Installs[:0] // A promise may add to them.
			}
		}
	}
	d.begin(r)
	if !r.Opaque && !r.OpenPath {
		add(d)
		return
	}
	candidates := d.field(value.Candidates)
	for i := range int(candidates.count) {
		if c := d.child(candidates, i); c.given() {
			overlaid := d.overlay(d.recipe, c.term)
			as := drawing{program: d.program, roster: d.roster, recipe: &overlaid, key: d.key}
			add(&as)
		}
	}
	d.dateOpenPath(r)
}

// field returns a candidate's own value for a resolver's field.
func (t *term) field(f int) ref { return t.first + ref(f-value.Software) }

// overlay returns a recipe with the fields that a candidate names.
func (p *program) overlay(base *recipe, candidate *term) recipe {
	overlaid := *base
	overlaid[value.Updates] = 0
	for f := value.Software; f < value.Source; f++ {
		if own := candidate.field(f); p.terms[own].op != value.OpAbsent {
			overlaid[f] = own
		}
	}
	return overlaid
}

func (d *drawing) users() int64 {
	v := d.field(value.Users)
	if v.op == value.OpZipf {
		if total := d.child(v, value.ZipfTotal); total.given() {
			return d.zipfs[v.value].portion(d.rank, total.value)
		}
	}
	return d.number(v, 1)
}

// schedules are the dear part of a behaviour.
func (d *drawing) schedules(b *Behaviour) {
	d.installs(b)
	b.DropConfirmations()
	d.outages(b)
	d.restarts(b)
}

func (d *drawing) settings(b *Behaviour) {
	software := d.software()
	b.Profile = d.roster.profileOf(variant{
		base: software, maxTTL: d.fieldOr(value.MaxTTL, software.MaxTTL),
		maxReply: int(d.fieldOr(value.MaxReply, int64(software.MaxReply))),
	})
	b.Updates = Updates(d.fieldOr(value.Updates, int64(Automatic)))
	if b.Updates == Automatic && !b.Profile.TracksKeys {
		b.Updates = Package
	}
	o := d.observation(d.field(value.ObservedAt), d.field(value.Anchors), d.field(value.Learned), b.Learned)
	b.SetObservation(o)
	b.Confirmed, b.ConfirmedAt = false, 0
	if o.AsForecast {
		b.Confirmed, b.ConfirmedAt = true, o.At
	}
	b.AnchorsAsDS = d.fieldOr(value.AnchorForm, 0) == 1
	b.Mends = b.Mends[:0]
	b.AnchorRefresh = d.anchorRefresh()
	b.RepairAfter = d.fieldOr(value.RepairAfter, 0)
	b.Validation = Validation(d.fieldOr(value.Validation, int64(Enforcing)))

	d.state(b)
	b.Born = d.fieldOr(value.Born, keyset.Always)

	b.ClockOffset = d.fieldOr(value.ClockOffset, 0)
	b.ClockSetAfter = d.fieldOr(value.ClockSetAfter, 0)
	b.ClockDriftPPB = d.fieldOr(value.ClockDrift, 0)
	b.EDNS = int(d.fieldOr(value.EDNS, int64(b.Profile.EDNS)))
	tcp := d.fieldOr(value.TCP, value.TCPOpen)
	b.TCP, b.RefusesTCP = tcp == value.TCPOpen, tcp == value.TCPRefused
	b.Fragments = d.fieldOr(value.Fragments, 1) == 1
	b.MTU = int(d.fieldOr(value.MTU, 0))
	b.LossPPB = d.fieldOr(value.Loss, 0)

	d.upstreams(b)
	b.Site = int(d.fieldOr(value.Site, None))
	b.ForwardFirst = d.fieldOr(value.ForwardFirst, 0) == 1
	forwarding := d.fieldOr(value.Forwarding, None)
	b.Unsigned = forwarding == value.ForwardUnsigned
	b.Strict = forwarding == value.ForwardStrict || forwarding == None && b.Profile.Strict
}

func (d *drawing) state(b *Behaviour) {
	b.ReadOnlyFrom = d.fieldOr(value.ReadOnlyFrom, keyset.Always)
	b.State = State(d.fieldOr(value.State, int64(Kept)))
	if b.State == ReadOnly || b.ReadOnlyFrom == keyset.Always {
		return
	}
	switch forOthers := d.recipe[value.State] != 0 && d.namesReadOnly(); {
	case b.State == Kept && !forOthers:
		b.State = ReadOnly
	case b.State == Lost && forOthers:
		b.ReadOnlyFrom = keyset.Always
	}
}

// namesReadOnly reports whether a mix or a candidate picks out those to whom read_only_from applies.
func (d *drawing) namesReadOnly() (names bool) {
	note := func(t *term) { names = names || t.op == value.OpNumber && State(t.value) == ReadOnly }
	d.options(d.recipe[value.State], note)
	d.items(d.recipe[value.Candidates], func(c *term) { d.options(c.field(value.State), note) })
	return names
}

func (d *drawing) keys(list place, otherwise keyset.Keys) (keys keyset.Keys) {
	if !list.given() {
		return otherwise
	}
	for i := range int(list.count) {
		keys |= keyset.Keys(d.child(list, i).value)
	}
	return keys
}

func (d *drawing) installs(b *Behaviour) {
	b.Installs = b.Installs[:0]
	list, imaged := d.field(value.Installs), false
	for i := range int(list.count) {
		entry := d.child(list, i)
		if !d.applies(entry, value.InstallShare) {
			continue
		}
		install := d.install(entry)
		if install.At != keyset.Never { // One after the plan's end can explain a later observation.
			b.Installs = append(b.Installs, install)
		}
		imaged = imaged || install.At < 0
	}
	life.SortInstalls(b.Installs)
	d.seenBefore(b, imaged)
}

func (d *drawing) install(entry place) Install {
	return Install{
		At:      d.number(d.child(entry, value.InstallAt), keyset.Never),
		Anchors: d.keys(d.child(entry, value.InstallAnchors), d.roster.timeline.InitialSigners),
	}
}

// applies reports whether the resolver is within an entry's share.
func (d *drawing) applies(entry place, share int) bool {
	return entry.given() && (d.terms[entry.first+ref(share)].op == value.OpAbsent ||
		entry.key.Chance(0, d.number(d.child(entry, share), draw.Billion)))
}

func (d *drawing) anchorRefresh() AnchorRefresh {
	v := d.field(value.AnchorRefresh)
	if !v.given() {
		return AnchorRefresh{}
	}
	return AnchorRefresh{
		AtStart: d.number(d.child(v, value.RefreshAtStart), 0) == 1, Every: d.number(d.child(v, value.RefreshEvery), 0),
	}
}

// upstreams draws a cache for each item of the field.
func (d *drawing) upstreams(b *Behaviour) {
	b.Upstreams = b.Upstreams[:0]
	v := d.field(value.Upstream)
	if v.op != value.OpList {
		b.Upstreams = d.appendUpstream(b.Upstreams, v)
		return
	}
	for i := range int(v.count) {
		key := v.key
		if i > 0 {
			key = draw.Key(key.At(int64(-i)))
		}
		b.Upstreams = d.appendUpstream(b.Upstreams, d.at(v.first+ref(i), key))
	}
}

// appendUpstream adds a cache that is not yet taken: the one drawn, or else the next in its group, if there is one.
// The draw goes by the group's name, so adding a cache from another group keeps everybody's first.
func (d *drawing) appendUpstream(taken []int, v place) []int {
	var caches *group
	var drawn int64
	among := func(group int64) {
		caches = &d.roster.groups[group]
		v.key = d.field(value.Upstream).key.For(draw.NewPurpose(d.roster.groupNames[group]))
		for _, cache := range taken {
			if caches.has(cache) {
				v.key = draw.Key(v.key.At(-1))
			}
		}
	}
	switch v.op {
	case value.OpNumber:
		caches = &group{first: int(v.value), count: 1, size: 1}
	case value.OpGroup:
		among(v.value)
		drawn = v.key.Below(0, caches.size)
	case value.OpZipf:
		among(d.child(v, value.ZipfAmong).value)
		drawn = d.number(v, 0) - 1
	default:
		return taken
	}
	for range len(taken) + 1 {
		if cache := caches.member(drawn); !slices.Contains(taken, cache) {
			return append(taken, cache)
		}
		drawn = (drawn + 1) % caches.size
	}
	return taken
}
