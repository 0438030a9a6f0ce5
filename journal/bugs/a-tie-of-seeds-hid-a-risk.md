# A tie of seeds hid a risk

**Found by** rehearsing six seeds only through `publish`, and asking whom to write to.

**How it showed.** Seed 1 was "the worst" and had nobody to list. On seed 4, 20,000 users were at risk.

**Cause.** Before the switch, seeds often have the same margin, and the first then won.

**Fix.** Of those, the one with the most users at risk is the worst.

**Options.** Ranking risk above the margin would show other figures than those that come nearest to a limit. So a seed with a smaller margin still wins, and each seed can have owners that the others lack.

**Test.** `whom_to_chase.txtar`.

**Cost.** Not measured.
