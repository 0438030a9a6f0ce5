# Retracting an old repeat took the registered setting

**Found by** a tester who carried records of model 5 over.

**How it showed.** A bank is registered as `manual`, and the only update repeats that. After the carry-over that update is retracted. The bank became automatic, and the switch a `go`.

**Cause.** That release stored nothing for an update that changed nothing. The run then had one version of its population, and only a run with several was marked as having had updates.

**Fix.** A retraction asks the run's journal whether it ever had such a format, and is then refused.

**Wrong first try.** Marking every such run at its carry-over gave it another hash than a fresh run of its files, and missed those that an earlier release had carried over.

**Test.** `TestARunWithOneVersionMayHaveHadARepeatToo`.

**Cost.** Not measured.
