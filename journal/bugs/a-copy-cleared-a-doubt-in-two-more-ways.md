# A copy cleared a doubt in two more ways

**Found by** [trying](../trying-the-last-fixes-again.md) the fix for [copies of one date](copy-of-one-date-cleared-a-doubt.md), with real imports in several orders.

## The order of two copies opened the gate

**How it showed.** The limit allows one of two hosts to be unknown. One was registered with an unknown setting, and an update brought an understood copy of the same date. That was routine and turned nothing. Then the other host turned opaque, and `revoke` needed no reason. With the two copies swapped, the forecast was `undecided`.

**Cause.** An update outranks a registered row of its date, which in effect retracts that row. Only a turn was caught.

**Fix.** A copy that takes a setting from a registered copy of its date is not routine, like any retraction. As between two updates, a copy that lacked only its state is exempt.

**Not changed.** The verdicts still follow the update, so they depend on which copy was registered. The last release documents that, and stored records rest on it. It is also how a registered host's forwarder is named, by importing the same files with `--upstream`.

**Test.** `TestACopyThatTakesThePlaceOfARegisteredOneIsNotRoutine`.

## A later copy did better without its state

**How it showed.** After rival copies of one date, or an unidentified forwarder, a later copy with its state left the time between `unknown`. The same copy with bare keys made it `validates`. The gate did ask for a reason, for the assumed `updates`.

**Cause.** Such a copy gives no value for `updates`, so nothing dated the end of the doubt. Its assumption then lifted the doubt for all time.

**Fix.** The first such copy after a doubt dates its end, as one with a state does.

**Test.** `TestWithholdingTheStateOfALaterCopyClearsNoTime`.
