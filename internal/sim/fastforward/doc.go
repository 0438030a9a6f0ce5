// Package fastforward drives the rules of package resolver to the same results as single steps do,
// at a cost that follows what changes and not how much time passes. It knows none of the rules.
//
// # Proofs
//
// An event that leaves a resolver's State as it was is a proof: for as long as the State stays so, and what the event
// consulted does, that event will change nothing again. So a [Player] that has a proof for all that is due works out
// how long the proofs last, and moves the timers to there (skip.go).
//
// Timers move in one of two ways. A fetch sets its own timer a fixed period ahead, so any
// number of fetches is a multiplication. A restart sets all timers anew, so of any number
// of restarts only the last need happen.
//
// Two things may differ between the fetches of one proof, and the resolver itself works both
// out: the TTL that a forwarder inherits, and the start of a hold-down that each fetch postpones.
// A shared cache's clients may also care which of several alike sets it has. Its history works that out (history.go).
//
// # The automaton
//
// Resolvers of one class that have the same shape fare alike. So a stand-in plays each event once for all of them
// (lesson.go), and the result is an edge from one shape to another (automaton.go). A resolver follows that in place of
// the rules (follow.go). An edge back to its own shape is a proof that nobody has to make again (borrow.go).
//
// The rules play whatever has no edge: an event that depends on a resolver's own clock, dates or draws, and all
// events of a shared cache, of a resolver that is watched, or of a class with few members. Those make their own
// proofs (proof.go). A resolver may change between the two ways at any event, and its results are the same.
//
// # Lulls
//
// For most of a plan it does not matter when a resolver fetches or restarts: whichever shapes that leads it through, it
// fares alike in all of them. Such a set of shapes is a lull (lull.go). A turn, such as a change at the root, an
// outage, an install or an observation, leads from one lull to the next, so lulls form an automaton too (search.go).
// Left alone, a lull settles to fewer members (settle.go). An outage of one site only adds members (detour.go).
//
// A resolver without a Wire looks ahead through its lulls (course.go), and coasts through them without any event, up to
// the last start before its timers matter again (coast.go). Most do so from the origin (prelude.go) to the end.
// So can one whose timers are brought forward in each signing cycle, although it can follow no edge (hurry.go).
//
// # Overload
//
// Where a site drops queries, a proof holds only up to the first fetch whose lot is too high. So there a [Runner]
// follows the edges with nothing but the resolver's timers, for as long as overload is its only trouble (run.go).
//
// A resolver with a Wire plays each restart, and tells of the fetches that it skips as series. It can be saved between
// two seconds, whole (resume.go) or as a Runner, and taken up again against other shares.
package fastforward
