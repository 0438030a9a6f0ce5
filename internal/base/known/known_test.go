package known_test

import (
	"errors"
	"testing"

	"halvard.example/rollcall/internal/base/known"
)

type witness struct {
	testing.TB
	failed bool
}

func (w *witness) Error(...any) { w.failed = true }

func TestAnIssueFailsOnlyOnceItIsGone(t *testing.T) {
	for _, wrong := range []error{nil, errors.New("it lost a note")} {
		w := &witness{TB: t}
		known.Issue(w, wrong)
		if w.failed != (wrong == nil) {
			t.Errorf("given %v, the test has failed: %v", wrong, w.failed)
		}
	}
}
