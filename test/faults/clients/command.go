package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"strings"

	"halvard.example/rollcall/test/faults/record"
)

// runCommand makes a call with the rollcall binary, and fills in its answer. Ending ctx kills the command.
func runCommand(ctx context.Context, binary string, call *record.Call, args ...string) {
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	err := cmd.Run()
	call.Message = strings.TrimSpace(stderr.String())

	switch code := cmd.ProcessState.ExitCode(); {
	case code == 0:
		readAnswer(call, &stdout)
	case code == 3 && hasReport(stdout.Bytes()):
		// A run that breaks its plan's limits is done, and says so with this code.
		readAnswer(call, &stdout)
	case code == 2 || code == 3:
		call.Outcome = record.Refused
	case code == 4 || code == -1 && ctx.Err() != nil:
		call.Outcome = record.Unknown
	default:
		call.Outcome, call.Message = record.Broken, fmt.Sprintf("%v: %s", err, call.Message)
	}
}

func hasReport(output []byte) bool {
	var report record.Report
	return json.Unmarshal(output, &report) == nil && len(report.Phases) > 0
}

// readAnswer reads an answer that has arrived whole and claims success.
func readAnswer(call *record.Call, answer io.Reader) {
	var err error
	switch call.Kind {
	case record.ReadVerdicts:
		call.Export, err = record.ReadExport(answer)
	case record.ReadJournal:
		err = json.NewDecoder(answer).Decode(&call.Journal)
	default:
		err = json.NewDecoder(answer).Decode(&call.Report)
	}
	call.Outcome = record.Done
	if err != nil {
		call.Outcome, call.Message = record.Broken, err.Error()
	}
}
