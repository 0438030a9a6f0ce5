# Resolvers validated whose denials did not fit

**Found by:** a review of a fix.

**How it showed.** A site with one TCP query a second had 300,000 users' denials. The phase was `undecided`, but every resolver was listed as `validates`.

**Cause.** The census told only the decision.

**Fix.** The stored shares of a phase now list where and when denials may not fit, so that every replay has them. Whoever may send denials there is `unknown`. Shares without any are stored as before.

**Test.** `TestNobodyValidatesWhoseDenialsDoNotFit`.

**Cost.** More `unknown` under such a site. No decision changes.
