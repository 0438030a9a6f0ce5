# A checkpoint hid standing approvals

Found by: the review of d9cac0c3, and a test of the real cluster.

**How it showed.** After any checkpoint, reports said "Approved by: nobody", although the step could be saved on the approval (checkpoint-hides-approval, checkpoint-hides-approvals).

**Cause.** `Ledger.stateOf` decoded a stored run without its entries, and derived the approvals from those.

**Fix.** `Ledger.load` is the one way to read a stored run, and always gives the whole record.

**Test.** `TestAnApprovalShowsAfterACheckpoint`.

**Cost.** The first read of a run after a checkpoint also decodes its entries.
