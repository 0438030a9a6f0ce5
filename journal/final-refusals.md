# A refusal is final for every earlier copy

**Problem.** With the gate closed and one link holding back large messages, `step revoke` ran out of time. The operator asked again and was refused, which means that nothing is saved. When the gate opened and the link healed, the first copy arrived and the key was revoked, on a report that nobody had read. Withdrawing a request's id ([retrying-writes.md](retrying-writes.md)) did not help, because the repeat came from another process and had another id.

The same story can be told of every write: a step out of turn, a branch from an unsaved step, the deletion of a run that is made later. It can also be told of a success: a late copy of an amendment undoes the next one.

**Options.**

1. Derive the request id from the request. The refusal would then stand for ever, and the same step could not be taken once the gate was open.
2. Let every write name the run's version, and raise that with each refusal. Operators of one run would refuse each other, and a run that does not exist yet has no version.
3. Date each copy by its sender's clock. That saves a round trip, but a clock that is set back breaks the promise, and one that was ahead locks its operator out.
4. Let each write carry a hash of what it asks for, and the journal's version when its sender began. The ledger keeps, for each such hash, when it was last carried out and the latest beginning that was refused. A copy that began before either gets that answer, and does nothing.

**Choice.** The fourth (d32bbd1). The others were not built. It costs the command line one read before each write, the journal one small record for each distinct write, and a refusal one more write.

A refusal is saved as a withdrawal, and only the withdrawal's answer is passed on. That covers refusals that never reach the ledger, such as a plan that rewrites a saved step. It also closes a race: the first copy may be saved between the refusal and the withdrawal, and then the repeat reports success. The client no longer counts its copies.

**The seal.** None of this helps an operator who does not ask again. So a real rollover's irreversible step also names a hash of the reports and forecasts that it rests on. A copy sent while the gate was closed has none to name.

**The date.** The date performed becomes the step's date, which changes the very reports that the gate looks at. A revocation planned for 40 days after the switch and performed five minutes after it must not pass on the planned date's forecast. Amending the date first would leave a refused command's change in the record. So the step rehearses its real date in a branch, and one write then moves the date, copies the branch's reports, marks the safe point and saves the step, or does nothing.

**How it is checked.** `internal/api/late_test.go` holds one write back until its sender gives up, and delivers it after the repeat has been answered and the run has changed. On 33345c2 the late copy was saved in all five of its stories that do not need `cancel` or `delete`.

**Left open.** A program that posts without `since`, and repeats under a new request id, has no way to tell the journal which copy is the older if the first is held up before it reaches a replica. The seal still protects a real rollover. Other layers also went on refusing by themselves: see [one-outcome.md](one-outcome.md).
