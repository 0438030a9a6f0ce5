# An old log excused a cache's later lack

Found by: comparing two implementations of the gate's review on 200 random records. One record differed, since one of them read a summary where the other read the older logs.

**How it showed.** A cache with 50,000 users behind it signals only K1 on 10 June, a month after every hold-down has ended. That is a lag. With any signal from 20 April in the same comparison, it was none. At the gate, a record whose logs went back to the hold-down therefore missed the lacks of every cache that has a signalling client.

**Cause.** A cache's address may signal whatever its clients may hold, give or take two days. That was worked out once for each stretch between two changes of a client, from two days before its beginning. So the time before the client's hold-down ended was allowed for the whole rest of the comparison.

**Fix.** A stretch now also ends two days before and after each change, and at each change of `validation`. What is found of a day then does not depend on which other days are compared.

**Test.** `TestAnOldLogExcusesNoLaterLack`. Once, 600 random records also gave the same reports as a copy of the earlier code that made a stretch of every single day.
