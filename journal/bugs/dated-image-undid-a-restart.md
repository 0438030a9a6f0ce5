# A date on BIND's image gave it back a key that a restart had taken

**Found by:** the developer, in a run of the lab that was meant to be held out (`bind-170` of seed 82759, Debian 13).

**How it showed.** A BIND had K2 in its image before its publication, was restarted, and was then observed. It validated after a switch
that came too soon for a hold-down. The real one failed for good, as the model's did without the observation.

**Cause.** The observation made a new state from the image, with the unsaved key trusted in memory, as after a first start.

**Fix.** It forgets that key if it has been restarted on its state.

**Test.** `rules/dated-image-does-not-undo-a-restart` in `test/scenarios`.

**Cost.** None.
