# With exact timers at a full site, the seconds of failure were 11 to 40 times too low

Found by: the review of d138f83.

**How it showed.** A fleet restarted at a site that a flood already filled. Its records had 3.5 million seconds of overload for a played 40 million, and in a larger case 0.45 billion for 18.8.

**Cause.** A pause stays exact after a burst, and is drawn in lasting overload. The resolver looked at the second in which its last try ended, when the burst was over and the flood's lasting overload was back. So the losers scattered into the gaps, while the solver kept them in step.

**Fix.** A pause is drawn only if the fetch both began and ended in lasting overload. The two cases now have 39.8 million and 18.85 billion seconds.

**Test.** The staged case "losers come back in step to a site that is full anyway", in `TestRuleAgreesWithPlayingEveryQuery`.

**What is left.** Where a site stays overloaded without any burst, exact timers gather into clumps by chance, and the records have as little as a quarter of the harm. The solver follows even amounts, in which nothing gathers, so exact pauses alone cannot mend that. No `go` rests on it, and the report gives what playing showed. `TestRecordsOfLastingOverloadWithExactTimersAgreeWithPlaying` shows it, as a known issue.

Two more tries failed. With 2,200, 2,500, 3,000 and 4,000 resolvers on sites that can serve 2,400, the records have 0.56, 0.34, 0.93 and 1.01 of the played harm. So it is the edge of overload that errs: played, the load swings between 20 and 45 a second in waves of 34 seconds, the sites idle in the troughs, and 6% fewer answers triple the harm.
- Exact pauses in the solver and the resolvers moved none of those figures by more than 1%.
- More variance for the retries of exact timers fitted one layout of sites at a time. Sixteen times as much gave 1.07 in place of 0.34, but 1.47 in place of 0.56. For two equal sites it left 0.07 in place of 0.03, and one site alone was already right or too gloomy.

What might work is to draw the records against shares that the play has measured. That takes a third pass, and would help only runs that can be played.

**Cost.** Other records in model 4.
