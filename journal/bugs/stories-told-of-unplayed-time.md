# Stories, exports and pages told of time that was not played

Found by: reading the story of a resolver that was failing when the play of overload ended, and then every other view of that run.

**How it showed.**

- `explain` said "It validates again" minutes after `played_until`, and went on to tell of hold-downs and restarts.
- `trusts` and `trusting` had keys that were learned after it.
- One that went offline after it, and stayed so to the phase's end, "recovers".
- The groups had "Failing at its end 0", *Owners* said "This covers the whole plan", and a letter "failing for a while, and then recovering".
- `diff --at-end` gave such a doubt the cause `opaque`, and its CSV came without a warning.

**Cause.** After the play's end a resolver goes on against a root that drops nothing, to find the failures that it would have anyway. The verdict took only those from that replay. The story and the anchors took all of it.

**Fix.** One rule: from the second at which unplayed overload could touch a resolver, only what holds whatever is dropped is told.

- The narrator is silent from then on, at the one place where it adds an event. It tells the steps, and the failures that the records have.
- In model 7, a record keeps only the anchors that needed no later fetch: those of its last record, or of its image if it does not keep its state. So a key that it learned earlier in the same phase is left out too, which errs to the safe side. The report, exports and pages all read that.
- The frame of every page about a run says where the play ended, and so do `owners`, its letters and `diff`.

`at_risk` stays, since a resolver that lacks a key without drops would lack it with them. `used_tcp` says only that the key set was too large for it.

**Test.** `TestNothingTellsOfTimeThatWasNotPlayed` takes one such run through the commands, the exports and each page.
