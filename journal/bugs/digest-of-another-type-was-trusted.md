# An anchor was trusted by its tag when its digest could not be compared

Found by: the review of d138f83.

**How it showed.** A SHA-1 anchor with the right tag and a wrong digest validated against a plan that has only SHA-256.

**Cause.** Digests of two types count as one key if their tags agree.

**Fix.** Such a row has a candidate for which the anchor is wrong, unless the host also has a digest that can be compared.

**Test.** `TestADigestThatCannotBeComparedMayBeWrong`.

**Cost.** A right SHA-1 anchor is unknown until the plan has the whole key.
