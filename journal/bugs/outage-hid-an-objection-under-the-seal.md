# An outage hid an objection under the seal

Found by: a black-box test of a cluster under faults.

**How it showed.** While no coordinator was up, a report said that part of the record could not be checked, named no lag, and gave the seal. A step with that seal and a reason for the outage was later saved past a lag of 50,000 users.

**Cause.** The seal covers the record, and not what could be worked out from it at the time.

**Fix.** A report has no seal while a passing error hides objections. One that no repeat would mend still leaves the seal, so that it cannot strand a rollover. The fault tests' checker now demands a seal exactly if the report does not say so. Another seal for such reports was considered, but every step on it would only be refused.

**Test.** `TestAReportHasNoSealWhileAnOutageHidesObjections`.

**Cost.** A seal cannot be read from such a report until the outage ends.
