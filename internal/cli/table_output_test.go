package cli

import (
	"encoding/json"
	"io"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/study/export"
)

func TestAFailureBeforeTheFirstRowPrintsOneDocument(t *testing.T) {
	failing := func(io.Writer, export.Format) error { return fault.Unavailablef("nobody answers") }
	for name, command := range map[string]func(*app) error{
		"table":  func(a *app) error { return a.writeTable(tableOutput{}, failing) },
		"stream": func(a *app) error { return a.streamJSON("rows", failing, nil) },
	} {
		var printed strings.Builder
		a := &app{stdout: &printed, stderr: io.Discard, json: true}
		a.fail(command(a))
		var document struct{ Error fault.Error }
		if json.Unmarshal([]byte(printed.String()), &document) != nil || document.Error.Kind != fault.Unavailable {
			t.Errorf("the %s printed %q", name, printed.String())
		}
	}
}
