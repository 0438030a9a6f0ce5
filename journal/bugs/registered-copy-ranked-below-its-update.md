# A registered copy ranked below an update of its date

**Found by** two testers, one sending the same files in both orders and one following the steps of an upgrade.

**How it showed.** Two copies of one date say `manual` and `automatic`. The host validated or failed by which was registered, and was `unknown` if both were updates. And a registered PowerDNS with two candidates went from `unknown` to `fails` when the same files came again with an owner, since the registered row's sure keys then passed for a look.

**Cause.** The registered row's facts have a turn of their own, which broke ties between dates and told which look came with which candidates.

**Fix.** A dated fact has one turn, whichever row gave it. The gate's rule for a copy that displaces a registered one is gone.

**Test.** `TestItIsOfNoAccountWhichCopyOfADateWasRegistered`.

**Cost.** An update of the same date no longer corrects a registered row. That takes a retraction, or a row without a date.
