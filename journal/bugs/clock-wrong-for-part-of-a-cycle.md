# A clock that is wrong for part of each signing cycle seemed to defeat the model

**Found by:** the review of d138f83. It is no bug.

**How it showed.** With a clock some hours behind, one real resolver often failed where the model's did not, or the reverse.

**Cause.** It fails only if a refresh falls in the hours in which a new signature lies in its future. The model draws the hour of the
refresh, and the lab's programs all started at the same one.

**Evidence.** With that hour fixed by `born`, at eight hours of the day and two errors, BIND 9.20 agreed with the model in every phase
in 16 of 16 trials. For resolvers that were already running, the model's shares fit.

| Clock behind by | Real BINDs that fail | Of 8,000 in the model |
|---|--:|--:|
| 4h30m | 2 of 8 | 15% |
| 13h30m | 5 of 8 | 52% |

One named resolver's verdict is one draw, as at any edge in time, and `--seeds` shows that.
The lab now draws such clocks, behind and ahead, where the part of the cycle is too long for a refresh to miss.

**Cost.** None.
