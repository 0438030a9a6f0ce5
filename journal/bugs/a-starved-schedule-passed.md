# A fault schedule could pass without a single acknowledged step

Found by: a tester (review of changed tests).

**How it showed.** With a planted bug that loses the notes of steps, `TestSchedules` passed on a busy machine. Every
step had ended as unknown, which breaks no promise.

**Cause.** The load ended after ten seconds, whatever it had got done.

**Fix.** The load goes on under further faults until a step has been acknowledged, and the test fails after twelve
rounds. The first round has the faults and the length that it had. That holds for `TestTransfers` and the schedule after
an upgrade too, and `TestOutside` fails at once. The clerks of `TestBooks` already repeat each write until it is answered.

**Test.** None of its own.

**Cost.** Up to two minutes for each schedule on a starved machine.
