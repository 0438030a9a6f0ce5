# Saved jumps were lost without news of their sources

Found by: a tester with captures of several sites, and by reading the last fix.

**How it showed.** `revoke` needed no reason after any of these:

- Another site's calm look had been saved first, and ended five minutes later.
- The source's users were lowered, and two looks followed.
- The captures from before the step were rotated away, while the source went on as it had.
- A small jump's source fell silent, and the margin narrowed later.
- A site in the same subfolder went on.
- Two watchers saved at once.

Also, a site with dnstap or a shared address had its jump overlooked if its captures ended early.

**Cause.** A look kept only addresses, and the journal lifted it by dates. Sites were told apart in two ways.

**Fix.** [One rule](../one-rule-for-jumps.md), and one meaning of a place for finding and for lifting.

**Test.** The seeded `TestNothingButItsOwnCalmLiftsADrawnJump`, `TestTwoWatchersAtOnceLoseNoJump` and `TestNoSiteThatGoesOnHidesAnothersJump`.

**Cost.** See the rule.
