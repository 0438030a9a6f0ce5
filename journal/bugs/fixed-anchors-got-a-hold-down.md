# A prefix with fixed anchors was given a hold-down

Found by: reading, and then on the real program.

**How it showed.** A /24 with half of the users has `updates: manual`. One address signals only K1, 14 days after K2's publication, and falls silent. A neighbour signals both keys in the third month. The switch was a `go`. With the same lack after 45 days it was a `no-go`. So it was with `package`.

**Cause.** A sender's lack counted only once a hold-down could have ended, although such a resolver has none.

**Fix.** If any standing fact says that the row's anchors may be fixed, a lack counts from the publication.

**Test.** `TestALackInAPrefixWithFixedAnchorsCountsFromThePublication`, seen to fail before.

**Cost.** Such a resolver that changes its address in those 30 days, and gets the key later, keeps its lack until the row is observed. That was so after the 30 days already.

**Left.** With automatic updates the rule stays. Every healthy resolver signals the same in its hold-down, so counting that would leave each prefix in doubt in which an address changes in that month.
