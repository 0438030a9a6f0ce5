# A bare majority lost its elections

Found by: the simulation, in seed 21475336583 of `TestSieges`.

**How it showed.** Three caught-up voters of four elected nobody for ten seconds, while a fifth of all messages was lost.

**Cause.** One lost message spoilt an election, and each that failed made the next wait longer.

**Fix.** A candidate repeats its request every 150 ms.

**Test.** `TestACandidateRepeatsALostRequest`.
