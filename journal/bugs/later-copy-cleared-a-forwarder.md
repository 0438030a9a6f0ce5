# A later copy cleared a forwarder that nobody had identified

Found by: the author of [the fix before](later-row-cleared-opaque-time.md), who left it as a limit.

**How it showed.** A host's first copy, taken after the switch, forwarded to an address that nobody identified. It was `unknown`. A later copy had no forwarder, and the host then validated for all the time before.

**Cause.** A first opaque row counted as ignorance, which any later answer settles. But a later copy says nothing of an earlier forwarder.

**Fix.** The derived row keeps `upstream: unidentified` in `settings_before`. That adds a course which fails from when the first signers stop signing until the later copy, as the importer's candidate did. Only the operator settles it: by naming the forwarder before the later copy or without a date, by importing a registered copy again, or by a retraction.

**Rejected.** An entry without a setting needs no new field. But it puts all earlier time in doubt, so a better copy would spoil a `go` from before the switch. The fix before did that to a known host, and now shares this rule.

Letting `--upstream` on the later copy settle the past is kinder, but the facts hold no addresses, so it may be another forwarder.

**Missed at first.** Real imports of a dnsmasq showed that a host with fixed anchors still lost its whole past, since its opaque row counted as another way of updating. If it is opaque only for its forwarder, it now counts with its own way. Doing so for automatic updates too turned a sure failure into a doubt in `TestACopyWithoutItsStateNeverHelps`, so those stay open to a later answer.

**Also.** The published schema allowed only ten of the settings that `settings_before` takes.

**Tests.** `TestALaterCopyClearsNoForwarderThatNobodyIdentified`, `TestAFormerForwarderSpoilsNothingBeforeTheSwitch`.
