package remedy

import (
	"context"
	"maps"
	"math"
	"slices"

	"halvard.example/rollcall/plan"
)

// A shrinking lowers the capacities of a go for as long as it stays one.
type shrinking struct {
	*search
	// best is the least so far, and floors is where its lanes differ from the plan's.
	best   *trial
	floors map[lane]int64
	// notch is the ratio of two capacities that are not worth telling apart.
	notch float64
	// If frugal is set, a capacity whose overload takes long to play counts as too little.
	frugal bool
	// If forOtherSeeds is set, so does one that would be too dear to play on those.
	forOtherSeeds bool
	// brief holds the plans whose overload has proved not to.
	brief []*plan.Plan
	// lowered, unless nil, is called whenever best has changed.
	lowered func(context.Context) error
	// together holds the trials in which all lanes were lowered in proportion.
	together []*trial
}

// The nearer a go is to the least capacity, the more lotteries it takes. So a large population gets a wider notch,
// and the widest where the answer is to be rounded up anyway, or is only what a site could spare.
const fineNotch, wideNotch, widestNotch = 1.01, 1.04, 1.12

func (z *shrinking) setNotch(ifLarge float64) {
	z.notch = fineNotch
	if z.run.Resolvers > resolversPerPull/mostRehearsals {
		z.notch = ifLarge
	}
}

func (s *search) newShrinking(from *trial) *shrinking {
	z := &shrinking{search: s, best: from, floors: map[lane]int64{}}
	for _, l := range lanesOf(s.plan) {
		if is := s.lowest(from.plan, l); is != s.lowest(s.plan, l) {
			z.floors[l] = is
		}
	}
	return z
}

// A leeway is the capacities that a lane may be given. The most is enough.
type leeway struct {
	lane
	least, most int64
}

// takeBack lowers the lanes that have more than in the plan, but not below that.
func (z *shrinking) takeBack(ctx context.Context) error {
	var ways []leeway
	for _, l := range lanesOf(z.plan) {
		if floor, raised := z.floors[l]; raised {
			ways = append(ways, leeway{l, z.lowest(z.plan, l), floor})
		}
	}
	return z.lower(ctx, ways)
}

// lower takes the same part from every lane, and then what it can from each in turn.
func (z *shrinking) lower(ctx context.Context, ways []leeway) error {
	tried, err := z.scale(ctx, ways)
	z.together = append(z.together, tried...)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var foreseen *trial
	for i := 0; i < len(ways) && len(ways) > 1 && err == nil; i++ {
		way := ways[i]
		way.most = min(way.most, z.lowest(z.best.plan, way.lane))
		// Most lanes have nothing to spare by now, which one small step shows. In the smallest, luck could hide it.
		const trialsToScale, small = 8, 100
		if z.left < trialsToScale*(len(ways)-i) || way.most > small {
			for k := i + 1; k < len(ways) && foreseen != z.best; k++ {
				z.foreseePart(ctx, []leeway{z.stepDown(ways[k])}, 1)
			}
			foreseen, way = z.best, z.stepDown(way)
			t, err := z.tryPart(ctx, []leeway{way}, 1)
			if err != nil {
				return err
			} else if !t.isGo() {
				continue
			}
		}
		_, err = z.scale(ctx, []leeway{way})
	}
	return err
}

// stepDown returns a leeway whose most is a little less than the lane has.
func (z *shrinking) stepDown(way leeway) leeway {
	most := min(way.most, z.lowest(z.best.plan, way.lane))
	way.most = max(min(int64(float64(most)/z.notch/z.notch), most-1), way.least)
	return way
}

func (z *shrinking) foreseePart(ctx context.Context, ways []leeway, part float64) {
	other := *z
	other.brief, other.lowered = slices.Clone(z.brief), nil
	z.foresee(ctx, threadsFor(z.run.Resolvers), func(ctx context.Context, f *search) {
		other.search = f
		_, _ = other.tryPart(ctx, ways, part)
	})
}

// scale finds the least part of their most with which some lanes are a go. The less capacity, the longer its overload
// takes to play, so it comes down in strides, and halves the last one.
func (z *shrinking) scale(ctx context.Context, ways []leeway) (tried []*trial, err error) {
	const stride = 4
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	least := 1.0
	for _, way := range ways {
		least = min(least, float64(max(way.least, 1))/float64(way.most))
	}
	enough, tooLittle := 1.0, 0.0
	var nearest *trial
	for enough > least && enough > tooLittle*z.notch {
		part := max(enough/stride, least)
		if tooLittle > 0 {
			part = math.Sqrt(enough * tooLittle)
			for _, end := range []float64{enough, tooLittle} {
				if max(end/part, part/end) > z.notch {
					z.foreseePart(ctx, ways, math.Sqrt(end*part))
				}
			}
		}
		t, err := z.tryPart(ctx, ways, part)
		switch {
		case t == nil || err != nil:
			return tried, err
		case t.isGo():
			enough = part
		default:
			tooLittle, nearest = part, t
		}
		if t != unplayed && !slices.Contains(tried, t) {
			tried = append(tried, t)
		}
	}
	z.cutShort = z.cutShort || nearest == unplayed
	return tried, nil
}

// tryPart gives some lanes a part of their most, and keeps that if it is a go.
func (z *shrinking) tryPart(ctx context.Context, ways []leeway, part float64) (*trial, error) {
	floors := maps.Clone(z.floors)
	for _, way := range ways {
		floors[way.lane] = max(int64(math.Round(float64(way.most)*part)), way.least)
	}
	bare := *z.best.plan
	bare.Sites = z.plan.Sites
	c := z.best.withPlan(z.withCapacity(&bare, floors))
	if z.frugal && z.left > 0 {
		if lasts, err := z.overloadLasts(ctx, c.plan); lasts || err != nil {
			return unplayed, err
		}
	}
	t, err := z.try(ctx, c)
	if t.isGo() && z.forOtherSeeds && otherSeeds*effortOf(t.own) > z.purse {
		return unplayed, nil
	}
	if t.isGo() {
		z.best, z.floors = t, floors
		if z.lowered != nil {
			err = z.lowered(ctx)
		}
	}
	return t, err
}

// unplayed stands for a trial that a frugal search has passed over.
var unplayed = new(trial)

// overloadLasts reports whether a plan's play outruns a small budget. With limits, it could go on for hours as a go.
// One that has no less in any lane than a brief one is taken to be brief too. At worst, that costs time.
func (z *shrinking) overloadLasts(ctx context.Context, p *plan.Plan) (bool, error) {
	if slices.ContainsFunc(z.brief, func(brief *plan.Plan) bool {
		return !slices.ContainsFunc(lanesOf(p), func(l lane) bool { return z.lowest(p, l) < z.lowest(brief, l) })
	}) {
		return false, nil
	}
	bare := *p
	bare.Limits = nil
	r, err := z.rehearse(ctx, &bare, z.manifest, z.seeds[0])
	if err == nil && r.PlayedUntil.IsZero() {
		z.brief = append(z.brief, p)
	}
	return !r.PlayedUntil.IsZero(), err
}
