# With exact timers at a full site, the seconds of failure were 11 to 40 times too low

Found by: the review of d138f83.

**How it showed.** A fleet restarted at a site that a flood already filled. Its records had 3.5 million seconds of overload for a played 40 million, and in a larger case 0.45 billion for 18.8.

**Cause.** A pause stays exact after a burst, and is drawn in lasting overload. The resolver looked at the second in which its last try ended, when the burst was over and the flood's lasting overload was back. So the losers scattered into the gaps, while the solver kept them in step.

**Fix.** A pause is drawn only if the fetch both began and ended in lasting overload. The two cases now have 39.8 million and 18.85 billion seconds.

**Test.** The staged case "losers come back in step to a site that is full anyway", in `TestRuleAgreesWithPlayingEveryQuery`.

**What is left.** Where a site stays overloaded without any burst, exact timers gather into clumps by chance, and the records have as little as a quarter of the harm. The solver follows even amounts, in which nothing gathers, so exact pauses alone cannot mend that. No `go` rests on it, and the report gives what playing showed. `TestRecordsOfLastingOverloadWithExactTimersAgreeWithPlaying` shows it, as a known issue.

**Cost.** Other records in model 4.
