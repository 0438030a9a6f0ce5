# The look before a cast ignored open connections, and could repeat for ever

Found by: reading, `TestAPlayPassesOverCalms`, and a random workload with a limit of 2%. None of it was released.

The lottery with the most load looks for a calm before it is cast ([one pass](../one-pass.md)). That had three faults.

| How it showed | Cause | Fix |
|---|---|---|
| Only in reading. A lottery could have begun too late, and so have dropped too little. | A calm's census knows nothing of the connections that are open as a play begins. | The look starts from the first census's `Unsure` views, which `BeginAt` clears. So there is none where connections limit a site. |
| The lottery played 24 days, where 8 are enough. | A look in vain puts the next off by a third of the phase. | The look before a cast does not. |
| `random-9003` at a quarter of its size spun without end, and could not be cancelled. | The second fix left `NextLook` as it was. A play that came to a long phase with its troupes, and without a drop, then looked at the same second again. | Every look moves `NextLook` on. |

A wrong guess: that a play which has dropped nothing must be a new one.

**Tests.** `TestAPlayPassesOverCalms`, and `TestTheMostLoadIsCastOnlyIfACloserLookLeavesItShort`, whose case of two phases hangs without the third fix, and whose last fails without the first.
