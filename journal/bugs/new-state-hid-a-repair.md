# A state from after the switch hid a repair

**Found by:** round trips of real resolvers.

**How it showed.** An Unbound failed from the switch until its owner added the new key. It was first copied after the revocation, and validated throughout.

**Cause.** By then the old key had left its state. A lone key that dates from after the switch passed for the state of a new host, and the simulation let that host learn the key in time.

**Fix.** The file does not tell a new host from a repaired one, so the time before is open. The importer adds a look that has only the new key, even in its image (`importer/host_new_state.go`). A first look like that confirms nothing before it. After an earlier copy with the key it changes no verdict, and with `born` it is dated at the birth.

| Rejected | Why |
|---|---|
| A candidate that got the key late, or that is `manual` | It also doubts a host that was seen with the key before, and was only reinstalled. |
| An entry in `known_before` | The same, and it replaces the forecasts of earlier looks. |
| Dating the look at the state's making, before the revocation | It then claims that the old key was missing, which made reinstalled hosts `unknown`. |

**Test.** The seeded `TestAStateFromAfterTheSwitchClearsNoEarlierTime`. Two tests that demanded no `seen_before` of such a state now demand just this look.

**Cost.** A host that is set up after the switch, and has no older key when it is first copied, is `unknown` until then unless it has `born`.

**Later fixes,** of a tester's finds, which the same test covers. After a row or copy with only the old key, RFC 5011 explained the added look. But RFC 5011 changes no image, so the deriving now adds a way in which the host stayed as it was (`isMadeAnew`). That also doubts a sound host whose real image has only the new key, if no copy showed that key before. With `born` the look was left out, so the guessed image left a new host `unknown` until its copy. A state without dates, such as Knot's, got no look. It now gets one just before the copy, so a Knot that is first copied after the revocation is `unknown` until then.

**One rule in the end.** Two shapes were left: a state that is made anew with both keys, and a new state after a copy that had the key only pending, which a tester found. The added look now says what the file shows, that the state was empty then (`learned: []`). RFC 5011 empties no state, so such a look has one more reading in `population/readings.go`: until then the resolver stayed as it was last seen. That replaces `isMadeAnew`, holds for registered rows too, and does not make the row opaque. A reinstalled host that was seen to trust the key gains no doubt. Where the configuration lists the signer, the look has only the listed keys, since a real BIND failed for 316 hours on such a list (round trip 831106).

The tests are `TestAStateMadeAnewWithBothKeysClearsNoEarlierTime` and `TestANewStateDoesNotShowAnOldKeyInItsImage`. Three older ones demand the look's new form, and one of them no longer a needless `unknown` after the revocation.

A host that was copied before its next probe, on a date without an hour, had that look in the second of its own, so it was dropped. It now comes a second sooner (`TestAStateThatIsCopiedOnTheDayOfItsMakingClearsNoEarlierTime`).

**What no file shows.** Knot dates no trusted key, so a repaired state with both keys is that of a sound host. So is a signal.

| Tried or weighed for Knot | Result |
|---|---|
| The look at a new state, for any undated one from after the switch | The test passes. But 24 of 24 sound Knots that were copied in the hold-down and after the switch became `unknown`, and the revocation needed a reason. Evidence that confirms a `go` would spoil it, and to send only a signal would improve the verdict. |
| The file's own time | Knot 5.6 writes a new file after each probe, and renames it. |
| The order of the keys | Knot appends a key that it learns, as an owner does. |
| A timer | Knot clears it when a key becomes valid. |

So `TestAKnotMadeAnewWithBothKeysClearsNoEarlierTime` is still expected to fail. Only that past outage is hidden: from the copy on, the verdict is right.
