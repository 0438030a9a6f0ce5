# "The same result" had three meanings

Found by: the review of d9cac0c3.

**How it showed.** Two reports with other figures were sealed under one key. Only an auditor's `journal --verify --rehearse` noticed.

**Cause.** Coordinators compared the digest, the ledger added the counts and the decision, and the audit took the whole text.

**Fix.** All compare the hash of the whole report, `journal.ResultOf`. The ledger does so from command format 6 and model 6, since older coordinators go on during an upgrade.

**Tests.** `TestAnyFigureOfAReportCanContradictItsSeal`, and `alarm.txt` of the journal's scripts.

**Cost.** A release that changes any text of a report must raise the model. A difference in a figure that decides nothing now stops the run.
