// Package testsize marks the tests that `go test -short` leaves out.
package testsize

import (
	"runtime/debug"
	"slices"
	"testing"
)

// Long skips a test that takes seconds of processor time, or starts real programs, if only the short ones are to run.
func Long(tb testing.TB) {
	tb.Helper()
	if testing.Short() {
		tb.Skip("this test is not short")
	}
}

// Timed is Long for a test that bounds processor time or memory, which the race detector multiplies.
func Timed(tb testing.TB) {
	tb.Helper()
	Long(tb)
	race := debug.BuildSetting{Key: "-race", Value: "true"}
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, race) {
		tb.Skip("this test takes measurements")
	}
}
