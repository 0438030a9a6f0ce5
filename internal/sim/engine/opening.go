package engine

import (
	"context"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/troupe"
	"halvard.example/rollcall/keyset"
)

// The play with the most load often opens with phases that are short only for want of a closer look. If the looks clear
// those, and a phase with room follows, it begins afresh after that. So the rest can be played beside the looks, as a
// play of its own in which the opening has room.

// opening counts those phases, or returns zero.
func (p *Play) opening() (phases int) {
	if p.Unsure == nil || p.ShortFrom[0] != keyset.Never || len(p.Legs) > 0 {
		return 0
	}
	for phase, looks := 0, false; phase+1 < p.phases(); phase++ {
		switch from, view := p.ShortFrom[1+phase], p.Unsure[1+phase]; {
		case from == keyset.Never && looks && p.ShortFrom[2+phase] != keyset.Never:
			phases = phase + 1
		case from == keyset.Never:
		case view == census.View{} || view.From != from:
			return phases
		default:
			looks = true
		}
	}
	return phases
}

var errNotCleared = errors.New("a closer look has left the opening short")

// holdFurther is hold for a further lottery.
func (r *Rehearsal) holdFurther(ctx context.Context, p *Play, watch func(context.Context, *Play)) (*Play, error) {
	if phases := p.opening(); phases > 0 && r.hasIdle() {
		if whole, err := r.holdBesideOpening(ctx, p, phases, watch); !errors.Is(err, errNotCleared) {
			return whole, err
		}
	}
	return r.hold(ctx, p, watch, nil)
}

func (r *Rehearsal) holdBesideOpening(
	ctx context.Context, p *Play, phases int, watch func(context.Context, *Play),
) (whole *Play, _ error) {
	opening, rest := *p, *p
	opening.ShortFrom, opening.Unsure = p.ShortFrom[:1+phases], p.Unsure[:1+phases]
	rest.ShortFrom = append(slices.Repeat([]int64{keyset.Never}, 1+phases), p.ShortFrom[1+phases:]...)
	rest.Unsure = append(make([]census.View, 1+phases), p.Unsure[1+phases:]...)
	var legs []leg
	cleared := make(chan struct{})
	joined := func(told *Play) *Play {
		all := *p
		all.Legs, all.Settled = slices.Concat(legs, told.Legs[phases:]), told.Settled
		return &all
	}
	group, ctx := parallel.WithContext(ctx)
	group.Go(func() error {
		looked, err := r.withoutTroupes().hold(ctx, &opening, nil, nil)
		if err == nil {
			legs = looked.Legs
			if next := legs[len(legs)-1].Next; len(legs) < phases || next == nil || next.Play != nil {
				return errNotCleared
			}
			close(cleared)
		}
		return err
	})
	group.Go(func() (err error) {
		whole, err = r.hold(ctx, &rest, func(ctx context.Context, told *Play) {
			select {
			case <-cleared:
				watch(ctx, joined(told))
			case <-ctx.Done():
			}
		}, nil)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return joined(whole), nil
}

// withoutTroupes returns a rehearsal that conducts its plays itself, until they would have to be cast.
func (r *Rehearsal) withoutTroupes() *Rehearsal {
	nobody := Company{
		Cast:  func(context.Context, *troupe.Cue) ([]*troupe.Answer, error) { return nil, errNotCleared },
		Slack: func() int { return 0 },
	}
	return &Rehearsal{Job: r.Job, Round: r.Round, Shelf: r.Shelf, Cast: func(Casting) Company { return nobody }}
}
