package console

import (
	"context"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/observe"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

const (
	ownersInRecord  = 15
	storiesInRecord = 3
)

// A record is every view of one run.
type record struct {
	*view
	studies
	// CloseUp is the view of the step that decides or else does most harm, or nil if nobody fails.
	CloseUp *view
	Owners  ownersView
	Stories []storyView
	// Signals is nil unless some were given.
	Signals *signalsView
	// Withheld says why there are no owners and stories, if this release cannot work them out.
	Withheld *fault.Error
	Release  string
	Written  time.Time
}

// Record returns a run as one HTML file that needs nothing else. It names the release that wrote it.
func Record(ctx context.Context, svc service.Service, name, release string) ([]byte, error) {
	return RecordWithSignals(ctx, svc, name, release, nil)
}

// RecordWithSignals is Record with a comparison, which may be nil, of that run and real signals.
func RecordWithSignals(ctx context.Context, svc service.Service, name, release string, comparison *observe.Comparison) ([]byte, error) {
	return steadily(ctx, svc, name, func(v *view) (_ []byte, err error) {
		r := &record{view: v, Release: release, Written: time.Now().Truncate(time.Second)}
		if comparison != nil {
			r.Signals = &signalsView{comparison, v}
		}
		if r.CloseUp, err = v.closeUp(); err != nil {
			return nil, err
		}
		if r.studies, err = loadStudies(ctx, svc, v.Run); err != nil {
			return nil, err
		}
		if err := jobs.CheckModel(v.Run.Inputs); err != nil {
			r.Withheld = fault.From(err)
		} else if err := r.addOwners(ctx, svc); err != nil {
			return nil, err
		}
		return render(recordTemplates, page{Name: "record", Title: name, Body: r})
	})
}

func (v *view) closeUp() (*view, error) {
	if deciding := report.Decisive(v.Report.Phases); deciding.Limit != nil && deciding.Decision != report.Go {
		return v.focused(deciding.Step)
	}
	if worst, ok := v.Report.Worst(); ok {
		return v.focused(worst.Step)
	}
	return nil, nil
}

// addOwners ranks the owners, and tells the story of a typical resolver of each of the first few.
func (r *record) addOwners(ctx context.Context, svc service.Service) error {
	ranking, err := rankOwners(ctx, svc, r.Run, false)
	r.Owners = r.owners(ranking, false, pager{size: ownersInRecord})
	if ranking == nil {
		return err
	}
	for _, owner := range display.First(ranking.Owners, storiesInRecord) {
		told, err := svc.Explain(ctx, r.Run.Name, owner.Typical.ID)
		if err != nil {
			return err
		}
		r.Stories = append(r.Stories, storyView{r.view, told})
	}
	return nil
}
