# `--play-all` reported an estimate of the load

**Found by:** `TestEqualsPlainScheduler`, in 7 of 120 cases from 880000 on. No record differed.

**How it showed.** `offered`, `daily` and `peak_at` were not the plain scheduler's. In case 880019, `offered` was 3% off.

**Cause.** A play knows only the seconds with drops, and a second census finds the rest. To save time that census is left out after a million tries, and the first one stands in, which knows no drops. That held even with `--play-all`, and the manual had lost the limit. The plain scheduler and the comparison were right.

No decision could be wrong by it. These figures are made after the play, and are only shown. Decisions rest on the records, on the first census and on whether anything was dropped, and `needed` is always the first census's. A remedy takes the peak only as a capacity to try.

**Fix.** With `--play-all` the second census is always taken. A census bounds its own memory. All 120 cases are then equal, with up to 29 million events, and the test's process peaked at 400 MB. The manual has the limit for other runs.

**Tests.** `TestPlayAllGivesTheWholeLoadAfterMillionsOfTries`. `test/overload` no longer excuses the figures of a long play.

**Cost.** One more pass over a population of up to 16,000, with `--play-all` only.
