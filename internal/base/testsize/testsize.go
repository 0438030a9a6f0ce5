// Package testsize marks the tests that `go test -short` leaves out.
package testsize

import "testing"

// Long skips a test that takes seconds of processor time, or starts real programs, if only the short ones are to run.
func Long(tb testing.TB) {
	tb.Helper()
	if testing.Short() {
		tb.Skip("this test is not short")
	}
}
