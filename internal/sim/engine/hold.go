package engine

import (
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/keyset"
)

// hold returns a play at its end. It goes on from the shelf, and puts each leg there. The audience may be slow: its
// context ends with the play.
func (r *Rehearsal) hold(
	ctx context.Context, p *Play, watch func(context.Context, *Play), progress func(float64),
) (*Play, error) {
	if slices.Min(p.ShortFrom) == keyset.Never {
		return (&Rehearsal{Job: r.Job}).Conduct(ctx, p, Audience{}) // There is nothing to simulate.
	}
	keys := r.Job.legKeys(p)
	unplayed := &Play{Lottery: p.Lottery, ShortFrom: p.ShortFrom, Hopeless: p.Hopeless}
	kept := r.Job.furthered(unplayed, fetch[leg](ctx, r.Shelf, keys...))
	p = r.onTrail(ctx, r.Job.furthered(p, kept.Legs), keys)
	shelved := kept.finished()
	shelve := func(p *Play) {
		for phase := shelved; phase < len(p.Legs); phase++ {
			keep(r.Shelf, keys[phase], p.Legs[phase])
		}
		shelved = max(shelved, p.finished())
	}
	p, err := r.conduct(ctx, p, progress, func(ctx context.Context, p *Play) {
		shelve(p)
		if watch != nil {
			watch(ctx, p)
		}
	})
	if err == nil {
		shelve(p)
		r.leaveTrails(p, keys)
	}
	return p, err
}

// conduct has a play done, here or elsewhere. Elsewhere it does not wait for watch, which gets only the latest.
func (r *Rehearsal) conduct(
	ctx context.Context, p *Play, progress func(float64), watch func(context.Context, *Play),
) (*Play, error) {
	if r.Play == nil || p.finished() == p.phases() {
		return r.Conduct(ctx, p, Audience{Tell: func(p *Play) { watch(ctx, p) }, Progress: progress})
	}
	group, ctx := parallel.WithContext(ctx)
	watching, stop := context.WithCancel(ctx)
	news := newBulletin()
	group.Go(func() error {
		for latest := news.next(watching, nil); latest != nil; latest = news.next(watching, latest) {
			watch(watching, latest)
		}
		return nil
	})
	group.Go(func() (err error) {
		defer stop()
		p, err = r.Play(ctx, p, Audience{Tell: news.post, Progress: progress})
		return err
	})
	err := group.Wait()
	return p, err
}

// A bulletin holds the latest state of a play for another goroutine.
type bulletin struct {
	mu     sync.Mutex
	latest *Play
	posted chan struct{}
}

func newBulletin() *bulletin { return &bulletin{posted: make(chan struct{}, 1)} }

func (b *bulletin) post(p *Play) {
	b.mu.Lock()
	b.latest = p
	b.mu.Unlock()
	select {
	case b.posted <- struct{}{}:
	default:
	}
}

func (b *bulletin) peek() *Play {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.latest
}

// next waits for another state than one that was seen. It returns nil if ctx has ended without one.
func (b *bulletin) next(ctx context.Context, seen *Play) *Play {
	for {
		over := ctx.Err() != nil
		switch latest := b.peek(); {
		case latest != seen:
			return latest
		case over:
			return nil
		}
		select {
		case <-b.posted:
		case <-ctx.Done():
		}
	}
}
