# A program that sends no signals lost those of the one before

Found by: random histories of every field.

**How it showed.** An Unbound signalled the new key, and was later replaced by a dnsmasq. It then failed in the time of the Unbound. A third program turned that into `validates`.

**Cause.** Only the latest program decided whether signals were the resolver's own.

**Fix.** Signals count up to either end of the time in which the program that sent them was replaced.

**Test.** `TestASilentProgramKeepsTheSignalsOfTheOneBefore`.

**Cost.** One more candidate, if a signal lies in that time.
