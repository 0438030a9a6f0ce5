package servicetest

import (
	"context"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

// Delivering is a service whose writes all have one Delivery, such as copies that were sent at the same moment.
type Delivering struct {
	service.Service
	service.Delivery
}

// Rehearse implements service.Service.
func (d Delivering) Rehearse(ctx context.Context, request service.RehearseRequest) (journal.Run, error) {
	request.Delivery = d.Delivery
	return d.Service.Rehearse(ctx, request)
}

// Step implements service.Service.
func (d Delivering) Step(ctx context.Context, request service.StepRequest) (journal.Run, error) {
	request.Delivery = d.Delivery
	return d.Service.Step(ctx, request)
}

// Amend implements service.Service.
func (d Delivering) Amend(ctx context.Context, request service.AmendRequest) (journal.Run, error) {
	request.Delivery = d.Delivery
	return d.Service.Amend(ctx, request)
}

// Branch implements service.Service.
func (d Delivering) Branch(ctx context.Context, request service.BranchRequest) (journal.Run, error) {
	request.Delivery = d.Delivery
	return d.Service.Branch(ctx, request)
}

// SaveSignals implements service.Service.
func (d Delivering) SaveSignals(ctx context.Context, request service.SignalsRequest) (journal.Run, error) {
	request.Delivery = d.Delivery
	return d.Service.SaveSignals(ctx, request)
}

// SaveWatch implements service.Service.
func (d Delivering) SaveWatch(ctx context.Context, request service.WatchRequest) (journal.Run, error) {
	request.Delivery = d.Delivery
	return d.Service.SaveWatch(ctx, request)
}

// Cancel implements service.Service.
func (d Delivering) Cancel(ctx context.Context, request service.RunRequest) (journal.Run, error) {
	request.Delivery = d.Delivery
	return d.Service.Cancel(ctx, request)
}

// Delete implements service.Service.
func (d Delivering) Delete(ctx context.Context, request service.RunRequest) (journal.Run, error) {
	request.Delivery = d.Delivery
	return d.Service.Delete(ctx, request)
}
