package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"testing"
)

func TestExitCodesAndStatusesSurviveWrapping(t *testing.T) {
	for _, c := range []struct {
		err          error
		exit, status int
	}{
		{io.EOF, 1, 500},
		{BadInputf("x"), 2, 400},
		{NotFoundf("x"), 2, 404},
		{Refusedf("x"), 3, 409},
		{New(Forbidden, "x"), 3, 403},
		{Unavailablef("x"), 4, 503},
		{context.DeadlineExceeded, 4, 503},
	} {
		err := fmt.Errorf("saving: %w", c.err)
		if exit, status := ExitCode(err), KindOf(err).HTTPStatus(); exit != c.exit || status != c.status {
			t.Errorf("%v (%s): exit %d, status %d; want %d, %d", err, KindOf(err), exit, status, c.exit, c.status)
		}
	}
}

func TestErrorCrossesTheNetworkUnchanged(t *testing.T) {
	cause := BadInputf("cut short: %w", io.EOF).At("plan.yaml", 7).WithFix("copy it again")
	if want := "plan.yaml:7: cut short: EOF; copy it again"; cause.Error() != want || !errors.Is(cause, io.EOF) {
		t.Errorf("got %q, want %q wrapping EOF", cause, want)
	}
	for _, sent := range []error{cause, fmt.Errorf("amending: %w", cause)} {
		data, _ := json.Marshal(From(sent))
		var received Error
		err := json.Unmarshal(data, &received)
		if err != nil || received.Error() != sent.Error() || received.Kind != BadInput {
			t.Errorf("%q arrived as %s (%v)", sent, data, err)
		}
	}
}
