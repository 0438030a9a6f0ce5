# A copy without its state displaced a registered one

**Found by** trying [the fix for registered copies](a-copy-cleared-a-doubt-in-two-more-ways.md) with every pair of 23 real imports of one date.

**How it showed.** An Unbound was registered with its state, and with a forwarder that nobody identified. An update of the same date had no forwarder, and bare keys. The host then validated, the amendment was routine, and `revoke` needed no reason. As two updates, the same copies left it `unknown`. With the update's state, the step needed a reason.

**Cause.** Only a value could displace a registered setting. The registered copy had none for `upstream`, and the update only assumed `updates`. The gate did not object to that assumption either, since the registered state answered it.

**Fix.** An assumed `updates` displaces any registered value of its date but `automatic`.

**Test.** `TestACopyWithoutAStateThatEndsARegisteredDoubtIsNotRoutine`.
