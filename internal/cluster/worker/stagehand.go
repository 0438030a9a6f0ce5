package worker

import (
	"context"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/crew"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/troupe"
)

// A copyOfSeat is a troupe or its spare.
type copyOfSeat struct {
	instance string
	id       uint64
}

// Own implements crew.Stagehand.
func (p *play) Own(ctx context.Context, place link.Seat, cue *troupe.Cue) (*troupe.Answer, error) {
	order := *p.order.Load()
	s, err := p.seatFor(order, place, cue.Afresh)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { p.dismiss(place.ID) })()
	if !cue.Afresh && !p.crew.Alone() {
		defer p.job.way.take()()
	}
	return p.follow(s, order, cue)
}

// Far implements crew.Stagehand.
func (p *play) Far(ctx context.Context, cue *link.Cue, afresh bool) error {
	order := *p.order.Load()
	order.Blobs = nil
	if !afresh {
		order = link.Order{Priority: order.Priority} // The seats know the rest.
	}
	order.Cue = cue
	_, err := p.call(ctx, "", order)
	return err
}

// Decode implements crew.Stagehand.
func (p *play) Decode(told []byte) (*troupe.Answer, error) {
	defer p.job.way.take()()
	return crew.Decode(told)
}

// Seat implements crew.Stagehand.
func (p *play) Seat(instance string, seat uint64) { p.seated.Store(copyOfSeat{instance, seat}, nil) }

// Dismiss implements crew.Stagehand. A troupe that misses it expires.
func (p *play) Dismiss(instance string, seat uint64) {
	p.seated.Delete(copyOfSeat{instance, seat})
	p.post(instance, link.Order{Dismiss: seat})
}

func (p *play) renewSeats(ctx context.Context) {
	for parallel.Sleep(ctx, renewEvery) {
		for key := range p.seated.Range {
			seat, _ := key.(copyOfSeat)
			p.post(seat.instance, link.Order{Renew: seat.id})
		}
	}
}

// post gives an order that has no answer, and may be lost. It takes no work, so it shows the worker's distance.
func (p *play) post(instance string, order link.Order) {
	if instance == p.node.Instance {
		_, _ = p.answerCall(context.Background(), &link.Call{Order: order})
		return
	}
	go func() {
		began := time.Now()
		if _, err := p.inputs.current().Call(context.Background(), instance, order); err == nil {
			p.crew.NoteTrip(instance, time.Since(began))
		}
	}()
}
