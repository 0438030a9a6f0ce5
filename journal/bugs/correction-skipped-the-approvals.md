# A correction got around the approvals

Found by: a test of the real cluster.

**How it showed.** One operator saved an approved revocation for its planned date, and corrected it to one that was a `no-go` (correction-skips-approval).

**Cause.** A correction is an amendment, and asked for no approval.

**Fix.** In a record with approvals, each correction after an irreversible step is forecast first. If any decision gets worse, others must approve that correction.

**Test.** `TestACorrectionToAWorseDateNeedsTheApprovalsToo`.

**What failed.** The first fix asked only about the irreversible step's own date. A tester got around it by moving `publish` away and back (three-corrections-skip-approval). `TestCorrectingAnEarlierStepCannotWorsenAnApprovedOne` tests that. The second fix then asked for an approval of `publish` which the ledger refused, as that step can be undone (reversible-correction-cannot-be-approved). The test had stopped at the first refusal. It now goes on to approve and save the correction.

**Cost.** Such a correction waits for a forecast.
