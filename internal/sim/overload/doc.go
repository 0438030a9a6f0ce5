// Package overload is the rule for the one thing that couples all resolvers: the root's capacity.
//
// In each second, a site's UDP and its TCP each serve the same share of all the queries
// that they are offered: first tries, retries and floods alike. That share is the capacity
// over the load, or all of it. A rehearsal finds the shares in three steps.
//
//  1. A sample of the resolvers runs against a root that answers everything while it is in service.
//     A [Census] counts what they ask, and in which seconds.
//  2. [Solve] follows that count through time. What a site drops is tried again, here or
//     elsewhere, then waits, and once served comes back a TTL after its answer.
//  3. Every resolver runs, and draws against the [Shares] alone.
//
// So a rehearsal has two passes however many storms it holds, the second step costs the
// same for any number of resolvers, and any one of them can be replayed alone.
//
// Where exact timers meet lasting overload, a play may measure the shares in the solver's place (measured.go).
//
// The shares are an approximation, on which no go may rest. So Solve also bounds what each site needs to drop
// nothing (needed.go). Where a site has less, package engine has every query played.
//
// To read the package, begin with demand.go, which says what is counted, and then the essay above the type solver.
//
// Counts are integers, so they add up in any order. Solve and [Shares.Wait] use floating
// point, but only operations that IEEE 754 rounds exactly, and every product goes through
// times, which no compiler may fuse with a sum. So all processors give the same bits.
package overload

// times is a product, rounded. The conversion forbids a fused multiply-add.
func times(a, b float64) float64 { return float64(a * b) }
