package cli

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestCtrlCEndsACommandThatIgnoresIt(t *testing.T) {
	const variable = "ROLLCALL_TEST_STUCK"
	if os.Getenv(variable) != "" {
		interruptible(func() { os.Exit(exitInterrupted) })
		if err := syscall.Kill(os.Getpid(), syscall.SIGINT); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		return
	}
	stuck := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	stuck.Env = append(os.Environ(), variable+"=1")
	if err := stuck.Run(); stuck.ProcessState.ExitCode() != exitInterrupted {
		t.Errorf("got %v", err)
	}
}
