package service

import (
	"context"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
)

// ApproveRequest approves the next step of a real rollover.
type ApproveRequest struct {
	Run  string `json:"run,omitempty"`
	Step string `json:"step"`
	// Seal is that of the report which the sender has read.
	Seal string `json:"seal,omitempty"`
	// Reason is required if the step needs one, and the step must then give the same.
	Reason string `json:"reason,omitempty"`
	// TakeBack ends the sender's approval instead, and needs no Seal.
	TakeBack bool   `json:"take_back,omitempty"`
	Note     string `json:"note,omitempty"`
	// RequestID makes a repeat of this request harmless, whatever happened in between.
	RequestID string `json:"request_id,omitempty"`
	Delivery  `json:"-"`
}

// Approve implements Service.
func (l *Local) Approve(ctx context.Context, request ApproveRequest) (journal.Run, error) {
	approve := &journal.Approve{
		Step: request.Step, Seal: request.Seal, Reason: request.Reason, TakeBack: request.TakeBack,
	}
	w := wish{
		Delivery: request.Delivery, run: request.Run, requestID: request.RequestID,
		// A colleague's approval of the same seal is no copy of this one.
		intent: []any{"approve", actor(ctx), approve, request.Note},
	}
	return l.attempt(ctx, w, func(ctx context.Context) (journal.Run, error) {
		if request.Seal == "" && !request.TakeBack {
			return journal.Run{}, fault.BadInputf("an approval must name a seal").
				WithFix("give that of the report which you have read")
		}
		if err := l.prepareApproval(ctx, request.Run, approve); err != nil {
			return journal.Run{}, err
		}
		return l.store.Write(ctx, journal.Command{
			Run: request.Run, Actor: actor(ctx), Note: request.Note, RequestID: request.RequestID, Approve: approve,
		})
	})
}

func (l *Local) prepareApproval(ctx context.Context, name string, approve *journal.Approve) error {
	if approve.TakeBack {
		return nil
	}
	run, err := l.store.Run(ctx, name)
	if err == nil {
		approve.Found, err = l.found(ctx, run)
	}
	return err
}

func (r RehearseRequest) checkApprovals() error {
	switch {
	case r.Approvals < 0 || r.Approvals > journal.MaxApprovals:
		return fault.BadInputf("a step can need 0 to %d approvals, not %d", journal.MaxApprovals, r.Approvals)
	case r.Approvals > 0 && !r.Actual:
		return fault.BadInputf("only the record of a real rollover takes approvals").WithFix("add --actual")
	}
	return nil
}
