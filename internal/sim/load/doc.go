// Package load is the lottery for the root's capacity.
//
// A lane is one transport of one site. In each second, a lane answers the same [Share] of all that it is offered:
// its capacity over its load ([Site.Serve]). Each try has a lot of its own, and is answered if that is below the share.
// So given the [Shares], any resolver can be played alone.
//
// No second's load depends on that second's share. A fetch makes one try a second at most, and a flood counts from the
// second after the event that begins it. So exactly one table of shares gives itself back. Package reference finds
// that table second by second, and package play finds it quickly.
//
// Queries whose answers change nothing are [Floods], which count as rates. So do the retries of a resolver that pauses
// only briefly after a defeat, and a [Wait] draws when one of them is answered.
//
// All arithmetic is in integers, so every processor finds the same shares.
package load
