# A resolver still failed after "what would have saved it"

Found by: tests that follow the advice.

**How it showed.** A box with a stored state was told to change its image, a router was given a date after the switch, and a wrong clock hid a fixed anchor. A letter told an owner to switch later. `explain` asked for a date that it had.

**Cause.** The advice came from the recorded causes alone, and from the phase in which each first showed.

**Fix.** The resolver is replayed with its known faults mended, until no new cause shows. A key is due when it first signs. Mending only the settings, and not the keys, missed 5 of 500. Letters have the owner's part of each remedy.

**Test.** `TestWhatWouldHaveSavedItDoes`, on 500 failing resolvers, `TestALetterAsksOnlyForWhatAnOwnerCanDo`, `TestADateThatIsGivenIsNotAskedFor`.

**Cost.** A failing resolver's story takes one more replay, or a few.
