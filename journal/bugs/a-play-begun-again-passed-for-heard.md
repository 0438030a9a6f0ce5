# A play that was begun again could pass for one that had been heard

Found by: a worker's log in a sweep under faults, which had `panic: runtime error: index out of range [-1]`. That cost only time. Reading why showed the worse half, which no record of real processes has had.

**Cause.** A play belongs to its key, so several may have the same one in turn, and several leaders or whole runs may ask about it. Each numbered its tellings from 0, and the first was whatever it had been begun from.

- A whole run that joined another's play was told that beginning, which has no legs. That was the panic.
- A leader that had been frozen for over 3 s asked with the number that it had last heard. If the play had meanwhile been done again on that worker, and had ended with the same number, the answer was "done, and nothing new". The leader then took its unfinished play for the result, as if the budget had ended it there.

**Fix.** A worker numbers the tellings of all its plays in one series, and a beginning is no telling.

**Tests.** `TestALeaderHearsTheResultOfAPlayThatWasBegunAgain` and `TestWhoeverJoinsAPlayIsNotToldOfItsBeginning`.
