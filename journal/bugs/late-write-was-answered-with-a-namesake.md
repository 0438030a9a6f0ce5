# A late write changed a namesake, or was answered with it

Found by: tests of the journal on real processes.

**How it showed.** A write was held up while its run was deleted and another took the name. Its note entered a real rollover's chain, or its `rehearse` took the namesake through a revocation. An old Delete page deleted a newer what-if.

**Cause.** An answer was kept by name and intent, across deletions, and was looked up before the run's identity. Registrations skipped the check of identity. The console's form sent only a name.

**Fix.** An answer names its subject, and keeps when it was last done to each deleted run of that name. Checking identity first would have been simpler, but refuses the repeat of a write that was saved before the deletion. The form carries the version at which it was shown.

**Test.** `TestEveryWritePassesTheSameChecks`, `TestAnOldDeleteFormSparesANamesake`.

**Cost.** A `rehearse` that overlaps both the deletion and the new registration of its name is refused.
