# A value from `--set` had no past

Found by: random histories from every importer (case 7408922).

**How it showed.** Traffic imported with `--set state=lost` made a resolver fail at the switch. After a later import with `--set state=kept`, it validated there.

**Cause.** Such a value is a guess, and the dates of a setting left out every guess, even where one stood.

**Fix.** If only guesses give a setting, they have a past like any other values. A value from another source still replaces them for all time.

**Test.** `TestALaterSetValueErasesNoEarlierFailure`, with healthy twins.

**Left open then.** The importer itself writes `restarts`, `site`, `mtu` and `max_ttl`, and a row did not tell those from a `--set`. [That is fixed too.](stated-estimates-had-no-past.md)

**Cost.** A later import no longer corrects a wrong `--set` for the past. Retract the wrong rows instead.
