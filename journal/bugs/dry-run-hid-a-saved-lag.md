# The dry run of a reversible step hid a saved lag

Found by: an operator's walk through a rollover.

**How it showed.** Saved signals showed 90% of the users without K2. The dry run of the switch was a plain `go`, and only the saved step warned.

**Cause.** A dry run held only its phase's decision and reason.

**Fix.** It takes `signals`, `watch` and `objections` from the run's report, and words them with the same function.

**Test.** `observe.txtar`, on two seeds, in text and JSON.
