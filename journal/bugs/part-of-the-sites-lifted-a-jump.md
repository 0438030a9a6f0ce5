# Captures of only some sites lifted a jump

**Found by:** a tester who read [the rule](../one-rule-for-jumps.md), and ran `watch` on captures of several sites.

**How it showed.** A failing source spread twelve queries an hour over four sites. Once only one of them was captured, its three an hour passed for calm, and `revoke` needed no reason.

**Cause.** A jump kept only its loudest place, but the usual rate of all.

**Fix.** It keeps the loudest places that together have three quarters of its queries. A jump is ten times the usual rate, so those still see over five times while it goes on. With all places, one stray query to a site that is later retired would cost a reason.

**Test.** `TestOneOfTheSitesOfASourceLiftsNoJump`, seen to fail before.

**Cost.** Those places must be captured at the same time. Sites that are sampled in turn never lift the jump of a source that asked at several.
