# A false alarm stopped a record for good

Found by: testers of the record and the play.

**How it showed.** After [a stale phase](later-dates-reached-earlier-phases.md) had raised an alarm, the real rollover refused every write, in every later release too.

**Cause.** Nothing ended an alarm, although a fault of the model can raise one.

**Fix.** From command format 6, an amendment to a later model ends the alarm of a run and of its other seeds. No report of the earlier model keeps its key, so nothing in doubt is used. The alarm's entry stays.

**Tests.** `TestOnlyALaterModelEndsAnAlarm`, and `alarm.txt` of the journal's scripts.
