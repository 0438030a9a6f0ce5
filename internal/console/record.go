package console

import (
	"context"
	"strconv"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/observe"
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
	// Owners has a ranking for the seed in view, and for each other seed that decides a phase.
	Owners  []ownersView
	Stories []storyView
	// Signals is nil unless some were given.
	Signals *signalsView
	// Misfit says why the signals that were given are left out, if they are.
	Misfit *fault.Error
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
func RecordWithSignals(
	ctx context.Context, svc service.Service, name, release string, comparison *observe.Comparison,
) ([]byte, error) {
	return writeRecord(ctx, svc, name, "", release, signalsGiven{comparison: comparison})
}

// signalsGiven is a comparison with real signals, or the reason why they do not fit the run, or neither.
type signalsGiven struct {
	comparison *observe.Comparison
	misfit     *fault.Error
}

func writeRecord(
	ctx context.Context, svc service.Service, name, seed, release string, given signalsGiven,
) ([]byte, error) {
	return steadily(ctx, svc, name, seed, func(v *view) (_ []byte, err error) {
		r := &record{view: v, Misfit: given.misfit, Release: release, Written: time.Now().Truncate(time.Second)}
		if given.comparison != nil {
			r.Signals = &signalsView{given.comparison, v}
		}
		r.CloseUp, err = v.closeUp()
		if err != nil {
			return nil, err
		}
		r.studies, err = loadStudies(ctx, svc, v)
		if err != nil {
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
	computed := v.Computed()
	if len(computed) == 0 {
		return nil, nil
	}
	if deciding := v.ruling(); deciding.Margin != nil && deciding.Decision != report.Go {
		return v.focused(deciding.Step)
	}
	if worst, ok := worstOf(computed); ok {
		return v.focused(worst.Step)
	}
	return nil, nil
}

func (r *record) addOwners(ctx context.Context, svc service.Service) error {
	err := r.addRanking(ctx, svc, r.view)
	for _, ruling := range r.Report.OtherDecidingSeeds() {
		var other *view
		if err == nil {
			other, err = load(ctx, svc, r.Run, strconv.FormatUint(ruling.Seed, 10))
		}
		if err == nil {
			err = r.addRanking(ctx, svc, other)
		}
	}
	return err
}

// addRanking ranks the owners, and tells the story of a typical resolver of each of the first few.
func (r *record) addRanking(ctx context.Context, svc service.Service, v *view) error {
	var asked analysis.OwnersQuery
	chosen, err := asked.Choose(ctx, svc, v.Run, v.ChosenSeed)
	if err != nil {
		return err
	}
	ranking, err := rankOwners(ctx, svc, chosen, asked)
	r.Owners = append(r.Owners, v.owners(ranking, asked, pager{size: ownersInRecord}))
	if ranking == nil {
		return err
	}
	for _, owner := range display.First(ranking.Owners, storiesInRecord) {
		told, err := analysis.Explain(ctx, svc, chosen, owner.Typical.ID)
		if err != nil {
			return err
		}
		r.Stories = append(r.Stories, storyView{v, told})
	}
	return nil
}
