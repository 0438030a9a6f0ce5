# Lacks that were saved apart made no lag

**How it showed.** Two resolvers signalled only K1 on different days, and together had more users than the margin. One `observe --save` of both logs closed the gate. One for each log left it open.

**Cause.** A comparison read the saved logs of its own days only.

**Fix.** Each finding is saved with a summary: the signals whose lacks outlast its last day. The next comparison reads the latest summary before its days, and every log after that. So an older log also has the later days judged again. A summary says how many logs it covers, which shows when a late one has outdated it.

| Not built | Why not |
|---|---|
| Read all saved logs | Two years of 2 million sources are 1.4 billion lines. |
| Keep the sum of users in the finding | It cannot tell whose later signal ends a lack, and users change with updates. |
| Keep every source's latest signal | It would not depend on the forecast, but doubles what a day stores. |

A carried signal is compared with the current forecast again. One that was no lack when it was saved, as of a resolver that was registered later, counts only once its log is saved again.

**Tests.** `TestLacksThatWereSavedApartAddUp`, `TestLogsInAnyOrderCarryTheLacksThatTheyDoAtOnce`, `TestSavingEachDayReadsNoMoreAsTheRecordGrows`.
