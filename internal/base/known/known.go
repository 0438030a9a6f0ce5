// Package known marks a test as expected to fail, for a bug that the README or
// docs/reference/known-issues.md lists.
package known

import (
	"errors"
	"testing"
)

// Issue takes what a test found wrong, or nil if the product did right. It fails the test unless that is
// the expected error, so that a fix cannot go unnoticed and leave those lists out of date.
func Issue(tb testing.TB, wrong, expected error) {
	tb.Helper()
	if wrong == nil {
		tb.Error("this known issue no longer shows: make this an ordinary test, and take it off the known issues")
		return
	}
	if !errors.Is(wrong, expected) {
		tb.Error("this known issue fails for another reason:", wrong)
	}
	tb.Logf("expected failure: %v", wrong)
}
