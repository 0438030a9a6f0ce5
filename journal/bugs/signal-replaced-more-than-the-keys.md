# A row of `import signals` replaced more than the keys

**Found by** a tester (clients and connectors), as four bugs.

**How it showed.** Each was a false `go` or an open gate, mostly after `amend --update`.

- A failing cache moved to the group `signals`, so none of its clients forwarded to it.
- A client's signal became the fixed anchors of a PowerDNS, which sends none, in place of those in the table.
- An assumed upstream vanished, and a host whose files were not understood validated.
- A line of February erased a copy of March that showed the host failing.

**Cause.** An update could not tell a signal from a row of the operator's own, which replaces each field that it gives and corrects any later look.

**Fix.** The importer lists `signal` in `assumed`, and `limitSignal` leaves such a row only its look. An older one joins `seen_before`. Stored assumptions stay, and so does what candidates say of anything but keys and updates. The group `signals` is a default, like `inventory`. The signals of a program that sends none are passed over, whether it is named before, at or after the import.

**Wrong guesses.** To know a signal by its shape or its group: a table changes both, and an operator's correction can have either. To keep every row without candidates `unknown`: an unanswered row has none, and a signal is the usual way to settle it. A signal without any key of the plan also left a row so, for good under the new rule. It now adds a candidate, which the next look drops.

**Test.** `TestASignalSaysOnlyWhichKeysAnAddressTrustedThatDay`, `TestASignalTakesNoCacheOutOfItsGroup`, `TestNoOlderSignalClearsAHostThatWasSeenFailing`. `TestNothingThatIsGivenErasesASignal` expected a dnsmasq to have the signalled keys, which was the second bug.

**Cost.** Earlier releases refuse the mark. Rows that they wrote lack it, and so get only the rule about the group. A log with a date that was too late is taken back only by `seen_before`. The importer knows only the built-in programs that do not signal, while an update knows the population's profiles too. A program that is drawn is taken to signal.

## What a tester of the fix found

**A copy with a time outdated a worse signal of its day** (a regression, and a false `go`). A signal is dated at midnight, and was compared by the second. Now a signal that only lacks keys replaces any copy of its day. So a host whose hold-down ended on that day is in doubt until its next look. Test: `TestTheWorseOfACopyAndASignalOfOneDayStands`.

**No signal settled a row that gave `validation`** (a regression). That field alone passed for the trace of unread files. Now the row also needs a date, a state, or the `assumed` of a copy without one, which an update keeps where nothing else would show it. To ask for `software` instead would not do: the importer cannot always name the program. An opaque row of the operator's own with `validation` and a date still needs `updates`. Test: `TestASignalSettlesARowThatGivesOnlyItsValidation`.

**An answer of `updates` before or after `software` gave a PowerDNS its client's keys** (a false `go`). The signal was known by its candidates, which that answer drops. An update now stores the mark `signal` with the keys, and heeds it until other keys are given. Test: `TestNoOrderOfAnswersGivesASilentProgramASignalsKeys`.

**A last signal without any key of the plan had no date and no earlier looks.** So the order of imports decided whether its doubt stayed, and an outage earlier in its log was lost. [Dated facts](../evidence-as-facts.md) mended that. Two fixes were weighed and not built. To add the log's looks to `seen_before` would date them after the row's own, which `sightingsAfter` does not keep in order. To import the last look that has a key, with a candidate that has none, would lose the doubt whenever the stored row is newer. Test: `TestASignalWithoutAKeyOfThePlanKeepsItsDateAndItsLog`.
