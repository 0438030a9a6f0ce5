# A troupe outgrew its room

Found by: a test of the manual's memory table, `play/nightly-restarts-exceed-memory-table`.

**How it showed.** 500,000 resolvers that restart together each night did not fit a worker of 400 MiB, where the manual's 0.5 KB for each is 238 MiB. Troupes without any room held 1.5 to 3 KB for each resolver, in all four kinds of overload that were tried.

**Cause.** Every troupe had a ration of 16 entries for each actor, and logged 16 more ahead. Its lists doubled and never shrank, void entries stayed until their time had come, and every roll of tickets was kept as a spare.

**Fix.** The ration follows the room, down to two, and the leader's window follows the least ration. A part counts the bytes of its lists, and gives back all but the standing entries when those are too many. If that is not enough, it cuts each log after four draws.

**Failed attempts.** Logging less far ahead only moved the peak to the tickets. Cutting the logs as soon as half the bytes were taken cost 45 times the rounds. That attempt chased rolls that only passed slots were keeping alive.

**Cost.** Without any room, a play takes up to three times the work, and in a steady overload twelve times the rounds. From about 2 KB of room for each resolver, the ration is as before.

**Test.** `TestATroupeWithoutRoomKeepsToTheManualsFigure`.
