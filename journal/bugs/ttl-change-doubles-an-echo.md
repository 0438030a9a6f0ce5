# A change of TTL counted an echo twice, and failed resolvers that nothing fails

Found by: the review of d138f83.

**How it showed.** 26,000 resolvers in step brought 108 queries a second to a site of 140. In the round after the TTL was raised 81% failed, and the phase was a `no-go`. When played, nobody fails.

**Cause.** `admit` let go of those who had left a cohort by its start. But they change their class with this very fetch, so they were both the old cohort's echo and a surge of the new class.

**Fix.** A cohort of regular fetches lets go of all who end within its span, as far as the phase goes.

**Test.** `TestAChangeOfTTLDoesNotDoubleAnEcho`.

**Cost.** Other shares in model 4. An echo that meets an outage is still 2.5 times too gloomy in its records, which was not traced; that `no-go` becomes `undecided`.
