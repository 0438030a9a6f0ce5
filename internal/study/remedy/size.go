package remedy

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// SizeStudy is the name under which a Sizing is kept with its run.
const SizeStudy = "size"

// A Sizing is the least capacity of each site that makes a run a go on its own seeds.
type Sizing struct {
	Run   string   `json:"run"`
	Seeds []uint64 `json:"seeds"`
	// Planned is the run as it stands.
	Planned Harm `json:"planned"`
	// Harm is at the least capacity. If none makes a go, it is at the most that was tried.
	Harm
	report.Basis
	// Scope says what the decisions leave out.
	Scope []string `json:"scope,omitempty"`
	// Needed is the capacity at which nothing is dropped.
	Needed []SiteCapacity `json:"needed"`
	// CapacityFrom is when the sites change, unless at the plan's start.
	CapacityFrom time.Time `json:"capacity_from,omitzero"`
	// Curve has the harm at some capacities, from the lowest up.
	Curve []Harm `json:"curve"`
	// Plan is the run's with the least capacity, in YAML. It is empty if none makes a go.
	Plan string `json:"plan,omitempty"`
	// Rough is as in an Option.
	Rough      bool `json:"rough"`
	Rehearsals int  `json:"rehearsals"`
	// Stopped is set if the search was ended from outside. Harm and Plan are then those of the least go so far.
	Stopped bool `json:"stopped,omitempty"`
}

// A SiteCapacity is in queries a second, at its lowest. Nil is no limit.
type SiteCapacity struct {
	Name string `json:"name"`
	UDP  *int64 `json:"udp_per_second"`
	TCP  *int64 `json:"tcp_per_second"`
}

// Harm is how the run comes out with some capacities, on the worst of its seeds.
type Harm struct {
	Sites    []SiteCapacity  `json:"sites"`
	Decision report.Decision `json:"decision"`
	Reason   string          `json:"reason"`
	// WorstUsers fail in the worst minute, of any cause that the limits count.
	// UsersOverloaded are those whom overload fails, however briefly, in the phase with the most.
	WorstUsers      int64 `json:"worst_users"`
	UsersOverloaded int64 `json:"users_overloaded"`
	// PlayedUntil is present if the play ended early, since it could be no go. The harm is then at least that shown.
	PlayedUntil time.Time `json:"played_until,omitzero"`
}

// Size first adds the least capacity that makes a go. Then it lowers the lanes that gained none, as far as that stays
// one. It leaves the run as it is, and its own rehearsals in scratch.
// If ctx ends once the run has been read, it returns the least so far, together with the error.
func Size(ctx context.Context, scratch *sweep.Scratch, run journal.Run) (*Sizing, error) {
	return SizeAndTell(ctx, scratch, run, nil)
}

// SizeAndTell is Size that also passes on the plan of each lower go, in YAML, as it is found.
func SizeAndTell(
	ctx context.Context, scratch *sweep.Scratch, run journal.Run, found func(plan []byte) error,
) (*Sizing, error) {
	s, err := newSearch(ctx, scratch, run)
	if s == nil {
		return nil, err
	}
	defer s.ahead.end()
	s.purse *= 4 // It has no other lever to pay for.
	result := &Sizing{
		Run: run.Name, Seeds: run.AllSeeds(), Planned: s.harm(s.plan, s.base.own),
		Basis: s.base.Basis, Scope: run.PastLeftOut(),
	}
	z := &sizer{shrinking: s.newShrinking(s.base), result: result, found: found}
	if err == nil {
		err = z.find(ctx)
	}
	if err != nil && ctx.Err() == nil {
		return nil, err
	}
	if result.Decision == "" {
		result.Harm = result.Planned
	}
	result.Stopped, result.Rehearsals = err != nil, s.bill.rehearsals()
	result.Needed = s.bySite(func(l lane) int64 { return needed(s.base.own, l) })
	result.Curve = s.curve(append(z.together, s.base, cmp.Or(z.ample, s.base)))
	if s.capacityFrom() > 0 {
		result.CapacityFrom = s.plan.Time(s.capacityFrom())
	}
	return result, err
}

