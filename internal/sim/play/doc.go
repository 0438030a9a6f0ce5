// Package play finds the shares that the resolvers' own queries give, as package reference does, but on many machines
// and without stopping at each second.
//
// The resolvers stay in their troupes (package troupe), where they run ahead against guessed shares. A round is one
// exchange with all of those (play.go):
//
//  1. Each site adds up the troupes' bounds. A page of seconds in which that sum may not fit is watched from then on:
//     the troupes tell its load to the second (site.go, collect.go), and each series by its two beats (rhythm.go,
//     late.go).
//  2. It corrects its shares in a window of seconds, by that load (block.go, excess.go), and guesses those after it.
//  3. The troupes play again whoever has a draw that now falls the other way, and tell what that has changed.
//
// No second's load depends on its own share, so everything up to the first such draw is final. That is the frontier.
// What lies before it goes to the gauges (read.go).
// Guesses, windows (pace.go), threads (threads.go) and troupes decide only how soon it moves, and never the result.
// A troupe that is lost takes nothing final with it: another plays its resolvers up to the frontier.
package play
