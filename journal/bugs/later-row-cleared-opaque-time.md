# A later row cleared the time in which a known resolver was opaque

Found by: tracing [the random histories in which a later row makes a phase validate](../later-rows.md).

**How it showed.** A host was understood in March and in June. A copy from April showed a forwarder that nobody identified. Once June's row came, the host validated in April.

**Cause.** To be opaque counted as ignorance, which a later answer settles for all time. That is right for a host that was never understood. After a definite value it is a change.

**Fix.** There it leaves the time before the next answer in doubt, like an earlier `upstream`. A copy without a state, or with candidates that are all the host's own, still does not.

**Tests.** `TestALaterRowClearsNoTimeInWhichAKnownHostWasOpaque`.

Forwarders have since got [a rule of their own](later-copy-cleared-a-forwarder.md).
