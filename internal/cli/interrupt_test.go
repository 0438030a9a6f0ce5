package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
)

func TestCtrlCEndsACommandThatIgnoresIt(t *testing.T) {
	const variable = "ROLLCALL_TEST_STUCK"
	if os.Getenv(variable) != "" {
		interruptible(func() { os.Exit(fault.Interrupted.ExitCode()) })
		if err := syscall.Kill(os.Getpid(), syscall.SIGINT); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		return
	}
	stuck := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	stuck.Env = append(os.Environ(), variable+"=1")
	if err := stuck.Run(); stuck.ProcessState.ExitCode() != fault.Interrupted.ExitCode() {
		t.Errorf("got %v", err)
	}
}

func TestAHangUpLetsACommandTidyUp(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("the tests run under nohup")
	}
	ctx, done := interruptible(func() {})
	defer done()
	if err := syscall.Kill(os.Getpid(), syscall.SIGHUP); err != nil {
		t.Fatal(err)
	}
	select {
	case <-ctx.Done():
	case <-time.After(10 * time.Second):
		t.Error("the command goes on")
	}
}

func TestAnInterruptedCommandPrintsOneDocument(t *testing.T) {
	var stdout bytes.Buffer
	a := &app{stdout: &stdout, stderr: io.Discard, json: true}
	for range 2 {
		if code := a.interrupted(); code != 130 {
			t.Errorf("the exit code is %d", code)
		}
	}
	var document struct{ Error fault.Error }
	if err := json.Unmarshal(stdout.Bytes(), &document); err != nil || document.Error.Kind != "interrupted" {
		t.Errorf("got %v from %q", err, &stdout)
	}
}
