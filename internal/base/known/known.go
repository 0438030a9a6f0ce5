// Package known marks a test as expected to fail, for a bug that the README lists as a known issue.
package known

import "testing"

// Issue takes what a test found wrong, or nil if the product did right. It fails the test in the second case,
// so that a fix cannot go unnoticed and leave the README out of date.
func Issue(tb testing.TB, wrong error) {
	tb.Helper()
	if wrong == nil {
		tb.Error("this known issue no longer shows: make this an ordinary test, and take it out of the README")
		return
	}
	tb.Logf("expected failure: %v", wrong)
}
