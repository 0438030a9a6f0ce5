// Package profile describes resolver software as settings of the one state machine.
package profile

// Profile is how one program treats trust anchors, caches and the network.
// Durations are seconds.
type Profile struct {
	Name string
	// TracksKeys is set for software that implements RFC 5011.
	TracksKeys bool
	// EDNS is the default UDP buffer size.
	EDNS int
	// Strict is set when, as a cache, it withholds a key set it cannot validate.
	Strict bool
}
