package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"halvard.example/rollcall/test/faults/record"
)

// Outside runs a command that no record follows, and returns what it printed.
func Outside(ctx context.Context, binary string, args ...string) (output []byte, exitCode int, message string) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Stderr = &stderr
	output, _ = cmd.Output() // the exit code says more
	return output, cmd.ProcessState.ExitCode(), stderr.String()
}

// runCommand makes a call with the rollcall binary, in dir, and fills in its answer. Ending ctx kills the command.
func runCommand(ctx context.Context, binary, dir string, call *record.Call, args ...string) {
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Dir = dir
	execute(ctx, cmd, call, func(*os.Process) {})
}

// execute runs a call's command, which was made with ctx, and tells started of its process.
func execute(ctx context.Context, cmd *exec.Cmd, call *record.Call, started func(*os.Process)) {
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	err := cmd.Start()
	if err == nil {
		started(cmd.Process)
		err = cmd.Wait()
	}
	call.Message, call.ExitCode = strings.TrimSpace(stderr.String()), cmd.ProcessState.ExitCode()

	switch code := call.ExitCode; {
	case code == 0:
		readAnswer(call, stdout.Bytes())
	case code == 3 && hasResult(stdout.Bytes()):
		// A run that breaks its plan's limits is done, and says so with this code.
		readAnswer(call, stdout.Bytes())
	case code == 2 || code == 3:
		call.Outcome = record.Refused
	case code == 4 || code == -1 && ctx.Err() != nil:
		call.Outcome = unavailable(call.Message)
	default:
		call.Outcome, call.Message = record.Broken, fmt.Sprintf("%v: %s", err, call.Message)
	}
}

func hasResult(output []byte) bool {
	var members map[string]any
	return json.Unmarshal(output, &members) == nil && members["error"] == nil
}

// run makes a call with the rollcall binary, in a folder of its own.
func (f *Files) run(ctx context.Context, binary string, call *record.Call, flags ...string) {
	dir, err := os.MkdirTemp(filepath.Dir(f.signals), "call-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir) //nolint:errcheck // the test removes the folder above it
	if call.Kind == record.Remedy {
		flags = append(flags, "--output", "options")
	}
	runCommand(ctx, binary, dir, call, append(f.arguments(call), flags...)...)
}
