// Package resolver is the rules for one resolver: its anchors, its cache, its timers and its
// way to the root. It has no sockets, disks, wall clock or goroutines, and it skips nothing.
//
// A [Resolver] is a [State], which is all that it remembers, and [Timers], which say when it
// next acts. Step handles one event: a probe, a client's fetch, a restart that repeats, or
// anything else in its life. Each event also says what it [Consulted].
//
// # Reading the rules
//
// Package rfc5011 has that RFC's state table, and package root says what the root serves. These files are the
// resolver around them, in the order of a fetch:
//
//	life.go        starts, outages and installs: which anchors the daemon reads
//	probe.go       the active refresh (RFC 5011 section 2.3)
//	fetch.go       one query for the DNSKEY RRset, with its tries
//	transport.go   truncation, fragments and TCP (RFC 7766)
//	validate.go    the RRSIG check (RFC 4035 section 5), and the sighting (RFC 5011 section 4)
//	clock.go       the resolver's own date
//	cache.go       how long the answer is kept
//	blame.go       why it lacks a key
//
// None of the rest is needed to follow a resolver that asks a sound root:
//
//	the zone's other data    data, denials, zone
//	several servers          choice, forward, upstream, renewal, offers, stray, risk, passage, stranding
//	what people do and see   upkeep, helper, late_repair, mend, pause, evidence, snapshot
//	what cannot be known     doubt, race, jitter, lapse, lingering, untimed*
//	the records              account*
//	layouts and the origin   layout, begin, prelude
//	load and overload        path, tries, attempt, wait, flood, wire, relays, denials_load, runner*
//	skipping time            shortcut*
//
// A reader can pass over each call of unrepeatable, particular, thisSet and changesAt, and all that is noted in
// Consulted. They change no outcome, and only tell a scheduler what it may skip.
//
// # Writing a rule
//
//   - Keep what it remembers in State. Timers may only decide when things happen, and a start sets them all anew.
//   - Get key sets from served, receive or askUpstreams. A set's keys, signers and TTL may then be read freely.
//     So may those of a set that a cache offers.
//   - Compare its dates and size only through atLeast and hasLeft, and the time only through reached.
//   - Call unrepeatable if the outcome depends on anything else, such as a draw or the very second.
//   - Call particular if it depends on a part of the behaviour that is not in Class, or on the key.
//     A rule that sets a when to a new second needs neither, since nobody repeats or shares an event that does so.
//   - If a signature's end only brings a timer forward, leave that out where onlyBounds is set (shortcut_hurry.go).
//   - Read of an awaited observation only what its Sight tells, or else call particular.
//   - List each time that State holds in dates. One that zero must leave unset is a when.
//   - Put what happens at a certain time, and not at a fetch, into scheduleLife.
//   - Treat second 0 like any other. A run begins at World.Origin, and the plan's start only begins the records.
//
// That is all that any scheduler needs to know of it. One may have a [StandIn] play an event for all resolvers of
// a [Class] that have the same [Shape]. TestAStandInDoesWhatTheRulesDo fails for a rule that breaks this list.
package resolver
