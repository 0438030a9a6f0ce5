package observe_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/deploy/embedded"
	"halvard.example/rollcall/internal/deploy/folder"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

var previewCases = flag.Uint64("preview-cases", 4, "random records with logs, whose amendments are tried first")

// A previewing service holds each amendment against its dry run.
type previewing struct {
	service.Service
	t *testing.T
}

func (p previewing) await(ctx context.Context) journal.Run {
	return must.Have(service.Await(ctx, p.Service, must.Have(p.Run(ctx, "r")), service.Wait{}))
}

func (p previewing) Amend(ctx context.Context, request service.AmendRequest) (journal.Run, error) {
	before := must.Have(p.Report(ctx, "r"))
	preview, foreseen := p.TryAmend(ctx, request)
	again := must.Have(p.Report(ctx, "r"))
	if again.Seal != before.Seal || !slices.Equal(again.Objections, before.Objections) {
		p.t.Errorf("a dry run turned the objections %q into %q", before.Objections, again.Objections)
	}
	run, err := p.Service.Amend(ctx, request)
	if fmt.Sprint(err) != fmt.Sprint(foreseen) {
		p.t.Errorf("the dry run met %v, and the amendment %v", foreseen, err)
	}
	if err != nil {
		return run, err
	}
	run = p.await(ctx)
	objections := must.Have(p.Report(ctx, "r")).Objections
	if run.Inputs != preview.Inputs || !slices.Equal(objections, preview.Objections) {
		p.t.Errorf("the dry run said %q, and the report %q", preview.Objections, objections)
	}
	p.t.Logf("amended, with %q", objections)
	return run, nil
}

func TestADryRunComparesTheSavedLogsAsTheGateThenDoes(t *testing.T) {
	testsize.Long(t)
	for seed := *freshFrom; seed < *freshFrom+*previewCases; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			home := must.Have(folder.OpenOrCreate(t.TempDir(), 1, 1))
			must.Have(0, embedded.With(t.Context(), home, func(ctx context.Context, svc service.Service) error {
				p := previewing{svc, t}
				for _, e := range drawStory(seed) {
					e.tell(ctx, p, func() { p.await(ctx) })
				}
				return nil
			}))
		})
	}
}
