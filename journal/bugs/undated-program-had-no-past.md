# A program without a date had no past

Found by: random histories from every importer (5 of 10,000).

**How it showed.** A resolver was registered as a PowerDNS, and failed at the switch. A row from after that phase called it an Unbound. It then validated at the switch, and its clients' signals counted as its own.

**Cause.** Only dated values moved to `settings_before`. The signals were not the cause: an Unbound that has run all along learns the key without them.

**Fix.** A program without a date is taken to have run at the plan's start, if the first dated one follows RFC 5011 or sends signals and it does not. The change is then tried like any other.

**Tests.** `TestALaterProgramTakesNoSignalsFromAnUndatedOne`, and its healthy twin `TestAnUndatedProgramThatIsReplacedInTimeDoesNoHarm`.

**What failed.** At first that held for harmless changes too, so three such caches gave their client over 255 courses. Now the old keys [must be able to fail](undated-program-was-tried-at-two-instants.md) (`TestUndatedCachesThatCannotHaveFailedLeaveTheirClientSound`). A client of several caches of that kind is still `unknown` throughout.

**Cost.** Such a resolver has a course for every 15 days up to that row, so after some years it can pass 255 and be `unknown`. To correct a wrong program, give the right one without a date. Other values without a date are still replaced for all time: to date them all would put every rough inventory in doubt at its first import.
