// Package cli is the rollcall command line: one file for each command, and a
// frame that gives them all the same flags, output and exit codes.
//
// A command prints its result through app.print, which writes either one JSON
// document or a view for people. It reports trouble by returning an error, whose
// kind (see package fault) sets the exit code.
package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/output"
)

// An app is one invocation: its global flags and its streams.
type app struct {
	data    string
	cluster string
	json    bool
	timeout time.Duration
	// placeFlags repeats --data or --cluster for the commands that a view suggests.
	placeFlags []string

	root  *cobra.Command
	args  []string
	began time.Time

	stdout, stderr io.Writer
	// output writes every file and folder that the operator names.
	output output.Guard
	// witness is that of the command's latest connection, or of the first over which it has sent a write.
	witness atomic.Pointer[writeWitness]
	// grace is how long the command is waited for once its context has ended.
	grace atomic.Int64
	// started is set once the arguments are accepted. Any earlier error is a usage error.
	started bool
	// printed is set once the result has begun, after which no other JSON document may follow.
	printed atomic.Bool
	// stuck is set once the command has been left behind, so that its streams may take nothing more.
	stuck atomic.Bool
}

// Main runs the command named by args and returns its exit code.
func Main(args []string, stdout, stderr io.Writer) int {
	a := &app{args: args, stdout: stdout, stderr: stderr, began: time.Now()}
	ctx, done := interruptible(func() { os.Exit(a.interrupted()) })
	defer done()

	a.root = a.rootCommand()
	a.root.SetArgs(args)
	cmd, err := a.root.ExecuteContextC(ctx)
	switch {
	case err == nil:
		return 0
	case ctx.Err() != nil:
		return a.interrupted()
	case !a.started:
		// The flags are read only as far as the first mistake.
		a.json = a.json || slices.Contains(args, "--json")
		err = usageError(cmd, err)
	case a.sentWrite() && a.witness.Load().listed.Load(): // Its output may still have failed.
		err = a.explain(a.witness.Load(), err)
	}
	return a.fail(err)
}

func (a *app) interrupted() int {
	return a.fail(fault.New(fault.Interrupted, "interrupted. Whatever was saved is kept."))
}

func usageError(cmd *cobra.Command, err error) error {
	return fault.BadInputf("%v\nUsage: %s\nSee \"%s --help\".", err, cmd.UseLine(), cmd.CommandPath())
}

// fail reports err and returns its exit code.
func (a *app) fail(err error) int {
	err = blameDisk(err)
	code := fault.ExitCode(err)
	told := make(chan struct{})
	go func() {
		defer close(told)
		a.notef("rollcall: %v", err)
		if a.json && !a.printed.Swap(true) {
			_ = a.printJSON(map[string]any{"error": fault.From(err)}) // The exit code still tells.
		}
	}()
	var late <-chan time.Time
	if a.stuck.Load() {
		late = time.After(interruptGrace)
	}
	select {
	case <-told:
	case <-late:
	}
	return code
}

// print writes a command's result: document under --json, and otherwise what view draws.
func (a *app) print(document any, view func(*screen)) error {
	if a.stuck.Load() { // Its error is the result.
		return context.Canceled
	}
	if a.json {
		return a.printJSON(document)
	}
	s := &screen{colour: isTerminal(a.stdout) && os.Getenv("NO_COLOR") == ""}
	view(s)
	_, err := io.WriteString(a.stdout, s.out.String())
	return err
}

func (a *app) printJSON(document any) error {
	a.printed.Store(true)
	const indent = "  "
	if large, ok := document.(interface{ WriteJSON(io.Writer, string) error }); ok {
		return large.WriteJSON(a.stdout, indent)
	}
	encoder := json.NewEncoder(a.stdout)
	encoder.SetIndent("", indent)
	return encoder.Encode(document)
}

// notef writes a line of progress or advice to standard error.
func (a *app) notef(format string, args ...any) {
	// There is nowhere else to report to.
	_, _ = fmt.Fprintln(a.stderr, display.SafeLines(fmt.Sprintf(format, args...)))
}