// A sizer keeps its result at the least go so far.
type sizer struct {
	*shrinking
	ample  *trial
	result *Sizing
	found  func(plan []byte) error
}

func (z *sizer) find(ctx context.Context) (err error) {
	s := z.search
	s.begin("adding capacity", 0.5)
	ample, err := s.ampleCapacity(ctx, s.base)
	if err != nil {
		return err
	}
	s.strained = true // If it is not, it soon will be.
	z.ample, z.shrinking = ample, s.newShrinking(ample)
	z.lowered = z.settle
	if err := z.settle(ctx); err != nil || !ample.isGo() {
		return err
	}
	z.result.Rough, err = z.toTheLeast(ctx)
	if err != nil {
		return err
	}
	return z.dropHeadroom(ctx)
}

// dropHeadroom tries the capacity that drops nothing, in each lane that the search has left above it.
func (z *shrinking) dropHeadroom(ctx context.Context) (err error) {
	var ways []leeway
	for l, floor := range z.floors {
		if enough := needed(z.base.own, l); 0 < enough && enough < floor {
			ways = append(ways, leeway{l, enough, enough})
		}
	}
	if len(ways) > 0 {
		z.left, z.stopAt = 1, math.MaxInt64 // The search may have ended for want of them.
		z.frugal = false
		_, err = z.tryPart(ctx, ways, 1)
	}
	return err
}

// settle makes the best trial the result, unless playing it loses a go.
func (z *sizer) settle(ctx context.Context) error {
	least, err := z.played(ctx, z.best.plan, z.manifest)
	if err != nil || least.Decision != report.Go && z.result.Plan != "" {
		return err
	}
	z.result.Harm = z.harm(z.best.plan, least)
	if least.Decision != report.Go {
		z.result.Reason += z.onConnections()
		return nil
	}
	text, err := z.best.plan.YAML()
	z.result.Plan = string(text)
	if err != nil || z.found == nil {
		return err
	}
	return z.found(text)
}

// onConnections names each limit on connections that keeps a site from what it needs, and that no option raises.
func (s *search) onConnections() (text string) {
	for i := range s.plan.Sites {
		all := s.settings(s.plan, i)
		site := all[len(all)-1]
		wanted := needed(s.base.own, lane{i, true}) * site.TCPIdle
		if (s.capacityFrom() > 0 || len(all) > 1) && site.TCPConnections != nil && *site.TCPConnections < wanted {
			text += fmt.Sprintf(" Site %s is still held to its %s tcp_connections, and needs about %s. "+
				"Raise those in its changes.",
				site.Name, display.Count(*site.TCPConnections), display.Count(wanted))
		}
	}
	return text
}

// toTheLeast reports whether it stopped short.
func (z *shrinking) toTheLeast(ctx context.Context) (rough bool, err error) {
	z.setNotch(wideNotch)
	if err := z.takeBack(ctx); err != nil {
		return false, err
	}
	rough, curve := z.cutShort, z.together
	z.begin("taking capacity away", 0.5)
	z.setNotch(widestNotch)
	ways := z.spare()
	if _, err := z.tryPart(ctx, ways, 1); err != nil {
		return false, err
	}
	if lasts, err := z.overloadLasts(ctx, z.best.plan); lasts || err != nil { // So would that of anything less.
		return true, err
	}
	z.frugal = true
	err = z.lower(ctx, ways)
	if len(curve) > 0 { // One curve is about one set of lanes.
		z.together = curve
	}
	heldUp := func(way leeway) bool { return way.least > 1 && z.floors[way.lane] == way.least }
	return rough || z.cutShort || slices.ContainsFunc(ways, heldUp), err
}

