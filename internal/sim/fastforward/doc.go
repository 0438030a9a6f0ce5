// Package fastforward drives the rules of package resolver to the same results as single steps do,
// at a cost that follows what changes and not how much time passes.
//
// It has one idea. An event that leaves a resolver's State as it was is a proof: for as long as
// the State stays so, and what the event consulted does, that event will change nothing again.
// So a [Player] steps a resolver until it has a proof for all that is due, works out how long
// the proofs last, and moves the timers to there. It knows none of the rules.
//
// Timers move in one of two ways. A fetch sets its own timer a fixed period ahead, so any
// number of fetches is a multiplication. A restart sets all timers anew, so of any number
// of restarts only the last need happen.
//
// Two things may differ between the fetches of one proof, and the resolver itself works both
// out: the TTL that a forwarder inherits, and the start of a hold-down that each fetch postpones.
package fastforward
