//go:build race

package coordinator_test

// All timers of a synctest bubble share one context in the race detector, which
// crashes if two threads fire them at once (golang.org/issue/78156). It finds races on one thread too.
func init() { bubbleThreads = 1 }