// spare returns the leeway of each lane that is used, and has gained nothing. Each stays above the mean load of its
// busiest day, with what unknown resolvers could add, since any less would be overloaded for good.
func (z *shrinking) spare() (ways []leeway) {
	for _, l := range lanesOf(z.plan) {
		way, has := leeway{lane: l, least: 1}, z.lowest(z.best.plan, l)
		for _, load := range loadOf(z.best.Report, l)[z.fixed:] {
			way.most = min(max(way.most, withHeadroom(max(load.Needed, load.Peak))), has)
			inDoubt := max(load.Needed*2/3-load.Peak, 0) // Needed is half as much again as the most that could be sent.
			for _, queries := range load.Daily {
				way.least = max(way.least, withHeadroom(inDoubt+(queries+input.Day-1)/input.Day))
			}
		}
		if way.least <= way.most && has == z.lowest(z.plan, l) {
			ways = append(ways, way)
		}
	}
	return ways
}

func (s *search) bySite(capacity func(lane) int64) (sites []SiteCapacity) {
	limit := func(l lane) *int64 {
		if perSecond := capacity(l); perSecond < math.MaxInt64 {
			return &perSecond
		}
		return nil
	}
	for i, site := range s.plan.Sites {
		sites = append(sites, SiteCapacity{site.Name, limit(lane{i, false}), limit(lane{i, true})})
	}
	return sites
}

func (s *search) harm(p *plan.Plan, r report.Report) Harm {
	h := Harm{Decision: r.Decision, Reason: r.Reason, PlayedUntil: r.PlayedUntil}
	h.Sites = s.bySite(func(l lane) int64 { return s.lowest(p, l) })
	for _, phase := range r.Phases {
		if phase.Limit != nil {
			h.WorstUsers = max(h.WorstUsers, phase.Limit.WorstUsers)
		}
		h.UsersOverloaded = max(h.UsersOverloaded, phase.UsersByCause[verdict.Overload.String()])
	}
	return h
}

// curve takes trials of which each has no less than the next lower one in any lane.
func (s *search) curve(trials []*trial) (curve []Harm) {
	slices.SortFunc(trials, func(a, b *trial) (order int) {
		for _, l := range lanesOf(s.plan) {
			order = cmp.Or(order, cmp.Compare(s.lowest(a.plan, l), s.lowest(b.plan, l)))
		}
		return order
	})
	for _, t := range slices.Compact(trials) {
		curve = append(curve, s.harm(t.plan, t.own))
	}
	return curve
}

// Outcome says what the search came to.
func (z *Sizing) Outcome() string {
	if z.Stopped {
		text := "The search was stopped after " + display.Plural(z.Rehearsals, "rehearsal")
		if z.Decision != report.Go {
			return text + ", and had found no go. " + z.Reason
		}
		return text + ". This capacity is a go, but less may do. " + z.Reason
	}
	if z.Decision != report.Go {
		var since string
		if !z.CapacityFrom.IsZero() {
			since = " from " + display.Time(z.CapacityFrom) + " on, since the days before are past"
		}
		return fmt.Sprintf("No capacity makes it a go. With all that the sites need%s, it is %s. %s",
			since, z.Decision, z.Reason)
	}
	text := fmt.Sprintf("%s found the least capacity that is a go. It has nothing to spare for other seeds. %s",
		display.Plural(z.Rehearsals, "rehearsal"), z.Reason)
	if !z.CapacityFrom.IsZero() {
		text += " The sites change on " + display.Time(z.CapacityFrom) + "."
	}
	if z.Rough {
		text += " Some sites may do with less, since the search is short and avoids lasting overload."
	}
	return text
}

// Premises returns the sentences that belong beside its decisions.
func (z *Sizing) Premises() []string { return slices.Concat(z.Scope, z.PremisesBeside(z.Reason)) }

// Total sums the capacities of the sites.
func (h Harm) Total() SiteCapacity {
	add := func(sum, capacity *int64) *int64 {
		if sum == nil || capacity == nil {
			return nil
		}
		return new(*sum + *capacity)
	}
	total := SiteCapacity{UDP: new(int64), TCP: new(int64)}
	for _, site := range h.Sites {
		total.UDP, total.TCP = add(total.UDP, site.UDP), add(total.TCP, site.TCP)
	}
	return total
}
