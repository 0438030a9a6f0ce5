# The exam's forged key set stopped a BIND's probes

**Found by:** CI, once. `lab device` said of Debian 13's BIND that it "learned the key only when it was restarted". Without `--restart` it would have described a fixed anchor.

**What was guessed wrong.** That a slow machine had made a probe time out. The failed trial took no longer than its pauses add up to, and 492 trials passed on four cores with up to 150 at once.

**What gave it away.** The state's serial was 17 at the last restart. The second offer accounts for 13, so the probes had stopped at the fourth write: the forgery.

**Cause.** BIND writes its state in a thread of its own. After a probe that it cannot verify it asks again at once, and in the same second that changes nothing. As far as the logs show, only the timer of the next write then wakes it again, and that timer is not set while a write is under way. A step of the clock makes a write and a probe due together, so it took only a thread that ran after the root's reply.

| Both releases | Stalled |
|---|--:|
| The write is delayed by 20 ms | 18 of 18. Those on Debian 13 that keep their state ended on CI's serial. |
| The same, with the forgery last | 0 of 10 |

**Options.**

| Option | Outcome |
|---|---|
| Restart the device after the forgery | `--restart` is optional, and the answer without it would stay wrong. Not built. |
| Let the root wait before each reply | Nobody outside a device knows when its write ends. Not built. |
| Forge last | Chosen. Nothing that needs a probe follows a failure, unless a restart comes between. A device that learns nothing has shown at the exam's switch whether it enforces. One that ends the plan failing leaves that open, and gets candidates for both. |

The lab's scenarios had the same race. There the rig sees every thread, so its root now answers a BIND only when all of them sleep.

**What the model leaves out.** It takes a BIND's host to be sound, so that its probes go on after a failure. On a starved host, one that failed under a switch may learn nothing after the back-out until it is restarted.

**Test.** `TestLabDeviceDescribesRealProgramsAsClosedBoxes/bind_saves_slowly`, whose write ends only when the clock next moves. It fails every time with the forgery first.
