# A census was read on after an interruption

Found by: `stress/caches-overshoot-budget`, once its worker had enough memory to finish the census.

**How it showed.** A process with a budget of 128 MiB held 187 before the run stopped.

**Cause.** The leader looked for an interruption only between shards, and one shard's column held nearly everything.

**Fix.** It looks before each entry.

**Guessed wrong.** That the caches' histories grew in pieces too small for the guard. A dump of the threads showed the tally.

**Test.** `TestAColumnIsNotReadOnAfterAnInterruption`.
