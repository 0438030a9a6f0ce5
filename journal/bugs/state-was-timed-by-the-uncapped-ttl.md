# A state was timed by a TTL that its resolver caps

**Found by** a tester who varied the timers in an Unbound's `root.key`.

**How it showed.** A stock Unbound whose probes had failed for 46 hours validated. Its copy of the keys had run out after 24.

**Cause.** `failsForNoReason` used the plan's TTL of 48 hours.

**Fix.** A set runs out at the host's own cap, or else its software's.

**Test.** "failing past its cap", in `TestAllThatAStateSaysCounts`.

**Cost.** Under that TTL, a stock Unbound is opaque after one day of failed probes, not two.

**Open.** `patience` still uses the plan's TTL, so an Unbound that is silent, and not failing, is believed for 48 hours where its timers allow 24. `TestAnUnboundThatIsSilentFor46HoursMayBeStuck` is expected to fail. Capping it too was tried, and made a copy opaque that `TestTheDateOfTheCopyDecidesWhoIsStuck` holds to be healthy.
