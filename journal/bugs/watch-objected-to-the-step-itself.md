# `watch` objected to the very step that was about to be saved

Found by: following the guides.

**How it showed.** A round between the ceremony and its `step` ended the approvals, and made the step need a reason (watch-blocks-own-revoke).

**Cause.** Every departure counted, even one that the step explains.

**Fix.** `watch` also holds each reply against the next step, and marks the departures of one that fits in all. They count only if the step's date is over 30 minutes later.

**Test.** `TestALookThatShowsTheStepAgreesWithItsDate`.
