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
	expected := errors.New("it lost a note")
	for _, wrong := range []error{nil, expected, errors.New("it crashed")} {
		w := &witness{TB: t}
		known.Issue(w, wrong, expected)
		if w.failed == errors.Is(wrong, expected) {
			t.Errorf("given %v, the test has failed: %v", wrong, w.failed)
		}
	}
}
