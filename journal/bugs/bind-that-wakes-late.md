# A BIND that woke a second late stopped probing, but only in the lab

**Found by:** the review of d138f83. It is no bug of the model, which is unchanged.

**How it showed.** A private build of the lab woke BIND a second or two late for the removal of a revoked key. Both releases then log
"del not exact". In `bind-935` of seed 2027 they stopped probing and failed under the next key. Under most other plans they went on.

**Cause.** `zone_refreshkeys` deletes a key whose removal time is past, and the fetch that it starts deletes it again and gives up without setting a timer.
But the first deletion has set one, to write the state 30 seconds later, and probing goes on from there. The lab's clock stands still between steps. If the step before had a probe,
that probe's own timer for writing was hours overdue, and fired in the same moment as the late wake. Only then did the probes stop, presumably because the two writes became one.

**The trials.** `bind-935` ran with its last restart at ten different hours, on both releases, and with the next key published before the removal and after it.
All 80 wakes were late, and logged the error.

| The lab's clock | Stalled |
|---|--:|
| Jumps from its last step to the late wake | 16 of 40: just those with a probe in that step |
| Also stops ten and eight minutes before it | 0 of 40 |

One that was restarted ten seconds before its late wake did not stall either. So it takes a host that stands still from a probe until the removal.
The stall after a probe without a reply is real, and is in the model (`stalls_at_removal`).

**What was guessed wrong.** That a hold-down must end in the same second, and then that any late wake may stall it. Whether a key is pending made no difference.

**Cost.** None.
