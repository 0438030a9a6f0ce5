package api

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/testsize"
)

func TestAnInterruptedRequestDoesNotBeginItsAnswer(t *testing.T) {
	work, interrupt := context.WithCancelCause(t.Context())
	interrupt(memory.ErrInterrupted)
	recorder := httptest.NewRecorder()
	begun, err := hurry(work, healthy, recorder, httptest.NewRequest(http.MethodGet, "/", nil))
	if begun || err == nil || recorder.Body.Len() > 0 {
		t.Errorf("begun is %v, with %q and the error %v, so it can be neither repeated nor refused",
			begun, recorder.Body, err)
	}
}

func TestAnAnswerThatHasBegunMayEndButNotGoOnForEver(t *testing.T) {
	testsize.Long(t)
	work, interrupt := context.WithCancelCause(t.Context())
	endless := func(w http.ResponseWriter, _ *http.Request) error {
		for written := 0; ; written++ {
			_, err := w.Write([]byte("row"))
			if err != nil && written < 2 {
				t.Errorf("it was cut off at once: %v", err)
			}
			if err != nil {
				return err
			}
			interrupt(memory.ErrInterrupted)
		}
	}
	nowhere := &httptest.ResponseRecorder{}
	begun, err := hurry(work, endless, nowhere, httptest.NewRequest(http.MethodGet, "/", nil))
	if !begun || !errors.Is(err, context.Canceled) {
		t.Errorf("begun is %v, and the error %v", begun, err)
	}
}
