// Package known marks a test as expected to fail, for a bug that the README lists as a known issue.
package known

import (
	"errors"
	"testing"
)

// Issue takes what a test found wrong, or nil if the product did right. It fails the test unless that is
// the expected error, so that a fix cannot go unnoticed and leave the README out of date.
func Issue(tb testing.TB, wrong, expected error) {
	tb.Helper()
	if wrong == nil {
		tb.Error("this known issue no longer shows: make this an ordinary test, and take it out of the README")
		return
	}
	if !errors.Is(wrong, expected) {
		tb.Error("this known issue fails for another reason:", wrong)
	}
	tb.Logf("expected failure: %v", wrong)
}
