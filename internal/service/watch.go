package service

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// WatchRequest enters what package watch found in a run's journal.
type WatchRequest struct {
	Run string `json:"run,omitempty"`
	// Of is where the run stood. The request is refused if it has another plan, step or jump by now.
	Of    journal.Position `json:"of"`
	Looks report.Watch     `json:"looks"`
	Note  string           `json:"note,omitempty"`
	// RequestID makes a repeat of this request harmless, whatever happened in between.
	RequestID string `json:"request_id,omitempty"`
	Delivery  `json:"-"`
}

// SaveWatch implements Service.
func (l *Local) SaveWatch(ctx context.Context, request WatchRequest) (journal.Run, error) {
	watched := &journal.Watched{Of: request.Of, Looks: slices.Clone(request.Looks)}
	var blobs [][]byte
	for i, look := range watched.Looks {
		watched.Looks[i].At, watched.Looks[i].List = look.At.UTC(), nil
		for _, list := range [][]byte{look.List, []byte(journal.NoJumps)} { // A posted look uploads nothing.
			if look.Jumped == journal.Hash(list) {
				blobs = append(blobs, list)
				break
			}
		}
	}
	w := wish{
		Delivery: request.Delivery, run: request.Run, requestID: request.RequestID,
		note: request.Note, intent: []any{"watch", watched},
	}
	return l.attempt(ctx, w, func(ctx context.Context) (journal.Run, error) {
		if err := checkLooks(watched.Looks); err != nil {
			return journal.Run{}, err
		}
		command := journal.Command{
			Run: request.Run, Actor: actor(ctx), Note: request.Note, RequestID: request.RequestID, Watched: watched,
		}
		if watched.Looks.Of("") >= 0 {
			command.Shown = l.shownAround(ctx, command, l.reviewJumps)
		}
		return l.saveFinding(ctx, command, blobs...)
	})
}

func checkLooks(looks report.Watch) error {
	if len(looks) == 0 || len(looks) > plan.MaxSites+1 {
		return fault.BadInputf("a finding needs from 1 to %d looks", plan.MaxSites+1)
	}
	for i, look := range looks {
		switch {
		case look.At.IsZero() || look.Sources < 0:
			return fault.BadInputf("a look needs its time, and no fewer sources than 0")
		case look.Site != "" && look.Jumped != "":
			return fault.BadInputf("only a look at the traffic has jumps")
		case look.Follows < 0 || look.Follows > 0 && look.Jumped == "":
			return fault.BadInputf("only a look with its list of jumps follows others")
		case looks.Of(look.Site) != i:
			return fault.BadInputf("there are two looks at %s", input.Quote(look.Subject()))
		}
	}
	return nil
}
