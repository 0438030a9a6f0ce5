package analysis_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/service/servicetest"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/records"
)

// cutShort ends the play early in one phase's report.
type cutShort struct {
	service.Service
	report string
}

func (c cutShort) Blob(ctx context.Context, hash string) ([]byte, error) {
	blob, err := c.Service.Blob(ctx, hash)
	if hash == c.report {
		blob = bytes.Replace(blob, []byte("{"), []byte(`{"played_until":"2027-04-02T00:00:00Z",`), 1)
	}
	return blob, err
}

func TestADiffNamesWhatItCouldNotCompare(t *testing.T) {
	svc, first := open(t, false, servicetest.Plan, servicetest.Population)
	run := svc.(servicetest.Eager).Start(t, service.RehearseRequest{Run: "other", Through: "switch"},
		strings.Replace(servicetest.Plan, "id: publish", "id: announce", 1), servicetest.Groups(servicetest.Population))
	other := must.Have(records.Open(t.Context(), cutShort{svc, run.Phases[2].Seal.Report}, run))
	for _, pair := range [][2]*records.Run{{first, other}, {other, first}} {
		for phase, want := range map[string]string{"": "announce publish revoke switch", "switch": "switch"} {
			diff := must.Have(analysis.Compare(t.Context(), pair[0], pair[1], analysis.DiffQuery{Phase: phase}))
			if got := strings.Join(slices.Sorted(slices.Values(diff.Uncompared())), " "); got != want {
				t.Errorf("from %s in %q: got %q, want %q", diff.Before, phase, got, want)
			}
		}
	}
}
