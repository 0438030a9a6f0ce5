// Package root indexes a plan's timeline for the questions that resolvers ask of the root zone's servers.
//
// A [World] is built once, by [NewWorld], and nothing changes it afterwards. It knows of no resolver's state, so each
// answer follows from the plan and the arguments alone.
//
//	world.go, layout.go          which key set each site serves when, and what a change of the sites leaves behind
//	keys.go, data.go             when keys are published, sign and are revoked; the zone's other RRsets
//	sites.go, transport.go       which sites are asked, and what they do with a large reply
//	ailing.go                    outages, and sets that are unsound or have expired
//	discord.go, rift.go          the times in which the sites differ in their key sets, or in their ZSKs
//	copies.go                    how long caches may hold what the root has replaced
//	hazard.go                    what one fetch may meet and the next miss
//	foresight.go                 all that it knows of the plan as a whole
//	prelude.go                   the time before a resolver's first simulated event
package root
