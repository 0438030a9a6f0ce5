# TCP that was mended during the captures left no past

**Found by** comparing one import of several days with an import of each day.

**How it showed.** A resolver got truncated key sets after the revocation without turning to TCP, and used TCP two days later. Imported at once, it validated throughout.

**Cause.** A source kept only its last second of TCP, which excused every truncation before it.

**Fix.** It keeps one second for each minute with TCP, and each truncation is held against those. The row gives the first and the last day of doubt in `settings_before`, and they become the same dated fact as a separate import's. That also dates a standing doubt by its truncation, where it had the source's last query.

As between imports, only TCP on a later day lifts a doubt. Exact seconds were rejected: other imports' dates are whole days, so TCP in the morning would have outranked their fault of that evening.

**What stays.** Such a past is `unknown`, and never `fails`. It lasts up to the import's last day with TCP, and not its first.

**Tests.** `TestAFaultThatWasMendedDuringTheCapturesKeepsItsPast` tries all 243 courses of five days. `TestTCPLiftsADoubtOnlyOnALaterDay`.
