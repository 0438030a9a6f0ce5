// Package play finds the shares that the resolvers' own queries give, as package reference does, but on all cores and
// without stopping at each second.
//
// Each resolver that can load the root is an actor. It runs ahead against guessed shares, and logs what it sends and
// which draws its course rests on (actor.go, log.go). A round then has three steps (play.go):
//
//  1. Actors whose logs end within a window of seconds run further.
//  2. Each site adds up the changes to the logs, and corrects its shares in the window (site.go).
//  3. Actors that have a draw which now falls the other way are played again (tickets.go).
//
// No second's load depends on its own share, so everything up to the first such draw is final. That is the frontier.
// Guesses, windows, checkpoints and the number of threads decide only how soon it moves, and never the result.
//
// Actors are dealt out to parts, which share nothing but the shares and the histories of shared caches. Only changes
// of load go from a part to a site. Whenever a cache is played again, so are those of its clients that can reach the
// root (cast.go).
//
// A [Census] is the same count of a sample, against a root that drops nothing. It says which phases must be played.
package play
