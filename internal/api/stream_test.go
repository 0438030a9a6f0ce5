package api

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/transport/wire"
)

// begins sends the start of an answer, and leaves the rest to another handler.
func begins(text string, then wire.Handler) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		_, err := io.WriteString(w, text)
		return errors.Join(err, http.NewResponseController(w).Flush(), then(w, r))
	}
}

func dies(http.ResponseWriter, *http.Request) error { panic(http.ErrAbortHandler) }

func TestADownloadOutlastsNodesThatDieOrFreeze(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	freezing := &fakeNode{call: begins("don", frozen)}
	freezing.probe = func(w http.ResponseWriter, r *http.Request) error {
		if freezing.calls.Load() > 0 {
			return frozen(w, r)
		}
		return nil
	}
	p := serveFakes(t, &fakeNode{probe: healthy, call: begins("d", dies)}, freezing,
		&fakeNode{probe: healthy, call: healthy})
	var got strings.Builder
	if err := p.stream(t.Context(), &got, "/call", nil); err != nil || got.String() != "done" {
		t.Errorf("got %q, %v", &got, err)
	}
}

func TestADownloadIsNeverMadeOfTwoAnswers(t *testing.T) {
	for _, start := range []string{"go", "done and more"} {
		p := serveFakes(t, &fakeNode{probe: healthy, call: begins(start, dies)}, &fakeNode{probe: healthy, call: healthy})
		var got strings.Builder
		if err := p.stream(t.Context(), &got, "/call", nil); !errors.Is(err, errOtherAnswer) || got.String() != start {
			t.Errorf("got %q, %v", &got, err)
		}
	}
}

func TestADownloadThatNobodyGivesEnds(t *testing.T) {
	for _, failure := range []error{fault.Refusedf("another model"), fault.Unavailablef("no memory")} {
		p := serveFakes(t, &fakeNode{probe: healthy, call: failing(failure)},
			&fakeNode{probe: healthy, call: failing(failure)})
		p.relayed = true
		if err := p.stream(t.Context(), io.Discard, "/call", nil); fault.KindOf(err) != fault.KindOf(failure) {
			t.Errorf("got %v, want %v", err, failure)
		}
	}
}
