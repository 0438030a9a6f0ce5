# The report and `approve` knew fewer objections than the gate

Found by: the review of d9cac0c3.

**How it showed.** The report offered a command without a reason, and `approve` saved an approval that no step could use (report-omits-gate-objection).

**Cause.** The gate joined five sources. The others asked only the first.

**Fix.** `runRecord.objections` is the one list. The service brings it what only the populations show.

**Test.** `TestTheReportAndAnApprovalKnowWhatTheGateDoes`.

**Cost.** After users were lost, a step with a reason needs a coordinator too. A report then says that it could not check them.
