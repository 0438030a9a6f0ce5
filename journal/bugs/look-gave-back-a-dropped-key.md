# An observation gave a resolver a key that an install had dropped

**Found by:** a tester (clients). It was in d138f83.

**How it showed.** An image with only the new key came too early, to a resolver that loses its state or is born later. That is a `no-go`. Seen later with only that key, it was a `go`.

**Cause.** A state may lack the old key because it saw it revoked, so before the observation the resolver kept that key of its first image, whatever the installs had brought.
An install was also counted only after it had seeded a resolver that was yet to be born.

**Fix.** It keeps such a key only while its image has it. Nor does it hold one that an install has dropped and a later one brings back.

**Test.** `TestALookGivesNoKeyThatAnInstallHadDropped`.

**What failed.** The first fix missed a resolver whose image had been seen before its birth, as the tester showed. Installs until its birth now replace that image too.

**What was rejected.** Asking whether a revocation comes before the observation. A phase's report must not depend on later steps.

**Cost.** Within model 4.

## After a back-out

A tester (the model's last fixes) found the rest. A resolver that was born from an image without the old key, or lost its state, failed for weeks when that key signed again.
Seen with it afterwards, it validated. The fix had left out a kept state, and had let only an install bring the key back.
Now installs before a birth count, and a resolver that follows RFC 5011 or has a helper is `unknown` until it has the key again (`TestALookGivesNoKeyThatItLackedAtABackOut`).
Another tester found that its owner can bring the key back too, so the same holds with `repair_after`.

**A helper that runs at each start** restores the key at once, so that resolver never fails. This fix made it `unknown` with a later observation, because no helper ran while one was awaited. Now it runs at a start if an initial signer signs and the observation shows every key that it would install (`TestALookThatConfirmsAHelpersWorkLeavesNoDoubt`).
The first attempt left out the time before the plan's start, so moving the start changed about 400 verdicts of 3,000 random resolvers with installs and helpers. With that time included it changes no more than before, and each verdict that became `validates` is the one without the observation.
The cost is that after a back-out, a resolver that its helper restores before it is seen has `unknown` for that phase. It had the verdict from the observation on, beside the same doubt.
