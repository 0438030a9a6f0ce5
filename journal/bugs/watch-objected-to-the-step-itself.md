# `watch` objected to the very step that was about to be saved

Found by: following the guides.

**How it showed.** A round between the ceremony and its `step` ended the approvals, and made the step need a reason (watch-blocks-own-revoke).

**Cause.** Every departure counted, even one that the step explains.

**Fix.** `watch` also holds each reply against the next step, and marks the departures of one that fits in all. They count only if the step's date is over 30 minutes later. At first that missed the usual case: with RSA keys of 2,048 bits the revoked set is truncated over UDP, and such a reply has no keys to compare. It now goes by the same server's reply over TCP.

**Test.** `TestALookThatShowsTheStepAgreesWithItsDate`, `TestARootThatIsOneStepAheadOnlyShowsThatStep`.
