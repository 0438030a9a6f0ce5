# The first hour of each of Knot's slots went unchecked

Found by: a tester of the fix for signed files.

**How it showed.** `check --against` passed a slot that switched signers 55 minutes before the plan.

**Cause.** `inception_offset` was added to the start of every slot. That is right only for XML, where a slot starts at its signatures' inception.

**Fix.** A set says whether its start is backdated.

**Test.** `TestKnotsSlotIsCheckedFromItsFirstSecond`.

**Cost.** None.
